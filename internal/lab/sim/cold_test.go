package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// blackoutWith cuts every replica's power, and starts all again after some damage, if any.
func (g *stage) blackoutWith(damage func(*node)) (coldStarts func() int) {
	g.Run(3 * protocol.TickInterval) // for the last checkpoint to reach the map
	before := g.checker.notices[noticeResumed]
	for _, n := range g.nodes {
		if n.cutPower(); damage != nil {
			damage(n)
		}
		n.start()
	}
	return func() int { return g.checker.notices[noticeResumed] - before }
}

// StayCold makes every checkpointer so slow that its replica reads only the chunks that it needs.
func (g *stage) StayCold() (thaw func()) {
	for _, n := range g.nodes {
		n.saveDelay = 600 * time.Millisecond
	}
	return func() {
		for _, n := range g.nodes {
			n.saveDelay = 0
		}
	}
}

func (g *stage) cold() (count int) {
	for _, n := range g.nodes {
		if n.view().Cold {
			count++
		}
	}
	return count
}

func namesIn(d *disk.Memory, prefix string) (found []string) {
	names, _ := d.List()
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			found = append(found, name)
		}
	}
	return found
}

func TestGroupServesWhileItIsCold(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		thaw := g.StayCold()
		// The later blackouts come while all are still warming.
		for i := range 3 {
			coldStarts := g.blackoutWith(nil)
			g.ConvergesWithin(3 * time.Second)
			puts = append(puts, g.Put(fmt.Sprint("cold/", i)))
			g.Demand(coldStarts() == 9 && g.cold() >= g.majority(), "%d started cold, and %d still are", coldStarts(), g.cold())
			g.Reads(puts[i], puts[len(puts)-1])
		}
		thaw()
		g.Demand(g.RunUntil(2*time.Second, func() bool { return g.cold() == 0 }), "%d stay cold", g.cold())
		g.Reads(puts...)
		g.CalledTheRoll(3)
		g.forbid(protocol.NoticeStateDamaged, protocol.NoticeAnchorDamaged, protocol.NoticeOutvoted)
	})
}

func TestEveryMapIsDamaged(t *testing.T) {
	type damage func(g *stage, d *disk.Memory, name string, old []byte)
	variants(t, nine, map[string]damage{
		"missing": func(_ *stage, d *disk.Memory, name string, _ []byte) { d.Delete(name) },
		"old":     func(_ *stage, d *disk.Memory, name string, old []byte) { d.Overwrite(name, old) },
		"torn": func(g *stage, d *disk.Memory, name string, _ []byte) {
			d.Overwrite(name, d.Bytes(name)[:g.random.IntN(len(d.Bytes(name)))])
		},
		"random": func(g *stage, d *disk.Memory, name string, _ []byte) {
			for i := range d.Bytes(name) {
				d.Bytes(name)[i] = byte(g.random.Uint32())
			}
		},
		"a hash in its first page": func(_ *stage, d *disk.Memory, name string, _ []byte) { clear(d.Bytes(name)[24:1024]) },
		"another's": func(g *stage, d *disk.Memory, name string, _ []byte) {
			other := g.anyNode().checkpoints
			d.Overwrite(name, bytes.Clone(other.Bytes(namesIn(other, slotmap.Prefix)[0])))
		},
	}, func(g *stage, hurt damage) {
		g.Fill()
		old := map[*node][]byte{}
		for _, n := range g.nodes {
			old[n] = bytes.Clone(n.checkpoints.Bytes(namesIn(n.checkpoints, slotmap.Prefix)[0]))
		}
		puts := g.Fill()
		g.blackoutWith(func(n *node) {
			for _, name := range namesIn(n.checkpoints, slotmap.Prefix) {
				hurt(g, n.checkpoints, name, old[n])
			}
		})
		g.Run(time.Second)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(puts...)
		g.CalledTheRoll(1)

		g.Fill()
		coldStarts := g.blackoutWith(nil)
		g.ConvergesWithin(3 * time.Second)
		g.Demand(coldStarts() == 9, "only %d have a map again", coldStarts())
	})
}

// Service begins, and only then does the chunk prove lost. It must not be taken for empty.
func TestChunkThatProvesLostEverywhereWhileColdIsOwnedUpTo(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		lost := g.Fill()[17]
		g.AllowResets()
		thaw := g.StayCold()
		g.blackoutWith(func(n *node) { n.deface(lost) })
		g.ConvergesWithin(3 * time.Second)
		later := g.Put("later")
		read := g.get(g.anyServing(), lost.key)
		g.Run(500 * time.Millisecond)
		g.Demand(read.outcome != answered, "answered: %v", read)
		thaw()
		g.Demand(g.RunUntil(bound, func() bool { return g.resets() > 0 }), "there is no reset")
		g.ConvergesWithin(bound)
		g.Lost(g.Resets()[0], lost)
		g.Reads(later)
	})
}

