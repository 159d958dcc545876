package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of the operator's order to go on without the dead.

// Doubts starts all but the dead, and waits until they are in doubt.
func (g *stage) Doubts(dead ...*node) (rest []*node) {
	g.t.Helper()
	rest = without(g.nodes, dead...)
	g.Start(rest...)
	g.Run(3 * time.Second)
	for _, n := range rest {
		g.Demand(n.view().State == consensus.StateDoubt && n.view().Absent == seatsOf(dead...), "%v does not wait for the dead", n)
	}
	return rest
}

// GoOn orders the rest to go on, having been told how many old disks could hide a write.
func (g *stage) GoOn(oldDisks int, dead ...*node) {
	g.t.Helper()
	for _, n := range g.Doubts(dead...) {
		g.Demand(n.view().Impasse.OldDisksToHide == oldDisks, "%v says %+v", n, n.view().Impasse)
	}
	defer g.keepOrdering(seatsOf(dead...), g.nodes...)()
	g.ConvergesWithin(2 * time.Second)
}

// Revive brings back the dead.
func (g *stage) Revive() {
	g.Heal()
	g.Start(g.nodes...)
	g.ConvergesWithin(3 * time.Second)
}

// KeptItsHistory demands that orders have opened so many epochs, each marked as a roll call's, and that nothing else has opened any.
func (g *stage) KeptItsHistory(orders int) {
	g.t.Helper()
	epochs := g.Epochs()
	g.Demand(g.checker.notices[protocol.NoticeResetOrdered] == orders && len(epochs) == orders && len(g.Resets()) == 0, "the epochs are %v", epochs)
	g.Lifted(epochs[orders-1])
}

// Of a write's five holders only one is left. The checker stays strict, so the epoch excuses nothing.
func TestGoOnLosesNothingToADeadOrDamagedMinority(t *testing.T) {
	type fate struct{ dead, old, wiped int }
	variants(t, nine, map[string]fate{
		"1 dead, 3 old": {1, 3, 0}, "4 dead": {4, 0, 0}, "2 dead, 2 wiped": {2, 0, 2}, "2 dead, 1 old, 1 wiped": {2, 1, 1},
	}, func(g *stage, f fate) {
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Blackout(cast[:f.dead]...)
		for i := f.dead; i < 4; i++ {
			if cast[i].restore(before[i]); i >= f.dead+f.old {
				cast[i].restore(emptyDisks())
			}
		}
		g.GoOn(f.old+1, cast[:f.dead]...)
		g.Reads(put)
		later := g.Put("breaker/7")
		g.Revive()
		g.Reads(put, later)
		g.KeptItsHistory(1)
	})
}

// Nothing here shows the loss, until the seat that was taken for dead comes back with the write.
func TestGoOnAnnouncesALossToADeadAndOldMajorityAndTheDeadSetItAside(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowUntracedLoss()
		g.Put("kept")
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Blackout(cast[0])
		for i := 1; i < 5; i++ {
			cast[i].restore(before[i])
		}
		g.GoOn(4, cast[0])
		g.Revive()
		g.KeptItsHistory(1)
		g.Lost(g.Epochs()[0], put)
		histories, err := replica.Histories(cast[0].config.Superseded)
		g.Demand(len(histories) == 1, "%v has set aside %v (%v)", cast[0], histories, err)
	})
}

// The power fails as the write is answered, so its last holder has no seal by which to tell that it was confirmed.
func TestTheDeadSetAsideAWriteWhoseSealTheyNeverStored(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Put("kept")
		g.Run(time.Second)
		cast := g.Cast()
		dead, before := cast[0], []disks{cast[1].clone(), cast[2].clone()}
		g.onMail = func(_ *node, mail any) {
			if answer, ok := mail.(protocol.Answer); ok && answer.Ticket != 0 {
				g.onMail = nil
				g.after(0, dead.cutPower)
			}
		}
		put := g.await(g.put(dead, "feeder/7"))
		g.Blackout(dead)
		for i, n := range cast[1:] {
			n.restore(before[i])
		}
		g.GoOn(1, dead)
		g.Revive()
		g.Lost(g.Epochs()[0], put)
		g.Exports([]*node{dead}, put)
		// Its longer log alone would have it set aside, so that does not show the lineage.
		head := g.Mark(dead).Head
		g.Demand(head.Lineage.Epoch == head.Epoch, "the order began no lineage: %+v", head.Lineage)
	})
}

