package server

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// View returns the node's view, as of its last tick or change of state or leader.
func (s *server) View() *consensus.View { return s.view.Load() }

// lagGrace is how long a replica may be too far behind to accept requests, and still report that it
// is serving. Its state is correct, and it forwards requests to others meanwhile. After a stall of a
// few seconds it needs a tenth of a second to catch up, which is no reason to report it as
// unhealthy.
const lagGrace = time.Second

// wakeTime is enough for a replica that was paused, and has news of its peers again, to hear how far they
// have got, or to miss its leader. Until then its view says that it is current, however long the pause was.
const wakeTime = 250 * time.Millisecond

// drowsyTime is how long after a pause a lag may be as old as the pause, and so gets no grace.
const drowsyTime = 5 * time.Second

// overslept reports whether the view is too old to say that the replica was current a second ago.
func (s *server) overslept(now time.Time) bool {
	awake := s.awake.Load()
	return awake != nil && now.Sub(*awake).Abs() > lagGrace
}

// publishLatest is publish for the node's loop, which calls it at every tick and so shows any pause.
// To be cut off from the majority counts as one.
func (s *server) publishLatest(view consensus.View, now time.Time) {
	if s.overslept(now) || view.State == consensus.StateIsolated {
		s.seen.asleep, s.seen.wokeAtBeat = true, view.Beat
	}
	// The heartbeats that waited in the sockets may be as old as the pause. Only an echo of a later beat is news.
	if s.seen.asleep {
		s.seen.woke, s.seen.asleep = now, view.Beat-s.seen.wokeAtBeat <= view.NewsAge
	}
	s.clock.set(&view, now, s.seen.asleep)
	if s.publish(view, now); s.network != nil {
		s.network.Resetting.Store(view.State == consensus.StateResetting)
	}
	s.awake.Store(&now)
}

// longestHold is how long requests may wait behind one entry before the replica says that it is not ready.
// They time out after twice as long.
const longestHold = 1500 * time.Millisecond

// heldUp reports whether entries have long been committed and none confirmed, as when one deletes very
// many keys. That holds up every request, unless the replica forwards them.
func (s *seen) heldUp(view *consensus.View, now time.Time) bool {
	forwards := !view.Accepting || view.Ahead&view.Willing != 0
	if confirmed := view.Confirmed.Position; confirmed != s.confirmed || view.Committed <= confirmed || forwards {
		s.confirmed, s.confirmedSince = confirmed, now
	}
	return now.Sub(s.confirmedSince).Abs() > longestHold
}

// awaitsSave reports whether the log has long taken no write, for want of a checkpoint.
func (s *seen) awaitsSave(view *consensus.View, now time.Time) bool {
	if !view.LogFull || view.Ordered != s.ordered {
		s.ordered, s.orderedSince = view.Ordered, now
	}
	return now.Sub(s.orderedSince).Abs() > longestHold
}

// seen is what earlier views showed. It belongs to the node's goroutine.
type seen struct {
	leader protocol.Ballot
	epoch  uint64
	// lagging is the time at which the serving replica fell too far behind to accept requests, or
	// zero.
	lagging time.Time
	// woke is when the last pause ended. It counts as going on, asleep, until there is news from a majority.
	woke       time.Time
	asleep     bool
	wokeAtBeat uint64
	// goal is what the others had applied at goalSince, while the replica is about to say that it serves.
	goal      uint64
	goalSince time.Time
	// confirmed is the latest confirmed position. Committed entries have waited behind it since confirmedSince.
	confirmed      uint64
	confirmedSince time.Time
	// ordered counts the batches in the log, which has had no room for more since orderedSince.
	ordered      uint64
	orderedSince time.Time
	// skewedSince is when a clock was first found wrong, or zero, and skewTold whether that was logged.
	skewedSince time.Time
	skewLogged  bool
}

// caughtUp reports whether the seal that /status shows covers what the others had a moment ago. The node accepts
// requests from further behind than that: its limit is in entries, which may be many seconds of them.
func (s *seen) caughtUp(view *consensus.View, now time.Time) bool {
	if now.Sub(s.goalSince).Abs() > lagGrace/2 {
		s.goal, s.goalSince = view.Reached, now
	}
	return view.Confirmed.Position >= s.goal
}

// publish makes a view available to the other goroutines, and counts and logs what has changed since
// the last view.
func (s *server) publish(view consensus.View, now time.Time) {
	m, seen := s.metrics, &s.seen
	switch {
	case view.Lag == 0 || s.View().State != consensus.StateServing:
		seen.lagging = time.Time{}
	case seen.lagging.IsZero():
		seen.lagging = now
		m.events.WithLabelValues(kindBehind).Inc()
		s.events.emit(now, kindBehind, fmt.Sprint("by ", view.Lag, " entries"))
	}
	if !seen.lagging.IsZero() && now.Sub(seen.lagging).Abs() < lagGrace && now.Sub(seen.woke).Abs() > drowsyTime {
		view.State = consensus.StateServing
	}
	if view.State == consensus.StateServing && now.Sub(seen.woke).Abs() < wakeTime {
		view.State = consensus.StateCatchingUp
	}
	if view.State == consensus.StateServing && s.View().State != consensus.StateServing && !seen.caughtUp(&view, now) {
		view.State = consensus.StateCatchingUp
	}
	s.view.Store(&view)
	s.heldUp.Store(seen.heldUp(&view, now))
	s.awaitsSave.Store(seen.awaitsSave(&view, now))
	s.watchClock(&view, now)
	s.events.observe(now, &view, m.repairBytes.Load())
	if view.Leader != (protocol.Ballot{}) && view.Leader != seen.leader {
		if seen.leader != (protocol.Ballot{}) {
			m.leaderChanges.Add(1)
		}
		seen.leader = view.Leader
		s.events.emit(now, kindLeader, "", "leader", view.Leader.Seat, "ballot", view.Leader)
	}
	if view.State == consensus.StateResetting && seen.epoch == 0 {
		seen.epoch = 1 // this process never saw the old epoch, but must still count the reset
	}
	if epoch := view.Confirmed.Epoch; epoch > seen.epoch {
		if seen.epoch != 0 {
			m.resets.Add(1)
			s.events.emit(now, kindEpoch, fmt.Sprint("epoch ", epoch), "index", view.Confirmed.Index)
		}
		seen.epoch = epoch
	}
}
