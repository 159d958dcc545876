package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// leaderWatch says whether the leader of the promised ballot is alive. A leader that cannot
// commit steps down by itself, so the others need only watch for its heartbeats, and for [neglect].
//
// Invariant: the timer runs out unless the leader keeps sending heartbeats.
// Restored: each tick clamps the timer before it counts down.
type leaderWatch struct {
	// timer counts down, and each heartbeat from the leader refills it. At zero this replica
	// treats the leader as dead, and may request or grant pre-votes.
	timer ticks
	// leaderless is the time since the timer ran out.
	leaderless ticks
}

// trusted reports whether the promised ballot's leader, or its candidate, has been heard lately.
func (w *leaderWatch) trusted() bool { return w.timer > 0 }

// heard reports whether the promised ballot has a leader that has won and is at work.
func (w *leaderWatch) heard(env *environment, peers *peerTable, mark *markState) bool {
	ballot := mark.promised()
	if !w.trusted() || !env.current(ballot) || !peers.live(env).Has(ballot.Seat) {
		return false
	}
	status := &peers.seats[ballot.Seat].status
	return !status.Leaderless && status.Tip.Certificate.Ballot == ballot
}

// timeoutFor returns how long a leader may be silent. On a link whose queue is already longer than
// leaderTimeout, a burst can delay a heartbeat by as much again, and another leader would not help.
func timeoutFor(leader *peer) ticks {
	if leader.delay < peerTimeout {
		return max(leaderTimeout, leader.delay)
	}
	return leaderTimeout
}

func (w *leaderWatch) onHeartbeat(peers *peerTable, mark *markState, from Seat, leading bool) {
	switch sender := &peers.seats[from]; {
	case from != mark.promised().Seat:
	case leading:
		w.timer = timeoutFor(sender)
	case sender.status.Promised == mark.promised():
		w.suspect() // the leader has stepped down, so there is nothing to wait for
	}
}

func (w *leaderWatch) tick(peers *peerTable, mark *markState) {
	if leader := &peers.seats[mark.leaderSeat()]; leader.napping {
		w.timer = min(w.timer, timeoutFor(leader))
	} else {
		w.timer.down(timeoutFor(leader))
	}
	w.leaderless.up()
	if w.trusted() {
		w.leaderless = 0
	}
}

// onNewBallot gives the candidate of a ballot that has just been promised time to be heard.
func (w *leaderWatch) onNewBallot() { *w = leaderWatch{timer: leaderTimeout} }

// trustSelf refills the timer of a replica that is itself the candidate or the leader.
func (w *leaderWatch) trustSelf() { w.timer = leaderTimeout }

func (w *leaderWatch) onSteppedDown() { *w = leaderWatch{} }

func (w *leaderWatch) suspect() { w.timer = 0 }
