package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Tests of what no quorum rule can do. They pin what happens instead.

// WriteOnFive makes a write that only A to E have. It then does something to E,
// given its disks from before, and leaves it with F to I.
func (g *stage) WriteOnFive(harm func(e *node, before disks)) (put *operation, holders, rest []*node) {
	g.Put("feeder/7")
	g.ConvergesWithin(time.Second)
	cast := g.Cast()
	g.oldRunDir = cast[4].runDir.Clone()
	put, before := g.WriteOnlyOnFive(cast)
	g.CutOff(cast[:4]...)
	harm(cast[4], before[4])
	return put, cast[:4], cast[4:]
}

// restoreWithMemory takes a whole machine back in time, as a snapshot of a running virtual machine does.
func (g *stage) restoreWithMemory(e *node, before disks) {
	e.kill()
	e.restore(before)
	e.runDir.Restore(g.oldRunDir)
	e.start()
}

func (g *stage) wipe(e *node, _ disks) { g.Wipe(e) }

func TestDoubtWaitsForAHolderAndTheWriteSurvives(t *testing.T) {
	variants(t, nine, map[string]func(*stage, *node, disks){
		"E is wiped": (*stage).wipe,
		"E keeps only its mark": func(g *stage, e *node, _ disks) {
			g.Swap(e, disks{disk.NewMemory(0), disk.NewMemory(0), e.marks.Clone()})
		},
	}, func(g *stage, harm func(*stage, *node, disks)) {
		put, holders, rest := g.WriteOnFive(func(e *node, before disks) { harm(g, e, before) })
		g.AnswersNothing(bound+5*time.Second, rest...)
		for _, n := range rest {
			view := n.view()
			g.Demand(view.State == consensus.StateDoubt && view.Absent == seatsOf(holders...), "%v waits for %v", n, view.Absent)
		}
		g.CutOff(holders[:3]...)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
		g.Heal()
	})
}

func TestDoubtEndsWhenReplacementsMakeTheCorruptAMajority(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, holders, rest := g.WriteOnFive(g.wipe)
		g.AnswersNothing(3*time.Second, rest...)
		g.Wipe(holders...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), put)
	})
}

func TestGivingUpEndsDoubtInAnAnnouncedEpoch(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 9, GiveUpAfter: 15 * time.Second}, func(g *stage) {
		g.AllowResets()
		put, _, rest := g.WriteOnFive(g.wipe)
		g.AnswersNothing(14*time.Second, rest...)
		g.ConvergesWithin(bound - 14*time.Second)
		g.Lost(g.ResetOnce(), put)

		// The holders come back to a history that has gone on without them.
		since := g.Put("breaker/7")
		g.Heal()
		g.ConvergesWithin(5 * time.Second)
		g.ResetOnce()
		g.Reads(since)
	})
}

func TestGivingUpWaitsForAsLongAsItWasTold(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 9, GiveUpAfter: 130 * time.Second}, func(g *stage) {
		g.AllowResets()
		put, _, _ := g.WriteOnFive(g.wipe)
		g.Run(128 * time.Second)
		g.Demand(g.resets() == 0, "they gave up a write too soon")
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), put)
		g.Heal()
		g.ConvergesWithin(5 * time.Second)
	})
}

func TestMachineRestoredWithItsMemoryIsFoundOutOnlyByProof(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, _, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(5 * time.Second)
		g.Demand(!g.Has(put) && g.resets() == 0, "they knew of a write that none of them had")
		g.Demand(checkHistory(g.clients.history, 0) != nil, "the history hides the loss")

		g.Heal()
		g.Run(3 * time.Second)
		g.ConvergesWithin(time.Second)
		g.checker.judgeFrom = g.now
		g.ResetOnce()
		g.Reads(put) // nothing has been written since that this would undo
	})
}

func TestProofOfARollbackCountsAfterItsPositionIsTrimmed(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, _, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(5 * time.Second)
		g.Churn()
		g.Heal()
		g.Run(3 * time.Second)
		g.ConvergesWithin(time.Second)
		g.checker.judgeFrom = g.now
		g.Lost(g.ResetOnce(), put)
	})
}

