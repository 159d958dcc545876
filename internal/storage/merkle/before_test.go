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
