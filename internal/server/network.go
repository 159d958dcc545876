package server

import (
	"bytes"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/peer"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// A frame is the core's messages, joined; or this byte and then a keeper's.
const piecesTag = 0

// smallBatch is the most that may travel with the pulses, and so delay them.
const smallBatch = 8 << 10

func laneOf(message core.Message) peer.Lane {
	switch message := message.(type) {
	case *core.Fetched, *core.FetchedPart:
		return peer.Repair
	case *core.Batch:
		if len(message.Data) > smallBatch {
			return peer.Data
		}
	}
	return peer.Control
}

// compressedTag begins a message that is compressed. Batches are most of what a
// slow link carries, and a compare-and-set names its key three times.
const compressedTag = 0xff

func encode(to []byte, message core.Message) []byte {
	plain := core.Encode(to, message)
	if batch, ok := message.(*core.Batch); ok && len(batch.Data) > 256 {
		if compressed := s2.EncodeSnappy(nil, plain); len(compressed) < len(plain)*15/16 {
			return append(append(plain[:0], compressedTag), compressed...)
		}
	}
	return plain
}

func decode(part []byte) (core.Message, error) {
	if compressed, ok := bytes.CutPrefix(part, []byte{compressedTag}); ok {
		size, err := s2.DecodedLen(compressed)
		if err != nil || size > peer.LargestFrame {
			return nil, core.ErrMalformed
		}
		if part, err = s2.Decode(nil, compressed); err != nil {
			return nil, err
		}
	}
	return core.DecodeMessage(part)
}

func (s *server) send(mail any) {
	switch mail := mail.(type) {
	case replica.Pieces:
		s.sendFrame(mail.To, peer.Repair, append([]byte{piecesTag}, mail.Data...))
	case core.Send:
		frame := replica.Join(nil, encode(nil, mail.Message))
		for seat := range core.Seat(core.MaxSeats) {
			if mail.To.Has(seat) {
				s.sendFrame(seat, laneOf(mail.Message), frame)
			}
		}
	}
}

// bundles gathers what one step of the core says to each peer into one frame.
type bundles struct {
	server  *server
	frames  [core.MaxSeats][]byte
	scratch []byte
	spoke   bool
	overdue overdue
}

func (b *bundles) post(mail any) {
	send, ok := mail.(core.Send)
	switch s := b.server; send.Message.(type) {
	case *core.Fetch, *core.FetchPart:
		if !b.overdue.worthAsking(send.Message, s.seatsWhose(s.network.Arriving), s.View(), time.Now()) {
			return
		}
	}
	if b.spoke = b.spoke || ok; !ok || laneOf(send.Message) != peer.Control {
		b.server.Post(mail)
		return
	}
	b.scratch = encode(b.scratch[:0], send.Message)
	for seat := range core.Seat(core.MaxSeats) {
		if send.To.Has(seat) {
			b.frames[seat] = replica.Join(b.frames[seat], b.scratch)
		}
	}
}

// flush sends the frames, and reports whether the step said anything.
func (b *bundles) flush() (spoke bool) {
	for seat, frame := range b.frames {
		if len(frame) > 0 {
			b.server.sendFrame(core.Seat(seat), peer.Control, bytes.Clone(frame))
			b.frames[seat] = frame[:0]
		}
	}
	spoke, b.spoke = b.spoke, false
	return spoke
}

// SendRelay implements [front.Host].
func (s *server) SendRelay(to core.Seat, frame []byte) bool {
	return s.sendFrame(to, peer.Relay, frame)
}

func (s *server) sendFrame(to core.Seat, lane peer.Lane, frame []byte) bool {
	if int(to) >= len(s.config.Replicas) || int(to) == s.config.Seat {
		return false
	}
	s.metrics.sent[lane].Add(float64(len(frame)))
	return s.network.Send(int(to), lane, frame)
}

func (s *server) receive(from int, lane peer.Lane, frame []byte) {
	// A record that is fetched while this replica serves was only late.
	if lane == peer.Repair && len(frame) > 0 && (frame[0] == piecesTag || s.View().State != core.StateServing) {
		s.metrics.repairBytes.Add(uint64(len(frame)))
	}
	switch {
	case len(frame) == 0:
	case lane == peer.Relay:
		s.front.OnRelay(core.Seat(from), frame)
	case frame[0] == piecesTag:
		s.Post(replica.PiecesReceived{From: core.Seat(from), Data: frame[1:]})
	default:
		for _, part := range replica.Split(frame) {
			if message, err := decode(part); err == nil {
				s.Post(core.Received{From: core.Seat(from), Message: message})
			}
		}
	}
}
