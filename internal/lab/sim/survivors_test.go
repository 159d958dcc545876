package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of a damaged majority among which nobody has a whole state.

// WipeAndGoOn wipes replicas, and has them go on without those that are cut off, as if an operator had taken those for dead.
func (g *stage) WipeAndGoOn(nodes ...*node) {
	g.t.Helper()
	g.Wipe(nodes...)
	g.GoOnWithoutTheAbsent()
}

func (g *stage) GoOnWithoutTheAbsent() {
	g.t.Helper()
	defer g.keepOrdering(g.checker.away, g.nodes...)()
	g.ConvergesWithin(bound)
}

// ReadForEver restarts a replica on a disk that makes progress at each call of the result, and never finishes.
// The result reports whether the others serve.
func (g *stage) ReadForEver(n *node) (reading func() bool) {
	n.kill()
	n.toil.stalled = never
	n.start()
	g.checker.away = seatsOf(n)
	return func() bool { n.diskReads++; return g.agrees() }
}

func TestMajorityWithNoWholeStateWaitsForTheAbsent(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]func(*stage, *node, *operation){
		"all is wiped": func(g *stage, n *node, _ *operation) { g.Wipe(n) },
		"all is wiped, and the clocks are behind": func(g *stage, n *node, _ *operation) {
			n.clockOffset -= 24 * 3600 * protocol.Second
			g.Wipe(n)
		},
		"only the marks are left": func(g *stage, n *node, _ *operation) {
			g.Swap(n, disks{disk.NewMemory(0), disk.NewMemory(0), n.marks.Clone()})
		},
		"only the checkpoints are left": func(g *stage, n *node, _ *operation) { g.KeepOnlyCheckpoints(n) },
		"the logs have a hole":          func(g *stage, n *node, last *operation) { g.CorruptPuts(n, last) },
		"the logs have a hole, and no mark shows it": func(g *stage, n *node, last *operation) {
			g.CorruptPuts(n, last)
			g.Swap(n, disks{n.log.Clone(), n.checkpoints.Clone(), disk.NewMemory(0)})
		},
	}, func(g *stage, damage func(*stage, *node, *operation)) {
		g.AllowResets()
		g.Wipe(g.nodes...) // so that the epoch is one that could fall
		g.ConvergesWithin(bound)
		puts, last, cast := g.Fill(), g.Put("only in the log"), g.Cast()
		g.Run(time.Second)
		g.CutOff(cast[3:]...)
		for _, n := range cast[:3] {
			damage(g, n, last)
		}
		g.AnswersNothing(bound, cast[:3]...)
		g.Doubts(cast[3:]...)

		if g.Heal(); !g.Mark(cast[0]).Returned {
			g.CutOff(cast[4]) // one whole state is enough, but for a roll call
		}
		g.ConvergesWithin(bound)
		g.Reads(append(puts, last)...)
		g.Demand(g.resets() <= 2, "%d resets", g.resets())
		g.Revive()
	})
}

func TestWipedMajorityWaitsForTheOnlyCopyForAsLongAsItIsBeingRead(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, survivor := g.Fill(), g.nodes[2]
		g.AllowResets()
		reading := g.ReadForEver(survivor)
		g.Wipe(g.nodes[:2]...)
		g.Demand(!g.RunUntil(3*time.Minute, reading), "they go on without the only copy")
		g.Doubts(survivor)
		survivor.toil.stalled = 0
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.ResetOnce()
	})
}

func TestWipedMajorityThatIsWipedAgainGivesNothingUp(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(cast[2])
		g.Wipe(cast[:2]...)
		g.AnswersNothing(bound, cast[:2]...)
		g.Wipe(cast[:2]...)
		g.Revive()
		g.Reads(put)
	})
}

func TestWipedMajorityGoesOnWithoutTheAbsentIfItIsToldTo(t *testing.T) {
	t.Parallel()
	for name, giveUpAfter := range map[string]time.Duration{"by an order": 0, "by give_up_after": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tell(t, Options{Replicas: 3, GiveUpAfter: giveUpAfter}, func(g *stage) {
				put, cast := g.Put("feeder/7"), g.Cast()
				g.Run(time.Second)
				g.AllowResets()
				g.CutOff(cast[2])
				if g.Wipe(cast[:2]...); giveUpAfter == 0 {
					g.GoOn(0, cast[2])
				}
				g.ConvergesWithin(bound)
				g.Revive()
				g.Lost(g.ResetOnce(), put)
				g.Exports(cast[2:], put)
			})
		})
	}
}

