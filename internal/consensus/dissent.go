package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// A replica *dissents* if it is outvoted again after a replay from its anchor. Most likely its memory is bad. But
// a majority may have had the same flip, and the log still gives the right state. So the others replay too. If
// that belies their seal, a reset follows.
//
// The group serves nobody meanwhile. So it takes two dissenters, unless a minority is one, and each is heeded once.

// dissent is the part of the confirmer that asks for such a replay, and grants it.
//
// Invariant: none is needed, since a replay is always safe. Corruption alone asks for none, as that takes a signature.
// Restored: a seal on this replica's state ends its dissent.
type dissent struct {
	signature Signature
	heeded    Roster
}

// onOutvoted is called after [confirmer.onDiscarded].
func (c *confirmer) onOutvoted(env *environment) {
	d := &c.divergence
	d.dissent.signature = env.Signer.SignDissent(d.position)
}

func (c *confirmer) dissents(env *environment) bool {
	d := &c.divergence
	return d.replayFailed() && d.dissent.signature == env.Signer.SignDissent(d.position)
}

// heedDissent reports whether the state is to be replayed from the anchor.
func (c *confirmer) heedDissent(env *environment, peers *peerTable) (discard bool) {
	d := &c.divergence
	dissenters := peers.present(env) & peers.where(env, func(_ Seat, p *peer) bool { return p.status.Dissents })
	if dissenters.Count() < min(2, env.members().Minority()) {
		return false
	}
	for seat := range env.others(dissenters) {
		if incarnation := peers.seats[seat].status.Incarnation; d.dissent.heeded[seat] != incarnation {
			d.dissent.heeded[seat], discard = incarnation, d.reloads == 0
		}
	}
	d.resumed = d.resumed || discard // a savepoint may have the flip
	return discard
}

// tickDissent gives up no state that the disk may be unable to give again.
func (n *Node) tickDissent() {
	env := &n.env
	if !n.applier.onChain(&n.log) || n.applier.Cold || !n.checkpoints.holds(n.log.anchor) || n.resets.decision != Elect {
		return
	}
	if discard := n.confirmer.heedDissent(env, &n.peers); discard {
		n.discardState(NoticeSplit, n.applier.State.Position)
		n.leadership.postponeCheckpoint()
	}
}

// postponeCheckpoint keeps the checkpoint that a dissenter asks for from being made of states that have yet to be replayed.
func (l *leadership) postponeCheckpoint() { l.sinceOrder = 0 }
