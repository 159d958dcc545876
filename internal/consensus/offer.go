package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// A reset goes on from a state in memory by having its holder lead, and save it. A replica whose disk takes no
// writes cannot do that, and nor can a standby. It *offers* the state instead: the others fetch that from
// its memory as a checkpoint, and the reset goes on from there.
//
// Invariant: none is needed. An offer is worked out afresh from the state machine's report, or from a peer's last status.
// A reset waits for it, but a state that cannot be sent fails its scrub, and is offered no more.

// Offer returns the state that this replica offers, or zero.
func (n *Node) Offer() AppliedState {
	env, mark, a := &n.env, &n.mark, &n.applier
	sick := mark.stalled() || mark.diskErrors || n.checkpoints.saveStalled()
	unable := sick || !env.all().Has(env.self()) && !n.log.whole(mark)
	if !unable || n.leaderHeard() || !a.loaded() || a.Cold || a.refuted(env, &n.peers, mark) {
		return AppliedState{}
	}
	return a.State
}

// bestOffer returns the furthest state on offer, if a reset is in sight and this replica has nothing as good.
func (n *Node) bestOffer() (best AppliedState, found bool) {
	if n.resets.decision < Doubt {
		return best, false
	}
	env, beyond := &n.env, n.ownReach()
	for seat := range (n.peers.present(env) | n.peers.checkedStandbys(env)).Without(env.self()).Each() {
		if offer := n.peers.seats[seat].status.Offer; offer.Above(beyond) && env.clock.sanePoint(offer.Point) {
			best, beyond, found = offer, offer.Point, true
		}
	}
	return best, found
}

// takenOffer is bestOffer, once that is on this replica's disk.
func (n *Node) takenOffer() (AppliedState, bool) {
	offer, found := n.bestOffer()
	return offer, found && n.checkpoints.holds(offer.Checkpoint())
}

// awaitsOffer reports whether the best offer is still on its way.
func (n *Node) awaitsOffer() bool {
	offer, found := n.bestOffer()
	return found && !n.checkpoints.holds(offer.Checkpoint())
}

// drained returns the seats whose disks give errors, and so may never answer, once an offer has been taken that has all that their marks name.
func (n *Node) drained() Seats {
	offer, taken := n.takenOffer()
	if !taken {
		return 0
	}
	return n.peers.among(n.env.everyone(), func(_ Seat, p *peer) bool {
		return p.status.DiskErrors && p.status.Offer != AppliedState{} && !p.status.Head.Above(offer.Point)
	}).Without(n.env.self())
}