// AddStandby gives a group of three a standby.
func (g *stage) AddStandby() (voters []*node, standby *node) {
	g.SignOnly(change.Goal{Add: g.Authority().newcomer(3)}, 1)
	for _, n := range g.nodes {
		n.adopt(g.operator.latest())
	}
	g.Run(3 * time.Second)
	g.checker.away = seatsOf(g.nodes[3]) // it never says that it serves
	return g.nodes[:3], g.nodes[3]
}

func TestWipedVotersWaitForAStandbyUntilItIsDeclaredDead(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		voters, standby := g.AddStandby()
		put := g.Put("feeder/7")
		g.Run(time.Second)
		g.AllowUntracedLoss()
		g.Blackout(standby)
		g.Wipe(voters...)
		g.AnswersNothing(bound, voters...)
		view := voters[0].view()
		g.Demand(view.Absent == seatsOf(standby) && view.Impasse.NoWholeState, "%v is %s, and awaits %v", voters[0], view.State, view.Absent)
		g.GoOnWithoutTheAbsent()
		standby.start()
		g.Run(healing)
		g.Exports([]*node{standby}, put)
		g.Remove(standby.seat)
	})
}

func TestWipedVotersGoOnFromAStandbysMemory(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		voters, standby := g.AddStandby()
		puts := append(g.Fill(), g.Put("only in the log"))
		g.Run(time.Second)
		g.AllowUntracedLoss()
		g.CutOff(standby)
		g.LoseDiskUnder(standby)()
		g.Wipe(voters...)
		g.Heal()
		g.checker.away = seatsOf(standby)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.Remove(standby.seat)
	})
}

func TestVotersThatHaveLostAllGoOnFromAStandby(t *testing.T) {
	type story struct {
		oldDisks bool
		late     time.Duration
	}
	variants(t, Options{Replicas: 3}, map[string]story{
		"they are wiped": {}, "they are wiped, and it boots late": {late: 5 * time.Second}, "they have old disks": {oldDisks: true},
		"they are wiped, and it boots very late": {late: 25 * time.Second},
	}, func(g *stage, s story) {
		voters, standby := g.AddStandby()
		images := []disks{voters[0].clone(), voters[1].clone(), voters[2].clone()}
		puts := append(g.Fill(), g.Put("only in the log"))
		g.Run(time.Second)
		g.AllowUntracedLoss()
		g.Blackout(standby)
		g.after(s.late, standby.start)
		for i, n := range voters {
			if !s.oldDisks {
				images[i] = emptyDisks()
			}
			g.Swap(n, images[i])
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.Remove(standby.seat)
	})
}

// LoseDiskUnder leaves a running replica with its state in memory, and a disk that has no data and takes none.
func (g *stage) LoseDiskUnder(n *node) (mend func()) {
	n.log.Restore(disk.NewMemory(0))
	n.checkpoints.Restore(disk.NewMemory(0))
	n.log.SetCapacity(1)
	n.checkpoints.SetCapacity(1)
	g.Run(healing)
	return func() { n.log.SetCapacity(0); n.checkpoints.SetCapacity(0) }
}

func TestAResetFetchesAStateThatItsHolderCannotSave(t *testing.T) {
	type story struct{ logs, absent bool }
	variants(t, Options{Replicas: 5}, map[string]story{
		"no write succeeds": {}, "only the log has room": {logs: true},
		"no write succeeds, and one is absent": {absent: true}, "only the log has room, and one is absent": {true, true},
	}, func(g *stage, s story) {
		puts, cast := append(g.Fill(), g.Put("only in the log")), g.Cast()
		g.Run(time.Second)
		g.AllowResets()
		cast[4].kill()
		g.CutOff(cast[3:]...)
		mend := g.LoseDiskUnder(cast[3])
		if s.logs {
			cast[3].log.SetCapacity(0)
		}
		g.Wipe(cast[:3]...)
		if g.CutOff(cast[4]); !s.absent {
			g.Wipe(cast[4])
			g.Heal()
		}
		g.Demand(g.CommitsWithin(bound, cast[0]), "nothing is confirmed for %v", bound)
		for _, put := range puts {
			g.Demand(g.Has(put), "%v is lost", put)
		}
		mend()
		g.Heal()
		g.Start(cast[4])
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}
