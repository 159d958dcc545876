package blobs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Until a segment has its table, only the frame leads Open to a blob.
func TestFrameThatIsCorruptedWhileStagedIsNotWritten(t *testing.T) {
	chunk := []byte("\x00\x00\x00\x01\x01kv")
	for at := range frameSize {
		dir := disk.NewMemory(0)
		p, _ := Open(dir, testKey, 4096, 0)
		p.Add(testKey.Of(chunk), 0, chunk)
		p.buffer[at] ^= 1
		for !p.Flushed() {
			p.Flush(Dry)
		}
		if reopened, _ := Open(dir, testKey, 4096, 0); !reopened.Has(testKey.Of(chunk)) {
			t.Errorf("after a flip in byte %d, a piece that was flushed is gone", at)
		}
	}
}

// Frames behind a table would read well, but be out of step for the scan at the next start.
func TestNothingIsAppendedToASegmentThatHasEnded(t *testing.T) {
	dir := disk.NewMemory(0)
	reopen := func() *Set {
		p, err := Open(dir, testKey, 4<<10, 0)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	write := func(p *Set, chunk string) checksum.Hash {
		hash := testKey.Of([]byte(chunk))
		p.Add(hash, 0, []byte(chunk))
		if p.Flush(Dry); !p.Flushed() {
			t.Fatal("it is not written")
		}
		return hash
	}
	first := write(reopen(), "\x00\x00\x00\x01\x01kv")
	p := reopen()
	p.active[fresh] ^= 1
	second := write(p, "\x00\x00\x00\x01\x01kw")
	if p = reopen(); !p.Has(first) || !p.Has(second) {
		t.Errorf("it has the first piece: %t, and the second: %t", p.Has(first), p.Has(second))
	}
}

// A file that is still being filled has no table, and so ends in a client's bytes.
func TestNoValuePassesForATable(t *testing.T) {
	for name, hash := range map[string]checksum.Hash{"unkeyed": checksum.Of(nil), "a blob's name": testKey.Of(nil)} {
		dir := disk.NewMemory(0)
		p, _ := Open(dir, testKey, 4096, 0)
		chunk := slices.Concat([]byte("\x00\x00\x00\x01\x1akvalue="), make([]byte, 4), hash[:])
		p.Add(testKey.Of(chunk), 0, chunk)
		p.Flush(Dry)
		dir.Overwrite(segmentName(1), dir.Bytes(segmentName(1))[:Span(len(chunk))]) // a crash has cut off the parity
		if !bytes.HasSuffix(dir.Bytes(segmentName(1)), hash[:]) {
			t.Fatal("the file does not end in the value")
		}
		if reopened, _ := Open(dir, testKey, 4096, 0); !reopened.Has(testKey.Of(chunk)) {
			t.Errorf("a value that ends in the hash of nothing (%s) has hidden its file", name)
		}
	}
}

// A file without its table has to be searched, which takes a cheap disk half a second.
func TestTableOutlivesAPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		dir := disk.NewMemory(0)
		p, _ := Open(dir, testKey, 4096, 0)
		for i := 0; len(p.segments) < 2; i++ {
			chunk := fmt.Appendf([]byte("\x00\x00\x00\x01\x64k"), "%100d", i)
			p.Add(testKey.Of(chunk), 0, chunk)
			p.Flush(Dry)
		}
		whole := bytes.Clone(dir.Bytes(segmentName(1)))
		if dir.Crash(rand.New(rand.NewPCG(seed, 0))); !bytes.Equal(dir.Bytes(segmentName(1)), whole) {
			t.Fatal("a file that had ended has changed")
		}
	}
}
