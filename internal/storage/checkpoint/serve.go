package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
)

const peerPinTicks, maxPeerPins = 120, 4

// peerPin keeps a checkpoint for a peer that is fetching it, until it has not been
// asked for in peerPinTicks.
type peerPin struct {
	root  checksum.Hash
	ticks int
}

// tickPeerPins lets pins lapse. The disk always has room for one, and for more while they share most of their blobs.
func (s *Store) tickPeerPins() {
	for i := range s.keep.peerPins {
		l := &s.keep.peerPins[i]
		if l.ticks = min(l.ticks, peerPinTicks) - 1; l.ticks <= 0 || s.blobs.WriteErr() != nil || !s.mayPin(i, l.root) {
			*l = peerPin{}
		}
	}
}

func (s *Store) mayPin(i int, root checksum.Hash) bool {
	size, _ := s.Size(root)
	return s.holds(root) && (i == 0 || s.blobs.Used() < 2*size+size/4)
}

func (s *Store) pinForPeer(root checksum.Hash) {
	pins := s.keep.peerPins[:]
	if i := slices.IndexFunc(pins, func(l peerPin) bool { return l.ticks == 0 || l.root == root }); i >= 0 && s.mayPin(i, root) {
		pins[i] = peerPin{root, peerPinTicks}
	}
}

// serve answers a request, whose checksum it is given, with as many blobs as make one message.
func (s *Store) serve(to int, m message, sum checksum.Hash) {
	if len(s.outbox) >= maxOutbox {
		return
	}
	s.pinForPeer(m.root)
	var here, lacking []checksum.Hash
	var slots []uint32
	// A long request shows a fast link, and gets up to a whole slice.
	size, maxSize := 0, s.blobs.Slice()/4*min(max(4*len(m.hashes)/maxLength, 1), 4)
	for i := 0; i < len(m.hashes) && size <= maxSize; i++ {
		if length, found := s.blobs.Size(m.hashes[i]); found {
			here, slots, size = append(here, m.hashes[i]), append(slots, m.slots[i]), size+blobs.Span(length)
		} else {
			lacking = append(lacking, m.hashes[i])
		}
	}
	// Either the peer is wrong or this store is, and a reset may be waiting for the blob.
	if c := s.checkpoint(m.root); c != nil && c.whole() && len(lacking) > 0 {
		c.rest = min(c.rest, retryTicks)
	}
	if len(here) >= minWindow/(2*maxSeats) {
		s.serving, s.lent.ticks = retryTicks, peerPinTicks
	}
	reply := slices.Grow(begin(responseKind, m.nonce), size)
	empty := len(reply)
	var onDisk []checksum.Hash
	for i, hash := range here {
		var found bool
		if reply, found = s.appendFromMemory(reply, slots[i], hash); !found {
			onDisk = append(onDisk, hash)
		}
	}
	s.blobs.Read(onDisk, func(_ int, blob []byte) { reply = appendBlob(reply, blob) })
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
