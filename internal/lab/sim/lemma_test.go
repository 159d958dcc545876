package sim

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// These are states at which the proof in spec/CONVERGENCE.md once failed.

// busyGroup returns a group that has worked for a while, and is now at rest.
func busyGroup(t *testing.T, replicas int, work time.Duration) *Group {
	g := NewGroup(Options{Seed: 1, Replicas: replicas})
	g.load(busy)
	g.Run(work)
	g.load(0)
	mustAgree(t, g, 3*time.Second)
	return g
}

func mustAgree(t *testing.T, g *Group, limit time.Duration) {
	t.Helper()
	if !g.RunUntil(limit, g.agrees) {
		t.Fatalf("no agreement within %v (%v), after %v: %s", limit, g.failure, g.checker.notices, g.describe())
	}
}

func TestOutnumberedForkDoesNotStandForEver(t *testing.T) {
	g := busyGroup(t, 5, time.Second)
	g.checker.strict = false
	fork := g.nodes[0].view().Applied.Position
	for _, n := range g.nodes {
		n.kill()
	}
	for _, n := range g.nodes[:2] {
		g.rewriteHistory(n, shift{fork: fork})
	}
	for _, n := range g.nodes {
		n.start()
	}
	mustAgree(t, g, bound)
}

// A node that has restarted has nothing to compare the state machine's applied state with.
func TestOldStampAppliesNothingTwice(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.ConvergesWithin(time.Second)
		old := g.leader().view().Applied.Point
		puts := []*operation{g.Put("a"), g.Put("b")}
		g.Run(time.Second)
		for _, n := range g.nodes {
			g.Mark(n).Signature[0] ^= 1
		}
		g.onMail = func(n *node, mail any) {
			if notice, ok := mail.(protocol.Notice); ok && notice.Kind == protocol.NoticeRestarted {
				n.mailboxes[replica.Consensus], find[protocol.AppliedState](n.stateMachine()).Point = nil, old
				n.deliver(replica.StateMachine, replica.Tick{})
			}
		}
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestReplicaOutlivesALongSpellOfFullDisk(t *testing.T) {
	slow.Test(t)
	g := busyGroup(t, 3, time.Second)
	for _, d := range g.nodes[2].all() {
		d.SetCapacity(1)
	}
	g.load(busy)
	g.Run(time.Minute)
	g.load(0)
	for _, d := range g.nodes[2].all() {
		d.SetCapacity(0)
	}
	mustAgree(t, g, bound)
}

func TestBaseThatIsNotInItsOwnLogIsOutlived(t *testing.T) {
	for name, forge := range map[string]func(*protocol.Checkpoint){
		"entry":    func(c *protocol.Checkpoint) { c.Entry = checksum.Hash{1} },
		"position": func(c *protocol.Checkpoint) { c.Position++ },
	} {
		t.Run(name, func(t *testing.T) {
			g := busyGroup(t, 3, 3*time.Second)
			g.checker.strict = false
			for _, n := range g.nodes {
				n.kill()
				n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
					e := &mark.Head
					e.Position, e.Prev, e.Batches = e.Position+1, e.Hash, nil
					forge(&e.Base)
					g.certify(e)
					g.signer(n.seat).SignMark(mark)
					return append(records, protocol.Record{Entry: *e})
				})
			}
			for _, n := range g.nodes {
				n.start()
			}
			mustAgree(t, g, bound)
			g.Run(healing)
			restarts := g.checker.notices[protocol.NoticeRestarted]
			if g.Run(healing); g.checker.notices[protocol.NoticeRestarted] != restarts {
				t.Fatalf("replicas go on restarting: %v", g.checker.notices)
			}
			mustAgree(t, g, time.Second)
		})
	}
}

// A mark that is corrupted on its way to the disk must not take the place of a good one.
func TestMarkThatRotsInTheScribesMailIsNotWritten(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		n := cast[1]
		g.CutOff(cast[2])
		g.onMail = func(from *node, mail any) {
			// The mark in memory shares these bytes, so a restart follows.
			if w, ok := mail.(protocol.Write); ok && from == n && len(w.Records) == 0 && len(w.Mark.Head.Batches) > 0 {
				g.onMail, n.scrambled = nil, true
				w.Mark.Head.Batches[0].Hash[0] ^= 1
			}
		}
		g.put(cast[0], "a")
		g.Run(time.Second)
		g.Demand(n.scrambled, "no mark was written")
		g.ConvergesWithin(bound)
		g.Heal()
	})
}

