package jsoncall

import (
	"hash/crc32"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// Encode returns the reply that appendReply makes from a message of some size. It is made twice: see [access.Custody].
// If it is damaged, now or before it has been sent, the connection ends: an error in its place might deny a write that has taken effect.
func (t *Tab) Encode(size int, appendReply func([]byte) []byte) []byte {
	text := appendReply(make([]byte, 0, size*11/8+256)) // which allows for base64
	sum := crc32.ChecksumIEEE(text)
	text = appendReply(text[:0])
	unchanged := func() bool { return crc32.ChecksumIEEE(text) == sum }
	if intact := t.Keep(access.Reply, nil); intact != nil && !intact() || !vetted.AlphabetIntact() || !unchanged() {
		panic(http.ErrAbortHandler)
	}
	t.unchanged = unchanged
	t.guard(unchanged)
	return text
}

// write checks a reply once package http has its own copy. The listener holds back the end of one that is too large for that.
func (t *Tab) write(w http.ResponseWriter, text []byte) error {
	_, err := w.Write(text)
	if !t.unchanged() {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(0, 0)) // package http would send its copy, even after a panic
		panic(http.ErrAbortHandler)
	}
	t.unchanged = nil
	return err
}
