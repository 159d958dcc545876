package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// These are states at which the proof in docs/CONVERGENCE.md once failed.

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
		t.Fatalf("no agreement within %v (%v), after %v: %s", limit, g.failure, g.referee.notes, g.describe())
	}
}

func TestOutnumberedForkDoesNotStandForEver(t *testing.T) {
	g := busyGroup(t, 5, time.Second)
	g.referee.strict = false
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

func TestReplicaOutlivesALongSpellOfFullDisk(t *testing.T) {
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
	for name, forge := range map[string]func(*core.Checkpoint){
		"entry":    func(c *core.Checkpoint) { c.Entry = sum.Hash{1} },
		"position": func(c *core.Checkpoint) { c.Position++ },
	} {
		t.Run(name, func(t *testing.T) {
			g := busyGroup(t, 3, 3*time.Second)
			g.referee.strict = false
			for _, n := range g.nodes {
				n.kill()
				n.rewriteDisk(func(mark *core.Mark, records []core.Record) []core.Record {
					e := &mark.Head
					e.Position, e.Prev, e.Batches = e.Position+1, e.Hash, nil
					forge(&e.Base)
					g.certify(e)
					g.notary(n.seat).SignMark(mark)
					return append(records, core.Record{Entry: *e})
				})
			}
			for _, n := range g.nodes {
				n.start()
			}
			mustAgree(t, g, bound)
			g.Run(healing)
			restarts := g.referee.notes[core.NoteRestarted]
			if g.Run(healing); g.referee.notes[core.NoteRestarted] != restarts {
				t.Fatalf("replicas go on restarting: %v", g.referee.notes)
			}
			mustAgree(t, g, time.Second)
		})
	}
}

// A word that counts must never name a lower head than one that counted before.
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
		if send, ok := mail.(core.Send); ok && from == n {
			if pulse, ok := send.Message.(*core.Pulse); ok && pulse.Word.Counts && pulse.Word.Head.Compare(acknowledged) < 0 {
				g.fail("%v counts with the head %v, having acknowledged %v", n, pulse.Word.Head, acknowledged)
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

// In a bare majority nobody is outvoted, so the split lasts until the culprit replays.
func TestWrongStateThatClaimsToHaveReplayedOpensNoEpoch(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		culprit := cast[4]
		g.CutOff(cast[5:]...)
		g.ForgeState([]*node{culprit}, func(_ int, s *store.Store) { s.Delete([]byte("k" + puts[0].key)) })
		g.put(cast[0], "breaker/7")
		g.Demand(g.RunUntil(time.Second, func() bool { return culprit.view().Applied != culprit.view().Confirmed }), "nothing is applied")
		field(culprit.replica, "core", "dispute", "reloads").SetUint(1000)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// The core's own copy of the root shows this at once, even if all nine agree.
func TestStateForgedBetweenEntriesIsNotBelieved(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		spared := core.Seats(0)
		g.onMail = func(n *node, mail any) {
			if _, ok := mail.(core.Apply); ok && !spared.Has(n.seat) {
				spared, n.mailboxes[replica.Machine] = spared.With(n.seat), nil
				s := find[store.Store](n.machine())
				s.Delete([]byte("k" + puts[0].key))
				find[core.Stamp](n.machine()).Root = s.Root()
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

// Here every replay goes wrong again, and replaying must not go on for ever.
func TestSplitThatNoReplayCuresEndsInOneReset(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		g.onMail = func(n *node, mail any) {
			if apply, ok := mail.(core.Apply); ok && apply.Epoch == 1 && g.resets() == 0 {
				n.forgeState(func(s *store.Store) { s.Put([]byte("forged"), []byte{byte(n.seat % 3)}) })
			}
		}
		g.put(g.leader(), "breaker/7")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.ResetOnce()
		g.Reads(puts...)
	})
}

// With the shipped limits a lightly loaded group has up to 65,536 entries past its base.
func TestHoleAtTheStartOfALongLogEndsInOneReset(t *testing.T) {
	t.Parallel()
	const entries = 25_000
	g := &stage{Group: NewGroup(Options{Seed: 1, Replicas: 9}), t: t}
	g.Limit(func(l *core.Limits) { l.SaveBytes, l.Log = 1<<30, core.DefaultLimits.Log })
	lost := g.Put("breaker/7")
	g.ConvergesWithin(time.Second)
	g.AllowResets()
	// Empty entries stand in for some minutes of light load.
	e, more := g.Mark(g.leader()).Head, []core.Record(nil)
	for range entries {
		e.Position, e.Prev, e.Batches = e.Position+1, e.Hash, nil
		g.notary(e.Certificate.Ballot.Seat).SignEntry(&e)
		more = append(more, core.Record{Entry: e})
	}
	for _, n := range g.nodes {
		n.kill()
		n.rewriteDisk(func(mark *core.Mark, records []core.Record) []core.Record {
			mark.Head = e
			g.notary(n.seat).SignMark(mark)
			return append(records, more...)
		})
	}
	for _, n := range g.nodes {
		g.Rot(n, lost)
		g.Run(g.between(0, 200*time.Millisecond)) // machines do not boot together
	}
	g.ConvergesWithin(5 * time.Second)
	g.Demand(g.resets() == 1, "%d resets", g.resets())
}

// A write that is asked for again must not stay in the disk's queue for ever.
func TestWritesThatPiledUpBehindAStalledDiskDrain(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n, byHand, stalled := g.Cast()[1], true, true
		g.Run(100 * time.Millisecond)
		// As in the server, each write takes its time and is reported by itself.
		var scribe func()
		scribe = func() {
			if n.scheduled[replica.Scribe] = byHand; !byHand {
				return
			}
			for box := &n.mailboxes[replica.Scribe]; !stalled && len(*box) > 0; {
				mail := (*box)[0]
				*box = (*box)[1:]
				n.replica.Handle(replica.Scribe, []any{mail}, n.post)
				if _, ok := mail.(core.Write); ok {
					break
				}
			}
			g.after(20*time.Millisecond, scribe)
		}
		scribe()
		g.KeepWriting()
		g.Run(5 * time.Second)
		stalled = false
		g.Run(10 * time.Second)
		queued := count[core.Write](n.mailboxes[replica.Scribe])
		byHand = false
		g.Demand(queued <= 1, "%d writes are queued, ten seconds after the disk came back", queued)
	})
}

// Whoever is shown a seal with an insane index must be alarmed too, since it may never make that seal itself.
func TestInsaneSealAlarmsABareMajority(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		cast := g.Cast()
		g.AllowResets()
		g.CutOff(cast[2])
		g.ForgeState(cast[:2], func(_ int, s *store.Store) {
			meta, _ := s.Get([]byte("m"))
			s.Put([]byte("m"), append([]byte{1}, meta[1:]...)) // the epoch
		})
		first := cast[0].view().Tip + 1
		g.network.tamper = func(_, _ *node, message core.Message) core.Message {
			if pulse, ok := message.(*core.Pulse); ok {
				late := *pulse
				late.Seal, late.Confirmations = nil, slices.DeleteFunc(slices.Clone(pulse.Confirmations), func(c core.Confirmation) bool { return c.Position > first })
				return &late
			}
			return message
		}
		g.put(cast[0], "a")
		g.Run(time.Millisecond)
		g.put(cast[0], "b")
		g.RunUntil(time.Second, func() bool { return cast[0].view().State == core.StateResetting })
		g.CutOff(cast[1])
		g.ConvergesWithin(bound)
		g.Heal()
	})
}

// Corruption may put back any old signed value, and that goes for the mark in the scribe's report.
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
			if send, ok := mail.(core.Send); ok && from == n {
				if pulse, ok := send.Message.(*core.Pulse); ok && pulse.Word.Counts && pulse.Word.Head.Compare(acknowledged) < 0 {
					g.fail("%v counts with the head %v, having acknowledged %v", n, pulse.Word.Head, acknowledged)
				}
			}
		}
		for range 5 {
			n.deliver(replica.Core, core.Written{Write: core.Write{Mark: old}})
			g.Run(110 * time.Millisecond)
		}
	})
}
