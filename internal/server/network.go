package server

import (
	"bytes"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// A frame between peers is either consensus messages, combined by [replica.Join], or blobsTag
// followed by one message for the checkpointer.
const blobsTag = 0

// smallBatch is the size of the largest batch that may share a lane with the heartbeats, and so
// delay them.
const smallBatch = 8 << 10

func laneOf(message protocol.Message) transport.Lane {
	switch message := message.(type) {
	case *protocol.Fetched, *protocol.FetchedPart:
		return transport.Repair
	case *protocol.Batch:
		if len(message.Data) > smallBatch {
			return transport.Data
		}
	}
	return transport.Control
}

// compressedTag begins a compressed message. Only batches are compressed: they are most of the
// traffic on a slow link, and they compress well, since a compare-and-set names its key three times.
const compressedTag = 0xff

func encode(to []byte, message protocol.Message) []byte {
	plain := protocol.Encode(to, message)
	if batch, ok := message.(*protocol.Batch); ok && len(batch.Data) > 256 {
		if compressed := s2.EncodeSnappy(nil, plain); len(compressed) < len(plain)*15/16 {
			return append(append(plain[:0], compressedTag), compressed...)
		}
	}
	return plain
}

func decode(part []byte) (protocol.Message, error) {
	if compressed, ok := bytes.CutPrefix(part, []byte{compressedTag}); ok {
		size, err := s2.DecodedLen(compressed)
		if err != nil || size > transport.LargestFrame {
			return nil, protocol.ErrMalformed
		}
		if part, err = s2.Decode(nil, compressed); err != nil {
			return nil, err
		}
	}
	return protocol.DecodeMessage(part)
}

func (s *server) send(mail any) {
	switch mail := mail.(type) {
	case replica.Blobs:
		s.sendFrame(mail.To, transport.Repair, append([]byte{blobsTag}, mail.Data...))
	case protocol.Send:
		frame := replica.Join(nil, encode(nil, mail.Message))
		for seat := range protocol.Seat(protocol.MaxSeats) {
			if mail.To.Has(seat) {
				s.sendFrame(seat, laneOf(mail.Message), frame)
			}
		}
	}
}

// bundles combines the control messages of one step of the node into one frame for each peer.
type bundles struct {
	server  *server
	frames  [protocol.MaxSeats][]byte
	scratch []byte
	spoke   bool
	overdue overdue
}

func (b *bundles) post(mail any) {
	send, ok := mail.(protocol.Send)
	switch s := b.server; send.Message.(type) {
	case *protocol.Fetch, *protocol.FetchPart:
		if !b.overdue.worthAsking(send.Message, s.seatsWhose(s.network.Arriving), s.View(), time.Now()) {
			return
		}
	}
	if b.spoke = b.spoke || ok; !ok || laneOf(send.Message) != transport.Control {
		b.server.Post(mail)
		return
	}
	b.scratch = encode(b.scratch[:0], send.Message)
	for seat := range protocol.Seat(protocol.MaxSeats) {
		if send.To.Has(seat) {
			b.frames[seat] = replica.Join(b.frames[seat], b.scratch)
		}
	}
}

// flush sends the frames, and reports whether the step sent any message.
func (b *bundles) flush() (spoke bool) {
	for seat, frame := range b.frames {
		if len(frame) > 0 {
			b.server.sendFrame(protocol.Seat(seat), transport.Control, bytes.Clone(frame))
			b.frames[seat] = frame[:0]
		}
	}
	spoke, b.spoke = b.spoke, false
	return spoke
}

// SendForward implements [batcher.Host].
func (s *server) SendForward(to protocol.Seat, frame []byte) bool {
	return s.sendFrame(to, transport.Forward, frame)
}

func (s *server) sendFrame(to protocol.Seat, lane transport.Lane, frame []byte) bool {
	if int(to) >= len(s.config.Replicas) || int(to) == s.config.Seat {
		return false
	}
	s.metrics.sent[lane].Add(float64(len(frame)))
	return s.network.Send(int(to), lane, frame)
}

func (s *server) receive(from int, lane transport.Lane, frame []byte) {
	// Records that a serving replica fetches were merely late, so they do not count as repair.
	if lane == transport.Repair && len(frame) > 0 && (frame[0] == blobsTag || s.View().State != consensus.StateServing) {
		s.metrics.repairBytes.Add(uint64(len(frame)))
	}
	switch {
	case len(frame) == 0:
	case lane == transport.Forward:
		s.batcher.OnForward(protocol.Seat(from), frame)
	case frame[0] == blobsTag:
		s.Post(replica.BlobsReceived{From: protocol.Seat(from), Data: frame[1:]})
	default:
		for _, part := range replica.Split(frame) {
			if message, err := decode(part); err == nil {
				s.Post(protocol.Received{From: protocol.Seat(from), Message: message})
			}
		}
	}
}
