package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// No other replica runs a read. So from the proof of a chunk until the reply has its checksum, nothing guards
// what the reply is made of. So each reply is made again, from the request and from freshly proved chunks, and
// leaves only when two runs in a row agree. The later run finds all in the processor's cache, and no client is charged for it.
const maxRereads = 3

// counts spares the second run of a read the keys that the first only counted, which may be millions for a short page whose count
// the index does not know.
// If anything changed under the first, or the two disagree, the keys are counted again.
type counts struct {
	known, doubted bool
	list           []int64
	next           int
}

// guardCount runs the scan of a range. It watches one that a second run may cut short.
func (tx *transaction) guardCount(s *selection, counted bool, scan func()) {
	if !tx.reading || tx.counts.known || counted || !s.CountOnly && s.Limit <= 0 {
		scan()
	} else if !tx.store.Watch(scan) || s.count != -s.negated {
		tx.counts.doubted = true
	}
}

// of returns the count of the read's next range, of which this run has seen so many keys.
func (c *counts) of(seen int64) int64 {
	if !c.known || uint(c.next) >= uint(len(c.list)) {
		c.list = append(c.list, seen)
		return seen
	}
	c.next++
	return c.list[c.next-1]
}

// confirm returns a read's reply, or another if that one was corrupt. A refusal says nothing of the state, and is not made again.
func (b *readBatch) confirm(reply, wrapped []byte) []byte {
	for i := range maxRereads {
		if refusal := b.tx.request.failure; refusal == pb.Error_ERROR_BUSY || refusal == pb.Error_ERROR_TOO_MUCH_WORK {
			return reply
		}
		r, err := b.opener.Open(wrapped)
		if err != nil || !ReadOnly(r) {
			return b.appendError(nil, pb.Error_ERROR_CHECKSUM, wrapped)
		}
		last := sumOf(reply)
		b.proveMeta()
		b.tx.counts.known, b.tx.counts.next = i == 0 && !b.tx.counts.doubted, 0
		if reply = b.appendResponse(reply[:0], b.executeRead(r), wrapped); sumOf(reply) == last {
			return reply
		}
	}
	return b.appendError(nil, pb.Error_ERROR_BUSY, wrapped)
}

// proveMeta loads the meta, unless it still agrees with the copy that an earlier run in the batch has left.
func (b *readBatch) proveMeta() {
	if b.tx.meta != b.proved || b.proved.epoch == 0 || b.tx.store.Incomplete() {
		b.tx.loadMeta()
		b.proved = b.tx.meta
	}
}

func sumOf(reply []byte) checksum.Hash { return checksum.Hash(reply[len(reply)-pb.ChecksumSize:]) }
