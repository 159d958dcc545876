package boots

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

func TestSevenComeBackFromAWarnedBlackout(t *testing.T) {
	g := startGroup(t, nine)
	restart, revive := each(g.ShutDown, g.all), each(g.Kill, seats(1, 2))
	began := time.Now()
	restart()
	g.keptEverything(seats(3, 9), oneRollCall)
	t.Log("it served after", time.Since(began))
	revive()
	g.keptEverything(g.all, oneRollCall)
}

// Four machines get their disks from an earlier warned blackout, with the last words of that time. Only r1 to r5 have the last writes.
func TestWarnedBlackoutWithTwoDeadAndFourOldDisksLosesNothing(t *testing.T) {
	for name, p := range map[string]struct {
		dead, old []int
		serves    bool
	}{
		"the holders are dead or old":   {dead: seats(1, 2), old: seats(3, 6)},
		"one holder is left":            {dead: seats(8, 9), old: seats(1, 4)},
		"two of the four are also dead": {dead: seats(1, 2), old: seats(1, 4), serves: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, nineWithCuts)
			restart := each(g.ShutDown, g.all)
			g.inject(inject.Order{Fault: "save"}, p.old)
			restart()
			g.serves(g.all)

			reconnect := g.writeOnly(seats(1, 5), seats(6, 9))
			restart, revive := each(g.ShutDown, g.all), each(g.Kill, p.dead)
			reconnect()
			g.inject(restore, p.old)
			if restart(); p.serves {
				g.keptEverything(g.without(p.dead), epochs{rollCalls: 2})
			} else {
				g.waitsFor(p.dead, g.without(p.dead))
			}
			revive()
			g.keptEverything(g.all, epochs{rollCalls: 2})
		})
	}
}

// Of the six holders of the last writes, one is dead and four have old disks.
func TestTenOutliveAnUnwarnedBlackoutThatKillsOne(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 10, Relays: true})
	g.saveDisks(seats(2, 5))
	reconnect := g.writeOnly(seats(1, 6), seats(7, 10))
	restart := each(g.Reboot, g.all)
	g.Kill(0)
	reconnect()
	g.inject(restore, seats(2, 5))
	restart()
	g.keptEverything(seats(2, 10), oneRollCall)
}

func (g *group) without(some []int) []int {
	return slices.DeleteFunc(slices.Clone(g.all), func(seat int) bool { return slices.Contains(some, seat) })
}
