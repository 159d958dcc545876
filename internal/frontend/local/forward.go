package local

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// A replica under repair forwards its batches to a healthy peer, which submits them as its own and
// sends the wrapped replies back.

// A frame on the forwarding lane holds one of these kinds and a ticket. Then come a batch's data
// (for writes and reads), a seal and the replies (for replies), what parts.go says, a client's seal
// (for a proof), or nothing. A proof bears the ticket of the reads that follow it.
const (
	forwardWrites = iota
	forwardReads
	forwardReplies
	forwardRefused
	forwardUnknown
	forwardPart
	forwardNextPart
	forwardProof

	forwardHeader = 1 + 8
	// maxPending bounds the batches that peers can have waiting here.
	maxPending = 1024
)

// forwarder identifies the peer that forwarded a batch, and that peer's ticket for the batch.
type forwarder struct {
	from   protocol.Seat
	ticket protocol.Nonce
}

// A guest is a batch that a peer has forwarded.
type guest struct {
	forwarder
	readOnly bool
	since    time.Time
}

// sentProofs are the seals that have arrived ahead of the batch with a ticket.
type sentProofs struct {
	ticket protocol.Nonce
	seals  []protocol.Seal
}

// Any frame can be lost, so the ticket of a batch says how many proofs were sent ahead of it. Such a ticket
// is even, and all others are odd.
func ticketBehind(proofs int) protocol.Nonce {
	if proofs == 0 {
		return newTicket()
	}
	return newTicket()<<16 | protocol.Nonce(proofs)<<1
}

// lacks reports whether a proof of the batch with this ticket has not arrived.
func (p sentProofs) lacks(ticket protocol.Nonce) bool {
	return ticket%2 == 0 && (p.ticket != ticket || len(p.seals) < int(uint16(ticket)>>1))
}

func forwardFrame(kind byte, ticket protocol.Nonce) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, uint64(ticket))
}

func (b *Backend) forward(submit heldBatch, willing protocol.Seats) {
	kind := byte(forwardWrites)
	if submit.ReadOnly {
		kind = forwardReads
	}
	to, sent := anyOf(willing), true
	for i := range submit.proofs {
		sent = sent && b.host.SendForward(to, protocol.Encode(forwardFrame(forwardProof, submit.Ticket), &submit.proofs[i]))
	}
	if !sent || !b.host.SendForward(to, append(forwardFrame(kind, submit.Ticket), submit.Data...)) {
		// Cut holds the batcher's mutex, which Fail needs, so the failure is posted as mail.
		b.host.Post(protocol.Failure{Ticket: submit.Ticket, Refused: true})
	}
}

// anyOf picks a seat uniformly at random. With a fixed order, the neighbour of several replicas
// under repair would get all their work.
func anyOf(seats protocol.Seats) protocol.Seat {
	for range rand.IntN(seats.Count()) {
		seats &= seats - 1
	}
	return protocol.Seat(bits.TrailingZeros(uint(seats)))
}

// OnForward handles a frame from another seat.
func (b *Backend) OnForward(from protocol.Seat, frame []byte) {
	if len(frame) < forwardHeader {
		return
	}
	kind, ticket, rest := frame[0], protocol.Nonce(binary.BigEndian.Uint64(frame[1:])), frame[forwardHeader:]
	switch kind {
	case forwardWrites, forwardReads:
		submit := protocol.Submit{Ticket: newTicket(), ReadOnly: kind == forwardReads, Data: rest}
		origin, own := forwarder{from, ticket}, b.Pending()
		b.mu.Lock()
		if kind == forwardWrites && b.forwarded.Repeats(ticket) {
			b.mu.Unlock()
			return
		}
		// The peer may know of a state that this view does not show yet. Cut, which has the latest view, then decides.
		view := b.host.View()
		var proofs sentProofs
		if kept := &b.proofs[from%protocol.MaxSeats]; submit.ReadOnly {
			proofs, *kept = *kept, sentProofs{}
		}
		if submit.ReadOnly && proofs.lacks(ticket) {
			b.mu.Unlock()
			b.answerForwarder(origin, nil, nil, backend.ErrDamaged)
			return
		}
		room, hold := own+len(b.guests) < maxPending, view.Settling || !view.Accepting || proofs.seals != nil
		if room {
			b.guests[submit.Ticket] = guest{origin, submit.ReadOnly, time.Now()}
		}
		if room && hold {
			b.held = append(b.held, heldBatch{submit, proofs.seals})
		}
		b.mu.Unlock()
		switch {
		case !room:
			b.answerForwarder(origin, nil, nil, backend.ErrNoRoom)
		case hold:
			b.host.Wake()
		default:
			b.host.Post(submit)
		}
	case forwardProof:
		b.onProof(from, ticket, rest)
	case forwardReplies:
		b.onReplies(ticket, rest)
	case forwardPart:
		b.onPart(from, ticket, rest)
	case forwardNextPart:
		if len(rest) == 4 {
			b.sendPart(forwarder{from, ticket}, binary.BigEndian.Uint32(rest))
		}
	default:
		b.Fail(protocol.Failure{Ticket: ticket, Refused: kind == forwardRefused})
	}
}

// onProof keeps a seal for the reads that follow it. A batch has no more seals than reads, so any before those are left over.
func (b *Backend) onProof(from protocol.Seat, ticket protocol.Nonce, data []byte) {
	var proof protocol.Seal
	if protocol.Decode(data, &proof) == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		kept := &b.proofs[from%protocol.MaxSeats]
		if kept.ticket != ticket {
			*kept = sentProofs{ticket: ticket}
		}
		kept.seals = append(kept.seals[max(len(kept.seals)-batcher.BatchReads+1, 0):], proof)
	}
}

func (b *Backend) onReplies(ticket protocol.Nonce, body []byte) {
	if parts := replica.Split(body); len(parts) > 0 {
		b.complete(ticket, parts[1:], parts[0], nil)
	}
}

func (b *Backend) answerForwarder(to forwarder, replies [][]byte, seal []byte, err error) {
	kind := byte(forwardUnknown)
	if errors.Is(err, backend.ErrRefused) {
		kind = forwardRefused
	} else if err == nil && b.sendReplies(to, replica.Join(replica.Join(forwardFrame(forwardReplies, to.ticket), seal), replies...)) {
		return
	}
	b.host.SendForward(to.from, forwardFrame(kind, to.ticket))
}
