package server

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// View returns the core's view, as of its last tick or change of state or leader.
func (s *server) View() *core.View { return s.view.Load() }

// lagGrace is how long a replica may be too far behind to take requests, and still say
// that it serves. Its copy is right, and it passes them on. After a stall of a few
// seconds it needs a tenth of one to catch up, which is no reason to call it unwell.
const lagGrace = time.Second

// seen is what earlier views showed. It belongs to the core's goroutine.
type seen struct {
	leader core.Ballot
	epoch  uint64
	// lagging is when a replica that served fell too far behind to take requests, or zero.
	lagging time.Time
}

// publish makes a view known to the other goroutines, and counts and tells what is new in it.
func (s *server) publish(view core.View, now time.Time) {
	m, seen := s.metrics, &s.seen
	switch {
	case view.Lag == 0 || s.View().State != core.StateServing:
		seen.lagging = time.Time{}
	case seen.lagging.IsZero():
		seen.lagging = now
		m.events.WithLabelValues(kindBehind).Inc()
		s.story.tell(now, kindBehind, fmt.Sprint("by ", view.Lag, " entries"))
	}
	if !seen.lagging.IsZero() && now.Sub(seen.lagging).Abs() < lagGrace {
		view.State = core.StateServing
	}
	s.view.Store(&view)
	s.story.observe(now, &view, m.repairBytes.Load())
	if view.Leader != (core.Ballot{}) && view.Leader != seen.leader {
		if seen.leader != (core.Ballot{}) {
			m.leaderChanges.Add(1)
		}
		seen.leader = view.Leader
		s.story.tell(now, kindLeader, "", "leader", view.Leader.Seat, "ballot", view.Leader)
	}
	if view.State == core.StateResetting && seen.epoch == 0 {
		seen.epoch = 1 // it came too late to see the old epoch, but not to see it end
	}
	if epoch := view.Confirmed.Epoch; epoch > seen.epoch {
		if seen.epoch != 0 {
			m.resets.Add(1)
			s.story.tell(now, kindEpoch, fmt.Sprint("epoch ", epoch), "index", view.Confirmed.Index)
		}
		seen.epoch = epoch
	}
}
