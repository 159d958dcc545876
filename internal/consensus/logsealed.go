package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A log that ranks higher has every sealed entry, if its ballot was really won. A forged one need not, nor one whose
// ballot was void until the horizon passed it. So rank alone does not make a replica give up a sealed entry.
//
// To refuse a log is as safe as not to hear of it. Nor does a refusal last. The log's ballot is promised all the same,
// so the next leader's log outranks it. If too many have taken it for that, the seal alarms them, and a reset follows.

// sealGuard says which logs may replace the chain. It is made afresh for each review.
type sealGuard struct {
	env *environment
	// seal is this replica's latest. It is verified only when it would refuse a log.
	seal *Seal
	head *Entry
	// spares is [Node.canDoWithout].
	spares func(*Entry) bool
}

// bearing is what a log is known to do with the sealed entry.
type bearing uint8

const (
	mayKeepSealed bearing = iota
	keepsSealed
	lacksSealed
)

// guardedSeal returns this replica's latest seal, or the zero seal if the chain has lost that entry already.
func (n *Node) guardedSeal() *Seal {
	seal := &n.mark.Seal
	if n.confirmer.confirmed.Above(seal.Point) {
		seal = &n.confirmer.confirmed
	}
	if n.log.contradictsSeal(seal) {
		return new(Seal)
	}
	return seal
}

// canDoWithout reports whether the chain would win an election, and so has all that is committed,
// while no new leader is waiting for an entry to be taken.
func (n *Node) canDoWithout(e *Entry) bool {
	env, ballot := &n.env, e.Certificate.Ballot
	led := n.leaderHeard() || n.leadership.hasToken() && !n.leadership.isCandidate(env, &n.mark)
	awaited := led && ballot == n.mark.promised() && ballot != n.log.tip().Certificate.Ballot
	if awaited || n.resets.decision != Elect || len(n.log.chain) == 0 || !n.fit() {
		return false
	}
	group := n.resets.reports(env, &n.peers)
	own := group[env.self()]
	own.Tip, own.Roster = n.log.tip().Point(), n.log.tip().Roster
	return wouldWin(env.members(), group[:], &own, false)
}

// bearingOf returns the bearing of the log that ends in an entry, given that of its predecessor's.
func (g *sealGuard) bearingOf(e *Entry, below bearing) bearing {
	switch {
	case e.Position-1 != g.seal.Position:
		return below
	case e.Prev == g.seal.Hash:
		return keepsSealed
	}
	return lacksSealed
}

// bearingAt returns the bearing of the chain, up to a position.
func (g *sealGuard) bearingAt(position uint64) bearing {
	if position >= g.seal.Position {
		return keepsSealed
	}
	return mayKeepSealed
}

// refuses reports whether the log that ends in an entry must not become the chain. Proof counts only if that log's
// holders can check it too. A later epoch or a later base proves nothing, so that is refused only while it is needless.
func (g *sealGuard) refuses(e *Entry, b bearing) bool {
	s := g.seal
	lacks := min(e.Opened, e.Position) <= s.Position || b == lacksSealed && e.Base.Position <= s.Position
	later := e.Certificate.Ballot.Above(s.Ballot) && e.Certificate.Ballot.Manifest == s.Ballot.Manifest
	refuted := later && (e.Epoch < s.Epoch || e.Epoch == s.Epoch && lacks)
	doubtful := b != keepsSealed || e.Epoch != g.head.Epoch
	return e.Above(g.head) && (refuted || doubtful && g.spares(e)) && g.env.validSeal(s)
}

// refutedBy reports whether a seal shows that the chain's ballot was not won on all that was committed. The seal
// of an earlier manifest may instead be that of machines which were restored from before a change of members.
func (l *chainLog) refutedBy(env *environment, s *Seal) bool {
	return l.contradictsSeal(s) && s.Ballot.Manifest == l.tip().Certificate.Ballot.Manifest && env.validSeal(s)
}

// beforeRollback returns the chain's last entry from before it lost a sealed entry of its epoch, if it has no write
// from after that. A reset then loses nothing by preferring a log that has the sealed entry.
func (l *chainLog) beforeRollback(env *environment, s *Seal) (last Point, ok bool) {
	if s.Epoch != l.tip().Epoch || !l.refutedBy(env, s) {
		return Point{}, false
	}
	for _, it := range slices.Backward(l.chain) {
		if !it.Certificate.Ballot.Above(s.Ballot) {
			return it.Point(), true
		}
		if len(it.Batches) > 0 {
			break
		}
	}
	return Point{}, false
}

// reconsider asks for another review if a better log lacks nothing, and so has been refused.
func (l *chainLog) reconsider(held *checkpoints) {
	l.arrived = l.arrived || l.best() != l.tip() && len(l.gaps) == 0 && !l.needsCheckpoint(held)
}
