package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A disk may have a sealed state beyond a hole in its log, which no entry names as a base: a savepoint, or a checkpoint that
// has only just been saved. Such a state is *stranded*. It does not make its replica whole, but a reset can go on from it.

// withStranded adds the savepoint to the strays, if the anchor and the log may not lead as far. The checkpointer then makes
// a checkpoint of it, before a load drops the map. It also adds a damaged anchor, which the log may leave for a peer's older one.
func (l *chainLog) withStranded(strays []checksum.Hash, mark *markState, held *checkpoints) []checksum.Hash {
	savepoint, anchor := held.Savepoint, mark.Anchor
	if !held.holds(anchor) && held.holdsPartOf(anchor) {
		strays = append(strays, anchor.Root)
	}
	if savepoint.Position <= anchor.Position || held.holds(anchor) && !savepoint.Above(l.furthestFrom(anchor)) {
		return strays
	}
	return append([]checksum.Hash{savepoint.Root}, slices.DeleteFunc(strays, func(root checksum.Hash) bool { return root == savepoint.Root })...)
}

// strandedStates returns them, if no election is in sight and they go beyond the chain.
func (n *Node) strandedStates() (states []AppliedState) {
	if n.resets.decision == Elect {
		return nil
	}
	states = append(states, n.checkpoints.Stranded)
	saved := n.mark.Saved
	if it := n.log.find(saved.Position, saved.Entry); it != nil && !it.Point().Above(n.mark.Seal.Point) {
		states = append(states, AppliedState{Point: it.Point(), Root: saved.Root})
	}
	return slices.DeleteFunc(states, func(s AppliedState) bool { return !s.Above(n.log.tip().Point()) || !n.env.clock.sanePoint(s.Point) })
}

// foothold returns a whole checkpoint that no entry names, and how far the log leads from there,
// if that is beyond this replica's own reach. It is a stranded state, or a peer's offer. Neither
// brings back what a later epoch gave up.
func (n *Node) foothold() (best Checkpoint, reach Point, found bool) {
	reach, states := n.ownReach(), n.strandedStates()
	if offer, found := n.bestOffer(); found {
		states = append(states, offer)
	}
	for _, state := range n.notGivenUp(states) {
		c, end := state.Checkpoint(), state.Point
		if !n.checkpoints.holds(c) {
			continue
		}
		if last := n.log.furthestFrom(c); last.Above(end) {
			end = last
		}
		if end.Above(reach) {
			best, reach, found = c, end, true
		}
	}
	return best, reach, found
}

func (n *Node) notGivenUp(states []AppliedState) []AppliedState {
	if len(states) == 0 || n.lastKept() == nil {
		return states
	}
	since := timeline.Era(n.lastSealedLineage().Epoch)
	if entry, epoch := n.resumption(); entry == n.lastKept() {
		since = timeline.Era(epoch)
	}
	return slices.DeleteFunc(states, func(s AppliedState) bool { return s.Ballot.Era < since })
}

// damagedSavepoint returns the stranded savepoint if it is not whole. Only a checkpoint that is wanted is mended, from peers or by parity.
func (n *Node) damagedSavepoint() (_ Checkpoint, found bool) {
	stranded := n.checkpoints.Stranded
	return stranded.Checkpoint(), !n.checkpoints.holds(stranded.Checkpoint()) && slices.Contains(n.notGivenUp(n.strandedStates()), stranded)
}

// awaitsSavepoint reports whether a reset's candidate should give that a moment more.
func (n *Node) awaitsSavepoint() bool {
	savepoint, found := n.damagedSavepoint()
	return found && !n.checkpoints.stuck(savepoint) && n.leadership.preparing < mendTimeout
}
