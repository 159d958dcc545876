package blobs

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

var testKey = checksum.NewKey([32]byte{1})

func TestMalformedChunkOnDiskCountsAsCorrupt(t *testing.T) {
	for chunk, sound := range map[string]bool{"\x00\x00\x00\x01\x01kv": true, "\x00\x00\x00\x09\x01kv": false} {
		e := entry{hash: testKey.Of([]byte(chunk)), shape: uint32(len(chunk))}
		file := appendFrame(&testKey, nil, e, []byte(chunk))
		if read, scanned := e.in(&testKey, file, 0) != nil, len(scanFrames(&testKey, file)) > 0; read != sound || scanned != sound {
			t.Errorf("%q: read %v, and found by a scan %v", chunk, read, scanned)
		}
	}
}

// A flip in a want can give a blob any height. If a read took one that a scan
// passes over, a checkpoint would be held until the next restart and no longer.
func TestReadAndScanAgreeOnHeights(t *testing.T) {
	chunk := []byte("\x00\x00\x00\x01\x01kv")
	for height := range 16 {
		e := entry{hash: testKey.Of(chunk), shape: shapeOf(height, len(chunk))}
		file := appendFrame(&testKey, nil, e, chunk)
		if read, scanned := e.in(&testKey, file, 0) != nil, len(scanFrames(&testKey, file)) > 0; read != scanned {
			t.Errorf("height %d: read %v, and found by a scan %v", height, read, scanned)
		}
	}
}

// A client that knows the format, and not the key, stores the start of a frame as a value.
func TestFrameInsideAValueHidesNothing(t *testing.T) {
	frame := func(key *checksum.Key, to []byte, chunk string) []byte {
		return appendFrame(key, to, entry{hash: key.Of([]byte(chunk)), shape: uint32(len(chunk))}, []byte(chunk))
	}
	guess := checksum.NewKey([32]byte{})
	bait := frame(&guess, nil, string(make([]byte, 100)))[:8]
	file := frame(&testKey, nil, "\x00\x00\x00\x03\x08key"+string(bait))
	for range 10 {
		file = frame(&testKey, file, "\x00\x00\x00\x01\x01kv")
	}
	file[4] ^= 1 // the first frame's guard
	if found := len(scanFrames(&testKey, file)); found != 10 {
		t.Errorf("a search finds %d of the 10 sound frames", found)
	}
}
