package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// The disks of a new group hold the same bytes as disks that have gone back to their first. So its roll call opens an
// epoch like any other, unless a majority can prove by other means that it has never run: see [Recovered.FirstStart].
// Nothing can have been acknowledged then, and the group stays in epoch 1. A seat has that proof once at most, and
// any two majorities share a seat, so epoch 1 is founded once at most.

// becomeFirst says that this incarnation is the first that has run in its seat. Its number is even,
// while a nonce is odd, so the proof is signed with the mark and ends with the incarnation.
func (s *markState) becomeFirst(env *environment) {
	s.amend(env, func(m *Mark) { m.Incarnation = max(m.Incarnation&^1, 2) })
}

func isFirstIncarnation(i Incarnation) bool { return i != 0 && i%2 == 0 }

// neverRan reports whether a majority, among some seats, has its first incarnations.
func neverRan(env *environment, seats Seats, incarnations *Roster) bool {
	for seat := range seats.Each() {
		if !isFirstIncarnation(incarnations[seat]) {
			seats = seats.Without(seat)
		}
	}
	return env.isMajority(seats)
}

// isFirst reports whether the chain and a ballot are those of a new group.
func (l *chainLog) isFirst(b Ballot) bool {
	return l.tip().Position == 1 && l.tip().Epoch == 1 && b.Manifest == 0
}

// mayStayInFirstEpoch reports whether a new group could win a roll call that opens no epoch.
func (n *Node) mayStayInFirstEpoch() bool {
	return neverRan(&n.env, n.peers.where(&n.env, func(_ Seat, p *peer) bool { return p.canBeLevel() }), &n.resets.witnesses)
}

// canBeLevel reports whether a peer that has a candidate's log counts towards the majority of its roll call.
func (p *peer) canBeLevel() bool {
	return p.status.Condition == Whole && !p.status.Alarm && !p.status.Overtaken && !p.status.Blank()
}