func TestWriteThatRotsInTheScribesMailLosesNothing(t *testing.T) {
	variants(t, Options{Replicas: 1}, map[string]func(*protocol.Write){
		"trim":      func(w *protocol.Write) { w.Trim ^= 1 << 40 },
		"signature": func(w *protocol.Write) { w.Records[0].Signature[0] ^= 1 },
	}, func(g *stage, flip func(*protocol.Write)) {
		n, puts := g.nodes[0], g.Fill()
		for i := range 12 {
			puts = append(puts, g.Put(keyName(keys+i)))
		}
		g.onMail = func(_ *node, mail any) {
			if w, ok := mail.(protocol.Write); ok && len(w.Records) > 0 {
				g.onMail = nil
				g.after(0, func() {
					flip(&w)
					n.mailboxes[replica.LogWriter] = []any{w}
				})
			}
		}
		g.put(n, "a")
		g.Run(2 * time.Second)
		n.kill()
		n.start()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// A vote that counts must never name a lower head than one that counted before.
func TestOldMarkDoesNotCountUntilItsHeadIsRestored(t *testing.T) {
	g := busyGroup(t, 3, time.Second)
	n := g.nodes[2]
	old := n.marks.Clone()
	g.load(busy)
	g.Run(300 * time.Millisecond)
	g.load(0)
	mustAgree(t, g, time.Second)
	g.Run(200 * time.Millisecond)
	acknowledged := n.view().Applied.Point

	n.kill()
	n.marks.Restore(old)
	n.diskDelay = 400 * time.Millisecond
	g.onMail = func(from *node, mail any) {
		if send, ok := mail.(protocol.Send); ok && from == n {
			if heartbeat, ok := send.Message.(*protocol.Heartbeat); ok && heartbeat.Vote.Counts && heartbeat.Vote.Head.Compare(acknowledged) < 0 {
				g.fail("%v counts with the head %v, having acknowledged %v", n, heartbeat.Vote.Head, acknowledged)
			}
		}
	}
	for range 30 {
		n.kill()
		n.marks.Restore(old)
		n.start()
		mustAgree(t, g, 10*time.Second)
	}
}

// Damage to memory alone must not cost the log on disk, though a write comes before the audit.
func TestFlipInTheLogInMemoryLosesNothingOnDisk(t *testing.T) {
	variants(t, Options{Replicas: 1}, map[string]func(*node){
		"anchor": func(n *node) {
			field(n.replica, "node", "log", "anchor").Addr().Interface().(*protocol.Checkpoint).Position ^= 1 << 40
		},
		"length": func(n *node) {
			field(n.replica, "node", "log", "chain").SetLen(field(n.replica, "node", "log", "chain").Len() - 3)
		},
	}, func(g *stage, flip func(*node)) {
		n, puts := g.nodes[0], g.Fill()
		for i := range 12 {
			puts = append(puts, g.Put(keyName(keys+i)))
		}
		// The next write waits for this one to be reported.
		g.onMail = func(_ *node, mail any) {
			if _, ok := mail.(protocol.Written); ok {
				g.onMail, n.scrambled = nil, true
				flip(n)
			}
		}
		n.diskDelay = 10 * time.Millisecond
		g.put(n, "a")
		g.Run(time.Millisecond)
		g.put(n, "b")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// In a bare majority nobody is outvoted, so the split lasts until the culprit replays.
func TestWrongStateThatClaimsToHaveReplayedOpensNoEpoch(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		culprit := cast[4]
		g.CutOff(cast[5:]...)
		g.ForgeState([]*node{culprit}, func(_ int, s *merkle.Store) { s.Delete([]byte("k" + puts[0].key)) })
		g.put(cast[0], "breaker/7")
		g.Demand(g.RunUntil(time.Second, func() bool { return culprit.view().Applied != culprit.view().Confirmed }), "nothing is applied")
		field(culprit.replica, "node", "confirmer", "divergence", "reloads").SetUint(1000)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// With nobody to spare, the others cannot outvote a replica whose state is wrong after every replay. They must wait.
func TestStateThatIsWrongAfterEveryReplayNeverBecomesTheGroups(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]int{"the leader's": 0, "a follower's": 1}, func(g *stage, culprit int) {
		puts, cast := g.Fill(), g.Cast()
		g.CutOff(cast[2])
		g.onMail = func(n *node, mail any) {
			if _, ok := mail.(protocol.Apply); ok && n == cast[culprit] {
				n.forgeState(func(s *merkle.Store) { s.Delete([]byte("k" + puts[0].key)) })
			}
		}
		g.checker.hurt = seatsOf(cast[culprit])
		g.put(cast[0], "breaker/7")
		g.Run(bound)
		g.onMail = nil
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// Alone, a replica has nobody to repeat a confirmation, and reads make no new one.
func TestLoneReplicaMakesItsSealAgain(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		put := g.Put("breaker/7")
		g.Run(time.Second)
		field(g.nodes[0].replica, "node", "confirmer", "confirmed", "Index").SetUint(0)
		g.Run(bound)
		g.Reads(put)
	})
}

// The node's own copy of the root shows this at once, even if all nine agree.
func TestStateForgedBetweenEntriesIsNotBelieved(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		spared := protocol.Seats(0)
		g.onMail = func(n *node, mail any) {
			if _, ok := mail.(protocol.Apply); ok && !spared.Has(n.seat) {
				spared, n.mailboxes[replica.StateMachine] = spared.With(n.seat), nil
				s := find[merkle.Store](n.stateMachine())
				s.Delete([]byte("k" + puts[0].key))
				find[protocol.AppliedState](n.stateMachine()).Root = s.Root()
			}
		}
		g.put(g.leader(), "breaker/7")
		g.Run(time.Second)
		g.Demand(spared.Count() == len(g.nodes), "only %v were forged", spared)
		g.ConvergesWithin(time.Second)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// The zero root is the empty state, which everybody holds. It must not become the base.
func TestRootThatNoEntryGaveIsNotSignedFor(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			tell(t, Options{Replicas: replicas}, func(g *stage) {
				puts, hit := g.Fill(), protocol.Seats(0)
				g.onMail = func(n *node, mail any) {
					if p, ok := mail.(protocol.Progress); ok && p.Saved.Position > g.Mark(n).Anchor.Position && !hit.Has(n.seat) {
						hit, find[protocol.Progress](n.stateMachine()).Saved.Root = hit.With(n.seat), checksum.Hash{}
					}
				}
				for hit.Count() < replicas {
					g.Put("filler")
				}
				g.onMail = nil
				g.Run(time.Second)
				for _, n := range g.nodes {
					n.cutPower()
					n.start()
				}
				g.AllowResets()
				g.ConvergesWithin(bound)
				g.Demand(g.resets() == 0, "the epoch has changed")
				g.Reads(puts...)
			})
		})
	}
}

// Here every replay goes wrong again, and replaying must not go on for ever.
func TestSplitThatNoReplayCuresEndsInOneReset(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		g.onMail = func(n *node, mail any) {
			if apply, ok := mail.(protocol.Apply); ok && apply.Epoch == g.first && g.resets() == 0 {
				n.forgeState(func(s *merkle.Store) { s.Put([]byte("forged"), []byte{byte(n.seat % 3)}) })
			}
		}
		g.put(g.leader(), "breaker/7")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.ResetOnce()
		g.Reads(puts...)
	})
}

// Replays give every sealed state, and differ only beyond the last. No replica's memory is known to be right, and the log is.
func TestSplitBeyondTheLastSealEndsInAResetFromTheLog(t *testing.T) {
	t.Parallel()
	t.Run("three lack a key each", func(t *testing.T) {
		splitBeyondTheLastSeal(t, Options{Replicas: 3}, func(s *merkle.Store, put *operation, _ protocol.Seat) { s.Delete([]byte("k" + put.key)) })
	})
	t.Run("nine differ in three ways", func(t *testing.T) {
		splitBeyondTheLastSeal(t, nine, func(s *merkle.Store, _ *operation, seat protocol.Seat) {
			s.Put([]byte("forged"), []byte{byte(seat % 3)})
		})
	})
}

func splitBeyondTheLastSeal(t *testing.T, o Options, forge func(*merkle.Store, *operation, protocol.Seat)) {
	tell(t, o, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		sealed := g.leader().view().Applied.Position
		g.onMail = func(n *node, mail any) {
			if apply, ok := mail.(protocol.Apply); ok && apply.Epoch == g.first && apply.Position > sealed && g.resets() == 0 {
				// The sealed entries are applied first, and go unreported, since their roots would show the forgery.
				n.run(replica.StateMachine)
				n.mailboxes[replica.Consensus] = slices.DeleteFunc(n.mailboxes[replica.Consensus], func(mail any) bool {
					_, is := mail.(protocol.Progress)
					return is
				})
				n.forgeState(func(s *merkle.Store) { forge(s, puts[n.seat], n.seat) })
			}
		}
		g.put(g.leader(), "breaker/7")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		g.Demand(g.checker.notices[protocol.NoticeSalvagedState] == 0, "the epoch goes on from memory")
		g.Demand(!ownsUpTo(record, puts[len(puts)-1]), "%v does not vouch for the log", record)
		g.Reads(puts...)
	})
}

// LeaveOnlyWrongMemory leaves one copy of some puts: a replica's memory, which lacks the first, with no seal to show it.
func (g *stage) LeaveOnlyWrongMemory() []*operation {
	puts, cast := append(g.Fill(), g.PutMany(20)...), g.Cast()
	g.AllowResets()
	last := cast[2]
	key := []byte("k" + puts[0].key)
	forged := func() bool {
		_, found := find[merkle.Store](last.stateMachine()).Get(key)
		return !found && g.Mark(last).Seal.Position < last.view().Applied.Position
	}
	for try := 0; !forged(); try++ { // a tick may catch the forgery, or a seal refute it
		g.Demand(try < 10, "no forgery lasts")
		g.Heal()
		g.Start(cast...)
		g.ConvergesWithin(bound)
		g.Run(time.Second) // until nothing is on its way
		cast = g.Cast()    // the last try may have changed the leader
		last = cast[2]
		g.ForgeState(cast[2:], func(_ int, s *merkle.Store) { s.Delete(key) })
		forge := g.onMail
		g.onMail = func(n *node, mail any) {
			forge(n, mail)
			if _, ok := mail.(protocol.Apply); ok && n == last {
				g.onMail = nil
				g.CutOff(last)
				g.after(0, func() { cast[0].kill(); cast[1].kill() }) // after a power cut, another try would open an epoch
			}
		}
		g.put(g.leader(), "breaker/7")
		g.Run(100 * time.Millisecond)
	}
	last.log.Restore(disk.NewMemory(0))
	last.checkpoints.Restore(disk.NewMemory(0))
	g.Run(10 * time.Second)
	g.Wipe(cast[:2]...)
	g.Heal()
	g.ConvergesWithin(bound)
	return puts
}

func TestEpochDoesNotVouchForMemoryThatNobodySealed(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.LeaveOnlyWrongMemory()
		g.Reads(puts[1:]...)
		g.Lost(g.ResetOnce(), puts[0])
	})
}

