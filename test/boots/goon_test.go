package boots

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// goOn runs `keelhaul go-on`, and checks its exit status and what it says.
func (g *group) goOn(dead string, succeeds bool, says ...string) {
	g.t.Helper()
	output, err := exec.Command(*binary, "go-on", "--dead", dead, "--dir", g.Dir()).CombinedOutput()
	for _, words := range says {
		if (err == nil) != succeeds || !strings.Contains(string(output), words) {
			g.t.Fatalf("go-on --dead %s did not say %q (%v):\n%s", dead, words, err, output)
		}
	}
}

// doubts waits until some replicas are in doubt, and wait for just the absent.
func (g *group) doubts(absent, present []int) {
	g.t.Helper()
	g.await("the replicas wait for "+cluster.Names(absent), func() bool {
		return !slices.ContainsFunc(present, func(seat int) bool {
			status := g.status(seat)
			return status.State != "doubt" || strings.Join(status.Absent, " ") != cluster.Names(absent)
		})
	})
}

// Of the five holders of the last writes, one is dead and three have old disks.
func TestGoOnEndsAWaitWithNoRestartAndLosesNothing(t *testing.T) {
	g := startGroup(t, nineWithCuts)
	g.saveDisks(seats(2, 4))
	reconnect := g.writeOnly(seats(1, 5), seats(6, 9))
	restart, revive := each(g.Reboot, g.all), g.Kill(0)
	reconnect()
	g.inject(restore, seats(2, 4))
	restart()
	g.doubts(seats(1, 1), seats(2, 9))
	starts := g.logged("started", g.all)

	began := time.Now()
	g.goOn("r1", true, "It would take 4 old disks", "The group serves")
	t.Log("go-on took", time.Since(began))
	g.keptEverything(seats(2, 9), oneRollCall)
	if g.logged("started", g.all) != starts || g.logged("go-on", g.all) < 5 || g.logged("reset-ordered", g.all) == 0 {
		t.Errorf("a replica has restarted, or the logs do not show the order:\n%s", g.log(1))
	}
	g.goOn("r1", true, "already serves")
	revive()
	g.keptEverything(g.all, oneRollCall)
}

func TestGoOnRefusesAndChangesNothing(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 5, Relays: true})
	g.goOn("r6", false, `no replica "r6"`)
	g.goOn("r1", true, "already serves")
	defer g.cutPower(seats(1, 1))()

	reconnect := g.Cut(1, g.all, true, true)
	reboot := each(g.Reboot, seats(2, 5))
	reboot()
	g.doubts(seats(1, 2), seats(3, 5))
	g.await("r2 has started", func() bool { return g.allSay("isolated", seats(2, 2)) })
	g.goOn("r1,r2", false, "nothing has changed", "r2 is up")
	reconnect()

	restart := each(g.Reboot, seats(2, 5))
	second := g.Kill(1)
	restart()
	g.doubts(seats(1, 2), seats(3, 5))
	g.goOn("r1", false, "r2 is awaited too", "--dead r1,r2")
	g.goOn("r1,r2,r3", false, "r3 is up")
	third := g.Kill(2)
	g.goOn("r1,r2,r3", false, "no majority is present")
	third()
	g.waitsFor(seats(1, 2), seats(3, 5))
	if orders := g.logged("go-on", g.all); orders != 0 {
		t.Errorf("%d orders were given", orders)
	}

	g.goOn("r2,r1", true, "It would take 1 old disk")
	second()
	g.keptEverything(seats(2, 5), oneRollCall)
}

// The one that was wiped may have been the only holder of a write besides the dead.
func TestGoOnEndsAWaitForADeadOrWipedMajorityWithAReset(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 3})
	index := g.spread(g.all)
	revive, restart := g.Kill(0), g.Reboot(1)
	g.inject(wipe, seats(2, 2))
	restart()
	g.doubts(seats(1, 1), seats(2, 3))
	g.goOn("r1", true, "may be missing even with 0 old disks")
	revive()
	g.keptUpTo(g.all, index)
	g.opened(oneReset)
}

func TestGoOnCanBeInterruptedAndWatchesOutliveIt(t *testing.T) {
	g := startQuietGroup(t)
	first := g.put("open")
	watches := []<-chan string{g.watchNatively(first), g.watchWithClientv3(first), g.watchInJSON(first)}
	g.cutPower(seats(3, 3))
	g.doubts(seats(3, 3), seats(1, 2))

	interrupted := exec.Command(*binary, "go-on", "--dead", "r3", "--dir", g.Dir())
	must(0, interrupted.Start())
	g.await("an order has come", func() bool { return g.logged("go-on", g.all) > 0 })
	_ = interrupted.Process.Kill() // it may have finished
	_ = interrupted.Wait()
	g.goOn("r3", true, "serves")
	g.put("closed")
	for _, watch := range watches {
		if seen := next(t, watch); seen != "closed" {
			t.Errorf("a watch gives %q", seen)
		}
	}
	g.opened(oneRollCall)
}
