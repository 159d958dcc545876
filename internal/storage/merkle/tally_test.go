package merkle

import (
	"errors"
	"testing"
)

func countedStore(keys uint64) *Store {
	s := New(Options{Key: testKey, ChunkSize: 128})
	for n := range keys {
		s.Put(benchKey(nil, shuffle(n, keys)), []byte("value"))
	}
	return s
}

func TestALoadedStoreCountsOnceItIsScrubbed(t *testing.T) {
	first := countedStore(2000)
	blobs, _ := save(first.Snapshot())
	s, _ := Load(Options{Key: testKey, ChunkSize: 128}, first.Root(), nil, blobs.source)
	s.Delete(benchKey(nil, 7))
	if _, known := s.Count(nil, nil); known || scrub(s) != nil {
		t.Fatalf("it has counted what it has not read: %v", s.Err())
	}
	if keys, known := s.Count(benchKey(nil, 5), nil); !known || keys != 1994 {
		t.Fatalf("%d keys, %v", keys, known)
	}
}

func TestALoadedStoreTalliesARangeOnceAndInSteps(t *testing.T) {
	first := countedStore(20_000)
	blobs, _ := save(first.Snapshot())
	s, _ := Load(Options{Key: testKey, ChunkSize: 128}, first.Root(), nil, blobs.source)
	from, to, calls := benchKey(nil, 100), benchKey(nil, 19_000), 0
	for known := false; !known; _, known = s.Count(from, to) {
		steps := 0
		if s.Tally(from, to, func() bool { steps++; return steps <= 3000 }); calls > 20 {
			t.Fatal("it does not get on:", s.Err())
		}
		calls++
	}
	if keys, _ := s.Count(from, to); keys != 18_900 || calls < 2 {
		t.Errorf("%d keys after %d calls", keys, calls)
	}
	if _, known := s.Count(nil, nil); known || scrub(s) != nil {
		t.Errorf("it has gone beyond the range: %v", s.Err())
	}
}

func TestCountsFollowWritesAndTheirUndoing(t *testing.T) {
	s := New(Options{Key: testKey, ChunkSize: 64})
	w := newWorld(5, s)
	for range 100 {
		w.writes(t, 100)
		s.Try(func() bool {
			w.scatter(30)
			s.DeleteRange(w.key(), w.key())
			return false
		})
		w.compare(t, s, w.key(), w.key())
		if keys, known := s.Count(nil, nil); !known || keys != int64(len(w.model)) {
			t.Fatalf("%d keys of %d, %v: %v", keys, len(w.model), known, s.Err())
		}
	}
}

// Writes follow the damage, since they could carry it into pages that agree with their seals.
func TestADamagedTallyNeverGivesAWrongCount(t *testing.T) {
	const keys = 600
	for seed := range uint64(300) {
		s := countedStore(keys)
		w := newWorld(seed, s)
		hit := benchKey(nil, w.Uint64N(keys))
		at := s.index.pathTo(hit, s.index.find(hit))[w.IntN(indexHeight+1)]
		p, bit := at.page, tally(1)<<w.IntN(34)
		switch other := w.IntN(len(p.tallies)); {
		case seed%4 == 0:
			p.seal ^= bit
		case seed%4 == 1 && other != at.i:
			p.tallies[at.i]++
			p.tallies[other]--
		case seed%4 == 2:
			clear(p.tallies)
			p.seal = 0
		default:
			p.tallies[at.i] ^= bit
		}
		for range 50 {
			if key := benchKey(nil, w.Uint64N(keys)); seed%3 > 0 && s.Delete(key) {
				s.Put(key, make([]byte, w.IntN(60)))
			}
			from := w.Uint64N(keys)
			to := from + w.Uint64N(keys-from)
			if count, known := s.Count(benchKey(nil, from), benchKey(nil, to)); known && count != int64(to-from) {
				t.Fatalf("seed %d: %d keys, want %d", seed, count, to-from)
			}
		}
		if err := scrub(s); !errors.Is(err, errCorrupt) {
			t.Fatalf("seed %d: the scrub found %v", seed, err)
		}
	}
}

// The damage comes at each report of progress in turn, and makes a chunk's first record swallow its second.
func TestDamageBetweenAChunksProofAndItsTallyGivesNoWrongCount(t *testing.T) {
	damageBeforeTally(t, "value", func(records []byte) { records[1] += byte(firstRecord(records[firstRecord(records).size:]).size) })
	damageBeforeTally(t, "twelve bytes", func(records []byte) { records[1] ^= 16 }) // A proof mends one bit, and does not refuse it.
}

func damageBeforeTally(t *testing.T, value string, damage func(records []byte)) {
	const keys = 600
	options := Options{Key: testKey, ChunkSize: 256}
	first := New(options)
	for n := range uint64(keys) {
		first.Put([]byte{byte(n >> 8), byte(n)}, []byte(value))
	}
	blobs, _ := save(first.Snapshot())
	for lead := range int64(20) {
		s, _ := Load(options, first.Root(), nil, blobs.source)
		c, always := s.peek(s.slotOf([]byte{1, 0})), func() bool { return true }
		s.Tally(nil, c.low, always)
		s.Tally(c.high, nil, always)
		if _, known := s.Count(nil, nil); known || c.count() < 2 {
			t.Fatal("the chunk is counted already, or has only one record")
		}
		records := c.records()
		s.StartMeter(nil, 0)
		s.Charge(reportEvery - 1 - lead)
		s.meter.reportUpTo, s.meter.progress = 2*reportEvery, func() { damage(records) }
		s.Tally(c.low, c.high, always)
		if count, known := s.Count(nil, nil); known && count != keys {
			t.Errorf("after damage %d units of work in, it counts %d", lead, count)
		}
	}
}
