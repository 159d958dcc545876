package server

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const (
	// troubleLatency is twice what a batch takes on substation links.
	troubleLatency = 64 * time.Millisecond
	// habit is about how long it takes for a latency to become the usual one.
	habit = 10 * time.Second
)

// trouble is when batches take twice as long as usual. If replicas have just begun to straggle, their clients
// are coming to the others, whose links need the room. Slowness that lasts becomes usual, so it keeps no straggler behind.
//
// Invariant: none is needed, since any message may be lost.
// Restored: each call bounds the usual latency, and moves it towards the present one.
type trouble struct{ usual, reviewed time.Duration }

// spared returns the stragglers that get no batches at the moment. They fetch them with what the clients leave of the links.
func (t *trouble) spared(view *consensus.View, latency, now time.Duration) protocol.Seats {
	share := min((now-t.reviewed).Abs().Seconds()/habit.Seconds(), 1)
	t.usual, t.reviewed = min(max(t.usual, 0), habit), now
	t.usual += time.Duration(share * float64(latency-t.usual))
	if latency <= max(2*t.usual, troubleLatency) || !view.Members.IsMajority(view.Willing&^view.Straggling) {
		return 0
	}
	return view.Straggling.Without(view.Leader.Seat)
}
