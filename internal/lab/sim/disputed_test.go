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

// The wait is a quarter longer than the clocks are apart. Up to 10 s of it pass with no word of a dispute.
func TestJudgeOfOrdersAllowsTheWaitForClocksThatAreApart(t *testing.T) {
	type order struct {
		apart, ignored time.Duration
		fails          bool
	}
	variants(t, Options{Replicas: 3}, map[string]order{
		"6.6s apart":               {apart: 6600 * time.Millisecond},
		"7.9s apart":               {apart: 7900 * time.Millisecond},
		"8.5s apart":               {apart: 8500 * time.Millisecond},
		"9s late, and 2s apart":    {2 * time.Second, 9 * time.Second, true},
		"12s late, and 6.6s apart": {6600 * time.Millisecond, 12 * time.Second, true},
	}, func(g *stage, o order) {
		put, dead := g.Put("feeder/7"), g.nodes[0]
		g.Blackout(dead)
		g.nodes[1].clockOffset += protocol.Time(o.apart.Microseconds())
		g.Start(g.nodes[1:]...)
		g.after(o.ignored, func() { g.keepOrdering(seatsOf(dead), g.nodes...) })
		fails := g.staysInDoubt()
		g.Demand(fails == o.fails, "the judge says that the group stays in doubt: %v", fails)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
	})
}
