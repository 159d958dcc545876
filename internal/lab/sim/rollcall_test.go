package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of the epoch that a roll call opens.

// The nine hold the same bytes as if the write had never been made, and a minority had been wiped.
func TestRollCallAnnouncesAWriteWhoseHoldersAllGoBackOrAreWiped(t *testing.T) {
	variants(t, nine, map[string]int{"five are old": 5, "one is old, and four are wiped": 1}, func(g *stage, old int) {
		g.AllowUntracedLoss()
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Blackout()
		for i, n := range cast[:5] {
			if n.restore(before[i]); i >= old {
				n.restore(emptyDisks())
			}
		}
		g.Start(cast...)
		g.ConvergesWithin(bound)
		g.Lost(g.CalledTheRoll(1), put)
	})
}

func TestRollCallAnnouncesAWriteWhoseHoldersAreWipedWhileEveryLogIsBeingRead(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowUntracedLoss()
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		g.Blackout(cast[:4]...)
		cast[4].restore(before[4])
		for _, n := range cast[4:] {
			n.diskDelay = 1000 * time.Hour
		}
		g.Start(cast...)
		g.Run(5 * time.Second)
		for _, n := range cast[4:] {
			n.diskDelay = time.Millisecond
			for _, actor := range []replica.Address{replica.LogWriter, replica.Checkpointer} {
				n.scheduled[actor] = false
				n.wake(actor)
			}
		}
		g.Heal()
		g.Wipe(cast[:4]...)
		g.Start(cast...)
		g.ConvergesWithin(bound)
		g.Lost(g.CalledTheRoll(1), put)
	})
}

// Only the holders' marks are left, with the write's seal. That is no longer a loss that nothing shows.
func TestRollCallThatLacksASealedEntryIsAReset(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		cast := g.Cast()
		before := cast[1].clone()
		g.CutOff(cast[2])
		put := g.await(g.put(cast[0], "feeder/7"))
		g.Run(200 * time.Millisecond)
		g.Blackout()
		cast[0].restore(disks{disk.NewMemory(0), disk.NewMemory(0), cast[0].marks.Clone()})
		cast[1].restore(before)
		g.Start(cast...)
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), put)
	})
}

// The old disks have an entry that was never committed, at an index that the lost write had too.
func TestRollCallDoesNotVouchForADeposedLeadersEntry(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		kept := g.Put("kept")
		g.ConvergesWithin(time.Second)
		g.Run(200 * time.Millisecond)
		cast := g.Cast()
		before := []disks{cast[1].clone(), cast[2].clone()}
		g.CutOff(cast[0])
		g.put(cast[0], "replaced")
		g.Run(2 * time.Second)
		put := g.Put("lost")
		g.Blackout()
		cast[1].restore(before[0])
		cast[2].restore(before[1])
		g.Start(cast...)
		g.ConvergesWithin(bound)
		record := g.CalledTheRoll(1)
		g.Lost(record, put)
		g.Demand(record.PreviousIndex == kept.stamp.index, "%v does not vouch for just %v", record, kept)
	})
}

// A replica that is behind by several roll calls has no other history than the group's.
func TestReplicaThatMissesTheEntriesOfRollCallsIsNotDamaged(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put := g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		var late *node
		g.onMail = func(winner *node, mail any) {
			if e, ok := sent[*protocol.Entry](mail); ok && e.Reset.RollCall && late == nil {
				late = without(g.nodes, winner)[1]
				g.CutOff(late)
			}
		}
		g.Blackout()
		g.Start(g.nodes...)
		g.Run(2 * time.Second)
		g.onMail = nil
		g.Demand(late != nil, "there was no roll call")
		last := g.Put("breaker/7")
		g.Run(200 * time.Millisecond)
		g.Demand(last.stamp.epoch > g.first && g.Mark(late).Head.Epoch == g.first, "%v has not missed the epoch", late)
		g.Blackout()
		g.Start(g.nodes...)
		g.ConvergesWithin(3 * time.Second)
		record := g.CalledTheRoll(2)
		g.Demand(!ownsUpTo(record, last), "%v does not vouch for %v", record, last)
		g.Reads(put, last)
		g.SetNothingAside(g.nodes...)
		g.forbid(protocol.NoticeEvicted)
	})
}

// A roll call needs a promise that the full disk cannot store, so the two others take a reset.
func TestABootBesideAFullDiskCostsNoWrite(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		put, cast := g.Put("feeder/7"), g.Cast()
		full := cast[2]
		full.toil.stalled, g.checker.away = never, seatsOf(full)
		g.Put("other")
		reboot(cast[1])
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.Demand(len(g.Epochs()) == 1, "the epochs are %v", g.Epochs())
		full.toil.stalled = 0
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// The disk completes every write, but too late for the ballot that asked for it.
func TestABootBesideAVerySlowDiskCostsNoWrite(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		put, cast := g.Put("feeder/7"), g.Cast()
		slow := cast[2]
		const write = 8 * time.Second // each takes 4 to 8 s
		slow.toil.write, g.checker.away = write, seatsOf(slow)
		g.Put("other")
		reboot(cast[1])
		g.Run(bound)
		slow.toil.write = 0
		g.Run(write)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.Demand(len(g.Epochs()) == 1, "the epochs are %v", g.Epochs())
	})
}

func TestABootAndAWipedMinorityThatReturnsLateNeedNoReset(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.AllowResets()
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Wipe(cast[3:]...)
		cast[4].kill()
		reboot(cast[2])
		g.Run(20 * time.Second)
		cast[4].start()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}