// A leader whose own state is outvoted sees no seal, and must still order the checkpoint that cures it.
func TestAstrayLeaderOrdersAgainACheckpointThatCameToNothing(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) { // three would heed its dissent
		puts, cast := g.Fill(), g.Cast()
		n, lost := cast[1], false
		g.CutOff(cast[4])
		g.ForgeState(cast[1:4], func(_ int, s *merkle.Store) { s.Delete([]byte("k" + puts[0].key)) })
		g.await(g.put(n, "breaker/7"))
		g.onMail = func(to *node, mail any) {
			if apply, ok := mail.(protocol.Apply); ok && apply.Saves() && to == n && !lost {
				n.checkpoints.SetCapacity(1)
				g.after(50*time.Millisecond, func() { find[checkpoint.Store](n.replica).Close() })
				g.after(100*time.Millisecond, func() { n.checkpoints.SetCapacity(0) })
				lost = true
			}
		}
		g.Run(3 * time.Second)
		if !lost && g.leader() != cast[0] { // it made way first, and its successor's wait began anew
			g.Run(3 * time.Second)
		}
		g.Demand(lost, "no checkpoint was ordered")
		g.ConvergesWithin(bound)
		g.KeptItsEpoch()
		g.checker.judgeFrom = g.now
	})
}

