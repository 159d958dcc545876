package merkle

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

var testKey = checksum.NewKey([32]byte{1})

// world is a plain map, and the stores that must behave like it.
type world struct {
	*rand.Rand
	model  map[string]string
	stores []*Store
}

func newWorld(seed uint64, stores ...*Store) *world {
	return &world{rand.New(rand.NewPCG(seed, 0)), map[string]string{}, stores}
}

func (w *world) key() []byte {
	prefix := []string{"", "a", "a\x00", "\xff\xff", "a/long/prefix/that/keys/share/"}[w.IntN(5)]
	if w.IntN(20) == 0 {
		return []byte(prefix)
	}
	return fmt.Appendf(nil, "%s%d", prefix, w.IntN(1500))
}

func (w *world) value() []byte {
	size := []int{0, 8, 8, w.IntN(60), w.IntN(200)}[w.IntN(5)]
	if w.IntN(500) == 0 {
		size = w.IntN(2 * maxShared)
	}
	return bytes.Repeat([]byte{byte(w.Uint32())}, size)
}

func (w *world) write(t *testing.T) {
	key := w.key()
	switch n := w.IntN(1000); {
	case n < 700:
		value := w.value()
		w.model[string(key)] = string(value)
		for _, s := range w.stores {
			s.Put(key, value)
		}
	case n < 998:
		_, had := w.model[string(key)]
		delete(w.model, string(key))
		for _, s := range w.stores {
			if s.Delete(key) != had && s.Err() == nil {
				t.Fatalf("Delete(%q) = %v", key, !had)
			}
		}
	default:
		to := w.key()
		maps.DeleteFunc(w.model, func(k, _ string) bool { return k >= string(key) && below([]byte(k), to) })
		for _, s := range w.stores {
			s.DeleteRange(key, to)
		}
	}
}

// compare fails if a store that reports no error gives a wrong answer.
func (w *world) compare(t *testing.T, s *Store, from, to []byte) {
	t.Helper()
	value, found := s.Get(from)
	if want, has := w.model[string(from)]; s.Err() == nil && (found != has || string(value) != want) {
		t.Fatalf("Get(%q) = %q, %v; want %q, %v", from, value, found, want, has)
	}
	var got, want []string
	s.Scan(from, to, func(key, value []byte) bool {
		if got = append(got, string(key)); w.model[string(key)] != string(value) {
			t.Fatalf("Scan gave a wrong value for %q", key)
		}
		return true
	})
	for key := range w.model {
		if key >= string(from) && below([]byte(key), to) {
			want = append(want, key)
		}
	}
	if count, known := s.Count(from, to); known && count != int64(len(want)) {
		t.Fatalf("Count(%q, %q) = %d, want %d", from, to, count, len(want))
	}
	if slices.Sort(want); s.Err() == nil && !slices.Equal(got, want) {
		t.Fatalf("Scan(%q, %q) gave %d keys, want %d", from, to, len(got), len(want))
	}
}

func scrub(s *Store) error {
	for !s.Scrub(1<<20) && s.Err() == nil {
	}
	return s.Err()
}

func TestBehavesLikeAMap(t *testing.T) {
	for seed, size := range []int{1, 64, 256, 256, 1024, 4096} {
		a, b := New(Options{Key: testKey, ChunkSize: size}), New(Options{Key: testKey, ChunkSize: size, OffHeap: true})
		w := newWorld(uint64(seed), a, b)
		for i := range 30000 {
			w.write(t)
			b.Scrub(100)
			if b.Root(); i%500 == 0 {
				w.compare(t, b, w.key(), w.key())
				if a.Root() != b.Root() || a.Size() != b.Size() || a.Err() != nil {
					t.Fatalf("the stores differ: %v, %v", a.Err(), b.Err())
				}
			}
		}
		w.compare(t, a, nil, nil)
		b.DeleteRange(nil, nil)
		if err := scrub(b); err != nil || b.Size() > 200 {
			t.Fatalf("an emptied store has %d bytes: %v", b.Size(), err)
		}
		b.Close()
	}
}

func TestEmptyRootIsThatOfANewStore(t *testing.T) {
	if root := New(Options{Key: testKey}).Root(); root != EmptyRoot(&testKey) {
		t.Errorf("a new store has the root %x", root[:])
	}
}