func TestProofOfARollbackCountsAfterElectionsAndATrim(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]int{"one election": 1, "more than an entry lists": 2 * protocol.MaxHandovers}, func(g *stage, elections int) {
		g.AllowResets()
		put, holders, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(bound)
		g.Fill()
		for range elections {
			leader := g.leader()
			leader.kill()
			leader.start()
			g.ConvergesWithin(bound)
		}
		g.Churn()
		g.Heal()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.checker.judgeFrom = g.now
		g.Lost(g.ResetOnce(), put)
		keepers := slices.DeleteFunc(holders, func(n *node) bool { return len(g.Histories(n)) == 0 })
		g.Demand(len(keepers) > 0, "nobody has set the write aside")
		g.Exports(keepers, put)
	})
}

func TestRecordOfARollbackCoversWritesBelowTheTip(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, _, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(5 * time.Second)
		for range 5 {
			g.Put("on the other side of the fork")
		}
		g.Heal()
		g.Run(3 * time.Second)
		g.ConvergesWithin(time.Second)
		g.checker.judgeFrom = g.now
		g.Lost(g.ResetOnce(), put)
	})
}

// One dissenter of nine is not heeded. Replaying cannot give it a state that never came from the log, so it
// has to fetch that.
func TestMajorityForgedToAgreeIsBelieved(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]bool{"idle": false, "busy": true}, func(g *stage, busy bool) {
		puts := g.Fill()
		forged := g.some(8)
		g.ForgeState(forged, func(_ int, s *merkle.Store) { s.Delete([]byte("k" + puts[0].key)) })
		if g.await(g.put(forged[0], "breaker/7")); busy {
			g.KeepWriting()
			g.Run(3 * time.Second)
		}
		g.ConvergesWithin(bound - 3*time.Second)
		g.Demand(!g.Has(puts[0]), "one outvoted eight")
		g.Reads(puts[1:]...)
		g.KeptItsEpoch()
		g.checker.judgeFrom = g.now
	})
}

// ForgeAway removes a put from the states of a majority, and returns a write that was confirmed on top of that.
// A forgery that falls between two entries is caught, so it may take several.
func (g *stage) ForgeAway(forged []*node, victim *operation) (put *operation) {
	for try := 0; g.Has(victim); try++ {
		g.Demand(try < 10, "no forgery is believed")
		g.ForgeState(forged, func(_ int, s *merkle.Store) { s.Delete([]byte("k" + victim.key)) })
		g.put(forged[0], "breaker/6")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
	}
	return g.await(g.put(forged[0], "breaker/7"))
}

// A majority has the same flip, and tells clients of a state that the log does not give. A replay takes that back.
func TestReplayThatUndoesASealedStateOpensAnEpoch(t *testing.T) {
	for _, size := range []int{3, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			variants(t, Options{Replicas: size}, map[string]bool{"the others return": true, "the others stay away": false}, func(g *stage, back bool) {
				puts, cast := g.Fill(), g.Cast()
				g.AllowResets()
				forged := cast[:g.majority()]
				g.CutOff(cast[len(forged):]...)
				put := g.ForgeAway(forged, puts[0])
				g.Run(100 * time.Millisecond)
				for _, n := range forged {
					n.kill()
					n.start()
				}
				if back {
					g.Heal()
				}
				g.ConvergesWithin(bound)
				g.checker.judgeFrom = g.now
				g.Reads(puts...)
				g.Demand(ownsUpTo(g.ResetOnce(), put), "the epoch vouches for what was answered from the wrong state")
			})
		})
	}
}

// The same, but each replica's confirmations arrive well before the status that has its alarm.
func TestAlarmOverAReplayOutlastsALateStatus(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]time.Duration{"by 100 ms": 100 * time.Millisecond, "by 500 ms": 500 * time.Millisecond}, func(g *stage, late time.Duration) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		g.CutOff(cast[2])
		put := g.ForgeAway(cast[:2], puts[0])
		g.Run(100 * time.Millisecond)
		for _, n := range cast[:2] {
			n.kill()
			n.start()
		}
		g.Heal()
		alarmed := map[*node]time.Duration{}
		g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
			if h, ok := message.(*protocol.Heartbeat); ok && h.Status != nil && h.Status.Alarm {
				if alarmed[from] = cmp.Or(alarmed[from], g.now); g.now < alarmed[from]+late {
					h.Status = nil
				}
			}
			return message
		}
		g.ConvergesWithin(bound)
		g.checker.judgeFrom = g.now
		g.Reads(puts...)
		g.Demand(ownsUpTo(g.ResetOnce(), put), "the epoch vouches for what was answered from the wrong state")
	})
}

