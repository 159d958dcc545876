package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Tests of corruption that is repaired without a reset.

func TestWritesOutliveScrambledMinority(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		for _, n := range g.Cast()[:4] {
			n.scrambled, g.checker.hurt = true, g.checker.hurt.With(n.seat)
			g.scrambleAll(n.process, 1)
		}
		g.Run(healing)
		g.ConvergesWithin(bound - healing)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestWritesOutliveDestroyedMinority(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.KeepWriting()
		g.Wipe(g.Cast()[:4]...)
		g.Run(3 * time.Second)
		g.StalledAtMost(300 * time.Millisecond)
		g.ConvergesWithin(time.Second)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestRefillEndsOnALinkSlowerThanTheStateChanges(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.KeepWriting()
		g.Run(time.Second)
		g.network.perByte = time.Second / (4 << 10)
		cast := g.Cast()
		g.Wipe(cast[1])
		g.Demand(g.RunUntil(bound, func() bool { return cast[1].up() && cast[1].view().State == consensus.StateServing }), "it chases checkpoints")
		g.StalledAtMost(100 * time.Millisecond)
		g.ConvergesWithin(time.Second)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestForgedBallotOnFourMovesNobodyElse(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		ballot, forgers := cast[0].view().Leader, cast[5:]
		forged := protocol.Certificate{Ballot: protocol.Ballot{Era: math.MaxUint64 - 1, Round: math.MaxUint64 - 1, Seat: forgers[0].seat}}
		// The horizon alone would stop that one, so one inside it is tried as well.
		plausible := protocol.Certificate{Ballot: protocol.Ballot{Era: ballot.Era, Round: 1 << 40, Seat: forgers[0].seat}}
		g.KeepWriting()
		for _, forged := range []protocol.Certificate{forged, plausible} {
			for _, n := range forgers {
				g.signer(n.seat).AddPreVote(&forged)
			}
			g.onMail = func(n *node, mail any) {
				if send, ok := mail.(protocol.Send); ok && seatsOf(forgers...).Has(n.seat) {
					if heartbeat, ok := send.Message.(*protocol.Heartbeat); ok && heartbeat.Status != nil {
						heartbeat.Status.Promise, heartbeat.Status.Promised, heartbeat.Status.PreVoteRequest = forged, forged.Ballot, forged.Ballot
					}
				}
			}
			for _, n := range forgers {
				g.Mark(n).Promise = forged
				g.signer(n.seat).SignMark(g.Mark(n))
			}
			g.Run(time.Second)
			for _, n := range forgers {
				g.ForgeMark(n, func(mark *protocol.Mark) { mark.Promise = forged })
			}
			g.Run(2 * time.Second)
		}
		g.onMail = nil
		g.StalledAtMost(100 * time.Millisecond)
		g.ConvergesWithin(3 * time.Second)
		for _, n := range cast {
			g.Demand(g.Mark(n).Promise.Ballot == ballot, "%v has promised %v", n, g.Mark(n).Promise.Ballot)
		}
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestDigestsSplitThreeWaysAreCuredByReplay(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.ForgeState(g.Cast(), func(i int, s *merkle.Store) { s.Delete([]byte("k" + puts[i%3].key)) })
		g.KeepWriting()
		g.Run(3 * time.Second)
		g.StalledAtMost(time.Second)
		g.Demand(g.checker.notices[protocol.NoticeSplit] > 0, "nobody saw a split")
		g.ConvergesWithin(time.Second)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestDifferentRotOnEveryDiskLosesNothing(t *testing.T) {
	tell(t, nine, func(g *stage) {
		saved := g.Fill()
		var logged []*operation
		for i := range g.nodes {
			logged = append(logged, g.Put(fmt.Sprint("breaker/", i)))
		}
		g.ConvergesWithin(time.Second)
		for i, n := range g.nodes {
			g.CorruptPuts(n, saved[4*i], logged[i])
		}
		g.ConvergesWithin(bound)
		g.Reads(append(saved, logged...)...)
		g.KeptItsEpoch()
	})
}

func TestOldDiskCatchesUpBeforeItVotes(t *testing.T) {
	variants(t, nine, map[string]func(old, now disks) disks{
		"old data":          func(old, now disks) disks { return disks{old.log, old.checkpoints, now.marks} },
		"no data":           func(_, now disks) disks { return disks{disk.NewMemory(0), disk.NewMemory(0), now.marks} },
		"old mark":          func(old, now disks) disks { return disks{now.log, now.checkpoints, old.marks} },
		"old data and mark": func(old, _ disks) disks { return old },
	}, func(g *stage, mix func(old, now disks) disks) {
		late := g.Cast()[1]
		old := late.clone()
		puts := g.Fill()
		head, voted := g.Mark(late).Head.Position, false
		g.Swap(late, mix(old, late.clone()))
		g.onMail = func(n *node, mail any) {
			if send, ok := mail.(protocol.Send); ok && n == late {
				if heartbeat, ok := send.Message.(*protocol.Heartbeat); ok && heartbeat.Vote.Counts {
					if voted = true; heartbeat.Vote.Head.Position < head || n.view().Log == 0 {
						g.fail("%v votes with %v, though it had acknowledged position %d", n, heartbeat.Vote.Head, head)
					}
				}
			}
		}
		early := g.get(late, puts[0].key)
		g.ConvergesWithin(3 * time.Second)
		g.Run(100 * time.Millisecond)
		g.onMail = nil
		g.Demand(voted, "%v never voted", late)
		g.Demand(early.outcome != answered || early.saw.value == puts[0].value, "a stale answer: %v", early)
		g.KeptItsEpoch()
	})
}

// A replica that is stopped while it fetches can have any number of newer roots.
func TestAnchorIsFoundUnderNewerCheckpoints(t *testing.T) {
	tell(t, nine, func(g *stage) {
		for range 3 { // until the start of the log has left the disks
			g.Fill()
		}
		n := g.Cast()[1]
		n.kill()
		litter, err := checkpoint.Open(n.checkpoints, n.config.CheckpointStore)
		g.Demand(err == nil, "%v", err)
		state := merkle.New(n.config.Store)
		for i := range byte(20) {
			state.Put([]byte{i}, []byte{i})
			litter.Save(state.Snapshot())
			litter.Tick(0)
			for more := true; more; {
				_, more = litter.Step()
			}
		}
		litter.Close()
		n.start()
		g.ConvergesWithin(3 * time.Second)
		g.Demand(g.checker.notices[protocol.NoticeRecordLost] == 0, "%v says that its disk has lost something", n)
	})
}

// A refusal says that a write has had no effect, and MALFORMED that it never could.
func TestRotBetweenReadsAndWritesMisleadsNoWriter(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(*stage, *node){
		"a write is marked as a read": func(g *stage, n *node) {
			g.put(n, "feeder/7")
			box := n.mailboxes[replica.Consensus]
			submit := box[len(box)-1].(protocol.Submit)
			submit.ReadOnly = true
			box[len(box)-1] = submit
		},
		"a read gets a write's ticket": func(g *stage, n *node) {
			g.get(n, "feeder/7")
			g.CutOff(n)
			g.Run(10 * time.Millisecond)
			g.put(n, "feeder/7")
			box := n.mailboxes[replica.Consensus]
			query := field(n.replica, "node", "reads", "queries").Index(0).Addr().Interface()
			field(query, "Ticket").SetUint(uint64(box[len(box)-1].(protocol.Submit).Ticket))
			field(query, "age").SetUint(1000)
			g.Run(2 * protocol.TickInterval)
			g.Heal()
		},
	}, func(g *stage, corrupt func(*stage, *node)) {
		corrupt(g, g.Cast()[1])
		g.Run(time.Second)
		g.await(g.get(g.anyServing(), "feeder/7"))
	})
}
