package blobs

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestParityUndoesOneRunOfDamageInAFlush(t *testing.T) {
	const slice = 64 << 10
	for seed := range uint64(1000) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), disk.NewMemory(0)
		noise := func(size int) (data []byte) {
			for range size {
				data = append(data, byte(1+random.IntN(255)))
			}
			return data
		}
		p, _ := Open(dir, testKey, slice, 0)
		var blobs [][]byte
		var hashes []checksum.Hash
		var start, size int
		for range 1 + random.IntN(3) {
			for range 1 + random.IntN(20) {
				blob := noise(8 + random.IntN(1<<random.IntN(13)))
				blobs, hashes = append(blobs, blob), append(hashes, testKey.Of(blob))
				p.Add(testKey.Of(blob), 1, blob)
			}
			start = len(dir.Bytes(segmentName(1)))
			size = p.Flush(Dry)
		}
		if seed%2 == 0 {
			Open(dir, testKey, slice, 0) // it gives the file a table
		}
		damaged := dir.Bytes(segmentName(1))[start+random.IntN(size) : start+size]
		for i, b := range noise(min(1+random.IntN(slice/parityShare/2), len(damaged))) {
			damaged[i] ^= b
		}

		p, _ = Open(dir, testKey, slice, 0)
		p.Read(hashes, func(int, []byte) {})
		p.Reopen()
		found := 0
		p.Read(hashes, func(i int, blob []byte) {
			if bytes.Equal(blob, blobs[i]) {
				found++
			}
		})
		if found != len(blobs) {
			t.Fatalf("seed %d: %d blobs of %d are left", seed, found, len(blobs))
		}
	}
}

func TestNoOneSectorCostsABlob(t *testing.T) {
	const slice = 1 << 20
	random, whole := rand.NewChaCha8([32]byte{}), disk.NewMemory(0)
	p, _ := Open(whole, testKey, slice, 0)
	var hashes []checksum.Hash
	for _, sizes := range [][]int{{40}, {3000, 9000, 500}, {100, 100}, {20000, 8}} {
		for _, size := range sizes {
			blob := make([]byte, size)
			_, _ = random.Read(blob)
			hashes = append(hashes, testKey.Of(blob))
			p.Add(testKey.Of(blob), 1, blob)
		}
		p.Flush(Dry)
	}
	for at := 0; at < len(whole.Bytes(segmentName(1))); at += 512 {
		for _, garbage := range []bool{false, true} {
			dir := whole.Clone()
			file := bytes.Clone(dir.Bytes(segmentName(1)))
			sector := file[at:min(at+disk.Block, len(file))]
			if clear(sector); garbage {
				_, _ = random.Read(sector)
			}
			dir.Overwrite(segmentName(1), file)
			p, _ := Open(dir, testKey, slice, 0)
			p.Reopen()
			found := 0
			p.Read(hashes, func(i int, blob []byte) {
				if testKey.Of(blob) == hashes[i] {
					found++
				}
			})
			if found != len(hashes) {
				t.Fatalf("damage at %d leaves %d blobs of %d", at, found, len(hashes))
			}
		}
	}
}
