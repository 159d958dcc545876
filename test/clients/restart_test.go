//go:build clients

package clients

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// TestRollingRestart does to each replica in turn what `systemctl restart` would.
func TestRollingRestart(t *testing.T) {
	g := startGroup(t)
	// A restart counts only if the load outlasts it, so a slow machine needs several runs.
	for seat := 0; seat < replicas; {
		first := seat
		underLoad(t, g, func(end time.Time) {
			for ; seat < replicas; seat++ {
				if restart(t, g, seat); time.Now().After(end) {
					return
				}
			}
		})
		if seat == first {
			t.Fatal(cluster.Name(seat), "did not catch up under load")
		}
	}
}

func restart(t *testing.T, g *cluster.Group, seat int) {
	exits := g.Exits()
	supervisor, _ := g.Replica(seat).Processes()
	if supervisor == 0 {
		t.Fatal(cluster.Name(seat), "is not running")
	}
	check(t, syscall.Kill(supervisor, syscall.SIGTERM))
	await(t, "the group to start it again", func() bool { return g.Exits() > exits })
	awaitServing(t, g)
}

// underLoad fails the test if any request fails, or gets a wrong answer.
func underLoad(t *testing.T, g *cluster.Group, during func(end time.Time)) {
	const window = 45 * time.Second
	var output bytes.Buffer
	command := exec.Command(keelhaul, "bench", "--api", "keelhaul", "--endpoints", strings.Join(g.Endpoints(), ","), "--json",
		"--size", "20MB", "--controllers", "1000", "--counters", "1000", "--rate", "2000", "--warm-up", "1s", "--duration", window.String())
	command.Stdout = &output
	load := start(t, command)
	load.awaitSaying(t, "measure\n")
	during(time.Now().Add(window))

	await(t, "the load to end", func() bool { return !load.running() })
	if state := load.command.ProcessState; !state.Success() {
		t.Fatal("bench:", state)
	}
	var report bench.Report
	check(t, json.Unmarshal(output.Bytes(), &report))
	t.Logf("%d restarts so far: %.0f ops/s, p99 %.1f ms, longest stall %.0f ms", g.Exits(), report.Throughput, report.All.P99, report.LongestStall)
	if len(report.Failures) > 0 || report.Unchecked != "" || report.Throughput == 0 {
		t.Errorf("failures %v, unchecked %q", report.Failures, report.Unchecked)
	}
}
