package merkle

import (
	"bytes"
	"errors"
	"flag"
	"maps"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
)

var seeds = flag.Uint64("seeds", 700, "runs of the test that scrambles memory")

// checkpoint is blobs by hash.
type checkpoint map[checksum.Hash][]byte

func save(p *Snapshot) (checkpoint, error) {
	defer p.Close()
	blobs := checkpoint{}
	var walk func(height int, number uint32, hash checksum.Hash) error
	walk = func(height int, number uint32, hash checksum.Hash) error {
		blob, err := p.AppendBlob(nil, height, number, hash)
		if blobs[hash] = blob; height == 0 {
			p.Release(number + 1)
		}
		for i := 0; height > 0 && i < Fanout && err == nil; i++ {
			if child := Child(blob, i); child != (checksum.Hash{}) {
				err = walk(height-1, number*Fanout+uint32(i), child)
			}
		}
		return err
	}
	return blobs, walk(Height, 0, p.Root())
}

func (c checkpoint) source(hashes []checksum.Hash, found func(int, []byte)) {
	for i, hash := range hashes {
		if blob, ok := c[hash]; ok {
			found(i, blob)
		}
	}
}

func (w *world) writes(t *testing.T, count int) {
	for range count {
		w.write(t)
	}
}

func TestLoadedStoreGoesOnLikeTheOriginal(t *testing.T) {
	for _, options := range []Options{{Key: testKey, ChunkSize: 128}, {Key: testKey, ChunkSize: 512, OffHeap: true}} {
		a, b := New(options), New(options)
		w := newWorld(1, a, b)
		for range 20 {
			w.writes(t, 1000)
			if a.Root() != b.Root() || a.Size() != b.Size() || a.Chunks() != b.Chunks() || scrub(b) != nil {
				t.Fatalf("the stores differ: %v, %v", a.Err(), b.Err())
			}
			blobs, _ := save(a.Snapshot())
			newWorld(w.Uint64(), b).scatter(50)
			b, _ = Load(options, a.Root(), b, blobs.source)
			w.stores[1] = b
		}
		a.Close()
		b.Close()
	}
}

// scatter makes writes that the model does not see.
func (w *world) scatter(count int) {
	for range count {
		w.stores[0].Put(w.key(), w.value())
	}
}

func TestSnapshotsAreReadWhileTheOwnerWrites(t *testing.T) {
	s := New(Options{Key: testKey, ChunkSize: 256, OffHeap: true})
	defer s.Close()
	w := newWorld(2, s)
	var readers sync.WaitGroup
	for range 30 {
		w.writes(t, 500)
		s.Scrub(10000)
		snapshot, then := s.Snapshot(), maps.Clone(w.model)
		readers.Go(func() {
			blobs, err := save(snapshot)
			loaded, _ := Load(Options{Key: testKey}, snapshot.Root(), nil, blobs.source)
			got := map[string]string{}
			loaded.Scan(nil, nil, func(key, value []byte) bool { got[string(key)] = string(value); return true })
			if err != nil || !maps.Equal(got, then) {
				t.Errorf("a snapshot changed: %v, %v", err, loaded.Err())
			}
		})
	}
	readers.Wait()
	for range 100 {
		s.Scrub(1)
	}
	blocks := 0
	for _, c := range s.arena.classes {
		blocks += int(c.count)
	}
	if hashes, _ := s.tree.levels[0].children(); blocks != len(hashes) || s.Err() != nil {
		t.Fatalf("%d blocks for %d chunks: %v", blocks, len(hashes), s.Err())
	}
}

func TestMemoryGoesBackAfterDeletes(t *testing.T) {
	s := New(Options{Key: testKey, OffHeap: true})
	defer s.Close()
	slabs := func() (n int) {
		for _, c := range s.arena.classes {
			n += len(c.slabs)
		}
		return n
	}
	const count = 400_000
	for n := range uint64(count) {
		s.Put(benchKey(nil, n), make([]byte, 224))
	}
	before := slabs()
	for n := uint64(0); n < count; n += 1000 {
		s.DeleteRange(benchKey(nil, n), benchKey(nil, n+950))
	}
	if err := scrub(s); err != nil || s.Scrub(1) || before-slabs() < 35 {
		t.Fatalf("%d slabs of %d are left: %v", slabs(), before, err)
	}
}

// smallStore returns a store, and the memory of its nodes and its chunks.
func smallStore() (s *Store, regions [][]byte) {
	s = New(Options{Key: testKey, ChunkSize: 128})
	for n := range uint64(40) {
		s.Put(benchKey(nil, n), []byte("value"))
	}
	for _, l := range s.tree.levels {
		regions = append(regions, l.nodes)
	}
	for _, b := range s.blocks {
		regions = append(regions, s.arena.bytes(b))
	}
	s.Root()
	return s, regions
}

// finders each meet every node and every chunk.
var finders = map[string]func(*Store){
	"a scan":    func(s *Store) { s.Scan(nil, nil, func(_, _ []byte) bool { return true }) },
	"the scrub": func(s *Store) { scrub(s) },
}

// The root has no hash above it, and two bits are more than a mend tries.
func TestDamageThatCannotBeMendedIsNoticed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s, regions := smallStore()
	noticed := func(region []byte, at int, mask byte) {
		for name, find := range finders {
			region[at] ^= mask
			if find(s); !errors.Is(s.Err(), errCorrupt) || s.TakeMended() > 0 {
				t.Fatalf("byte %d by %s: %v", at, name, s.Err())
			}
			s.err, s.scrubbed = nil, scrubber{}
			region[at] ^= mask
		}
	}
	for bit := range 8 * hashSize {
		noticed(s.tree.root[:], bit/8, 1<<(bit%8))
	}
	for _, region := range regions {
		for at := range region {
			noticed(region, at, 3<<(at%7))
		}
	}
}

