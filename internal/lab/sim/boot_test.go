package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of machines that boot, perhaps on disks that have gone back in time.

// WriteOnlyOnFive returns a put that only the first five of the cast have, and everybody's disks from before it.
func (g *stage) WriteOnlyOnFive(cast []*node) (put *operation, before []disks) {
	return g.WriteOnlyOn(5, cast)
}

func (g *stage) WriteOnlyOn(holders int, cast []*node) (put *operation, before []disks) {
	for _, n := range cast {
		before = append(before, n.clone())
	}
	g.CutOff(cast[holders:]...)
	put = g.await(g.put(cast[0], "feeder/7"))
	// Long enough for the holders to put the write's seal in their marks.
	g.Run(100 * time.Millisecond)
	return put, before
}

// Blackout cuts everybody's power for a second. The dead stay down, and the rest are not started yet.
func (g *stage) Blackout(dead ...*node) {
	for _, n := range g.nodes {
		n.cutPower()
	}
	g.Run(time.Second)
	g.Heal()
	g.checker.away = seatsOf(dead...)
}

func (g *stage) Start(nodes ...*node) {
	for _, n := range nodes {
		n.restart()
	}
}

// WaitsFor demands that the rest refuse every request, for longer than the promise, and name the absent.
func (g *stage) WaitsFor(absent ...*node) {
	g.t.Helper()
	rest := without(g.nodes, absent...)
	g.AnswersNothing(bound+5*time.Second, rest...)
	for _, n := range rest {
		view := n.view()
		g.Demand(view.State == consensus.StateDoubt && view.Absent == seatsOf(absent...), "%v waits for %v", n, view.Absent)
	}
	g.Run(4 * time.Second) // until those requests have been given up
}

