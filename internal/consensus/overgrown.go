package consensus

import (
	"iter"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A new save replaces an unfinished one, so a replica whose disk is slower than a majority's may finish
// none, and never trim its log. Once that log is overgrown, and while the others can serve without it,
// the replica sees one save through: it skips later orders, and falls behind rather than give the save up.
// It then trims its log to that checkpoint, as it would have done had it finished in time.
//
// All of this is worked out afresh from the log, so there is no state that could stay wrong.

// overgrownBacklog is how much log below the base makes a log overgrown, in units of [applier.checkpointWeight].
const overgrownBacklog = 2 * patientBacklog

// missedOrders yields the entries of this epoch that ordered the bases above the anchor, newest
// first. Each of them names the base before.
func (l *chainLog) missedOrders() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for e := l.tip(); ; {
			it := l.at(e.Base.Position)
			if it == nil || it.Hash != e.Base.Entry || it.Epoch != e.Epoch || it.Base.Position >= e.Base.Position || !yield(&it.Entry) {
				return
			}
			e = &it.Entry
		}
	}
}

// overgrown reports whether the chain has much that the group has trimmed, given the usual log between two checkpoints.
func (l *chainLog) overgrown(usual uint64) bool {
	var weight uint64
	for order := range l.missedOrders() {
		if last := l.at(order.Position - 1); last != nil {
			weight += last.Weight
		}
		if weight >= overgrownBacklog*usual {
			return true
		}
	}
	return false
}

// namerOf returns an entry that names a checkpoint above the anchor as its base, or nil.
func (l *chainLog) namerOf(c Checkpoint) *Entry {
	namer := l.tip()
	for order := range l.missedOrders() {
		if namer.Base == c {
			return namer
		}
		namer = order
	}
	return nil
}

// trimToSaved moves the anchor of an overgrown log up to this replica's last checkpoint, if that has
// been the base. The entry that says so shows that a majority had the same root.
func (l *chainLog) trimToSaved(env *environment, held *checkpoints, saved Checkpoint, usual uint64) (trimmed bool) {
	if !l.overgrown(usual) || !held.holds(saved) {
		return false
	}
	if namer := l.namerOf(saved); namer == nil || !env.validEntry(namer) {
		return false
	}
	l.trim(saved)
	return true
}

// persistence is what a replica does to get a save to its end.
type persistence struct {
	// lags is set if the state machine is to wait for the disk, however far it falls behind.
	lags bool
	// finishes is set if the save in progress will let the log be trimmed, so that no other
	// checkpoint is to be begun or fetched.
	finishes bool
}

func persistenceOf(env *environment, peers *peerTable, mark *markState, held *checkpoints, log *chainLog, state *applier) persistence {
	if !log.overgrown(state.checkpointWeight(env)) || !held.Busy || held.saveStalled() {
		return persistence{}
	}
	serving := peers.present(env).Without(env.self()) & peers.where(env, func(_ Seat, p *peer) bool {
		return p.status.Voter && p.status.Accepting && !p.status.Stalled && !p.status.SaveStalled
	})
	spared := env.isMajority(serving)
	return persistence{lags: spared, finishes: spared && state.Saved == mark.Saved && log.namerOf(mark.Saved) != nil}
}
