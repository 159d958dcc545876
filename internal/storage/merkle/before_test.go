package merkle

import "testing"

func TestACutCopiesOnlyTheChunksThatChangedAgain(t *testing.T) {
	const records, apart = 40_000, 40
	s := New(Options{Key: testKey})
	for n := range uint64(records) {
		s.Put(benchKey(nil, n), make([]byte, 200))
	}
	s.Cut(true, 1<<30)
	for changes := 1; changes <= 2; changes++ {
		for n := uint64(0); n < records; n += apart {
			for i := range changes {
				s.Put(benchKey(nil, n), []byte{byte(changes), byte(i)})
			}
		}
		cut, size := s.Cut(false, 1<<30), 0
		for _, c := range cut.Chunks {
			if size += len(c.Before); testKey.Of(c.AppendChunk(nil)) != c.Hash || testKey.Of(c.Before) != c.BeforeHash {
				t.Fatalf("slot %d has a wrong version", c.Number)
			}
		}
		if len(cut.Chunks) != records/apart || len(cut.memory) > changes*size/pieceSize+1 {
			t.Errorf("%d chunks of %d bytes in all, each changed %d times, take %d pieces", len(cut.Chunks), size, changes, len(cut.memory))
		}
		cut.ReleaseChunks()
	}
}

func TestLongChunksCountForSeveralChanges(t *testing.T) {
	s := New(Options{Key: testKey})
	s.Put([]byte("key"), make([]byte, 10*DefaultChunkSize))
	s.Cut(true, 1<<20)
	if s.Put([]byte("key"), make([]byte, 10*DefaultChunkSize)); s.Changed() != 10 {
		t.Errorf("it counts for %d", s.Changed())
	}
}

func TestRecurringChunksCountForAThird(t *testing.T) {
	s := New(Options{Key: testKey})
	rewrite := func(from, to uint64) (changed int) {
		for n := from; n < to; n++ {
			s.Put(benchKey(nil, n), make([]byte, DefaultChunkSize*3/4)) // a chunk each
		}
		return s.Changed()
	}
	rewrite(0, 100)
	s.Cut(true, 0)
	rewrite(0, 30)
	s.Cut(false, 0)
	if again, more := rewrite(0, 30), rewrite(30, 50); again != 10 || more != 20 {
		t.Errorf("the same 30 count for %d, and with 20 others for %d", again, more)
	}
	s.Cut(false, 0)
	rewrite(60, 90)
	cut := s.Cut(false, 0)
	if s.Uncut(cut); s.Changed() != 30 {
		t.Errorf("the 30 of a cut that is taken back count for %d", s.Changed())
	}
}