func TestOldDisksWaitForAHolder(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]int{"1": 1, "2": 2, "3": 3, "4": 4}, func(g *stage, old int) {
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.CutOff(cast[:5-old]...)
		for i := 5 - old; i < 5; i++ {
			g.Swap(cast[i], before[i])
		}
		g.WaitsFor(cast[:5-old]...)
		g.Heal()
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

// With a setting of 2, three or four old disks can cost a write. With the highest, they wait too.
func TestMoreOldDisksThanTheSettingAllows(t *testing.T) {
	slow.Test(t)
	type scenario struct{ old, setting int }
	variants(t, nine, map[string]scenario{"3 of 2": {3, 2}, "4 of 2": {4, 2}, "3 of 4": {3, 4}, "4 of 4": {4, 4}}, func(g *stage, p scenario) {
		g.reconfigure(func(n *node) { n.config.OldDisks = p.setting })
		g.ConvergesWithin(3 * time.Second)
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.CutOff(cast[:5-p.old]...)
		for i := 5 - p.old; i < 5; i++ {
			g.Swap(cast[i], before[i])
		}
		if p.old <= p.setting {
			g.WaitsFor(cast[:5-p.old]...)
			g.Heal()
			g.ConvergesWithin(3 * time.Second)
			g.Reads(put)
			g.KeptItsEpoch()
			return
		}
		g.AllowResets()
		g.AnswersNothing(14*time.Second, cast[5-p.old:]...)
		g.ConvergesWithin(bound - 14*time.Second)
		g.Lost(g.ResetOnce(), put)
	})
}

// The copy of the mark in memory shows that the disk is old, so the replica keeps its vote and knows what it lacks.
func TestOldDisksWithoutABootAreNoticed(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]int{"1": 1, "5": 5}, func(g *stage, old int) {
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.CutOff(cast[:5-old]...)
		for i := 5 - old; i < 5; i++ {
			cast[i].kill()
			cast[i].restore(before[i])
			cast[i].start()
		}
		if old == 5 {
			g.AllowResets()
			g.ConvergesWithin(bound)
			g.Lost(g.ResetOnce(), put)
			return
		}
		g.WaitsFor(cast[:4]...)
		g.Heal()
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestKilledProcessesNeedNoRollCall(t *testing.T) {
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.ConvergesWithin(time.Second)
		g.checker.away = seatsOf(cast[:4]...)
		for _, n := range cast {
			n.kill()
			n.restart()
		}
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestFourMachinesBootOnOldDisksWhileTheRestServe(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Heal()
		g.KeepWriting()
		for i := 1; i < 5; i++ {
			g.Swap(cast[i], before[i])
		}
		g.Run(3 * time.Second)
		g.StalledAtMost(300 * time.Millisecond)
		g.ConvergesWithin(time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestBlackoutAfterWhichAllReturnLosesNothing(t *testing.T) {
	type scenario struct {
		old, wiped int
		late       time.Duration
	}
	variants(t, nine, map[string]scenario{
		"no damage":                        {},
		"four old":                         {old: 4},
		"four wiped":                       {wiped: 4},
		"two old, two wiped":               {old: 2, wiped: 2},
		"four old, the holder is 12s late": {old: 4, late: 12 * time.Second},
	}, func(g *stage, p scenario) {
		g.Fill()
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Blackout()
		for i := 1; i <= p.old+p.wiped; i++ {
			if cast[i].restore(before[i]); i > p.old {
				cast[i].restore(emptyDisks())
			}
		}
		g.Start(cast[1:]...)
		g.Run(p.late)
		g.Start(cast[0])
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

// No pause and no partition: one disk drops its last writes, and the other holders boot 2 s late.
func TestBlackoutWithOneOldDiskAndSlowBoots(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Blackout()
		cast[4].restore(before[4])
		g.Start(cast[4:]...)
		g.AnswersNothing(2*time.Second, cast[4:]...)
		g.Start(cast[:4]...)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

func TestBlackoutThatLeavesOneOrTwoDeadCostsAnEpochButNoWrite(t *testing.T) {
	slow.Test(t)
	type scenario struct{ dead, old int }
	variants(t, withPrecautions, map[string]scenario{"one": {1, 0}, "two": {2, 0}, "two, and two old disks": {2, 2}}, func(g *stage, p scenario) {
		puts, cast := g.Fill(), g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.AllowResets()
		g.Blackout(cast[:p.dead]...)
		for i := p.dead; i < p.dead+p.old; i++ {
			cast[i].restore(before[i])
		}
		g.Start(cast...)
		g.AnswersNothing(14*time.Second, cast[p.dead:]...)
		g.ConvergesWithin(4 * time.Second)
		g.Reads(append(puts, put)...)
		g.ResetOnce()
		g.Demand(g.checker.notices[protocol.NoticeResetPrecaution] == 1, "the reset was not called a precaution")
	})
}

func TestBlackoutThatLeavesThreeOrFourDeadWaits(t *testing.T) {
	slow.Test(t)
	variants(t, withPrecautions, map[string]int{"three": 3, "four": 4}, func(g *stage, dead int) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Blackout(cast[:dead]...)
		g.Start(cast...)
		g.WaitsFor(cast[:dead]...)
		g.Heal()
		g.Start(cast...)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

func TestByDefaultABlackoutWaitsForEveryMachine(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Blackout(cast[0])
		g.Start(cast...)
		g.WaitsFor(cast[0])
		g.Heal()
		g.Start(cast[0])
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

// The holders of a write are absent or have old disks. Empty machines in place of the absent pass a roll call.
func TestWaitThatEndsByReplacementEndsInANewEpoch(t *testing.T) {
	type scenario struct {
		absent   int
		wait     time.Duration
		blackout bool
	}
	variants(t, nine, map[string]scenario{
		"four, at once":                {4, 0, false},
		"four, after 4s":               {4, 4 * time.Second, false},
		"four, after 5s":               {4, 5 * time.Second, false},
		"one, after 17s":               {1, 17 * time.Second, false},
		"four, while the power is off": {4, 17 * time.Second, true},
	}, func(g *stage, p scenario) {
		g.AllowUntracedLoss()
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		absent := cast[:p.absent]
		g.Blackout(absent...)
		for i := p.absent; i < 5; i++ {
			cast[i].restore(before[i])
		}
		g.Start(cast...)
		if g.AnswersNothing(p.wait, cast[p.absent:]...); p.blackout {
			g.Blackout()
		}
		g.Heal()
		g.Wipe(absent...)
		g.Start(cast...)
		g.ConvergesWithin(5 * time.Second)
		g.Lost(g.CalledTheRoll(1), put)
	})
}

// The absent come back with their marks, which name the write, but without their data.
func TestWaitThatEndsByReplacingDataDisksEndsInANewEpoch(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.AllowUntracedLoss()
		cast := g.Cast()
		before := cast[4].clone()
		g.CutOff(cast[5:]...)
		put := g.await(g.put(cast[0], "feeder/7"))
		g.Blackout(cast[:4]...)
		cast[4].restore(before)
		g.Start(cast...)
		g.AnswersNothing(17*time.Second, cast[4:]...)
		g.Heal()
		for _, n := range cast[:4] {
			g.Swap(n, disks{disk.NewMemory(0), disk.NewMemory(0), n.marks.Clone()})
			g.ForgeMark(n, func(m *protocol.Mark) { m.Seal = protocol.Seal{} }) // the power failed before it got there
		}
		g.ConvergesWithin(bound)
		g.Lost(g.CalledTheRoll(1), put)
	})
}

func TestEmptyDiskThatBootsALittleLateNeedsNoReset(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Blackout()
		g.Start(cast[1:]...)
		g.Run(12 * time.Second)
		g.Wipe(cast[0])
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

func TestBlackoutWithAnOldDiskAndNoHolderOwnsUpIfToldToGiveUp(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 9, GiveUpAfter: 15 * time.Second}, func(g *stage) {
		g.AllowResets()
		put, _, rest := g.WriteOnFive(g.Swap)
		reboot(rest...)
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), put)
	})
}

// This looks exactly like one old disk whose fellow holders are away.
func TestFourAreDeadAndAFifthBoots(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.CutOff(cast[:4]...)
		g.ConvergesWithin(3 * time.Second)
		reboot(cast[4])
		g.WaitsFor(cast[:4]...)
		g.CutOff(cast[:3]...)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestOneIsDeadAndFourBootTogether(t *testing.T) {
	slow.Test(t)
	tell(t, withPrecautions, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.AllowResets()
		g.CutOff(cast[0])
		g.Run(20 * time.Second)
		reboot(cast[1:5]...)
		g.AnswersNothing(14*time.Second, cast[1:]...)
		g.ConvergesWithin(4 * time.Second)
		g.Reads(put)
		g.ResetOnce()
	})
}

// A replica that cannot write cannot promise, so for a roll call it is as good as dead.
func TestBlackoutWithOneFullDisk(t *testing.T) {
	slow.Test(t)
	atBothSettings(t, func(g *stage, precautions bool) {
		put, full := g.Put("feeder/7"), g.Cast()[1]
		g.AllowResets()
		g.Blackout()
		full.restore(emptyDisks())
		full.log.SetCapacity(1)
		g.Start(g.nodes...)
		g.checker.away = seatsOf(full)
		if !precautions {
			g.WaitsFor(full)
			full.log.SetCapacity(0)
			g.Heal()
		}
		g.ConvergesWithin(bound)
		if g.Reads(put); precautions {
			g.ResetOnce()
		} else {
			g.CalledTheRoll(1)
		}
		full.log.SetCapacity(0)
	})
}

// Tests of resets that must not destroy what a replica still holds.

func (g *stage) PutMany(count int) (puts []*operation) {
	for i := range count {
		puts = append(puts, g.Put(fmt.Sprintf("many/%04d", i)))
	}
	return puts
}

// The grace for an absent replica runs from when it left, and not from the start of the repair.
func TestShortPauseOfTheSurvivorsLateInARefillLosesNothing(t *testing.T) {
	slow.Test(t)
	type scenario struct {
		wiped int
		pause time.Duration
	}
	variants(t, nine, map[string]scenario{
		"one pauses for 3s": {8, 3 * time.Second}, "one pauses for 8s": {8, 8 * time.Second}, "four are cut off for 3s": {5, 3 * time.Second},
	}, func(g *stage, p scenario) {
		puts := g.PutMany(1500)
		g.Fill()
		g.AllowResets()
		cast := g.Cast()
		g.network.perByte = 150 * time.Microsecond // so that the tiny state takes as long as 2 GB does
		g.Wipe(cast[:p.wiped]...)
		g.Run(11 * time.Second)
		g.Demand(!g.agrees(), "the refill is over too soon for this story")
		g.network.perByte = 0 // only the survivors were slow
		if survivors := cast[p.wiped:]; len(survivors) == 1 {
			survivors[0].paused = true
			g.Run(p.pause)
			survivors[0].resume()
		} else {
			g.partition(seatsOf(survivors...))
			g.Run(p.pause)
		}
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// Five are wiped, and open an epoch on nothing. The survivors are back before any client has seen it.
func TestResetThatNeverCommittedYieldsToTheSurvivors(t *testing.T) {
	variants(t, nine, map[string]time.Duration{
		"all are back at once":              0,
		"the candidate is back 100ms later": 100 * time.Millisecond,
		"the candidate is back 5s later":    5 * time.Second,
	}, func(g *stage, later time.Duration) {
		puts := g.Fill()
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[5:]...)
		g.Wipe(cast[:5]...)
		defer g.orderAfterGrace(cast[5:])()
		var candidate *node
		g.onMail = func(n *node, mail any) {
			if isNotice(mail, protocol.NoticeResetOrdered) && candidate == nil {
				candidate = n
				g.CutOff(with(cast[5:], n)...)
				g.partition(seatsOf(n))
			}
		}
		g.Demand(g.RunUntil(bound, func() bool { return candidate != nil }), "no reset")
		g.Run(100 * time.Millisecond)
		for _, n := range g.nodes {
			g.Demand(n.view().Applied.Epoch <= g.first, "the reset has committed")
		}
		g.CutOff(candidate)
		g.Run(later)
		g.Heal()
		g.ConvergesWithin(bound)
		if later > 0 || g.Has(puts[0]) {
			g.Reads(puts...)
			return
		}
		// The candidate's entry has reached the founders before any survivor was heard, so the reset has committed.
		epochs := g.Epochs()
		g.Demand(len(epochs) == 1, "the loss has the records %v", epochs)
		g.Lost(epochs[0], puts...)
		g.Exports(cast[5:], puts...)
	})
}

func TestHungDiskDoesNotHoldUpAReset(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		cast := g.Cast()
		hung := cast[8]
		hung.kill()
		hung.toil.stalled = g.now + bound
		hung.start()
		g.checker.away = seatsOf(hung)
		g.Wipe(cast[:5]...)
		g.ConvergesWithin(15 * time.Second)
		g.Reads(puts...)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// The others must not wait for the hung replica to say that it lacks something too.
func TestHungDiskDoesNotHoldUpAResetThatMissesData(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]bool{"an entry's batch": false, "part of a checkpoint": true}, func(g *stage, checkpoint bool) {
		puts := g.Fill()
		g.AllowResets()
		cast := g.Cast()
		if checkpoint { // the hung disk may have the only whole state, so by default they would wait for it
			g.reconfigure(func(n *node) { n.config.GiveUpAfter = 10 * time.Second })
			g.ConvergesWithin(3 * time.Second)
			for _, n := range cast[5:] {
				g.CorruptPuts(n, puts[0])
			}
		} else {
			g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
				if _, ok := message.(*protocol.Heartbeat); !ok && from == cast[0] {
					return nil
				}
				return message
			}
			g.put(cast[0], "orphan")
			g.Run(300 * time.Millisecond)
		}
		hung := cast[8]
		hung.kill()
		hung.toil.stalled = g.now + bound
		hung.start()
		g.Wipe(cast[:5]...)
		g.Heal()
		g.checker.away = seatsOf(hung)
		g.ConvergesWithin(15 * time.Second)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// A disk that is only slow may have the last copy, however long it takes to read.
func TestSlowDiskOfTheOnlySurvivorIsWaitedFor(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		cast := g.Cast()
		slow := cast[8]
		slow.kill()
		slow.toil.stalled = g.now + bound
		slow.start()
		g.Wipe(cast[:8]...)
		for range bound / time.Second {
			g.Run(time.Second)
			slow.diskReads++
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// A leader is patient with founders until its first entry has committed, and no longer.
func TestLeaderWithFoundersStepsDownIfNothingCommits(t *testing.T) {
	variants(t, nine, map[string]bool{"after a roll call": false, "after a reset": true}, func(g *stage, reset bool) {
		g.Fill()
		if g.AllowResets(); reset {
			g.Wipe(g.some(5)...)
			g.ConvergesWithin(bound)
		}
		cast, struck := g.Cast(), false
		g.onMail = func(n *node, mail any) {
			if e, ok := sent[*protocol.Entry](mail); ok && e.Saves() && !struck {
				struck = true
				g.after(0, func() {
					g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
						if _, ok := message.(*protocol.Heartbeat); !ok && from == n {
							return nil
						}
						return message
					}
					g.put(n, "stuck")
				})
			}
		}
		for !struck {
			g.put(cast[1], "filler")
			g.Run(100 * time.Millisecond)
		}
		g.Run(time.Second)
		began, put := g.now, g.put(cast[1], "probe")
		for g.Run(500 * time.Millisecond); put.outcome != answered && g.now-began < bound; g.Run(500 * time.Millisecond) {
			put = g.put(cast[1], "probe")
		}
		// The followers would shun such a leader after 10 s. It must not come to that.
		g.Demand(put.outcome == answered && g.now-began < 5*time.Second, "no write for %v", g.now-began)
		g.Heal()
	})
}

// Two founders of a precaution stop at the opening entry. The epoch goes on, and confirms a write on
// five others. One of those is damaged and four are cut off, which is doubt: the group must wait.
func TestOvertakenFounderDoesNotEndDoubt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	// By default the group takes no precaution, so it must be told to give up on the dead.
	for name, o := range map[string]Options{"old_disks = 2": withPrecautions, "by default": {Replicas: 9, GiveUpAfter: 15 * time.Second}} {
		t.Run(name, func(t *testing.T) { overtakeFounders(t, o) })
	}
}

func overtakeFounders(t *testing.T, o Options) {
	variants(t, o, map[string]bool{"one is wiped": true, "one old disk": false}, func(g *stage, wiped bool) {
		g.Fill()
		g.AllowResets()
		cast := g.Cast()
		dead := cast[:2]
		g.CutOff(dead...)
		g.put(cast[0], "never committed")
		g.Run(50 * time.Millisecond)
		g.Blackout(dead...)
		var before []disks
		for _, n := range cast {
			before = append(before, n.clone())
		}
		g.Start(cast[2:]...)
		var laggards, holders []*node
		g.onMail = func(n *node, mail any) {
			if (isNotice(mail, protocol.NoticeResetPrecaution) || isNotice(mail, protocol.NoticeResetGaveUp)) && laggards == nil {
				laggards = without(cast[2:], n)[:2]
				holders = without(cast[2:], laggards...)
			}
			for _, l := range laggards {
				if g.Mark(l).Head.Reset.Lossy {
					g.partition(seatsOf(l))
				}
			}
		}
		g.Demand(g.RunUntil(bound, func() bool { return laggards != nil }), "no precaution")
		g.checker.away |= seatsOf(laggards...)
		g.Run(2 * time.Second)
		g.onMail = nil
		g.CutOff(with(laggards, dead...)...)
		put := g.await(g.put(holders[0], "feeder/7"))
		g.Run(time.Second)
		if o.GiveUpAfter > 0 {
			for _, n := range g.nodes {
				if n.config.GiveUpAfter = 0; n.up() {
					n.kill()
					n.start()
				}
			}
			g.Run(time.Second)
		}

		g.CutOff(holders[:4]...)
		disk := emptyDisks()
		for i, n := range cast {
			if n == holders[4] && !wiped {
				disk = before[i]
			}
		}
		g.Swap(holders[4], disk)
		g.Start(dead...)
		g.Run(bound)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// The leader alone has stored an entry, and comes back with its mark but no data. Its refill takes long.
func TestRollCallDoesNotWaitForARefillThatCannotReachItsHead(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		leader := cast[0]
		g.CutOff(leader)
		head := g.Mark(leader).Head.Position
		g.put(leader, "never confirmed")
		g.Run(50 * time.Millisecond)
		g.Demand(g.Mark(leader).Head.Position > head, "the leader has stored nothing")
		g.Blackout()
		leader.restore(disks{disk.NewMemory(0), disk.NewMemory(0), leader.marks.Clone()})
		leader.checkpoints.SetCapacity(1)
		g.Start(cast...)
		g.checker.away, g.checker.hurt = seatsOf(leader), seatsOf(leader)
		g.ConvergesWithin(5 * time.Second)
		g.Reads(puts...)
		g.CalledTheRoll(1)
		leader.checkpoints.SetCapacity(0)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// Four replicas are behind and fetch slowly, and one of the five holders comes back empty.
// The empty one soon has nothing left to fetch, but does not count in a roll call.
func TestBlackoutWithAnEmptyDiskAndSlowFetchesNeedsNoReset(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]int{"none is wiped": 0, "one is wiped": 1, "four are wiped": 4}, func(g *stage, wiped int) {
		cast := g.Cast()
		g.CutOff(cast[5:]...)
		puts := g.PutMany(600)
		g.AllowResets()
		g.Blackout()
		for _, n := range cast[5-wiped : 5] {
			n.restore(emptyDisks())
		}
		// Checkpoints take 20 s to reach the four. Nothing is lost, and heartbeats are on time.
		cut := g.now
		g.network.perByte = time.Microsecond
		for _, n := range cast[5:] {
			g.network.busy[n.seat] = cut + 20*time.Second
		}
		g.Start(g.nodes...)
		g.RunUntil(60*time.Second, func() bool { return g.leader() != nil })
		g.t.Logf("a leader after %v, resets %d", g.now-cut, g.resets())
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.CalledTheRoll(1)
	})
}
