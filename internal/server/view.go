package server

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// View returns the core's view, as of its last tick or change of state or leader.
func (s *server) View() *core.View { return s.view.Load() }

// seen is what earlier views showed. It belongs to the core's goroutine.
type seen struct {
	leader core.Ballot
	epoch  uint64
}

// publish makes a view known to the other goroutines, and counts and tells what is new in it.
func (s *server) publish(view core.View, now time.Time) {
	m, seen := s.metrics, &s.seen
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
