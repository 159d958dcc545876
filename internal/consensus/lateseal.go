package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// A precaution goes on from the best log that is present. An entry of an earlier ballot may still be on its way, with
// confirmations that old disks have forgotten. A voter that stored it afterwards would add its own, and could complete a
// late seal. A promise on disk prevents that. A promise in memory does not, since a restart forgets it.
//
// So the candidate waits until each present seat has the promise on disk, or is stalled and has it in memory. A stalled
// seat then counts as a possible holder of a hidden write, like an absent one: see [census.oldDisksToHideWrite].
// It need not if every seat has promised. Then no process that heard a forgotten vote or confirmation
// is left in the earlier ballot, and a process that starts later believes only what was sent after its start.

// awaitsPromises reports whether the candidate of a precaution still lacks a promise. The candidate does not time
// out while it waits only for disks, each of which soon has the promise or counts as stalled.
func (n *Node) awaitsPromises() bool {
	env, ballot, group := &n.env, n.mark.promised(), n.resets.reports(&n.env, &n.peers)
	asked := n.peers.where(env, func(seat Seat, _ *peer) bool { return group[seat].Present && group[seat].Condition != Starting })
	inMemory := n.peers.where(env, func(seat Seat, _ *peer) bool { return group[seat].Promised == ballot })
	writing := asked & n.peers.where(env, func(seat Seat, p *peer) bool { return p.promising() && !group[seat].Stalled })
	if inMemory.Includes(asked) && writing != 0 {
		n.leadership.madeProgress()
	}
	return !inMemory.Includes(asked) || writing != 0
}