func TestGoOnIsAResetIfAMajorityIsDeadOrWiped(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		kept := g.Put("kept")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		put, _ := g.WriteOnlyOnFive(cast)
		g.CutOff(cast[:4]...)
		g.Wipe(cast[4])
		g.GoOn(0, cast[:4]...)
		g.Reads(kept)
		g.Lost(g.ResetOnce(), put)
		g.Revive()
	})
}

// A mark is left with the seal of a write that no log has.
func TestGoOnIsAResetIfASealShowsALoss(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.AllowResets()
		cast := g.Cast()
		before := cast[1].clone()
		g.CutOff(cast[3:]...)
		put := g.await(g.put(cast[0], "feeder/7"))
		g.Run(200 * time.Millisecond)
		g.Blackout(cast[2])
		cast[0].restore(disks{disk.NewMemory(0), disk.NewMemory(0), cast[0].marks.Clone()})
		cast[1].restore(before)
		g.GoOn(1, cast[2])
		g.Lost(g.ResetOnce(), put)
	})
}

func TestGoOnIsNotObeyedUnlessItNamesJustTheAbsentToAMajority(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]func(g *stage) (stop func()){
		"one is left out":    func(g *stage) func() { return g.keepOrdering(0b01, g.nodes...) },
		"one is up":          func(g *stage) func() { return g.keepOrdering(0b111, g.nodes...) },
		"only four are told": func(g *stage) func() { return g.keepOrdering(0b11, g.nodes[2:6]...) },
	}, func(g *stage, order func(*stage) func()) {
		g.Blackout(g.nodes[:2]...)
		g.Doubts(g.nodes[:2]...)
		stop := order(g)
		g.WaitsFor(g.nodes[:2]...)
		stop()
		g.Revive()
		g.CalledTheRoll(1)
	})
}

// Every replica's memory gets an order at every tick, which is right but for one thing.
func TestCorruptMemoryMakesNoOrder(t *testing.T) {
	type forgery func(n *node, earlier protocol.Moment) protocol.GoOn
	changed := func(change func(now *protocol.Moment, earlier protocol.Moment)) forgery {
		return func(n *node, earlier protocol.Moment) protocol.GoOn {
			now := n.view().Impasse.Moment
			change(&now, earlier)
			return n.group.signer(n.seat).NewGoOn(1, now)
		}
	}
	variants(t, Options{Replicas: 3}, map[string]forgery{
		"it has no signature": func(n *node, _ protocol.Moment) protocol.GoOn {
			return protocol.GoOn{Dead: 1, Moment: n.view().Impasse.Moment}
		},
		"it is another seat's": func(n *node, _ protocol.Moment) protocol.GoOn {
			return n.group.signer(0).NewGoOn(1, n.view().Impasse.Moment)
		},
		"it names an earlier head":        changed(func(now *protocol.Moment, earlier protocol.Moment) { now.Head = earlier.Head }),
		"it names an earlier incarnation": changed(func(now *protocol.Moment, earlier protocol.Moment) { now.Incarnation = earlier.Incarnation }),
		"it has lapsed":                   changed(func(now *protocol.Moment, _ protocol.Moment) { now.Beat -= 201 }),
	}, func(g *stage, forge forgery) {
		g.Blackout(g.nodes[0])
		rest, earlier := g.Doubts(g.nodes[0]), map[*node]protocol.Moment{}
		for _, n := range rest {
			earlier[n] = n.view().Impasse.Moment
		}
		g.Revive()
		g.Blackout(g.nodes[0])
		g.Doubts(g.nodes[0])
		for end := g.now + 5*time.Second; g.now < end; g.Run(time.Millisecond) {
			for _, n := range rest {
				*find[protocol.GoOn](n.replica) = forge(n, earlier[n])
			}
		}
		g.Doubts(g.nodes[0])
		g.Revive()
		g.CalledTheRoll(2)
	})
}