// With the shipped limits a lightly loaded group has up to 65,536 entries past its base.
func TestHoleAtTheStartOfALongLogEndsInOneReset(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const entries = 25_000
	g := &stage{Group: NewGroup(Options{Seed: 1, Replicas: 9}), t: t}
	g.Limit(func(l *protocol.Limits) { l.SaveBytes, l.Log = 1<<30, protocol.DefaultLimits.Log })
	lost := g.Put("breaker/7")
	g.ConvergesWithin(time.Second)
	g.AllowResets()
	// Empty entries stand in for some minutes of light load.
	e, more := g.Mark(g.leader()).Head, []protocol.Record(nil)
	for range entries {
		e.Position, e.Prev, e.Batches = e.Position+1, e.Hash, nil
		g.signer(e.Certificate.Ballot.Seat).SignEntry(&e)
		more = append(more, protocol.Record{Entry: e})
	}
	for _, n := range g.nodes {
		n.kill()
		n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
			mark.Head = e
			g.signer(n.seat).SignMark(mark)
			return append(records, more...)
		})
	}
	for _, n := range g.nodes {
		g.CorruptPuts(n, lost)
		g.Run(g.between(0, 200*time.Millisecond)) // machines do not boot together
	}
	g.ConvergesWithin(5 * time.Second)
	g.Demand(g.resets() == 1, "%d resets", g.resets())
}

