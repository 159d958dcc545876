package merkle

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestChargesDoNotDependOnWhatIsInMemory(t *testing.T) {
	plain, busy := New(Options{Key: testKey, ChunkSize: 256}), New(Options{Key: testKey, ChunkSize: 256, OffHeap: true})
	defer busy.Close()
	first, second := newWorld(1, plain), newWorld(1, busy)
	for round := range 200 {
		snapshot := busy.Snapshot() // so that writes copy their chunks
		busy.Scrub(10_000)
		for _, w := range []*world{first, second} {
			s := w.stores[0]
			s.StartMeter(nil, 0)
			s.Run(func() {
				w.writes(t, 50)
				w.compare(t, s, w.key(), w.key())
			})
		}
		if snapshot.Close(); plain.Work() != busy.Work() || plain.Work() == 0 {
			t.Fatalf("round %d was charged %d and %d", round, plain.Work(), busy.Work())
		}
	}
}

func TestEndlessLoopStopsReportingProgress(t *testing.T) {
	s, reports := New(Options{Key: testKey}), 0
	s.StartMeter(func() { reports++ }, 10*reportEvery+reportEvery/2)
	for s.Work() < 30*reportEvery {
		s.Get([]byte("key"))
	}
	if reports != 10 {
		t.Errorf("progress was reported %d times", reports)
	}
}

func TestBoundsDoNotOutliveTheirKeys(t *testing.T) {
	for seed := range uint64(20) {
		s := New(Options{Key: testKey, ChunkSize: 256})
		w := newWorld(seed, s)
		key := func() []byte {
			return fmt.Appendf(nil, "%d%s%d", w.IntN(40), strings.Repeat("-", 300*w.IntN(3)), w.IntN(3))
		}
		for range 100 {
			s.Run(func() {
				for range 20 {
					if k := key(); w.IntN(2) == 0 {
						w.model[string(k)] = strings.Repeat("v", w.IntN(1<<w.IntN(10)))
						s.Put(k, []byte(w.model[string(k)]))
					} else {
						delete(w.model, string(k))
						s.DeleteRange(k, append(slices.Clone(k), 0))
					}
				}
			})
			for slot, b := range s.blocks {
				if b.size == 0 {
					continue
				}
				if c := s.peek(uint32(slot)); len(c.low) > len(firstRecord(c.records()).key)+boundSlack || len(c.high) > len(c.lastKey())+boundSlack {
					t.Fatalf("seed %d: bounds of %d and %d bytes around %d of records", seed, len(c.low), len(c.high), len(c.records()))
				}
			}
		}
		if w.compare(t, s, nil, nil); scrub(s) != nil {
			t.Fatal(s.Err())
		}
	}
}

func TestIndexNeitherMovesNorKeepsLongKeys(t *testing.T) {
	x, long := newIndex(), strings.Repeat("-", 10_000)
	for i := range 30 {
		x.insert(fmt.Append(nil, "b", i, long), 1)
	}
	leaf := x.leaf(nil)
	last := leaf.entries[30].at
	x.insert([]byte("a"), 2)
	if x.remove([]byte("a")); leaf.entries[30].at != last {
		t.Error("a short key moved the long ones")
	}
	for i := range 30 {
		x.remove(fmt.Append(nil, "b", i, long))
	}
	if cap(leaf.keys) > 100 {
		t.Errorf("an empty page holds %d bytes", cap(leaf.keys))
	}
}