// Two waits for the same seat, with no boot between them, and the second within the lifetime of the first's order.
func TestAnOrderEndsWithItsWait(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Blackout(g.nodes[0])
		rest := g.Doubts(g.nodes[0])
		// Two orders are too few, and a third comes when the seat has shown that it lives.
		for _, n := range rest[:2] {
			n.deliver(replica.Consensus, n.order(1))
		}
		g.Run(100 * time.Millisecond)
		g.checker.away, g.nodes[0].toil.stalled = 0, never
		g.Start(g.nodes[0])
		g.Run(300 * time.Millisecond)
		g.nodes[0].kill()
		g.checker.away, g.nodes[0].toil.stalled = 1, 0
		defer g.keepOrdering(1, rest[2])()
		g.WaitsFor(g.nodes[0])
		g.Revive()
		g.CalledTheRoll(1)
	})
}

func TestGoOnServesAgainAfterEachBlackout(t *testing.T) {
	tell(t, nine, func(g *stage) {
		var puts []*operation
		for i, dead := range [][]*node{g.nodes[:4], g.nodes[5:], g.nodes[4:5]} {
			puts = append(puts, g.Put(keyName(i)))
			g.Blackout(dead...)
			g.GoOn(5-len(dead), dead...)
			g.Reads(puts...)
		}
		g.Revive()
		g.KeptItsHistory(3)
	})
}

// The operator has said who is dead, and not what time it is.
func TestGoOnWaitsForClocksThatWouldLowerTheEpoch(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Blackout()
		g.Revive()
		g.Put("feeder/7")
		g.Blackout(g.nodes[0])
		slow := g.nodes[1]
		slow.clockOffset -= 3600 * protocol.Second
		slow.restore(emptyDisks())
		g.Doubts(g.nodes[0])
		g.nodes[2].restore(emptyDisks())
		reboot(g.nodes[2])
		defer g.keepOrdering(1, g.nodes...)()
		g.WaitsFor(g.nodes[0])
		g.Demand(slow.view().Impasse.ClocksDisputed, "it does not say why")
		slow.clockOffset += 3600 * protocol.Second
		g.ConvergesWithin(bound)
		g.Lifted(g.Resets()[0])
	})
}

// An order does not cut short the wait for clocks that are unset. The campaigns' judge allows for that wait, and for no other.
func TestTheJudgeOfOrdersAllowsOnlyForTheWaitForClocks(t *testing.T) {
	type order struct {
		clock protocol.Time
		// ignored is how long the order has no effect.
		ignored time.Duration
		fails   bool
	}
	variants(t, Options{Replicas: 3}, map[string]order{
		"obeyed on unset clocks":   {0, 0, false},
		"obeyed on right clocks":   {dawn + day, 0, false},
		"14s late on unset clocks": {0, 14 * time.Second, true},
		"9s late on right clocks":  {dawn + day, 9 * time.Second, true},
	}, func(g *stage, o order) {
		put, dead := g.Put("feeder/7"), g.nodes[0]
		g.Blackout(dead)
		g.SetClocks(o.clock)
		g.Start(g.nodes[1:]...)
		g.after(o.ignored, func() { g.keepOrdering(seatsOf(dead), g.nodes...) })
		fails := g.staysInDoubt()
		g.Demand(fails == o.fails, "the judge says that the group stays in doubt: %v", fails)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.KeptItsHistory(1)
	})
}