func TestEveryFlippedBitIsMended(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s, regions := smallStore()
	root := s.Root()
	for _, region := range regions {
		before := bytes.Clone(region)
		for bit := range 8 * len(region) {
			for name, find := range finders {
				region[bit/8] ^= 1 << (bit % 8)
				if find(s); s.Root() != root || !bytes.Equal(region, before) || s.TakeMended() != 1 {
					t.Fatalf("bit %d by %s: %v", bit, name, s.Err())
				}
			}
		}
	}
}

// The flips meet paths that are partly dirty, and chunks that a snapshot shares.
func TestMendedStoreGoesOnLikeOneThatNeverFlipped(t *testing.T) {
	options := Options{Key: testKey, ChunkSize: 256}
	sound, flipped := New(options), New(options)
	w := newWorld(4, sound, flipped)
	w.writes(t, 2000)
	for round := range 300 {
		snapshot := flipped.Snapshot()
		region := flipped.tree.levels[w.IntN(Height)].nodes
		if b := flipped.blocks[w.IntN(len(flipped.blocks))]; round%2 == 0 && b.size > 0 {
			region = flipped.arena.bytes(b)
		}
		region[w.IntN(len(region))] ^= 1 << w.IntN(8)
		sound.StartMeter(nil, 0)
		flipped.StartMeter(nil, 0)
		for range 20 {
			key, value := w.key(), w.value()
			for _, s := range w.stores {
				s.Put(key, value)
			}
		}
		if sound.Work() != flipped.Work() || sound.Root() != flipped.Root() || scrub(flipped) != nil || flipped.TakeMended() != 1 {
			t.Fatalf("round %d: %v", round, flipped.Err())
		}
		if _, err := save(snapshot); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}

func TestForgeryMustChangeTheRootToBeServed(t *testing.T) {
	for forged := range Height + 2 {
		s, key := New(Options{Key: testKey}), []byte("breaker")
		s.Put(key, []byte("open"))
		root, data := s.Root(), s.arena.bytes(s.blocks[0])
		copy(data, bytes.Replace(data, []byte("open"), []byte("shut"), 1))
		for level := range forged {
			*s.tree.above(level-1, 0) = testKey.Of(data)
			data = s.tree.levels[min(level, Height-1)].node(0)
		}
		if _, found := s.Get(key); found != (forged > Height) || s.Root() == root {
			t.Fatalf("with %d hashes forged: found %v, %v", forged, found, s.Err())
		}
	}
}

// Whatever is hit, no answer is wrong, nothing panics or hangs, and Load cures it.
func TestScrambledStoreNeverLies(t *testing.T) {
	options := Options{Key: testKey, ChunkSize: 64}
	base := newWorld(3, New(options))
	for range 600 {
		key := base.key()
		base.model[string(key)] = "value"
		base.stores[0].Put(key, []byte("value"))
	}
	root := base.stores[0].Root()
	blobs, _ := save(base.stores[0].Snapshot())
	for seed := range *seeds {
		s, _ := Load(options, root, nil, blobs.source)
		w := newWorld(seed, s)
		w.model = maps.Clone(base.model)
		s.Snapshot()
		w.writes(t, w.IntN(20))
		hit := storetest.Scramble(w.Rand, s)
		for range w.IntN(2) * w.IntN(10) {
			hit += " " + storetest.Scramble(w.Rand, s)
		}
		for range 5 {
			w.compare(t, s, w.key(), w.key())
			w.writes(t, 20)
			s.Root()
			s.Scrub(1000)
		}
		if err := scrub(s); err != nil && !errors.Is(err, errCorrupt) {
			t.Fatalf("seed %d, %s: %v", seed, hit, err)
		}
		s, err := Load(options, root, s, blobs.source)
		w.model, w.stores[0] = maps.Clone(base.model), s
		w.writes(t, 50)
		if w.compare(t, s, nil, nil); err != nil || scrub(s) != nil {
			t.Fatalf("seed %d, %s: Load left %v", seed, hit, s.Err())
		}
	}
}

// FuzzChunk offers any bytes as the only chunk of a checkpoint with the right hashes.
func FuzzChunk(f *testing.F) {
	f.Add(appendPair(appendPair(appendHeader(nil, true, nil, nil), []byte("a"), []byte("1")), []byte("b"), nil))
	f.Fuzz(func(t *testing.T, blob []byte) {
		blobs := checkpoint{testKey.Of(blob): blob}
		root := testKey.Of(blob)
		for range Height {
			node := make([]byte, NodeSize)
			copy(node, root[:])
			root = testKey.Of(node)
			blobs[root] = node
		}
		salvaged := Salvage(testKey, root, blobs.source, nil, func(_ int, blob []byte) { blobs[testKey.Of(blob)] = bytes.Clone(blob) })
		if _, err := Load(Options{Key: testKey}, salvaged, nil, blobs.source); err != nil {
			t.Fatal("what was salvaged does not load:", err)
		}
		s, _ := Load(Options{Key: testKey, ChunkSize: 16}, root, nil, blobs.source)
		s.Put([]byte("ab"), make([]byte, 20))
		s.Scan(nil, nil, func(_, _ []byte) bool { return true })
		s.TakeLost()
		s.DeleteRange([]byte("a"), nil)
		s.Scrub(1000)
	})
}
