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

	"github.com/keelhaul/keelhaul/internal/bench"
)

// TestRollingRestart does to each replica in turn what `systemctl restart` would.
func TestRollingRestart(t *testing.T) {
	const window = 45 * time.Second
	g := startGroup(t)
	var output bytes.Buffer
	command := exec.Command(keelhaul, "bench", "--api", "keelhaul", "--endpoints", strings.Join(g.Endpoints(), ","), "--json",
		"--size", "20MB", "--controllers", "1000", "--counters", "1000", "--rate", "2000", "--warm-up", "1s", "--duration", window.String())
	command.Stdout = &output
	load := start(t, command)
	load.awaitSaying(t, "measure\n")

	began := time.Now()
	for seat := range replicas {
		old, _ := g.Replica(seat).Processes()
		if old == 0 {
			t.Fatal("no process in seat", seat)
		}
		check(t, syscall.Kill(old, syscall.SIGTERM))
		await(t, "the group to start it again", func() bool { return g.Exits() > seat })
		awaitServing(t, g)
	}
	took := time.Since(began)
	if took > window {
		t.Errorf("the restarts took %v, and outlasted the load", took)
	}

	await(t, "the load to end", func() bool { return !load.running() })
	if state := load.command.ProcessState; !state.Success() {
		t.Fatal("bench:", state)
	}
	var report bench.Report
	check(t, json.Unmarshal(output.Bytes(), &report))
	t.Logf("nine restarts in %.1f s: %.0f ops/s, p99 %.1f ms, longest stall %.0f ms", took.Seconds(), report.Throughput, report.All.P99, report.LongestStall)
	if len(report.Failures) > 0 || report.Unchecked != "" || report.Throughput == 0 {
		t.Errorf("failures %v, unchecked %q", report.Failures, report.Unchecked)
	}
}
