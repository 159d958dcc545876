package pace

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// leastLag is more than the replicas of a healthy group differ by, in applying one entry.
const leastLag = 20 * time.Millisecond

// Lag finds out when a replica's requests are better sent to a peer. A reply needs the replica's own state machine,
// so each request waits for as long as that is behind the group. The way through a peer adds about half of what
// a batch takes. The node's own test goes by entries, and on slow links allows half a second.
//
// Invariant: none is needed, since any replica can answer any request.
// Restored: the goal is never beyond the others, so a replica that keeps up reaches it, and starts afresh.
type Lag struct {
	// A majority had applied the position goal at since. late is set if it, or the goal before it, took too long to reach.
	goal  uint64
	since time.Duration
	late  bool
}

// Review is given the view after each of the node's steps, and what batches take.
func (l *Lag) Review(view *consensus.View, latency, now time.Duration) {
	late := l.goal != 0 && (now-l.since).Abs() > max(latency/2, leastLag)
	switch {
	case view.Front == 0:
		*l = Lag{}
	case view.Confirmed.Position >= l.goal || l.goal > view.Reached:
		*l = Lag{goal: view.Reached, since: now, late: late}
	default:
		l.late = l.late || late
	}
}

// Quicker returns the seats that would answer a request sooner than this replica.
func (l *Lag) Quicker(view *consensus.View) protocol.Seats {
	if l.late && view.Ahead == 0 {
		return view.Front
	}
	return view.Ahead
}
