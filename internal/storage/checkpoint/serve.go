package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
)

const peerPinTicks = 120

// peerPin keeps a checkpoint for a peer that is fetching it, until it has not been
// asked for in peerPinTicks. There is room on the disk for only one.
type peerPin struct {
	root  checksum.Hash
	ticks int
}

func (s *Store) tickPeerPin() {
	l := &s.keep.peerPin
	if l.ticks = min(l.ticks, peerPinTicks) - 1; l.ticks <= 0 || s.blobs.WriteErr() != nil || !s.holds(l.root) {
		*l = peerPin{}
	}
}

// serve answers a request, whose checksum it is given, with as many blobs as make one message.
func (s *Store) serve(to int, m message, sum checksum.Hash) {
	if len(s.outbox) >= maxOutbox {
		return
	}
	if l := &s.keep.peerPin; s.holds(m.root) && (l.ticks == 0 || l.root == m.root) {
		*l = peerPin{m.root, peerPinTicks}
	}
	var here, lacking []checksum.Hash
	// A long request shows a fast link, and gets up to a whole slice.
	size, maxSize := 0, s.blobs.Slice()/4*min(max(len(m.hashes)/(2*requestHashes), 1), 4)
	for i := 0; i < len(m.hashes) && size <= maxSize; i++ {
		if length, found := s.blobs.Size(m.hashes[i]); found {
			here, size = append(here, m.hashes[i]), size+blobs.Span(length)
		} else {
			lacking = append(lacking, m.hashes[i])
		}
	}
	// Either the peer is wrong or this store is, and a reset may be waiting for the blob.
	if c := s.checkpoint(m.root); c != nil && c.whole() && len(lacking) > 0 {
		c.rest = min(c.rest, retryTicks)
	}
	if len(here) >= requestHashes {
		s.serving = retryTicks
	}
	reply := slices.Grow(begin(responseKind, m.nonce), size)
	empty := len(reply)
	// A request that names no root is a borrower's, and the other borrowers will ask for the same.
	s.blobs.ReadShared(here, m.root == checksum.Hash{}, func(_ int, blob []byte) { reply = appendBlob(reply, blob) })
	s.recordLosses()
	switch {
	case s.err != nil:
		return
	case s.save.snapshot != nil && s.save.root == m.root: // what is on its way here from memory is not refused
	case len(here) == 0:
		reply = appendLacking(reply, sum)
	default:
		for _, hash := range lacking {
			reply = appendLacking(reply, hash)
		}
	}
	if len(reply) > empty {
		s.counters.BytesServed += uint64(len(reply))
		s.outbox = append(s.outbox, Message{to, reply})
	}
}
