package merkle

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRunsChangeNothingButTheCost(t *testing.T) {
	for seed, size := range []int{1, 64, 256, 4096} {
		plain, inRuns := New(Options{Key: testKey, ChunkSize: size}), New(Options{Key: testKey, ChunkSize: size, OffHeap: true})
		w := newWorld(uint64(seed), plain, inRuns)
		for i := range 300 {
			snapshot := inRuns.Snapshot()
			if i%4 != 0 {
				snapshot.Close()
			}
			inRuns.Run(func() {
				w.writes(t, w.IntN(100))
				w.compare(t, inRuns, w.key(), w.key())
				w.writes(t, w.IntN(10))
			})
			if plain.Root() != inRuns.Root() || plain.Size() != inRuns.Size() || scrub(inRuns) != nil {
				t.Fatalf("the stores differ: %v, %v", plain.Err(), inRuns.Err())
			}
			if i%4 == 0 {
				if _, err := save(snapshot); err != nil {
					t.Fatal(err)
				}
			}
		}
		inRuns.Close()
	}
}

func TestRunTrustsNothingFromBeforeIt(t *testing.T) {
	key := []byte("breaker")
	for _, use := range []func(*Store){
		func(s *Store) { s.Get(key) },
		func(s *Store) { s.Put([]byte("other"), nil) },
		func(s *Store) { s.Delete(key) },
	} {
		for _, mask := range []byte{1, 3} {
			s := New(Options{Key: testKey})
			s.Run(func() { s.Put(key, []byte("open")) })
			data := s.arena.bytes(s.blocks[0])
			data[len(data)-1] ^= mask
			if s.Run(func() { use(s) }); errors.Is(s.Err(), errCorrupt) != (mask == 3) || mask == 1 && s.TakeMended() != 1 {
				t.Fatal("a flip between two runs went unnoticed")
			}
		}
	}
}

func TestDamageDuringARunFailsACheckOrChangesTheRootOrIsMended(t *testing.T) {
	build := func(damage func(*Store)) *Store {
		s := New(Options{Key: testKey, ChunkSize: 128})
		for n := range uint64(40) {
			s.Put(benchKey(nil, n), []byte("value"))
		}
		s.Root()
		s.Run(func() {
			s.Get(benchKey(nil, 0))
			s.Get(benchKey(nil, 30))
			s.Put(benchKey(nil, 20), []byte("other"))
			damage(s)
			s.Put(benchKey(nil, 30), []byte("longer"))
		})
		return s
	}
	sound := build(func(*Store) {})
	for slot, b := range sound.blocks {
		for at := range int(b.size) - 1 {
			hit := false
			s := build(func(s *Store) {
				data := s.arena.bytes(s.blocks[slot])
				// The one record that is written afterwards is cured by that.
				if cured := bytes.Index(data, benchKey(nil, 30)); cured < 0 || at < cured {
					data[at], hit = data[at]^1, true
				}
			})
			if hit && s.Root() == sound.Root() && scrub(s) == nil && (s.TakeMended() != 1 || !bytes.Equal(s.arena.bytes(s.blocks[slot]), sound.arena.bytes(b))) {
				t.Fatalf("byte %d of chunk %d", at, slot)
			}
		}
	}
}

func TestIndexBehavesLikeASortedList(t *testing.T) {
	const count = 100_000 // enough for pages of every height to split and join
	random, x := rand.New(rand.NewPCG(1, 0)), newIndex()
	key := func(n int) []byte { return benchKey(nil, uint64(n)) }
	order := random.Perm(count)
	for _, n := range order {
		x.insert(key(n), uint32(n+1))
	}
	for _, left := range []int{count, count / 10, 10, 0} {
		for ; len(order) > left; order = order[1:] {
			x.remove(key(order[0]))
		}
		sorted, last := slices.Sorted(slices.Values(order)), uint32(0)
		for n := range count {
			before := last
			if len(sorted) > 0 && sorted[0] == n {
				sorted, last = sorted[1:], uint32(n+1)
			}
			if p, i, _ := x.around(key(n)); x.find(key(n)) != last || x.before(key(n)) != before ||
				p.entries[i].slot != last || bytes.Equal(p.key(i), key(n)) != (last != before) {
				t.Fatalf("key %d, with %d left", n, left)
			}
		}
	}
}
