package checkpoint

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestARefillReadsOnlyTheChunksThatHaveChangedInMemory(t *testing.T) {
	g := patching{group: newGroup(t, 2, 0)}
	root, source, fetcher := g.save(0), g.stores[0], g.stores[1]
	g.write(10)
	for _, hash := range g.leaves() {
		if source.blobs.Has(hash) {
			g.corrupt(0, hash)
		}
	}
	source.Borrow(g.state.LendChunks())
	fetcher.Want(roots(root))
	fetcher.Tick(g.reachable)
	for range 1000 { // with no ticks, so that the source does not scrub
		for _, request := range fetcher.Messages() {
			source.Receive(1, request.Data)
		}
		for _, reply := range source.Messages() {
			fetcher.Receive(0, reply.Data)
		}
		fetcher.Step()
	}
	if g.whole(1, root); source.Report().BlobsLost > 0 {
		t.Error("the source read a chunk that it had in memory")
	}
}

func TestLentChunksAreGivenBack(t *testing.T) {
	g := newGroup(t, 1, 0)
	s := g.stores[0]
	s.lent.ticks = peerPinTicks
	s.Borrow(g.state.LendChunks())
	if g.tick(); s.WouldBorrow() {
		t.Fatal("they were given back at once")
	}
	g.write(testKeys)
	if s.Step(); g.state.HasCostlySnapshot() || !s.WouldBorrow() {
		t.Fatal("they are kept although most have been replaced")
	}
	s.Borrow(g.state.LendChunks())
	if g.run(peerPinTicks); s.lent.snapshot != nil || s.WouldBorrow() {
		t.Fatal("they are kept although nobody asks")
	}
}

// Replicas that were wiped a few seconds apart may settle on different checkpoints.
func TestSeveralCheckpointsAreKeptForPeersWhileThereIsRoom(t *testing.T) {
	for writes, room := range map[int]bool{10: true, 3 * testKeys: false} {
		g := newGroup(t, 1, 0)
		var asked []checksum.Hash
		for range 4 {
			g.write(writes)
			asked = append(asked, g.save(0))
			for _, root := range asked {
				g.stores[0].Receive(1, encodeRequest(1, root, nil))
			}
			g.run(3)
		}
		if !g.holds(0, asked[0]) || g.holds(0, asked[1]) != room {
			t.Errorf("with %d writes between them, it holds %v of %v", writes, g.stores[0].Report().Held, asked)
		}
	}
}

// With real sizes, the smallest window would take this link longer than a reply is waited for.
func TestALinkOfOneMbitIsNotWasted(t *testing.T) {
	slow.Test(t)
	const perTick = 3000
	g := newSlicedGroup(t, 9, 0, 1<<20)
	g.state = merkle.New(merkle.Options{Key: testKey})
	for i := range 20_000 {
		g.state.Put(fmt.Appendf(nil, "key/%05d", i), make([]byte, 256))
	}
	root := g.save(1, 2, 3, 4, 5, 6, 7, 8)
	g.narrow(perTick)
	g.stores[0].Want(roots(root))
	g.untilHeld(root, int(g.state.Size())/perTick*3/2, 0)
}
