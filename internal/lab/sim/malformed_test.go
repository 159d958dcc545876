package sim

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A flip while an entry is applied goes into the root. If a majority has the same, it is sealed.
func TestMalformedChunkThatIsSealedIsOutlived(t *testing.T) {
	for name, replicas := range map[string]int{"alone": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			variants(t, Options{Replicas: replicas}, map[string]bool{"touched": true, "untouched": false}, func(g *stage, touched bool) {
				puts := g.Fill()
				key := []byte("k" + puts[18].key)
				g.AllowResets()
				g.ForgeState(g.nodes, func(_ int, s *merkle.Store) {
					s.Run(func() {
						value, _ := s.Get(key)
						s.Put(key, value)
						value, _ = s.Get(key)
						*(*byte)(unsafe.Add(unsafe.Pointer(&value[0]), -len(key)-2)) = 0xff // the key's length
					})
				})
				g.KeepWriting()
				g.Run(time.Second)
				if touched {
					g.put(g.anyServing(), puts[18].key)
				}
				g.Run(3 * time.Second)
				g.ConvergesWithin(time.Second)
				g.Reads(puts[:18]...)
				g.Put(puts[18].key)
			})
		})
	}
}

// The same flip can hit the range of keys that a chunk names. Each chunk is then sound by itself,
// and every blob of the next checkpoint has the right hash, but no replica can load the checkpoint.
func TestCheckpointThatNobodyCanLoadCountsAsLost(t *testing.T) {
	slow.Test(t)
	type flip struct {
		bound   string
		digit   byte
		restart bool
	}
	flips := map[string]flip{
		"earlier start": {"low", '0', true}, "later start": {"low", '3', false},
		"earlier end": {"high", '0', true}, "later end": {"high", '3', false},
	}
	for name, replicas := range map[string]int{"alone": 1, "three": 3, "nine": 9} {
		t.Run(name, func(t *testing.T) {
			variants(t, Options{Replicas: replicas}, flips, func(g *stage, f flip) {
				puts := g.Fill()
				g.AllowResets()
				g.ForgeState(g.nodes, func(_ int, s *merkle.Store) {
					s.Run(func() {
						key := []byte("k" + puts[15].key)
						value, _ := s.Get(key)
						s.Put(key, value)
						held := field(s, "run", "chunks").Index(int(field(s, "run", "newest").Uint()))
						digit := &field(held.Addr().Interface(), f.bound).Bytes()[len("kfeeder/")]
						if *digit == f.digit { // the chunk begins there already
							*digit--
						} else {
							*digit = f.digit
						}
					})
				})
				// The scrubber is held at the first chunk until the flip is in every checkpoint.
				forge, alone := g.onMail, replicas == 1
				g.onMail = func(n *node, mail any) {
					if forge(n, mail); alone && is[protocol.Apply](mail) { // or its last confirmation would show the flip
						field(find[consensus.Node](n.replica), "confirmer", "confirmations").SetZero()
						alone = false
					}
					field(find[merkle.Store](n.stateMachine()), "scrubbed").SetZero()
				}
				leader := g.leader()
				for range 3 {
					for saved := leader.view().Tip; g.Mark(leader).Head.Base.Position <= saved; {
						g.await(g.put(leader, "filler"))
					}
				}
				if g.onMail = nil; f.restart {
					g.reconfigure(func(*node) {})
				}
				g.Demand(g.RunUntil(15*time.Second, func() bool { return g.resets() > 0 }), "no reset follows")
				g.ConvergesWithin(5 * time.Second)
				lost := 0
				for _, put := range puts {
					if !g.Has(put) {
						lost++
						g.Demand(slices.ContainsFunc(g.Resets(), func(e *pb.Epoch) bool { return ownsUpTo(e, put) }), "lost in silence: %v", put)
					}
				}
				g.Demand(lost < len(puts)/2 && g.resets() == 1, "%d of %d keys are lost, in %d resets", lost, len(puts), g.resets())
			})
		})
	}
}
