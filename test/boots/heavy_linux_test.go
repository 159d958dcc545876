//go:build heavy

package boots

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

func TestPowerCutWithOneDeadOpensAnEpochAndLosesNothing(t *testing.T) {
	g := startGroup(t, lowered)
	since := time.Now()
	g.takesPrecaution(oneReset, since, seats(2, 9), g.cutPower(seats(1, 1)))
}

func TestPowerCutWithFourDeadWaitsUntilTwoReturn(t *testing.T) {
	g := startGroup(t, lowered)
	revive := g.cutPower(seats(6, 9))
	g.waitsFor(seats(6, 9), seats(1, 5))
	reviveLast := each(g.Kill, seats(8, 9))
	revive()
	g.takesPrecaution(oneReset, time.Time{}, seats(1, 7), reviveLast)
}

func TestReplacingTheDeadEndsAWaitInANewEpoch(t *testing.T) {
	g := startGroup(t, nine)
	revive := g.cutPower(seats(6, 9))
	g.waitsFor(seats(6, 9), seats(1, 5))
	g.inject(wipe, seats(6, 9))
	revive()
	g.keptEverything(g.all, oneRollCall)
}

func TestGiveUpAfterEndsAWait(t *testing.T) {
	g := startGroup(t, nine)
	g.GiveUpAfter(5 * time.Second)
	g.cutPower(seats(6, 9))
	g.keptEverything(seats(1, 5), oneReset)
}

func TestWithOldDisksZeroAnyFiveServeAfterAPowerCut(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 9, Settings: "old_disks = 0"})
	since := time.Now()
	g.takesPrecaution(oneReset, since, seats(1, 5), g.cutPower(seats(6, 9)))
}

// The dead replica is the last holder of some writes.
func TestByDefaultAPowerCutWaitsForEveryReplica(t *testing.T) {
	g := startGroup(t, nineWithCuts)
	g.saveDisks(seats(2, 5))
	reconnect := g.writeOnly(seats(1, 5), seats(6, 9))
	restart, revive := each(g.Reboot, g.all), g.Kill(0)
	reconnect()
	g.inject(restore, seats(2, 5))
	restart()
	g.waitsFor(seats(1, 1), seats(2, 9))
	revive()
	g.keptEverything(g.all, oneRollCall)
}

// A roll call needs a promise from every replica, and a full disk can give none. But that
// replica does say what it holds, so the others wait only as long as for a precaution.
func TestPowerCutWithAFullDiskNamesThatReplicaAndLosesNothing(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 3})
	restart := g.cutPower(seats(1, 2))
	g.await("r3 has read its disk", func() bool { return g.status(2).State == "isolated" })
	empty := g.FillDisk(2)
	since := time.Now()
	restart()
	g.takesPrecaution(oneRollCall, since, seats(1, 2), empty)
	if !strings.Contains(g.log(0), `"waiting for r3;`) {
		t.Errorf("r1 did not say that it waited for r3:\n%s", g.log(0))
	}
}

const loadedKeys = 5000

// load writes enough for a checkpoint, and waits until some replicas have saved one.
func (g *group) load(some []int) {
	for first := 0; first < loadedKeys; first += 100 {
		var puts []client.Op
		for key := first; key < first+100; key++ {
			value := make([]byte, 8<<10)
			rand.Read(value)
			puts = append(puts, client.Put(fmt.Sprint("loaded/", key), value))
		}
		must(g.client.Do(g.t.Context(), client.Txn(puts...)))
	}
	for _, seat := range some {
		g.await("there is a checkpoint", func() bool { return len(g.checkpointFiles(seat)) > 0 })
	}
	time.Sleep(8 * time.Second) // for the log to be trimmed to it
}

func (g *group) checkpointFiles(seat int) []string {
	return must(filepath.Glob(filepath.Join(g.Replica(seat).DataDir, "*", inject.Checkpoints+"*")))
}

func (g *group) keptTheLoad() {
	g.t.Helper()
	if count := must(g.client.Do(g.t.Context(), client.Count(client.Prefix("loaded/")))).Count; count != loadedKeys {
		g.t.Errorf("%d of %d keys are left", count, loadedKeys)
	}
}

// The wait for an absent replica must count from when it left, not from when the refill began.
func TestShortPauseOfTheSurvivorLateInARefillLosesNothing(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 3, Relays: true})
	g.load(g.all)
	index := g.spread(seats(1, 1))
	restart := each(g.Reboot, seats(2, 3))
	g.inject(wipe, seats(2, 3))
	lift := g.Throttle(0, 1<<20)
	restart()
	time.Sleep(13 * time.Second)
	for _, seat := range seats(2, 3) {
		if status := g.status(seat); status.State == cluster.Serving || status.RepairBytes == 0 {
			t.Fatalf("%s is not in the middle of a refill, so this tests nothing: %+v", cluster.Name(seat), status)
		}
	}
	resume := g.Pause(0)
	lift()
	time.Sleep(4 * time.Second)
	resume()
	g.serves(g.all)
	g.keptTheLoad()
	g.keptUpTo(g.all, index) // the pause ends the first reset, whose epoch no client has seen
}

// hang makes every attempt to open some files block, by taking leases on them. That needs
// no root. The kernel breaks a lease 45 s after the first attempt, so it cannot last longer.
func hang(paths []string) (holds func() bool, release func()) {
	var files []*os.File
	for _, path := range paths {
		file := must(os.Open(path))
		must(unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK))
		files = append(files, file)
	}
	began := time.Now()
	return func() bool { return time.Since(began) < 45*time.Second }, func() {
		for _, file := range files {
			file.Close()
		}
	}
}

// Five replicas are wiped, and the checkpoints of a sixth never answer. Its worker is
// replaced again and again, and each new worker reads the log before it hangs.
func TestHungDiskDoesNotHoldUpAReset(t *testing.T) {
	g := startGroup(t, nine)
	g.load(seats(6, 6))
	index := g.spread(seats(7, 9))
	restart := each(g.Reboot, seats(1, 6))
	g.inject(wipe, seats(1, 5))
	holds, release := hang(g.checkpointFiles(5))
	defer release()
	restart()
	g.serves(append(seats(1, 5), seats(7, 9)...))
	if !holds() {
		t.Error("the group did not serve until the disk answered")
	} else if g.status(5).State == cluster.Serving {
		t.Error("r6 serves, so this tests nothing")
	}
	release()
	g.keptUpTo(g.all, index)
	g.keptTheLoad()
	g.opened(oneReset)
}
