package security

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
)

// bench runs the benchmark in two processes, with each controller's own rights.
func (g *group) bench(flags string) (report bench.Report) {
	g.t.Helper()
	command := exec.Command(*binary, strings.Fields("bench --json --processes 2 --size 100KB --controllers 40 --warm-up 0s --duration 1s --give-up-after 1m "+flags)...)
	command.Args = append(command.Args, "--authority", g.Dir(), "--endpoints", strings.Join(g.Endpoints(), ","))
	command.Stderr = new(strings.Builder)
	out, err := command.Output()
	if err != nil {
		g.t.Fatal(bench.Explain(command, err))
	}
	if err := json.Unmarshal(out, &report); err != nil || report.Rights != "own rights" || report.Connections != 40 {
		g.t.Fatalf("%v: %d connections with %s", err, report.Connections, report.Rights)
	}
	return report
}

func TestTheMixesNeedOnlyTheirOwnRights(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, true)
	// The first is so hasty that most calls, renewals too, also go to a second replica.
	for _, flags := range []string{"--mix grid --retry-after 1us", "--mix reads --watches 8", "--mix writes --api keelhaul"} {
		r := g.bench(flags + " --rate 400 --counters 10 --connections 40")
		if r.Operations["read"].Answered == 0 || r.Failures["PermissionDenied"]+r.Failures["Unknown"] != 0 || r.LeasesLost != 0 {
			t.Errorf("%s: %d answered, %v failed, %d leases lost", flags, r.All.Answered, r.Failures, r.LeasesLost)
		}
	}
}

func TestAFleetNeedsOnlyItsOwnRights(t *testing.T) {
	t.Parallel()
	r := startGroup(t, 1, true).bench("--mix fleet")
	if f := r.Fleet; len(f.Shares) != 2 || f.Dispatches[0].Heard.Answered != 40 || r.Failures["PermissionDenied"] != 0 {
		t.Errorf("%+v; %v failed", f, r.Failures)
	}
}
