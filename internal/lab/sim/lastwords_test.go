package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of last words, and of the short roll call that they allow.

// WarnedBlackout is Blackout after last words on every machine. It returns the disks as they are then.
func (g *stage) WarnedBlackout(dead ...*node) (halted map[*node]disks) {
	halted = map[*node]disks{}
	for _, n := range g.nodes {
		n.shutDown()
		halted[n] = n.clone()
	}
	g.Blackout(dead...)
	return halted
}

// ComesBackUnaided starts the machines that are not dead. They give the dead 10 s, and ask for no operator meanwhile.
func (g *stage) ComesBackUnaided() {
	g.t.Helper()
	g.Start(g.nodes...)
	g.Run(2 * time.Second)
	early := g.RunUntil(8*time.Second, func() bool {
		return slices.ContainsFunc(g.nodes, func(n *node) bool { return !g.checker.away.Has(n.seat) && n.view().State != consensus.StateElecting })
	})
	g.Demand(!early, "not all wait for the roll call")
	g.ConvergesWithin(4 * time.Second)
}

// mayStayDead is how many machines each size of group can do without, after last words.
var mayStayDead = map[int]int{1: 0, 2: 0, 3: 0, 4: 1, 5: 1, 6: 1, 7: 1, 8: 2, 9: 2, 10: 2, 11: 2, 12: 3}

func TestEachSizeOutlivesAWarnedBlackoutWithSoManyDead(t *testing.T) {
	slow.Test(t)
	for size, dead := range mayStayDead {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			tell(t, Options{Replicas: size}, func(g *stage) {
				put, cast := g.Put("feeder/7"), g.Cast()
				g.ConvergesWithin(time.Second)
				g.WarnedBlackout(cast[:dead+1]...)
				if g.Start(cast...); dead < g.minority() {
					g.WaitsFor(cast[:dead+1]...)
				}
				g.checker.away = seatsOf(cast[:dead]...)
				g.Start(cast...)
				g.ConvergesWithin(14 * time.Second)
				g.Reads(put)
				g.CalledTheRoll(1)
			})
		})
	}
}

// The first to go miss writes and elections, and the last two are the dead.
func TestWarningsThatTakeMinutesLoseNothing(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		for i, n := range cast {
			n.shutDown()
			g.checker.away = seatsOf(cast[:i+1]...)
			if g.Run(20 * time.Second); i < 4 {
				puts = append(puts, g.Put(fmt.Sprint("late/", i)))
			}
		}
		g.Blackout(cast[7:]...)
		g.ComesBackUnaided()
		g.Reads(puts...)
		g.Heal()
		g.Start(cast...)
		g.ConvergesWithin(3 * time.Second)
		g.CalledTheRoll(1)
	})
}

func TestFiveLastWordsAreEnough(t *testing.T) {
	faults := map[string]func(before disks) disks{
		"the other four have old disks": func(before disks) disks { return before },
		"the other four are wiped":      func(disks) disks { return emptyDisks() },
	}
	variants(t, nine, faults, func(g *stage, fault func(disks) disks) {
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		for _, n := range cast[4:] {
			n.shutDown()
		}
		g.Blackout(cast[:2]...)
		for i := range 4 {
			cast[i].restore(fault(before[i]))
		}
		g.ComesBackUnaided()
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

// Two are dead, and three reboot together. The four that still vote account for themselves.
func TestVotersCountBesideLastWords(t *testing.T) {
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.CutOff(cast[7:]...)
		cast[0].shutDown()
		cast[1].cutPower()
		cast[2].cutPower()
		g.ComesBackUnaided()
		g.Reads(put)
		g.Heal()
		g.ConvergesWithin(3 * time.Second)
		g.CalledTheRoll(1)
	})
}

func TestLastWordsOutliveFurtherBoots(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		put, dead := g.Put("feeder/7"), g.Cast()[:2]
		for range 2 {
			g.WarnedBlackout(dead...)
			g.Start(g.nodes...)
			g.Run(5 * time.Second)
		}
		g.Blackout(dead...)
		g.ComesBackUnaided()
		g.WarnedBlackout(dead...)
		g.ComesBackUnaided()
		g.Reads(put)
		g.CalledTheRoll(2)
	})
}

func TestRollingShutdownsOpenNoEpoch(t *testing.T) {
	slow.Test(t)
	stops := map[string]func(*node){"reboots": (*node).shutDown, "the power stays": (*node).sayLastWords}
	variants(t, nine, stops, func(g *stage, stop func(*node)) {
		g.KeepWriting()
		for _, n := range g.Cast() {
			stop(n)
			n.start()
			g.Run(2 * time.Second)
		}
		g.StalledAtMost(time.Second)
		g.ConvergesWithin(time.Second)
		g.KeptItsEpoch()
	})
}

func TestBatteryThatEndsDuringLastWordsCostsNoMark(t *testing.T) {
	tell(t, nine, func(g *stage) {
		put := g.Put("feeder/7")
		for step := 1; step <= 6; step++ {
			for i, n := range g.nodes {
				n.kill()
				[]*disk.Memory{n.log, n.marks}[i%2].CutPowerAt(step)
			}
			g.WarnedBlackout()
			g.Start(g.nodes...)
			g.ConvergesWithin(3 * time.Second)
		}
		g.Demand(g.checker.notices[protocol.NoticeBlank] == 0, "a mark is lost")
		g.Reads(put)
	})
}

// WaitsAndKeeps starts the machines that are not dead, which must wait for the dead, who alone have a put.
func (g *stage) WaitsAndKeeps(put *operation, dead ...*node) {
	g.t.Helper()
	g.Start(g.nodes...)
	g.WaitsFor(dead...)
	g.Heal()
	g.Start(g.nodes...)
	g.ConvergesWithin(3 * time.Second)
	g.Reads(put)
}

