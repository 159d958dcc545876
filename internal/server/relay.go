package server

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/peer"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// A replica under repair passes its batches to one that is whole, which submits
// them as its own and sends the sealed replies back.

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

func (f *front) passOn(submit core.Submit, willing core.Seats) {
	kind := byte(relayWrites)
	if submit.ReadOnly {
		kind = relayReads
	}
	seat := core.Seat(rand.IntN(core.MaxSeats))
	for range core.MaxSeats {
		if seat = (seat + 1) % core.MaxSeats; willing.Has(seat) {
			break
		}
	}
	if !f.server.sendFrame(seat, peer.Relay, append(relayFrame(kind, submit.Ticket), submit.Data...)) {
		f.server.post(core.Failure{Ticket: submit.Ticket, Refused: true})
	}
}

func (f *front) onRelay(from core.Seat, frame []byte) {
	if len(frame) < relayHeader {
		return
	}
	kind, ticket, rest := frame[0], core.Nonce(binary.BigEndian.Uint64(frame[1:])), frame[relayHeader:]
	switch kind {
	case relayWrites, relayReads:
		submit := core.Submit{Ticket: core.Nonce(rand.Uint64() | 1), ReadOnly: kind == relayReads, Data: rest}
		origin := &relay{from, ticket}
		f.mu.Lock()
		room := len(f.flights) < mostFlights
		if room {
			f.flights[submit.Ticket] = &flight{relay: origin, left: time.Now()}
		}
		f.mu.Unlock()
		if room {
			f.server.post(submit)
		} else {
			f.answerRelay(origin, nil, nil, backend.ErrOverloaded)
		}
	case relayReplies:
		if parts := replica.Split(rest); len(parts) > 0 {
			f.land(ticket, parts[1:], parts[0], nil)
		}
	default:
		f.land(ticket, nil, nil, failure(kind == relayRefused))
	}
}

func (f *front) answerRelay(to *relay, replies [][]byte, seal []byte, err error) {
	kind := byte(relayUnknown)
	if errors.Is(err, backend.ErrRefused) {
		kind = relayRefused
	} else if err == nil && f.server.sendFrame(to.from, peer.Relay, replica.Join(replica.Join(relayFrame(relayReplies, to.ticket), seal), replies...)) {
		return
	}
	f.server.sendFrame(to.from, peer.Relay, relayFrame(kind, to.ticket))
}
