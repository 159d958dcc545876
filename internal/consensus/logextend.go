package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Catching up needs no leader. A log that ranks higher than a replica's own has all that was
// committed with that replica's vote, so the replica may take such a log from anybody. Following
// the leader, filling holes, preparing to lead and starting from an empty disk are therefore all
// the same: entries arrive unlinked, missing records are fetched by hash, and the best unlinked
// entry that has a complete log below it becomes the tip. logsealed.go has the exception.

// footing says how far back an unlinked item's predecessors are complete, and whether they reach a
// checkpoint on disk.
type footing struct {
	// from is the position above which all of the item's predecessors are complete.
	from uint64
	// usable is set if those predecessors lead to the item from base, a checkpoint on disk.
	base   Checkpoint
	usable bool
	// namer is the entry that names that checkpoint as its base, or nil if the mark names it.
	namer   *Entry
	bearing bearing
}

// extend makes the best usable unlinked item the tip, if that is an improvement, and reports
// whether it did. The anchor may have moved then.
func (l *chainLog) extend(env *environment, mark *markState, held *checkpoints, in *inbox, guard *sealGuard) bool {
	tip := l.tip().Point()
	top, on := l.bestUsable(env, mark, held, in, guard)
	if top == nil || !env.validEntry(&top.Entry) {
		return false
	}
	base := on.base
	path := l.path(base, top)
	if path == nil { // an entry names a base that is not in its own log
		base, path = l.anchor, l.path(l.anchor, top)
	}
	namedByEntry := func() bool { return on.namer != nil && on.namer.Base == base && env.validEntry(on.namer) }
	signedFor := base == mark.Anchor || base == Checkpoint{} || namedByEntry()
	switch {
	case path == nil || !signedFor:
		return false
	case path[0].Position <= tip.Position && top.Certificate.Ballot == tip.Ballot:
		return false // the log diverges from the chain within one ballot
	case top.Position-base.Position > 3*uint64(env.Log) && base.Position < top.Base.Position:
		return false // the chain must not outgrow a checkpoint that this replica never got
	}
	jumped := l.splice(base, path)
	if jumped && mark.listening.done && base.Position > 0 {
		env.notify(NoticeJumped, "from %v to the checkpoint at position %d", tip, base.Position)
	}
	l.setAsideIfDropped(env, mark)
	l.trim(base)
	l.unlinked = slices.DeleteFunc(l.unlinked, func(it *item) bool { return l.at(it.Position) == it })
	return true
}

// bestUsable works out the footing of each unlinked item, from the bottom up, and returns
// the best item that could replace the tip, or nil.
func (l *chainLog) bestUsable(env *environment, mark *markState, held *checkpoints, in *inbox, guard *sealGuard) (top *item, on footing) {
	best, bar := l.best(), l.tip().Point()
	footings := make([]footing, len(l.unlinked))
	for i, it := range l.unlinked {
		if !it.complete() {
			l.fillFromInbox(env, in, it)
		}
		below := footing{from: it.Position - 1}
		if parent, ok := l.searchParent(i); ok {
			below = footings[parent]
		} else if l.has(it.Position-1, it.Prev) {
			below = footing{from: l.anchor.Position, base: l.anchor, usable: true, bearing: guard.bearingAt(it.Position - 1)}
		}
		footings[i] = l.footingOf(mark, held, it, below, best)
		footings[i].bearing = guard.bearingOf(&it.Entry, below.bearing)
		if footings[i].usable && it.Point().Above(bar) && !guard.refuses(&it.Entry, footings[i].bearing) {
			top, on, bar = it, footings[i], it.Point()
		}
	}
	return top, on
}

// footingOf returns an item's footing, given that of its predecessor. Of the
// checkpoints that lead to the item, the latest is best.
func (l *chainLog) footingOf(mark *markState, held *checkpoints, it *item, below footing, best *Entry) footing {
	follows := func(c Checkpoint) bool { return it.Position-1 == c.Position && it.Prev == c.Entry && held.holds(c) }
	hasOwnBase := func() bool { return below.from <= it.Base.Position && held.holds(it.Base) && l.follows(it.Base) }
	markIsLater := !below.usable || below.base.Position < mark.Anchor.Position
	switch {
	case !it.complete(): // a hole: nothing below it leads further
		return footing{from: it.Position}
	case it.Reset.Salvaged: // the only state that leads to this entry is its own base
		return footing{from: below.from, base: it.Base, usable: hasOwnBase(), namer: &it.Entry}
	case follows(mark.Anchor) && markIsLater && !l.obsolete(held, &it.Entry, mark.Anchor):
		return footing{from: below.from, base: mark.Anchor, usable: true}
	case below.usable && it.Base.Position <= below.base.Position: // the entry names no newer checkpoint
		return below
	case hasOwnBase() && !l.obsolete(held, &it.Entry, it.Base):
		return footing{from: below.from, base: it.Base, usable: true, namer: &it.Entry}
	case !below.usable && follows(best.Base): // the entry that names this checkpoint lies beyond a hole
		return footing{from: below.from, base: best.Base, usable: true, namer: best}
	}
	return below
}

// obsolete reports whether a checkpoint below an entry is of no use, because the best known
// entry is of a later epoch, and starts from a lower checkpoint that is on disk.
func (l *chainLog) obsolete(held *checkpoints, e *Entry, c Checkpoint) bool {
	best := l.best()
	return best.Epoch > e.Epoch && best.Base.Position < c.Position && held.holds(best.Base)
}

// unlinkIfObsolete handles a later epoch that was salvaged from below this chain's anchor.
// That epoch's log runs through the chain, and must be followed from further down.
func (l *chainLog) unlinkIfObsolete(held *checkpoints) {
	if len(l.chain) > 0 && len(l.gaps) == 0 && l.obsolete(held, l.tip(), l.anchor) {
		l.unlinkFrom(0)
	}
}

// path returns the items that lead to top from a checkpoint, or from the chain
// if the chain runs through that checkpoint. It returns nil if there are none.
func (l *chainLog) path(from Checkpoint, top *item) (path []*item) {
	for it := top; it != nil && it.complete() && it.Position > from.Position; it = l.find(it.Position-1, it.Prev) {
		if len(path) > 0 && it.Position >= path[len(path)-1].Position {
			return nil
		}
		path = append(path, it)
		followsCheckpoint := it.Position-1 == from.Position && it.Prev == from.Entry
		if followsCheckpoint || l.has(it.Position-1, it.Prev) && l.has(from.Position, from.Entry) {
			slices.Reverse(path)
			return path
		}
	}
	return nil
}

// splice ends the chain with a path. It keeps as much of the chain as the path continues,
// or else jumps to the path's base.
func (l *chainLog) splice(base Checkpoint, path []*item) (jumped bool) {
	anchor, keep, first := base, 0, path[0]
	continues := l.has(first.Position-1, first.Prev) && base.Position >= l.anchor.Position
	if continues {
		anchor, keep = l.anchor, int(first.Position-1-l.anchor.Position)
	}
	if keep < len(l.chain) {
		l.unlinkFrom(keep)
	}
	l.anchor, l.chain, l.length = anchor, append(l.chain, path...), l.length+len(path)
	return !continues
}
