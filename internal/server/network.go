package server

import (
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/peer"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// piecesTag begins a keeper's frame. No message of the core begins with it.
const piecesTag = 0

func (s *server) send(mail any) {
	switch mail := mail.(type) {
	case replica.Pieces:
		s.sendFrame(mail.To, peer.Repair, append([]byte{piecesTag}, mail.Data...))
	case core.Send:
		lane, size := peer.Control, 256
		switch message := mail.Message.(type) {
		case *core.Batch:
			lane, size = peer.Data, len(message.Data)+64
		case *core.Fetched:
			lane = peer.Repair
		}
		frame := core.Encode(make([]byte, 0, size), mail.Message)
		for seat := range core.Seat(core.MaxSeats) {
			if mail.To.Has(seat) {
				s.sendFrame(seat, lane, frame)
			}
		}
	}
}

func (s *server) sendFrame(to core.Seat, lane peer.Lane, frame []byte) bool {
	if int(to) >= len(s.config.Replicas) || int(to) == s.config.Seat {
		return false
	}
	s.metrics.sent[lane].Add(float64(len(frame)))
	return s.network.Send(int(to), lane, frame)
}

func (s *server) receive(from int, lane peer.Lane, frame []byte) {
	if lane == peer.Repair {
		s.metrics.repairBytes.Add(uint64(len(frame)))
	}
	switch {
	case len(frame) == 0:
	case lane == peer.Relay:
		s.front.onRelay(core.Seat(from), frame)
	case frame[0] == piecesTag:
		s.post(replica.PiecesReceived{From: core.Seat(from), Data: frame[1:]})
	default:
		if message, err := core.DecodeMessage(frame); err == nil {
			s.post(core.Received{From: core.Seat(from), Message: message})
		}
	}
}
