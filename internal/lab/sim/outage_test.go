package sim

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of replicas that stop, slow down or cannot be reached.

func TestPauseOfLeaderAndOneMoreCostsOneElection(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.KeepWriting()
		g.Run(time.Second)
		sleepers := g.Cast()[:2]
		sleepers[0].paused, sleepers[1].paused = true, true
		g.Run(3 * time.Second)
		g.ChangedLeader(1)

		sleepers[0].resume()
		sleepers[1].resume()
		g.Run(3 * time.Second)
		g.StalledAtMost(300 * time.Millisecond)
		g.ConvergesWithin(time.Second)
		g.ChangedLeader(1)
		g.KeptItsEpoch()
	})
}

func TestCountersAtTheirLimitStillDetectDeadLeader(t *testing.T) {
	// With every number gone a replica soon restarts, which would hide a bad timer.
	isTimer := func(t reflect.Type) bool { return t.Name() == "ticks" }
	type counters struct {
		chosen func(reflect.Type) bool
		// nap is how long the leader has said that it may be silent.
		nap time.Duration
	}
	variants(t, nine, map[string]counters{
		"timers":           {isTimer, 0},
		"timers, in a nap": {isTimer, 200 * time.Millisecond},
		"every number":     {func(t reflect.Type) bool { return t.Kind() != reflect.Uint8 }, 0},
	}, func(g *stage, c counters) {
		if c.nap == 0 {
			g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message { return awake(message) }
		}
		put, cast := g.Put("feeder/7"), g.Cast()
		g.Run(c.nap)
		dead, changed := cast[0].view().Leader, 0
		cast[0].kill()
		g.checker.away = seatsOf(cast[0])
		for _, n := range cast[1:] {
			walk(find[consensus.Node](n.replica), func(v reflect.Value) bool {
				if v.CanUint() && c.chosen(v.Type()) {
					v.SetUint(math.MaxUint64 - g.random.Uint64N(4))
					changed++
				}
				return true
			})
		}
		g.Demand(changed > 8*protocol.MaxSeats, "only %d counters were found", changed)

		g.Run(c.nap + 200*time.Millisecond)
		for _, n := range cast[1:] {
			g.Demand(n.view().Leader != dead, "%v still follows the dead", n)
		}
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestSlowDiskOnLeaderStallsNobody(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		leader := g.Cast()[0]
		leader.diskDelay = 500 * time.Millisecond
		g.KeepWriting()
		g.Run(5 * time.Second)
		g.StalledAtMost(300 * time.Millisecond)
		leader.diskDelay = time.Millisecond
		g.ConvergesWithin(2 * time.Second)
		g.KeptItsEpoch()
	})
}

func TestLeaderWithFullDiskMakesWay(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		leader := g.Cast()[0]
		leader.log.SetCapacity(1)
		g.KeepWriting()
		g.Run(8 * time.Second)
		g.StalledAtMost(3 * time.Second)
		g.Demand(g.leader() != leader, "%v still leads", leader)
		leader.log.SetCapacity(0)
		g.ConvergesWithin(5 * time.Second)
		g.KeptItsEpoch()
	})
}

func TestCandidateThatLosesItsLogMakesWay(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.KeepWriting()
		g.Run(time.Second)
		leader, before := g.Cast()[0], g.Mark(g.Cast()[0]).Promise.Ballot
		var candidate *node
		// Its disk fails just as it stands, and the others go on pulsing.
		g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
			if ballot := g.Mark(from).Promise.Ballot; candidate == nil && ballot != before && ballot.Seat == from.seat {
				candidate = from
				for _, d := range []*disk.Memory{from.log, from.checkpoints} {
					names, _ := d.List()
					for _, name := range names {
						d.Delete(name)
					}
				}
				from.deliver(replica.Consensus, protocol.Lost{Records: []checksum.Hash{g.Mark(from).Head.Hash}})
			}
			if fetched, ok := message.(*protocol.Fetched); ok && len(fetched.Records) > 0 && candidate != nil && g.leader() == nil {
				return nil // as if there were gigabytes to fetch first
			}
			return message
		}
		leader.kill()
		g.Run(3 * time.Second)
		g.Demand(candidate != nil, "nobody stood")
		g.StalledAtMost(700 * time.Millisecond)
		g.network.tamper = nil
		leader.start()
		g.ConvergesWithin(10 * time.Second)
		g.KeptItsEpoch()
	})
}

func TestServiceOutlivesOddPartitions(t *testing.T) {
	// Each says whether one replica reaches another. The leader is 0.
	variants(t, nine, map[string]func(from, to int) bool{
		"leader is mute":                  func(from, _ int) bool { return from != 0 },
		"leader is deaf":                  func(_, to int) bool { return to != 0 },
		"four are mute":                   func(from, _ int) bool { return from > 3 },
		"four are deaf":                   func(_, to int) bool { return to > 3 },
		"leader reaches three":            func(from, to int) bool { return min(from, to) > 0 || max(from, to) <= 3 },
		"leader reaches four":             func(from, to int) bool { return min(from, to) > 0 || max(from, to) <= 4 },
		"a follower joins halves":         func(from, to int) bool { return from == 4 || to == 4 || from < 4 == (to < 4) },
		"only the leader reaches all":     func(from, to int) bool { return from == 0 || to == 0 },
		"only a follower reaches all":     func(from, to int) bool { return from == 4 || to == 4 },
		"each reaches two on either side": func(from, to int) bool { return (from-to+11)%9 <= 4 },
	}, func(g *stage, reaches func(from, to int) bool) {
		put, cast := g.Put("feeder/7"), g.Cast()
		for i, from := range cast {
			for j, to := range cast {
				if !reaches(i, j) {
					g.network.cut[from.seat] |= seatsOf(to)
				}
			}
		}
		g.KeepWriting()
		g.Run(4 * time.Second)
		g.StalledAtMost(time.Second)
		elections := g.checker.notices[protocol.NoticeElected] - g.elections
		g.Demand(elections <= 1, "%d elections", elections)

		g.Heal()
		g.ConvergesWithin(3 * time.Second)
		g.ChangedLeader(elections)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestEverySizeOutlivesWhatItShould(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			tell(t, Options{Replicas: size}, func(g *stage) {
				puts := g.Fill()
				g.Wipe(g.Cast()[:size/2]...)
				g.ConvergesWithin(5 * time.Second)
				g.Reads(puts...)
				g.KeptItsEpoch()

				g.AllowResets()
				g.Wipe(g.nodes...)
				g.ConvergesWithin(5 * time.Second)
				g.Lost(g.ResetOnce(), puts...)
			})
		})
	}
}

