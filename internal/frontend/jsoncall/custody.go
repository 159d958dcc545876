package jsoncall

import (
	"cmp"
	"context"
	"hash/crc32"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// Custody is the [access.Custodian] of a call in JSON. It belongs to the goroutine that replies.
type Custody struct {
	// Foreseen is the checksum that the request should be given, or zero if that is unknown.
	Foreseen checksum.Hash
	// intact, if set, checks what the next reply is made from.
	intact func() bool
	// guard is [access.Address.Guard].
	guard func(intact func() bool)
}

// Foresaw implements [access.Custodian].
func (c *Custody) Foresaw(_ context.Context, sum checksum.Hash) bool {
	return cmp.Or(c.Foreseen, sum) == sum
}

// CheckSource implements [access.Custodian].
func (c *Custody) CheckSource(_ context.Context, intact func() bool) { c.intact = intact }

// Encode returns the reply that appendReply makes from a message of some size. A large one is made twice, for the reason that
// rpc/routine.go gives. If it is damaged, now or before it has been sent, the connection ends: an error in its
// place might deny a write that has taken effect.
func (c *Custody) Encode(size int, appendReply func([]byte) []byte) []byte {
	encode := func(buffer []byte) []byte {
		if buffer = appendReply(buffer); !AlphabetIntact() {
			panic(http.ErrAbortHandler)
		}
		return buffer
	}
	text, intact := encode(make([]byte, 0, size*11/8+256)), c.intact // which allows for base64
	if c.intact = nil; len(text) < access.GuardedBytes {
		return text
	}
	sum := crc32.ChecksumIEEE(text)
	if text = encode(text[:0]); intact != nil && !intact() {
		panic(http.ErrAbortHandler)
	}
	c.guard(func() bool { return crc32.ChecksumIEEE(text) == sum })
	return text
}
