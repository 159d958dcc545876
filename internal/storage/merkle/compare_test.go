package merkle

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

func TestCompareCountsOnlyThePrefix(t *testing.T) {
	options := Options{Key: checksum.NewKey([32]byte{1}), ChunkSize: 256}
	older, later := New(options), New(options)
	for _, s := range []*Store{older, later} {
		for i := range 100 {
			s.Put(fmt.Appendf(nil, "k%03d", i), []byte("before"))
		}
	}
	later.Put([]byte("k010"), []byte("after!"))
	later.Put([]byte("k100"), []byte("added!"))
	later.Delete([]byte("k020"))
	later.Put([]byte("z"), []byte("of another table"))
	blobs := map[checksum.Hash][]byte{}
	snapshot := later.Snapshot()
	defer snapshot.Close()
	var collect func(height int, number uint32, hash checksum.Hash)
	collect = func(height int, number uint32, hash checksum.Hash) {
		blob, err := snapshot.AppendBlob(nil, height, number, hash)
		if blobs[hash] = blob; err != nil {
			t.Fatal(err)
		}
		for i := 0; i < Fanout && height > 0; i++ {
			if child := Child(blob, i); child != (checksum.Hash{}) {
				collect(height-1, number*Fanout+uint32(i), child)
			}
		}
	}
	collect(Height, 0, later.Root())
	source := func(hashes []checksum.Hash, found func(int, []byte)) {
		for i, hash := range hashes {
			if blob, ok := blobs[hash]; ok {
				found(i, blob)
			}
		}
	}
	const record = int64(len("k000before"))
	if missing, changed := older.Compare(later.Root(), source, []byte("k")); missing != 0 || changed != 3*record {
		t.Errorf("with every piece: %d bytes missing and %d changed", missing, changed)
	}
	clear(blobs)
	if missing, changed := older.Compare(later.Root(), source, []byte("k")); missing != 100*record || changed != 0 {
		t.Errorf("with no piece: %d bytes missing and %d changed", missing, changed)
	}
}