// The dead had the entry, and look live for a while. Asking one of them cost 200 ms.
func TestFourFollowersDieWhileOneSendsABatch(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.KeepWriting()
		cast := g.Cast()
		origin, missed, dead := cast[1], cast[8], false
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if _, ok := message.(*protocol.Batch); !ok || from != origin || to != missed {
				return message
			}
			if !dead {
				dead = true
				g.after(4*g.network.latency+2*time.Millisecond, func() {
					for _, n := range cast[1:5] {
						n.kill()
					}
				})
			}
			return nil
		}
		g.Demand(g.RunUntil(3*time.Second, func() bool { return dead }), "%v sent no batch to all", origin)
		g.Run(time.Second)
		g.StalledAtMost(120 * time.Millisecond)
		g.ChangedLeader(0)
		g.network.tamper = nil
		for _, n := range cast[1:5] {
			n.start()
		}
	})
}

// Such a replica's own batches never reach the leader, so its batcher must pass them on.
func TestReplicaOutOfTheLeadersReachNamesThoseWithin(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		g.network.cut[cast[0].seat] = seatsOf(cast[7:]...)
		g.Run(500 * time.Millisecond)
		g.Demand(cast[8].view().Ahead == seatsOf(cast[1:7]...), "%v names %v", cast[8], cast[8].view().Ahead)
		g.Heal()
		g.Run(100 * time.Millisecond)
		g.Demand(cast[8].view().Ahead == 0, "%v still names %v", cast[8], cast[8].view().Ahead)
	})
}

func TestEveryReplicaLearnsWhoseDisksAreFull(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		for _, n := range cast[:5] {
			n.log.SetCapacity(1)
		}
		g.KeepWriting()
		g.Run(8 * time.Second)
		stalled := cast[8].replica.View().Stalled
		g.Demand(stalled.Count() == 5, "the disks of %v are said to be full", stalled)
		for _, n := range cast[:5] {
			n.log.SetCapacity(0)
		}
		g.ConvergesWithin(10 * time.Second)
		g.Run(time.Second)
		stalled = cast[8].replica.View().Stalled
		g.Demand(stalled == 0, "the disks of %v are still said to be full", stalled)
		g.KeptItsEpoch()
	})
}

// The wait for a fetch grows, for the sake of slow links. After three were lost it was nearly 4 s, however little was missing.
func TestAReplicaWhoseFetchesWereLostSoonAsksAgain(t *testing.T) {
	tell(t, nine, func(g *stage) {
		behind, lost := g.Cast()[1], 0
		g.CutOff(behind)
		g.Put("missed")
		g.Put("missed")
		g.Heal()
		g.network.loss = 0.2
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			switch message.(type) {
			case *protocol.Fetch:
				lost++
				return nil
			case *protocol.FetchPart:
				return nil
			}
			return message
		}
		g.Demand(g.RunUntil(10*time.Second, func() bool { return lost >= 4 }), "%v does not ask", behind)
		g.Heal()
		g.ConvergesWithin(1500 * time.Millisecond)
	})
}

// The leader still has a batch that its origin has given up, which must not take the place of the next.
func TestABatchThatWasGivenUpFailsNoWriteAfterAnOutage(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		g.network.cut[cast[0].seat] = ^seatsOf(cast[0])
		g.network.cut[cast[2].seat] = ^seatsOf(cast[2])
		g.Run(time.Second)
		givenUp := g.put(cast[1], "given up")
		g.Run(3100 * time.Millisecond)
		g.Heal()
		put := g.put(cast[1], "later")
		g.Run(4 * time.Second)
		ordered := g.await(g.get(cast[1], givenUp.key)).saw.value == givenUp.value
		g.Demand(put.outcome != unknown || !ordered, "the network is whole again, and %v has lost its number", put)
	})
}

// The leader keeps the second batch for 2 s, and must not order it in place of the next process's second.
func TestABatchOfAProcessThatHasEndedFailsNoLaterWrite(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.Run(500 * time.Millisecond)
		origin, sent := g.Cast()[1], []uint64{}
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if batch, ok := message.(*protocol.Batch); ok {
				if sent = append(sent, batch.Sequence); batch.Sequence == sent[0] {
					return nil
				}
			}
			return message
		}
		g.put(origin, "lost")
		g.put(origin, "orphan")
		g.Run(50 * time.Millisecond)
		g.Demand(len(sent) > 0 && slices.Max(sent) > sent[0], "%v has not sent two batches", origin)
		origin.kill()
		g.network.tamper = nil
		origin.start()
		g.Run(time.Second)
		first, second := g.put(origin, "first"), g.put(origin, "second")
		g.await(first)
		g.await(second)
	})
}