// An applied state with a wrong ballot is never confirmed. Its leader then holds back all
// work, so no later entry would come and replace it.
func TestStampThatIsNotItsEntrysIsLoadedAgain(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		cast := g.Cast()
		g.onMail = func(n *node, mail any) {
			if _, ok := mail.(protocol.Progress); !ok || n == cast[0] || n.scrambled {
				return
			}
			// It strikes as the entry is applied, so that the node sees no change.
			if stamp := find[protocol.AppliedState](n.stateMachine()); stamp.Position > n.view().Applied.Position {
				stamp.Ballot.Round ^= 1 << 20
				n.scrambled = true
				g.after(0, func() {
					box := n.mailboxes[replica.Consensus]
					for i := range box {
						if p, ok := box[i].(protocol.Progress); ok && p.State.Position == stamp.Position {
							p.State = *stamp
							box[i] = p
						}
					}
				})
			}
		}
		g.put(cast[0], "a")
		g.Run(time.Second)
		g.Demand(cast[1].scrambled && cast[2].scrambled, "nothing was applied")
		g.KeepWriting()
		g.Run(bound)
		g.Put("b")
		g.KeptItsEpoch()
	})
}

// A result that no seal will ever cover must not hold up those behind it.
func TestResultFromBeyondTheStateHoldsUpNoOther(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[1]
		stamp := n.view().Applied
		stamp.Ballot.Round ^= 1 << 20
		held := field(n.replica, "node", "confirmer", "results")
		*(*[]protocol.Result)(held.Addr().UnsafePointer()) = []protocol.Result{protocol.NewResult(1, stamp, nil)}
		g.Run(bound)
		g.await(g.put(n, "a"))
	})
}

