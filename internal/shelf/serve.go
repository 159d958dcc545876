package shelf

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/shelf/pieces"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const loanTicks = 120

// loan keeps a checkpoint for a peer that is fetching it, until it has not been
// asked for in loanTicks. There is room on the disk for only one.
type loan struct {
	root  sum.Hash
	ticks int
}

func (s *Shelf) tickLoan() {
	l := &s.keep.loan
	if l.ticks = min(l.ticks, loanTicks) - 1; l.ticks <= 0 || s.pieces.WriteErr() != nil || !s.holds(l.root) {
		*l = loan{}
	}
}

// serve answers an ask, whose checksum it is given, with as many pieces as make one message.
func (s *Shelf) serve(to int, m message, checksum sum.Hash) {
	if len(s.outbox) >= maxOutbox {
		return
	}
	if l := &s.keep.loan; s.holds(m.root) && (l.ticks == 0 || l.root == m.root) {
		*l = loan{m.root, loanTicks}
	}
	var here, lacking []sum.Hash
	// A long ask shows a fast link, and gets up to a whole slice.
	size, most := 0, s.pieces.Slice()/4*min(max(len(m.hashes)/(2*askHashes), 1), 4)
	for i := 0; i < len(m.hashes) && size <= most; i++ {
		if length, found := s.pieces.Size(m.hashes[i]); found {
			here, size = append(here, m.hashes[i]), size+pieces.Span(length)
		} else {
			lacking = append(lacking, m.hashes[i])
		}
	}
	// Either the peer is wrong or this shelf is, and a reset may be waiting for the piece.
	if c := s.checkpoint(m.root); c != nil && c.whole() && len(lacking) > 0 {
		c.rest = min(c.rest, retryTicks)
	}
	if len(here) >= askHashes {
		s.serving = retryTicks
	}
	reply := slices.Grow(begin(giveKind, m.nonce), size)
	empty := len(reply)
	s.pieces.Read(here, func(_ int, piece []byte) { reply = appendGiven(reply, piece) })
	s.noteLosses()
	switch {
	case s.save.snapshot != nil && s.save.root == m.root: // what is on its way here from memory is not refused
	case len(here) == 0:
		reply = appendLacking(reply, checksum)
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