func TestFlipsOutsideTheChecksumsAreForTheClientToCatch(t *testing.T) {
	tell(t, nine, func(g *stage) {
		flip := func(data []byte) []byte { return bytes.Replace(data, []byte("open"), []byte("opan"), 1) }
		put := func(value []byte) []byte {
			return pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("feeder/7"), Value: value}}})
		}
		get := pb.WrapRequest(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte("feeder/7")}}})

		g.Ask(flip(put([]byte("open"))), false)
		response, err := pb.UnwrapResponse(g.Ask(get, true), get)
		g.Demand(err == nil && len(response.GetRange().GetKvs()) == 0, "a request that rotted under its checksum took effect")

		g.Ask(put(flip([]byte("open"))), false)
		g.Demand(bytes.Contains(g.Ask(get, true), []byte("opan")), "the group knew of a flip from before the checksum")

		g.Ask(put([]byte("open")), false)
		_, err = pb.UnwrapResponse(flip(g.Ask(get, true)), get)
		g.Demand(err != nil, "a client that checks did not see a flip in its reply")
	})
}

func TestWithEveryCounterGoneEpochsRestOnMostClocks(t *testing.T) {
	variants(t, nine, map[string]int{"four are a day slow": 4, "five are a day slow": 5}, func(g *stage, slow int) {
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		before := g.Put("feeder/7").stamp

		for _, n := range g.some(slow) {
			n.clockOffset -= protocol.Time(24 * time.Hour / time.Microsecond)
		}
		g.WipeMachines(g.nodes...)
		g.ConvergesWithin(bound)
		after := g.Put("feeder/7").stamp
		rose := after.epoch > before.epoch && after.index > before.index
		g.Demand(rose == (slow < g.majority()), "stamps went from %v to %v", before, after)
		if !rose {
			g.clients = clients{}
		}
	})
}

// Five are wiped while four are away, so only the clocks of the five can keep the stamps rising.
func TestMinorityOfSlowClocksDoesNotLowerTheEpoch(t *testing.T) {
	variants(t, nine, map[string]protocol.Time{"at 1970": dawn, "a day slow": 24 * 3600 * protocol.Second}, func(g *stage, slow protocol.Time) {
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		before, cast := g.Put("feeder/7").stamp, g.Cast()
		g.CutOff(cast[5:]...)
		for _, n := range cast[:3] {
			n.clockOffset -= slow
		}
		defer g.orderAfterGrace(cast[5:])()
		if g.Wipe(cast[:5]...); slow != dawn { // nobody can tell which clocks are right
			g.WaitsFor(cast[5:]...)
			g.Heal()
		}
		g.ConvergesWithin(bound)
		after := g.Put("feeder/7").stamp
		g.Demand(after.epoch > before.epoch && after.index > before.index, "stamps went from %v to %v", before, after)
	})
}

// An epoch that is dated tomorrow would make the next one fall, if every counter were lost today.
func TestMinorityOfFastClocksDoesNotDateTheEpochAhead(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[5:]...)
		for _, n := range cast[:3] {
			n.clockOffset += 24 * 3600 * protocol.Second
		}
		g.Wipe(cast[:5]...)
		g.WaitsFor(cast[5:]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Demand(timeline.Era(g.ResetOnce().Epoch) <= cast[8].clock().Seconds()+2, "the epoch is ahead of the right clocks")
	})
}

func TestClocksThatDifferALittleOnlyDelayAReset(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[5:]...)
		cast[0].clockOffset += 15 * protocol.Second
		g.WipeAndGoOn(cast[:5]...)
	})
}
