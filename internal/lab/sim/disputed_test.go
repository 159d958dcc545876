package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of the rule that no epoch opens on disputed clocks while a seat is absent.

const anHour = 3600 * protocol.Second

// WaitsForClocks demands that the rest open no epoch, and say why.
func (g *stage) WaitsForClocks(absent ...*node) {
	g.t.Helper()
	g.WaitsFor(absent...)
	for _, n := range without(g.nodes, absent...) {
		view := n.view()
		g.Demand(strings.Contains(view.WaysOutOfDoubt(), "set the clocks"), "%v says: %s", n, view.WaysOutOfDoubt())
	}
}

// Four of five have old disks with good marks, and two of those have slow clocks. Only the fifth knows the last epoch.
func TestSlowClocksOnOldDisksOpenNoLowerEpoch(t *testing.T) {
	type way struct {
		options         Options
		warned, ordered bool
	}
	t.Parallel()
	for name, w := range map[string]way{
		"an order":          {options: Options{Replicas: 5}, ordered: true},
		"a short roll call": {options: Options{Replicas: 5}, warned: true},
		"a precaution":      {options: Options{Replicas: 5, Precautions: true}},
		"give_up_after":     {options: Options{Replicas: 5, GiveUpAfter: 15 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			slow.Test(t)
			tell(t, w.options, func(g *stage) {
				g.AllowUntracedLoss()
				g.Rises(func() { reboot(g.nodes...) })
				absent, rest := g.nodes[4], g.nodes[:4]
				var old []disks
				for _, n := range rest {
					if w.warned {
						n.shutDown()
					}
					old = append(old, n.clone())
				}
				g.Rises(func() { reboot(g.nodes...) })
				g.Rises(func() {
					g.Blackout(absent)
					for i, n := range rest {
						n.restore(old[i])
					}
					g.LoseLandmarks(rest...)
					g.ShiftClocks(^anHour+1, rest[2:]...)
					if g.Start(rest...); w.ordered {
						g.keepOrdering(seatsOf(absent), rest...)
					}
					g.WaitsForClocks(absent)
					g.ShiftClocks(anHour, rest[2])
				})
				later := g.Put("later")
				g.Blackout()
				g.Revive()
				g.Reads(later)
			})
		})
	}
}

// An order cuts the wait for the absent to a second. A clock that is a little slow needs longer to pass the last era.
func TestAnOrderWaitsUntilASlowClockHasPassedTheForgottenEpoch(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		a, b, c := g.nodes[0], g.nodes[1], g.nodes[2]
		g.Put("feeder/7")
		g.Blackout(c)
		old := b.clone()
		g.GoOn(1, c)
		g.Put("feeder/7")
		g.Rises(func() {
			g.Blackout(a)
			b.restore(old)
			g.LoseLandmarks(b)
			c.clockOffset -= 7 * protocol.Second
			g.Start(b, c)
			g.keepOrdering(seatsOf(a), b, c)
		})
		g.ShiftClocks(7*protocol.Second, c)
		g.Revive()
	})
}

func TestWrongClocksBesideAMajorityThatAgreesDelayNoEpoch(t *testing.T) {
	variants(t, nine, map[string][2]protocol.Time{
		"fast": {day, day}, "slow": {^day + 1, ^day + 1}, "fast and slow": {day, ^day + 1}, "fast and unset": {day, ^dawn + 1},
	}, func(g *stage, shifts [2]protocol.Time) {
		put, dead := g.Put("kept"), g.nodes[7:]
		g.WarnedBlackout(dead...)
		g.nodes[0].clockOffset += shifts[0]
		g.nodes[1].clockOffset += shifts[1]
		g.Rises(func() {
			g.Start(g.nodes[:7]...)
			g.ConvergesWithin(14 * time.Second)
		})
		g.Blackout(dead...)
		g.Rises(func() { g.GoOn(3, dead...) })
		g.Reads(put)
		g.Revive()
	})
}
