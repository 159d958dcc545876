package server

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/peer"
)

// longestOverdue is twice what the largest batch takes to reach eight peers at 100 Mbit/s.
const longestOverdue = 2 * time.Second

// overdue keeps the core from fetching a batch that is half-way here. The core knows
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
func (o *overdue) worthAsking(question core.Message, arriving core.Seats, view *core.View, now time.Time) bool {
	if o.tip != view.Tip {
		o.tip, o.since = view.Tip, now
	}
	if arriving == 0 || view.State != core.StateServing || now.Sub(o.since).Abs() > longestOverdue {
		return true
	}
	part, ok := question.(*core.FetchPart)
	return ok && ^part.Omit&arriving == 0
}

// seatsWhose returns the seats whose lanes for batches pass a test.
func (s *server) seatsWhose(test func(int, peer.Lane) bool) (seats core.Seats) {
	for seat := range s.config.Replicas {
		if test(seat, peer.Data) {
			seats = seats.With(core.Seat(seat))
		}
	}
	return seats
}

// Backlogged implements [front.Host].
func (s *server) Backlogged() core.Seats { return s.seatsWhose(s.network.Backlogged) }
