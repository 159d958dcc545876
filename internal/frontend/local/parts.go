package local

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

// The replies to a forwarded batch can be larger than a frame, and than the queue of the link. They
// then go in parts, and the origin asks for each part once it has the one before. Other batches'
// replies pass in between. If a frame is lost, the batch times out as usual.
//
// Invariant: a replica holds at most maxPartedBytes of such replies for its peers, and as much for itself.
// Restored: the totals are counted at each use, and nothing is held beyond [batcher.ReplyTimeout].
const (
	partBytes = 4 << 20
	// maxPartedBytes is more than the largest response and a whole share of others.
	maxPartedBytes = 128 << 20
	// A part begins with its offset, and the size of the whole. A request for one has only the offset.
	partHeader = 4 + 4
)

// partedReplies is the body of a frame of replies that a peer has yet to collect.
type partedReplies struct {
	body  []byte
	since time.Time
}

// sendReplies reports whether the frame, or its first part, is on its way.
func (b *Backend) sendReplies(to forwarder, frame []byte) bool {
	body := frame[forwardHeader:]
	if len(body) <= partBytes {
		return b.host.SendForward(to.from, frame)
	}
	b.mu.Lock()
	held := len(body)
	for _, other := range b.parted {
		held += len(other.body)
	}
	if held <= maxPartedBytes {
		b.parted[to] = partedReplies{body, time.Now()}
	}
	b.mu.Unlock()
	return b.sendPart(to, 0)
}

func (b *Backend) sendPart(to forwarder, offset uint32) bool {
	b.mu.Lock()
	body := b.parted[to].body
	start := int(min(uint(offset), uint(len(body))))
	end := min(start+partBytes, len(body))
	if end == len(body) {
		delete(b.parted, to)
	}
	b.mu.Unlock()
	frame := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(forwardFrame(forwardPart, to.ticket), offset), uint32(len(body)))
	return start < end && b.host.SendForward(to.from, append(frame, body[start:end]...))
}

// onPart adds a part to its batch's replies, and asks for the next or completes the batch.
func (b *Backend) onPart(from protocol.Seat, ticket protocol.Nonce, part []byte) {
	if len(part) <= partHeader {
		return
	}
	offset, size, part := int(binary.BigEndian.Uint32(part)), int(min(binary.BigEndian.Uint32(part[4:]), maxPartedBytes+1)), part[partHeader:]
	awaited := b.awaits(ticket)
	b.mu.Lock()
	body, held := b.arriving[ticket], size
	if !awaited || offset != len(body) || offset+len(part) > size {
		b.mu.Unlock()
		return
	}
	for other, parts := range b.arriving {
		if other != ticket {
			held += cap(parts)
		}
	}
	if held > maxPartedBytes {
		b.mu.Unlock()
		b.Fail(protocol.Failure{Ticket: ticket})
		return
	}
	body = append(slices.Grow(body, size-offset), part...)
	b.arriving[ticket] = body
	b.mu.Unlock()
	if len(body) == size {
		b.onReplies(ticket, body)
	} else {
		b.host.SendForward(from, binary.BigEndian.AppendUint32(forwardFrame(forwardNextPart, ticket), uint32(len(body))))
	}
}

// expireParts needs the mutex.
func (b *Backend) expireParts(now time.Time) {
	maps.DeleteFunc(b.parted, func(_ forwarder, p partedReplies) bool { return now.Sub(p.since).Abs() > batcher.ReplyTimeout })
}
