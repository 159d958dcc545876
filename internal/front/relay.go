package front

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// A replica under repair passes its batches to one that is whole, which submits
// them as its own and sends the wrapped replies back.

// A frame on the relay lane is one of these, a ticket, and then a batch's data,
// or a seal and replies, or nothing.
const (
	relayWrites = iota
	relayReads
	relayReplies
	relayRefused
	relayUnknown

	relayHeader = 1 + 8
	// mostFlights bounds the batches that peers can have waiting here.
	mostFlights = 1024
)

// relay is where the replies to another replica's batch go.
type relay struct {
	from   core.Seat
	ticket core.Nonce
}

func relayFrame(kind byte, ticket core.Nonce) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, uint64(ticket))
}

func (f *Front) passOn(submit core.Submit, willing core.Seats) {
	kind := byte(relayWrites)
	if submit.ReadOnly {
		kind = relayReads
	}
	if !f.host.SendRelay(anyOf(willing), append(relayFrame(kind, submit.Ticket), submit.Data...)) {
		// Cut holds the mutex, so this goes by mail.
		f.host.Post(core.Failure{Ticket: submit.Ticket, Refused: true})
	}
}

// anyOf favours no seat, or the neighbour of several under repair would get all their work.
func anyOf(seats core.Seats) core.Seat {
	for range rand.IntN(seats.Count()) {
		seats &= seats - 1
	}
	return core.Seat(bits.TrailingZeros(uint(seats)))
}

// OnRelay takes a frame from another seat's front.
func (f *Front) OnRelay(from core.Seat, frame []byte) {
	if len(frame) < relayHeader {
		return
	}
	kind, ticket, rest := frame[0], core.Nonce(binary.BigEndian.Uint64(frame[1:])), frame[relayHeader:]
	switch kind {
	case relayWrites, relayReads:
		submit := core.Submit{Ticket: newTicket(), ReadOnly: kind == relayReads, Data: rest}
		origin := &relay{from, ticket}
		f.mu.Lock()
		if kind == relayWrites && f.relayed.Repeats(ticket) {
			f.mu.Unlock()
			return
		}
		room := len(f.flights) < mostFlights
		if room {
			f.flights[submit.Ticket] = &flight{relay: origin, left: time.Now()}
		}
		f.mu.Unlock()
		if room {
			f.host.Post(submit)
		} else {
			f.answerRelay(origin, nil, nil, backend.ErrOverloaded)
		}
	case relayReplies:
		if parts := replica.Split(rest); len(parts) > 0 {
			f.land(ticket, parts[1:], parts[0], nil)
		}
	default:
		f.Fail(core.Failure{Ticket: ticket, Refused: kind == relayRefused})
	}
}

func (f *Front) answerRelay(to *relay, replies [][]byte, seal []byte, err error) {
	kind := byte(relayUnknown)
	if errors.Is(err, backend.ErrRefused) {
		kind = relayRefused
	} else if err == nil && f.host.SendRelay(to.from, replica.Join(replica.Join(relayFrame(relayReplies, to.ticket), seal), replies...)) {
		return
	}
	f.host.SendRelay(to.from, relayFrame(kind, to.ticket))
}
