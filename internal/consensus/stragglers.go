package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// A replica on a thin link or a starved machine is never silent for long, so it stays live. But its echoes keep
// coming later than a majority's. Such a straggler is not chosen to lead, gives way if it leads (see [neglect]),
// and is sent nothing that would have to queue. Slowness that all share, or that is this replica's own, makes no straggler.

// stragglers has a score for each seat. It rises by the ticks that the seat is later than a majority, and otherwise falls by one.
// A seat's record rises alike, and falls more slowly. It shows a link that loses packets, which is late only by fits.
//
// Invariant: none is needed, since an election is always safe, and any message may be lost.
// Restored: each tick clamps the scores, so a prompt seat is no straggler within a second, and has no record within 7 s.
type stragglers struct{ score, record [MaxSeats]ticks }

const (
	// stragglerScore is more than any one silence gives that is shorter than leaderTimeout.
	stragglerScore = leaderTimeout * (leaderTimeout + 1) / 2
	highestScore   = stragglerScore + oneSecond
	// A record falls by one in recordTicks.
	recordTicks = 4
)

func (s *stragglers) tick(env *environment, peers *peerTable) {
	// Only a peer that naps is silent for less than this tick.
	silence := max(peers.ofMajority(env, func(p *peer) ticks { return p.silence }), 1)
	delay := peers.ofMajority(env, func(p *peer) ticks {
		if p.silence >= leaderTimeout { // its last delay says nothing
			return maxTicks
		}
		return p.delay
	})
	s.record[env.self()] = 0
	beyond := func(t, usual ticks) ticks { return min(max(t, usual)-usual, stragglerScore) }
	for seat := range env.others(env.all()) {
		p := &peers.seats[seat]
		// Where all are slow, times differ more. The phases of two replicas' ticks account for one.
		late := beyond(p.silence, silence+min(delay, peerTimeout)/2)
		if queued := beyond(p.delay, delay); queued > max(delay, 1) {
			late += queued
		}
		if s.score[seat] = min(s.score[seat], highestScore-late) + late; late == 0 {
			s.score[seat].down(highestScore)
		}
		if s.record[seat] = min(s.record[seat], highestScore-late) + late; env.beat%recordTicks == 0 {
			s.record[seat].down(highestScore)
		}
		if p.silence >= peerTimeout { // to have been away is no fit
			s.record[seat] = 0
		}
	}
}

func (s *stragglers) seats(env *environment) (seats Seats) {
	for seat := range env.others(env.all()) {
		if s.score[seat] >= stragglerScore {
			seats = seats.With(seat)
		}
	}
	return seats
}

// fitful returns the seats whose records are clearly worse than those of a majority.
func (s *stragglers) fitful(env *environment, peers *peerTable) Seats {
	return peers.where(env, func(seat Seat, _ *peer) bool {
		better := peers.where(env, func(other Seat, _ *peer) bool { return s.record[other]+idleLinkDelay < s.record[seat] })
		return env.isMajority(better)
	})
}

// leaderStraggles reports whether the leader should give way.
func (n *Node) leaderStraggles() bool {
	return n.ifAvoidable(n.stragglers.seats(&n.env)).Has(n.mark.leaderSeat())
}

// tooLateToLead returns the seats that get no pre-vote. While the last leader still works, there is time to be choosy.
func (n *Node) tooLateToLead() Seats {
	slow := n.ifAvoidable(n.stragglers.seats(&n.env))
	if n.leader.trusted() {
		slow |= n.ifAvoidable(slow | n.stragglers.fitful(&n.env, &n.peers))
	}
	return slow
}

// ifAvoidable returns some slow seats, if an election could choose another replica instead, and has not long failed to.
func (n *Node) ifAvoidable(slow Seats) Seats {
	env := &n.env
	able := n.peers.live(env) & n.peers.where(env, func(_ Seat, p *peer) bool { return p.status.CanLead })
	if able&^slow == 0 || n.resets.decision != Elect || n.leader.leaderless > oneSecond/2 {
		return 0
	}
	return slow
}
