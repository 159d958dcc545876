package pieces

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// Until a segment has its table, only the frame leads Open to a piece.
func TestFrameThatRotsWhileStagedIsNotWritten(t *testing.T) {
	chunk := []byte("\x00\x00\x00\x01\x01kv")
	for at := range frameSize {
		dir := disk.NewMemory(0)
		p, _ := Open(dir, 4096, 0)
		p.Add(sum.Of(chunk), 0, chunk)
		p.buffer[at] ^= 1
		for !p.Flushed() {
			p.Flush(Dry)
		}
		if reopened, _ := Open(dir, 4096, 0); !reopened.Has(sum.Of(chunk)) {
			t.Errorf("after a flip in byte %d, a piece that was flushed is gone", at)
		}
	}
}
