package pieces

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/sum"
)

func TestMalformedChunkOnDiskCountsAsRotten(t *testing.T) {
	for chunk, sound := range map[string]bool{"\x00\x00\x00\x01\x01kv": true, "\x00\x00\x00\x09\x01kv": false} {
		e := entry{hash: sum.Of([]byte(chunk)), shape: uint32(len(chunk))}
		file := appendFrame(nil, e, []byte(chunk))
		if read, scanned := e.in(file, 0) != nil, len(scanFrames(file)) > 0; read != sound || scanned != sound {
			t.Errorf("%q: read %v, and found by a scan %v", chunk, read, scanned)
		}
	}
}

// A flip in a want can give a piece any height. If a read took one that a scan
// passes over, a checkpoint would be held until the next restart and no longer.
func TestReadAndScanAgreeOnHeights(t *testing.T) {
	chunk := []byte("\x00\x00\x00\x01\x01kv")
	for height := range 16 {
		e := entry{hash: sum.Of(chunk), shape: shapeOf(height, len(chunk))}
		file := appendFrame(nil, e, chunk)
		if read, scanned := e.in(file, 0) != nil, len(scanFrames(file)) > 0; read != scanned {
			t.Errorf("height %d: read %v, and found by a scan %v", height, read, scanned)
		}
	}
}