// A write that is asked for again must not stay in the disk's queue for ever.
func TestWritesThatPiledUpBehindAStalledDiskDrain(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n, byHand, stalled := g.Cast()[1], true, true
		g.Run(100 * time.Millisecond)
		// As in the server, each write takes its time and is reported by itself.
		var logWriter func()
		logWriter = func() {
			if n.scheduled[replica.LogWriter] = byHand; !byHand {
				return
			}
			for box := &n.mailboxes[replica.LogWriter]; !stalled && len(*box) > 0; {
				mail := (*box)[0]
				*box = (*box)[1:]
				n.replica.Handle(replica.LogWriter, []any{mail}, n.post)
				if _, ok := mail.(protocol.Write); ok {
					break
				}
			}
			g.after(20*time.Millisecond, logWriter)
		}
		logWriter()
		g.KeepWriting()
		g.Run(5 * time.Second)
		stalled = false
		g.Run(10 * time.Second)
		queued := count[protocol.Write](n.mailboxes[replica.LogWriter])
		byHand = false
		g.Demand(queued <= 1, "%d writes are queued, ten seconds after the disk came back", queued)
	})
}

// The replica that can save most may be the leader that has just stepped down.
func TestDeposedLeaderSavesWhatOnlyItsMemoryHas(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		g.AllowResets()
		put := g.Put("breaker/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		running := cast[0].process
		for _, n := range cast {
			g.CorruptPuts(n, put)
		}
		cast[0].process = running
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.ResetOnce()
		g.Reads(put)
	})
}

// Whoever is shown a seal with an insane index must be alarmed too, since it may never make that seal itself.
func TestInsaneSealAlarmsABareMajority(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		cast := g.Cast()
		g.AllowResets()
		g.CutOff(cast[2])
		g.ForgeState(cast[:2], func(_ int, s *merkle.Store) {
			meta, _ := s.Get([]byte("m"))
			s.Put([]byte("m"), append([]byte{1}, meta[1:]...)) // the epoch
		})
		first := cast[0].view().Tip + 1
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if heartbeat, ok := message.(*protocol.Heartbeat); ok {
				late := *heartbeat
				late.Confirmations = slices.DeleteFunc(slices.Clone(heartbeat.Confirmations), func(c protocol.Confirmation) bool { return c.Position > first })
				return &late
			}
			return message
		}
		g.put(cast[0], "a")
		g.Run(time.Millisecond)
		g.put(cast[0], "b")
		g.RunUntil(time.Second, func() bool { return cast[0].view().State == consensus.StateResetting })
		g.CutOff(cast[1])
		g.ConvergesWithin(bound)
		g.Heal()
	})
}

// A mark that does not verify is read again from disk. It is no reason to give up the seat.
func TestFlipInTheIncarnationCostsNoVote(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put, cast := g.Put("breaker/7"), g.Cast()
		g.CutOff(cast[2])
		g.ConvergesWithin(time.Second)
		g.Mark(cast[1]).Incarnation ^= 1 << 20
		cast[1].deliver(replica.Consensus, protocol.DeferSend{}) // any step that comes before the audit
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.Heal()
	})
}

// Corruption may put back any old signed value, and that goes for the mark in the log writer's report.
func TestOldMarkInTheScribesReportLowersNoWord(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[1]
		g.Put("a")
		g.ConvergesWithin(time.Second)
		old := *g.Mark(n)
		g.Put("b")
		g.Run(200 * time.Millisecond)
		acknowledged := g.Mark(n).Head.Point()
		g.onMail = func(from *node, mail any) {
			if send, ok := mail.(protocol.Send); ok && from == n {
				if heartbeat, ok := send.Message.(*protocol.Heartbeat); ok && heartbeat.Vote.Counts && heartbeat.Vote.Head.Compare(acknowledged) < 0 {
					g.fail("%v counts with the head %v, having acknowledged %v", n, heartbeat.Vote.Head, acknowledged)
				}
			}
		}
		for range 5 {
			n.deliver(replica.Consensus, protocol.Written{Write: protocol.Write{Mark: old}})
			g.Run(110 * time.Millisecond)
		}
	})
}

// A replica that has been blank must not go back to an earlier life, with all that it had forgotten since.
func TestMarkOfAnEarlierIncarnationIsNotWritten(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		n := g.nodes[0]
		first := protocol.FirstMark(secret, 1, n.seat)
		put := g.Put("feeder/7")
		g.AllowResets()
		g.Wipe(n)
		g.Run(200 * time.Millisecond)
		*g.Mark(n) = first
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), put)
	})
}

