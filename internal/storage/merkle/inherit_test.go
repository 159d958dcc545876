package merkle

import (
	"maps"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
)

// wentOn returns the cold store of a savepoint, and the store that has gone on from there, with its last Cut.
func wentOn(t *testing.T, seed uint64) (w *world, cold, old *Store, unsaved *Changes) {
	options := Options{Key: testKey, ChunkSize: 512}
	old, h := New(options), new(shelf)
	w = newWorld(seed, old)
	w.writes(t, 3000)
	h.take(old.Cut(true, 1<<20))
	cold = h.cold(t, w, options, saved(t, old))
	later := &world{w.Rand, maps.Clone(w.model), []*Store{old}}
	for range 2 {
		unsaved = old.Cut(false, 1<<20)
		for range 40 {
			key := later.key()
			if value, found := old.Get(key); found {
				old.Put(key, make([]byte, len(value)))
			}
		}
	}
	if seed%2 == 1 {
		later.writes(t, 500) // which split and merge chunks
	}
	return w, cold, old, unsaved
}

func (s *Store) leaksBlocks() bool {
	count := 0
	for _, c := range s.arena.classes {
		count += int(c.count)
	}
	for _, b := range s.blocks {
		count -= int(min(b.size, 1))
	}
	return count != 0
}

func TestHeirReadsNoChunkThatWasOnlyOverwritten(t *testing.T) {
	w, cold, old, unsaved := wentOn(t, 0)
	cold.Inherit(old, unsaved)
	if w.compare(t, cold, nil, nil); cold.Misses() > 0 || len(unsaved.Chunks) == 0 {
		t.Errorf("%d chunks were read, and %d had been cut", cold.Misses(), len(unsaved.Chunks))
	}
	if err := warmUp(cold); err != nil || cold.leaksBlocks() {
		t.Errorf("it leaks, or has the error %v", err)
	}
}

func TestHeirOfAScrambledStoreIsRight(t *testing.T) {
	slow.Test(t)
	for seed := range *seeds / 4 {
		w, cold, old, unsaved := wentOn(t, seed)
		root := cold.Root()
		for _, part := range []any{&old.blocks, &old.tree, &old.changed, unsaved} {
			storetest.Scramble(w.Rand, part)
		}
		for range 5 {
			if c := old.arena.classes[w.IntN(len(old.arena.classes))]; len(c.slabs) > 0 {
				clear(c.slabs[w.IntN(len(c.slabs))].data)
			}
		}
		cold.Inherit(old, unsaved)
		w.compare(t, cold, w.key(), w.key())
		if err := warmUp(cold); err != nil || cold.Root() != root || cold.leaksBlocks() {
			t.Fatalf("seed %d: it is wrong, leaks, or has the error %v", seed, err)
		}
		w.compare(t, cold, nil, nil)
	}
}

func TestOnlySoManyChunksAreReadAgainAndOnlyRightOnes(t *testing.T) {
	for _, honest := range []bool{true, false} {
		s := New(Options{Key: testKey, ChunkSize: 128})
		w := newWorld(1, s)
		w.writes(t, 3000)
		blobs, mended := saved(t, s), 0
		s.RereadFrom(func(hash checksum.Hash) []byte {
			if honest {
				return blobs[hash]
			}
			return append(slices.Clone(blobs[hash]), 0, 0)
		})
		for slot := 0; s.Err() == nil; slot++ {
			if b := s.blocks[slot]; b.size > 0 {
				if clear(s.arena.bytes(b)); scrub(s) == nil {
					w.compare(t, s, nil, nil)
					mended++
				}
			}
		}
		if honest && mended != maxRereads || !honest && mended != 0 {
			t.Errorf("honest is %v, and %d chunks were mended", honest, mended)
		}
	}
}