func TestReplicaThatLacksAFileDoesNotVoteOnItsMap(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.Fill()
		n := g.Cast()[1]
		g.CutOff(n)
		n.kill()
		for _, name := range namesIn(n.checkpoints, "pieces-") {
			n.checkpoints.Overwrite(name, nil)
		}
		g.onMail = func(from *node, mail any) {
			if report, ok := mail.(protocol.CheckpointReport); ok && from == n && report.Presumed {
				g.fail("%v presumes a checkpoint that it lacks", n)
			}
		}
		n.start()
		g.Run(time.Second)
		g.onMail = nil
		g.Heal()
		g.ConvergesWithin(5 * time.Second)
	})
}

// Every replica gets a wrong state of its own, and hears no confirmation, so none is sealed or outvoted before the power fails.
func TestUnsealedStateIsNeverResumed(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		g.ForgeState(g.nodes, func(i int, s *merkle.Store) {
			for key := range 40 {
				s.Put(fmt.Append(nil, "z", key), bytes.Repeat([]byte{byte(i)}, 200))
			}
		})
		g.put(g.anyServing(), "trigger")
		g.Run(300 * time.Millisecond)
		g.onMail = nil
		coldStarts := g.blackoutWith(nil)
		g.ConvergesWithin(3 * time.Second)
		g.Demand(coldStarts() == 3, "%d started cold", coldStarts())
		g.forbid(protocol.NoticeSplit, protocol.NoticeOutvoted)
		g.Reads(puts...)
	})
}

// The order that vouches for the wrong state is forged, as corrupt memory could forge it.
func TestWrongSavepointIsResumedOnlyOnce(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		n := g.Cast()[1]
		g.checker.hurt = seatsOf(n)
		g.ForgeState([]*node{n}, func(_ int, s *merkle.Store) {
			for key := range 40 {
				s.Put(fmt.Append(nil, "z", key), make([]byte, 200))
			}
		})
		forge := g.onMail
		g.onMail = func(from *node, mail any) {
			forge(from, mail)
			if p, ok := mail.(protocol.Progress); ok && from == n && p.State.Position > n.view().Applied.Position {
				n.paused = true
				n.replica.Handle(replica.LogWriter, n.mailboxes[replica.LogWriter], func(any) {}) // the entry is applied while it is stored
				order := field(n.replica, "checkpointer", "order").Interface().(protocol.RetainCheckpoints)
				order.Sealed = p.State.Position
				n.replica.Handle(replica.Checkpointer, []any{order}, func(any) {})
				for n.replica.Work(func(any) {}) {
				}
			}
		}
		puts = append(puts, g.await(g.put(g.leader(), "trigger")))
		g.Demand(g.RunUntil(time.Second, func() bool { return n.paused }), "nothing was forged")
		g.onMail = nil
		n.kill()
		n.start()
		g.ConvergesWithin(3 * time.Second)
		puts = append(puts, g.Put("later"))
		g.ConvergesWithin(3 * time.Second)
		g.Demand(g.checker.notices[protocol.NoticeOutvoted] == 1, "it was outvoted %d times", g.checker.notices[protocol.NoticeOutvoted])
		g.Reads(puts...)
	})
}

// A follower cuts a savepoint after an entry that only it and the dying leader have. Another entry is sealed at that position.
func TestEntryThatIsUndoneReachesNoSavepoint(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		n := cast[1]
		n.config.Savepoints.Chunks = 1
		puts = append(puts, g.Put("feeder/07/a"))
		g.ConvergesWithin(time.Second)
		waiting := field(n.replica, "checkpointer", "cuts", "waiting", "Changes")
		g.RunUntil(time.Second, func() bool { return waiting.IsNil() && !field(n.replica, "checkpointer", "cuts", "busy").Bool() })
		g.CutOff(cast[:2]...)
		undone := g.put(cast[0], "feeder/07/never committed")
		g.Run(100 * time.Millisecond)
		g.Demand(!waiting.IsNil(), "no savepoint waits")
		cast[0].kill()
		puts = append(puts, g.await(g.put(cast[2], "feeder/07/b")))
		g.Heal()
		g.Start(cast[0])
		g.ConvergesWithin(3 * time.Second)
		puts = append(puts, g.Put("feeder/07/c"))
		coldStarts := g.blackoutWith(nil)
		for _, name := range namesIn(n.checkpoints, "") {
			g.Demand(!bytes.Contains(n.checkpoints.Bytes(name), []byte(undone.key)), "%s has the write that was undone", name)
		}
		g.ConvergesWithin(3 * time.Second)
		g.Demand(coldStarts() == 5, "%d started cold", coldStarts())
		g.Reads(puts...)
		g.forbid(protocol.NoticeStateDamaged, protocol.NoticeOutvoted)
	})
}

func TestColdMinoritySendsItsClientsOn(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Fill()
		defer g.StayCold()()
		cast := g.Cast()
		for i, want := range []protocol.Seats{seatsOf(cast[:4]...), seatsOf(cast[:3]...), 0} {
			cast[4-i].kill()
			cast[4-i].start()
			g.Run(time.Second)
			g.ConvergesWithin(2 * time.Second)
			got := cast[4].view()
			g.Demand(got.Cold && got.Ahead == want, "with %d cold it prefers %v", g.cold(), got.Ahead)
		}
	})
}