// Until its first mark is on disk, a new incarnation has no vote that could contradict the old mark.
func TestMarkOfAnEarlierIncarnationIsNotBelievedJustAfterAWipe(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		n := g.nodes[0]
		put := g.Put("feeder/7")
		g.AllowResets()
		n.diskDelay = 100 * time.Millisecond
		g.Wipe(n)
		g.Demand(g.RunUntil(time.Second, func() bool { return g.Mark(n).Incarnation != 0 }), "it does not read its disk")
		*g.Mark(n) = protocol.FirstMark(secret, 1, n.seat)
		n.diskDelay = time.Millisecond
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), put)
	})
}

// A record that only seems to be stored must still be written.
func TestFlipInStoredSkipsNoWrite(t *testing.T) { flipStored(t, false) }

// After that flip the replica must also converge, and keep the next write.
func TestWritesContinueAfterFlipInStored(t *testing.T) { flipStored(t, true) }

func flipStored(t *testing.T, writeAgain bool) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		n := g.nodes[0]
		n.diskDelay = 10 * time.Millisecond
		g.onMail = func(_ *node, mail any) {
			// The second record waits for the first to be reported.
			waiting := field(n.replica, "node", "log", "unwritten")
			if w, ok := mail.(protocol.Written); ok && waiting.Len() > len(w.Records) {
				g.onMail, n.scrambled = nil, true
				field(waiting.Index(waiting.Len()-1).Interface(), "stored").SetBool(true)
			}
		}
		var puts []*operation
		for i := 0; !n.scrambled; i++ {
			puts = append(puts, g.put(n, keyName(keys+i)))
			g.Run(time.Millisecond)
		}
		if writeAgain {
			g.ConvergesWithin(2 * time.Second)
			g.Run(time.Second)
			puts = append(puts, g.Put("afterwards"))
		}
		// The replica refuses a put while its outbox is full, and must answer every other.
		pending := func(put *operation) bool { return put.outcome == unknown }
		g.Demand(g.RunUntil(time.Second, func() bool { return !slices.ContainsFunc(puts, pending) }), "no answer to one of %v", puts)
		n.cutPower()
		n.start()
		g.ConvergesWithin(bound)
		g.Reads(judgeable(puts, 0)...)
		g.CalledTheRoll(1)
	})
}

// While the checkpointer is told to salvage, it does not pace its saves.
func TestSalvagingEndsWithTheReset(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.leader()
		field(n.replica, "node", "leadership", "salvaging").Bytes()[0] = 1
		g.Run(time.Second)
		g.Demand(field(n.replica, "checkpointer", "order", "Salvage").IsZero(), "it is still salvaging")
	})
}

// The unlinked entries lie beyond the chain, which can grow faster than the audit goes. So a round begins with them.
func TestAuditReachesTheStraysOfABusyLog(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[1]
		g.network.latency = 100 * time.Microsecond
		g.load(time.Millisecond)
		g.Run(time.Second)
		unlinked := field(n.replica, "node", "log", "unlinked")
		corrupted := reflect.New(unlinked.Type().Elem().Elem())
		entry := find[protocol.Entry](corrupted.Interface())
		entry.Position, entry.Certificate.Ballot.Era = 1<<62, 1<<62
		unlinked.Set(reflect.Append(unlinked, corrupted))
		field(n.replica, "node", "log", "audited").SetUint(0)
		g.Demand(g.RunUntil(time.Second/4, func() bool { return g.checker.notices[protocol.NoticeRestarted] > 0 }), "it is not found")
		g.load(0)
		g.ConvergesWithin(bound)
	})
}

