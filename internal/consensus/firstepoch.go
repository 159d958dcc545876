package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// The disks of a new group hold the same bytes as disks that have gone back to their first. So its roll call draws an
// epoch like any other. If a majority can show by other means that it has never run (see [Recovered.FirstStart]), that
// epoch *founds* the group: its index begins at 1, and it has no record of a possible loss. Should that
// proof come back with a snapshot of the whole machine, the index falls, but the epoch is still another.

// becomeFirst says that this incarnation is the first that has run in its seat. Its number is even,
// while a nonce is odd, so the proof is signed with the mark and ends with the incarnation.
func (s *markState) becomeFirst(env *environment) {
	s.amend(env, func(m *Mark) { m.Incarnation = max(m.Incarnation&^1, 2) })
}

func isFirstIncarnation(i Incarnation) bool { return i != 0 && i%2 == 0 }

// neverRan reports whether the log is a new group's, no landmark says otherwise, and a majority has its first incarnations.
func (n *Node) neverRan(incarnations *Roster) bool {
	env, tip := &n.env, n.log.tip()
	first := n.peers.where(env, func(seat Seat, p *peer) bool { return p.canBeLevel() && isFirstIncarnation(incarnations[seat]) })
	return tip.Position == 1 && tip.Epoch == 1 && env.members().Manifest() == 0 && n.landmarks.era(env) == 0 && env.isMajority(first)
}

// canBeLevel reports whether a peer that has a candidate's log counts towards the majority of its roll call.
func (p *peer) canBeLevel() bool {
	return p.status.Condition == Whole && !p.status.Alarm && !p.status.Overtaken && !p.status.Blank()
}
