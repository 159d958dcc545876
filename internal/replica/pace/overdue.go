package pace

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// longestOverdue is twice what the largest batch takes to reach eight peers at 100 Mbit/s.
const longestOverdue = 2 * time.Second

// Overdue keeps the node from fetching a batch that is half-way here. The node knows
// only of whole messages, and on a thin link a huge one outlasts its patience. Every
// follower would fetch it, which doubles the traffic and makes the next one later still.
// A question that is dropped is asked again, as if the network had lost it.
//
// Invariant: none is needed.
// Restored: once the log has stopped for longestOverdue, no question is touched.
type Overdue struct {
	// The first question with the log at tip was asked at since.
	tip   uint64
	since time.Duration
}

// WorthAsking is given a fetch, and the seats whose huge batches are arriving.
func (o *Overdue) WorthAsking(question protocol.Message, arriving protocol.Seats, view *consensus.View, now time.Duration) bool {
	if o.tip != view.Tip {
		o.tip, o.since = view.Tip, now
	}
	if arriving == 0 || view.State != consensus.StateServing || (now-o.since).Abs() > longestOverdue {
		return true
	}
	part, ok := question.(*protocol.FetchPart)
	return ok && ^part.Omit&arriving == 0
}
