package boots

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

var (
	nine         = cluster.Options{Replicas: 9}
	nineWithCuts = cluster.Options{Replicas: 9, Relays: true}
	// With these, seven replicas take a precaution and go on without the other two.
	lowered         = cluster.Options{Replicas: 9, Settings: "old_disks = 2"}
	loweredWithCuts = cluster.Options{Replicas: 9, Settings: "old_disks = 2", Relays: true}
)

func TestFiveServeAfterAllProcessesAreKilled(t *testing.T) {
	g := startGroup(t, nine)
	boots := g.logged("returned", g.all)
	restart := each(g.Kill, seats(1, 5))
	revive := each(g.Kill, seats(6, 9))
	restart()
	g.keptEverything(seats(1, 5), sameEpoch)
	revive()
	g.keptEverything(g.all, sameEpoch)
	if g.logged("returned", g.all) != boots {
		t.Error("a kill counted as a boot")
	}
}

func TestFourBootOnAnyDisks(t *testing.T) {
	g := startGroup(t, nine)
	g.saveDisks(seats(1, 2))
	restart := each(g.Reboot, seats(1, 4))
	g.inject(restore, seats(1, 2))
	g.inject(wipe, seats(3, 3))
	g.serves(seats(5, 9))
	restart()
	g.keptEverything(g.all, sameEpoch)
	// The four have their votes back, so the group can do without four others.
	each(g.Kill, seats(6, 9))
	g.keptEverything(seats(1, 5), sameEpoch)
}

// Only r5 still has the last writes, and it is the last to boot.
func TestPowerCutWithFourBadDisksLosesNothing(t *testing.T) {
	for name, bad := range map[string]struct{ old, empty []int }{
		"old":           {old: seats(1, 4)},
		"old and empty": {old: seats(1, 2), empty: seats(3, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, nineWithCuts)
			g.saveDisks(bad.old)
			reconnect := g.writeOnly(seats(1, 5), seats(6, 9))
			restart, restartLast := each(g.Reboot, g.all), g.Kill(4)
			reconnect()
			g.inject(restore, bad.old)
			g.inject(wipe, bad.empty)
			restart()
			time.Sleep(3 * time.Second)
			restartLast()
			g.keptEverything(g.all, oneRollCall)
		})
	}
}

// No replica can tell this from a power cut that lost nothing.
func TestPowerCutOnNineOldDisksAnnouncesWhatItLost(t *testing.T) {
	g := startGroup(t, nine)
	index := g.spread(g.all)
	g.saveDisks(g.all)
	restart := each(g.Reboot, g.all)
	g.inject(restore, g.all)
	restart()
	g.keptUpTo(g.all, index)
	g.opened(oneRollCall)
	if len(g.lostWrites()) == 0 {
		t.Error("nothing was lost, so this tests nothing")
	}
}

// takesPrecaution checks that one precautionary epoch opens, not before its time, and that it loses nothing.
func (g *group) takesPrecaution(want epochs, since time.Time, present []int, revive func()) {
	g.t.Helper()
	g.keptEverything(present, want)
	for _, w := range g.writesSince(since) {
		if w.stamp.Epoch != 0 && !timeline.IsFirst(w.stamp.Epoch, w.stamp.Index) && w.sent.Before(since.Add(bootGrace-writeTimeout)) {
			g.t.Fatalf("the epoch had opened after %v", w.sent.Sub(since)+writeTimeout)
		}
	}
	if g.logged("reset-precaution", present) == 0 {
		g.t.Error("no log calls the epoch a precaution")
	}
	revive()
	g.keptEverything(g.all, want)
}

// Of the five holders of the last writes, two are dead and two have old disks.
func TestPowerCutWithTwoDeadOpensAnEpochAndLosesNothing(t *testing.T) {
	g := startGroup(t, loweredWithCuts)
	g.saveDisks(seats(3, 4))
	reconnect := g.writeOnly(seats(1, 5), seats(6, 9))
	restart, revive := each(g.Reboot, g.all), each(g.Kill, seats(1, 2))
	reconnect()
	g.inject(restore, seats(3, 4))
	since := time.Now()
	restart()
	g.takesPrecaution(oneReset, since, seats(3, 9), revive)
}

func TestPowerCutWithThreeDeadWaits(t *testing.T) {
	g := startGroup(t, lowered)
	revive := g.cutPower(seats(7, 9))
	g.waitsFor(seats(7, 9), seats(1, 6))
	revive()
	g.keptEverything(g.all, oneRollCall)
}

// Some writes are on r1 to r5 alone. r5 returns on a disk from before them, and joins r6 to r9.
func TestOneOldDiskWaitsForAnotherHolder(t *testing.T) {
	for name, stop := range map[string]func(*cluster.Group, int) func(){"kill": (*cluster.Group).Kill, "reboot": (*cluster.Group).Reboot} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, nineWithCuts)
			g.saveDisks(seats(5, 5))
			reconnect := g.writeOnly(seats(1, 5), seats(6, 9))
			resumeOne, resumeRest := g.Pause(0), each(g.Pause, seats(2, 4))
			restart := stop(g.Group, 4)
			g.inject(restore, seats(5, 5))
			// The paused holders' last messages are still in the relays, and would carry the writes.
			reconnectLast := each(func(seat int) func() { return g.Cut(seat, seats(5, 9), true, true) }, seats(2, 4))
			reconnectOne := g.Cut(0, seats(5, 9), true, true)
			reconnect()
			restart()
			g.waitsFor(seats(1, 4), seats(5, 9))
			reconnectOne()
			resumeOne()
			g.keptEverything(append(seats(5, 9), 0), sameEpoch)
			reconnectLast()
			resumeRest()
			g.keptEverything(g.all, sameEpoch)
		})
	}
}

func TestFourDeadAndAFifthBootsWaits(t *testing.T) {
	g := startGroup(t, nine)
	revive := g.Kill(0)
	each(g.Kill, seats(2, 4))
	g.serves(seats(5, 9))
	g.Reboot(4)()
	g.waitsFor(seats(1, 4), seats(5, 9))
	revive()
	g.keptEverything(append(seats(5, 9), 0), sameEpoch)
}

func TestOneDeadAndFourBootOpensAnEpochAndLosesNothing(t *testing.T) {
	g := startGroup(t, lowered)
	revive := g.Kill(0)
	g.serves(seats(2, 9))
	since := time.Now()
	each(g.Reboot, seats(2, 5))()
	g.takesPrecaution(oneReset, since, seats(2, 9), revive)
}

func TestFiveWipedOpenAnEpochWithWhatTheOthersHold(t *testing.T) {
	g := startGroup(t, nine)
	index := g.spread(seats(6, 9))
	restart := each(g.Reboot, seats(1, 5))
	g.inject(wipe, seats(1, 5))
	restart()
	g.keptUpTo(g.all, index)
	g.opened(oneReset)
}
