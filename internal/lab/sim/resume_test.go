package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Tests of states that go wrong, and are resumed from a savepoint by the same process.

func (n *node) savepoint() protocol.Checkpoint {
	return find[protocol.CheckpointReport](n.replica).Savepoint.Checkpoint()
}

// PassTheAnchors writes until every replica's savepoint is later than its anchor.
func (g *stage) PassTheAnchors() (puts []*operation) {
	puts = g.Fill()
	for passed := 0; passed < len(g.nodes); {
		g.Demand(len(puts) < 200, "only %d have a savepoint beyond the anchor", passed)
		puts, passed = append(puts, g.Put(fmt.Sprintf("feeder/%02d/%d", len(puts)*7%36, len(puts)))), 0
		g.Run(4 * protocol.TickInterval)
		for _, n := range g.nodes {
			if n.savepoint().Position > g.Mark(n).Saved.Position {
				passed++
			}
		}
	}
	return puts
}

// watchLoads counts the loads from now on, and those of them that begin beyond the anchor.
func (g *stage) watchLoads() (count func() (loads, resumed int)) {
	anchors, beyond, before := map[protocol.Nonce]uint64{}, map[protocol.Nonce]bool{}, g.onMail
	g.onMail = func(n *node, mail any) {
		if before != nil {
			before(n, mail)
		}
		switch mail := mail.(type) {
		case protocol.Load:
			anchors[mail.LoadID] = mail.Checkpoint.Position
		case protocol.Progress:
			if anchor, asked := anchors[mail.LoadID]; asked && mail.Loaded && mail.Before == [16]byte{} && mail.State.Position > anchor {
				beyond[mail.LoadID] = true
			}
		}
	}
	return func() (int, int) { return len(anchors), len(beyond) }
}

func TestWrongStatesAreResumedFromSavepoints(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]func(*stage, []*operation){
		"digests split": func(g *stage, puts []*operation) {
			g.ForgeState(g.nodes, func(i int, s *merkle.Store) { s.Delete([]byte("k" + puts[i].key)) })
		},
		"trees are damaged": func(g *stage, _ []*operation) {
			for _, n := range g.nodes {
				field(n.replica, "stateMachine", "store", "tree", "root").SetZero()
			}
		},
	}, func(g *stage, hurt func(*stage, []*operation)) {
		puts := g.PassTheAnchors()
		hurt(g, puts)
		count := g.watchLoads()
		g.KeepWriting()
		g.Run(2 * time.Second)
		g.StalledAtMost(time.Second)
		g.ConvergesWithin(time.Second)
		loads, resumed := count()
		g.Demand(loads == 9 && resumed == 9 && g.cold() == 0, "%d of %d loads resumed, and %d stay cold", resumed, loads, g.cold())

		// The maps go on from there.
		g.onMail = nil
		puts = append(puts[36:], g.Fill()...)
		coldStarts := g.blackoutWith(nil)
		g.ConvergesWithin(3 * time.Second)
		g.Demand(coldStarts() == 9, "%d started cold", coldStarts())
		g.Reads(puts...)
		g.CalledTheRoll(1)
	})
}

func TestDigestsSplitWhileEveryMapIsDamaged(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]func(data []byte){
		"a page": func(data []byte) { clear(data[24:1024]) },
		"whole":  func(data []byte) { clear(data) },
	}, func(g *stage, hurt func([]byte)) {
		puts := g.PassTheAnchors()
		g.ForgeState(g.nodes, func(i int, s *merkle.Store) {
			s.Delete([]byte("k" + puts[i].key))
			for _, name := range namesIn(g.nodes[i].checkpoints, slotmap.Prefix) {
				hurt(g.nodes[i].checkpoints.Bytes(name))
			}
		})
		g.KeepWriting()
		g.Run(3 * time.Second)
		g.ConvergesWithin(time.Second)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestStateThatIsDamagedAgainIsLoadedFromTheAnchor(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.PassTheAnchors()
		n, count := g.Cast()[1], g.watchLoads()
		for range 2 {
			field(n.replica, "stateMachine", "store", "tree", "root").SetZero()
			g.Run(time.Second)
		}
		loads, resumed := count()
		g.Demand(loads == 2 && resumed == 1, "%d of %d loads resumed", resumed, loads)
		g.onMail = nil
		g.Reads(puts...)
	})
}

func TestSavedChunkThatIsOverwrittenIsReadAgainWithoutALoad(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, count := g.Fill(), g.watchLoads()
		for _, n := range g.nodes {
			record, _ := find[merkle.Store](n.stateMachine()).Get([]byte("k" + puts[7].key))
			clear(record)
		}
		g.Reads(puts...)
		g.Reads(g.Put(puts[7].key))
		g.ConvergesWithin(time.Second)
		loads, _ := count()
		g.Demand(loads == 0 && g.checker.notices[protocol.NoticeMended] == 3, "%d loads, and %v", loads, g.checker.notices)
		g.onMail = nil
	})
}
