package local

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
)

// lagTime is longer than a replica with some room to spare takes to catch up after a stall.
const lagTime = 500 * time.Millisecond

// lag measures how long the replica takes to get where a majority has got. It goes by the clock, since a
// starved replica loses most of its ticks.
//
// Restored: the goal is never beyond the others, so a replica that keeps up reaches it, and starts afresh.
type lag struct {
	// The others had reached the position goal at since.
	goal    uint64
	since   time.Time
	lagging atomic.Bool
}

// review finds a lag only while a majority is many entries ahead: one costly entry holds all up, and a
// client would do no better elsewhere.
func (l *lag) review(view *consensus.View, now time.Time) {
	l.goal = min(l.goal, view.Reached)
	reached, late := view.Confirmed.Position >= l.goal, l.goal > 0 && now.Sub(l.since).Abs() >= lagTime
	if reached || late || view.Ahead == 0 {
		l.lagging.Store(late && view.Ahead != 0)
	}
	if reached {
		if l.goal, l.since = 0, now; view.Ahead != 0 {
			l.goal = view.Reached
		}
	}
}

// Lagging implements [backend.Laggard]. Such a replica forwards requests, and the reads of history that feed its watches.
func (b *Backend) Lagging() bool { return b.lag.lagging.Load() }

// Starved reports whether the replica lags, and is slow even to forward.
func (b *Backend) Starved() bool { return b.Lagging() && b.Latency() > 110*time.Millisecond }