// Two who cannot win take as long as each rests, so the third would never have a turn.
func TestThoseWhoCannotWinLeaveATurnToOneWhoCan(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		behind, ahead := g.nodes[:2], g.nodes[2]
		for _, n := range behind {
			n.kill()
		}
		g.Demand(g.RunUntil(bound, func() bool { return g.leader() == ahead }), "the third does not lead")
		for _, n := range behind {
			n.start()
		}
		g.ConvergesWithin(bound)
		for _, n := range g.nodes {
			if n != ahead {
				n.kill()
			}
		}
		g.put(ahead, "only here")
		g.Run(3 * time.Second)

		elected := g.checker.notices[protocol.NoticeElected]
		// As if its log stood on a checkpoint that is of no use to them.
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			if reply, ok := message.(*protocol.Fetched); ok {
				return &protocol.Fetched{Fetch: reply.Fetch}
			}
			return message
		}
		for _, n := range behind {
			n.start()
		}
		g.Demand(g.RunUntil(6*time.Second, func() bool { return g.checker.notices[protocol.NoticeElected] > elected }), "nobody is elected")
		g.network.tamper = nil
		for _, n := range g.nodes[3:] {
			n.start()
		}
		g.ConvergesWithin(bound)
		g.KeptItsEpoch()
	})
}

func TestWriteThatIsCopiedInAMailboxAppliesOnce(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]int{"the copy has room": 0, "the copy has none": 40}, func(g *stage, between int) {
		g.ConvergesWithin(time.Second)
		n := g.nodes[1]
		first := g.put(n, "first")
		copied := n.mailboxes[replica.Consensus][len(n.mailboxes[replica.Consensus])-1]
		for range between {
			g.put(n, "filler")
		}
		n.deliver(replica.Consensus, copied)
		g.Run(time.Second)
		g.Demand(first.outcome == answered, "%v was not answered", first)
		seen := g.await(g.get(n, first.key))
		g.Demand(seen.saw.index == first.stamp.index, "%v, and then %v", first, seen)
	})
}

func TestWriteThatIsCopiedIsNotRefusedByACoreThatHasRestarted(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.ConvergesWithin(time.Second)
		n := g.Cast()[1]
		first := g.put(n, "first")
		copied := n.mailboxes[replica.Consensus][len(n.mailboxes[replica.Consensus])-1]
		r := find[consensus.Node](n.replica)
		find[protocol.Mark](r).Signature[0] ^= 1
		n.deliver(replica.Consensus, protocol.Tick{Clock: field(r, "env", "clock", "own").Interface().(protocol.Time)})
		n.deliver(replica.Consensus, copied)
		g.Run(4 * time.Second)
		seen := g.await(g.get(g.anyServing(), first.key))
		g.Demand(first.outcome != refused || seen.saw.value == "", "%v, and then %v", first, seen)
	})
}

// Each replica's own later seal used to replace it at every tick, until a peer brought it back.
func TestOldSealBeyondTheHorizonRaisesASteadyAlarm(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Put("feeder/6")
		seal := g.clients.seal
		put := g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		seal.Index = 1 << 63
		g.seal(&seal)
		g.present(g.nodes[0], seal)
		g.Run(time.Second)
		g.ConvergesWithin(time.Second)
		g.ResetOnce()
		g.Reads(put)
	})
}

// The disk has a later history than the node remembers. It must not wait for the next start.
func TestEntriesThatTheCoreHasForgottenDoNotLieInWait(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(*stage, *protocol.Entry){
		"the scribe knows of it":     func(*stage, *protocol.Entry) {},
		"its copy has a flipped bit": func(_ *stage, best *protocol.Entry) { best.Weight ^= 1 },
		"its copy is gone":           func(_ *stage, best *protocol.Entry) { *best = protocol.Entry{} },
		"its copy is nonsense": func(g *stage, best *protocol.Entry) {
			best.Saving = best.Position + 1
			g.certify(best)
		},
	}, func(g *stage, harm func(*stage, *protocol.Entry)) {
		g.Put("feeder/6")
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		n := g.nodes[2]
		g.CutOff(n)
		remembered := find[consensus.Node](n.replica)
		g.rewriteHistory(n, shift{era: 1 << 31})
		g.Run(100 * time.Millisecond)
		*find[consensus.Node](n.replica) = *remembered
		harm(g, field(n.replica, "logWriter", "best").Addr().Interface().(*protocol.Entry))
		g.Heal()
		g.Put("filler")
		g.Run(healing)
		g.ConvergesWithin(bound)

		put := g.Put("feeder/7")
		n.kill()
		n.start()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}
