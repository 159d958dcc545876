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
