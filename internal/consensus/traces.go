package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A write that only a bare majority holds is lost if one of them goes back in time unnoticed. The others can prove that
// only by its seal, since an entry alone may be a deposed leader's. So a result also waits until its entry has left a
// *trace* that no one machine can wipe out: a spare holder has stored the entry, or two seats have stored its seal.
//
// There is no state here but the latest votes. A corrupt one can only release a sealed result, or delay it until the next heartbeat.

// withSpare is how many seats share two with any majority. In a group of even size, a majority does.
func withSpare(env *environment) int { return env.members().Minority() + 2 }

// reachedBy returns the highest position of a ballot that so many seats' votes have reached, up to a limit.
func (t *peerTable) reachedBy(env *environment, count int, limit Point, position func(*peer) uint64) uint64 {
	positions := make([]uint64, 0, MaxSeats)
	for seat := range env.seats() {
		if p := &t.seats[seat]; p.vote.Head.Ballot == limit.Ballot {
			positions = append(positions, position(p))
		}
	}
	if len(positions) < count {
		return 0
	}
	slices.Sort(positions)
	return min(positions[len(positions)-count], limit.Position)
}

// spared returns how much of a sealed log has a spare holder.
func (t *peerTable) spared(env *environment, sealed Point) uint64 {
	if env.majority() == 1 || env.majority() >= withSpare(env) {
		return sealed.Position
	}
	return t.reachedBy(env, withSpare(env), sealed, func(p *peer) uint64 { return p.vote.Head.Position })
}

// traced returns how much of a sealed log has left a trace.
func (t *peerTable) traced(env *environment, sealed Point) uint64 {
	spared := t.spared(env, sealed)
	if spared == sealed.Position {
		return spared
	}
	return max(spared, t.reachedBy(env, 2, sealed, func(p *peer) uint64 { return p.vote.Sealed }))
}

// hurrySeal has a new seal written at once, if too few seats keep up for a spare holder to be expected. A straggler
// does not, even if a quiet spell has left it level.
func (n *Node) hurrySeal() {
	env, seal := &n.env, &n.confirmer.confirmed
	if !seal.Above(n.mark.Seal.Point) {
		return
	}
	const lag = 2
	keepUp := n.peers.where(env, func(_ Seat, p *peer) bool {
		return p.silence <= batchGrace && p.vote.Head.Position+lag >= seal.Position
	})
	if (keepUp &^ n.stragglers.seats(env)).Count() < withSpare(env) {
		n.storeSeal(seal)
	}
}

// tickTraces stores the seal of the last tick, if the spare holder has not come. A replica
// that hears too few confirmations to make a seal takes a peer's.
func (n *Node) tickTraces() {
	env := &n.env
	n.storeSeal(&n.mark.Seal)
	for seat := range env.others(n.peers.present(env)) {
		if seal := &n.peers.seats[seat].status.Seal; seal.Above(n.confirmer.confirmed.Point) && n.confirmer.signed(env, seal.AppliedState) {
			n.storeSeal(seal)
		}
	}
}

// storeSeal has a seal written, unless its entry has left a trace already.
func (n *Node) storeSeal(seal *Seal) {
	env, mark := &n.env, &n.mark
	if n.peers.traced(env, seal.Point) < seal.Position && env.validSeal(seal) {
		n.markSeal(seal)
		mark.hurry()
	}
}
