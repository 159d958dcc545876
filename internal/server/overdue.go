package server

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// longestOverdue is twice what the largest batch takes to reach eight peers at 100 Mbit/s.
const longestOverdue = 2 * time.Second

// overdue keeps the node from fetching a batch that is half-way here. The node knows
// only of whole messages, and on a thin link a huge one outlasts its patience. Every
// follower would fetch it, which doubles the traffic and makes the next one later still.
// A question that is dropped is asked again, as if the network had lost it.
//
// Invariant: none is needed.
// Restored: once the log has stopped for longestOverdue, no question is touched.
type overdue struct {
	// The first question with the log at tip was asked at since.
	tip   uint64
	since time.Time
}

// worthAsking is given a fetch, and the seats whose huge batches are arriving.
func (o *overdue) worthAsking(question protocol.Message, arriving protocol.Seats, view *consensus.View, now time.Time) bool {
	if o.tip != view.Tip {
		o.tip, o.since = view.Tip, now
	}
	if arriving == 0 || view.State != consensus.StateServing || now.Sub(o.since).Abs() > longestOverdue {
		return true
	}
	part, ok := question.(*protocol.FetchPart)
	return ok && ^part.Omit&arriving == 0
}

// seatsWhose returns the seats whose lanes for batches pass a test.
func (s *server) seatsWhose(test func(int, transport.Lane) bool) (seats protocol.Seats) {
	for seat := range s.config.Replicas {
		if test(seat, transport.Data) {
			seats = seats.With(protocol.Seat(seat))
		}
	}
	return seats
}

// Backlogged implements [batcher.Host].
func (s *server) Backlogged() protocol.Seats { return s.seatsWhose(s.network.Backlogged) }