// Four leave true last words. Of a write's five holders two are dead, and three have old disks.
func TestFourLastWordsAreTooFew(t *testing.T) {
	slow.Test(t)
	type oldDisks struct{ fromAnEarlierHalt, askedAfterTheBoot bool }
	t.Parallel()
	for name, old := range map[string]oldDisks{
		"the old disks have none": {}, "they have an earlier incarnation's": {fromAnEarlierHalt: true}, "they are asked for some": {askedAfterTheBoot: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nine, func(g *stage) {
				g.Put("feeder/7")
				halted := g.WarnedBlackout()
				g.Start(g.nodes...)
				g.ConvergesWithin(3 * time.Second)
				cast := g.Cast()
				put, before := g.WriteOnlyOnFive(cast)
				g.WarnedBlackout(cast[:2]...)
				for i := 2; i < 5; i++ {
					if cast[i].restore(before[i]); old.fromAnEarlierHalt {
						cast[i].restore(halted[cast[i]])
					}
					if old.askedAfterTheBoot {
						cast[i].sayLastWords()
					}
				}
				g.WaitsAndKeeps(put, cast[:2]...)
			})
		})
	}
}

// Seven have gone on. Four of them go back, and meet the two that were away: six with true last words, who know of nothing since.
func TestSixWithLastWordsAreTooFew(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Put("feeder/7")
		cast := g.Cast()
		halted := g.WarnedBlackout(cast[7:]...)
		g.ComesBackUnaided()
		put := g.Put("feeder/7")
		g.Blackout(cast[:3]...)
		for _, n := range cast[3:7] {
			n.restore(halted[n])
		}
		g.WaitsAndKeeps(put, cast[:3]...)
	})
}

// The checker fails any vote of an incarnation that has left last words.
func TestNoVoteFollowsLastWords(t *testing.T) {
	tell(t, nine, func(g *stage) {
		for _, diskGoesBack := range []bool{true, false} {
			g.Put("feeder/7")
			n := g.Cast()[1]
			n.kill()
			before, runDir := n.clone(), n.runDir.Clone()
			if n.sayLastWords(); diskGoesBack {
				left, _ := n.runDir.List()
				g.Demand(len(left) == 0, "the copy of the mark is still there")
				n.restore(before)
			} else {
				n.runDir.Restore(runDir)
			}
			n.start()
			g.Run(100 * time.Millisecond)
			g.ConvergesWithin(3 * time.Second)
		}
		g.KeptItsEpoch()
	})
}

// A machine with a longer log boots just as a candidate stands. Its entries might have admitted successors of those who answer.
func TestShortRollCallIsWonOnlyWithTheLogThatStood(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		g.CutOff(cast[0])
		g.put(cast[0], "feeder/8")
		g.Run(50 * time.Millisecond)
		g.WarnedBlackout(cast[1])
		g.Start(cast[2:]...)
		g.Run(9 * time.Second)
		var first protocol.Ballot
		g.onMail = func(n *node, mail any) {
			if stands(mail) && first == (protocol.Ballot{}) {
				first = g.Mark(n).Promise.Ballot
				cast[0].start()
				for _, n := range cast[2:] {
					n.toil.stalled = g.now + 1500*time.Millisecond
				}
			}
		}
		g.ConvergesWithin(bound)
		g.Demand(g.leader().view().Leader != first, "%v is won with a log that came later", first)
		g.CalledTheRoll(1)
	})
}

// Eight go back to their last words, and forget a whole epoch. The ninth returns when their log has long been trimmed.
func TestReplicaThatAShortRollCallLeftOutSetsAForgottenEpochAside(t *testing.T) {
	variants(t, nine, map[string]int{"it misses one": 1, "it misses two": 2}, func(g *stage, missed int) {
		g.Put("feeder/7")
		halted := g.WarnedBlackout()
		g.Start(g.nodes...)
		g.ConvergesWithin(3 * time.Second)
		put, late := g.Put("breaker/7"), g.nodes[0]
		g.ConvergesWithin(time.Second)
		g.AllowUntracedLoss()
		g.WarnedBlackout(late)
		for _, n := range g.nodes[1:] {
			n.restore(halted[n])
		}
		g.ComesBackUnaided()
		record := g.CalledTheRoll(1)
		for range missed - 1 {
			g.WarnedBlackout(late)
			g.ComesBackUnaided()
		}
		g.Fill()
		g.Heal()
		late.start()
		g.ConvergesWithin(bound)
		g.CalledTheRoll(missed)
		g.Lost(record, put)
		g.Exports([]*node{late}, put)
		// Its later log alone would have it set aside, so that does not show the lineage.
		head := g.Mark(late).Head
		g.Demand(head.Lineage.Short == head.Epoch, "the short roll call is not in the lineage: %+v", head.Lineage)
	})
}

// One stops before an election, and one returns late. Neither counts as damaged in the next blackout.
func TestReplicasThatAreOnlyBehindAShortRollCallSetNothingAside(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Fill()
		cast := g.Cast()
		cast[0].shutDown()
		g.checker.away = seatsOf(cast[0])
		g.ConvergesWithin(3 * time.Second)
		g.WarnedBlackout(cast[:2]...)
		g.ComesBackUnaided()
		puts := g.Fill()
		g.Blackout()
		g.Start(cast...)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.CalledTheRoll(2)
		notices := g.checker.notices
		g.Demand(notices[replica.NoticeSetAside]+notices[protocol.NoticeEvicted] == 0, "the notices are %v", notices)
	})
}
