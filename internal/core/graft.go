package core

import "slices"

// footing is what a stray stands on.
type footing struct {
	// from is the position above which all its predecessors are complete.
	from uint64
	// base is a checkpoint on the shelf from which they lead to it, if usable,
	// and namer the entry that vouches for that, unless the mark does.
	base   Checkpoint
	usable bool
	namer  *Entry
}

// graft makes the best usable stray the tip, if that is an improvement.
func (r *Replica) graft() {
	g, tip := &r.log, r.log.tip().Point()
	top, on := r.bestUsable()
	if top == nil || !r.validEntry(&top.Entry) {
		return
	}
	base := on.base
	path := g.path(base, top)
	if path == nil { // an entry names a base that is not in its own log
		base, path = g.anchor, g.path(g.anchor, top)
	}
	vouched := base == r.disk.mark.Anchor || base == Checkpoint{} || on.namer != nil && on.namer.Base == base && r.validEntry(on.namer)
	switch {
	case path == nil || !vouched:
		return
	case path[0].Position <= tip.Position && top.Certificate.Ballot == tip.Ballot:
		return // a rival, not a successor
	case top.Position-base.Position > 3*uint64(r.config.Log) && base.Position < top.Base.Position:
		return // the chain must not outgrow a checkpoint that this replica never got
	}
	if jumped := g.splice(base, path); jumped && r.listening.done && base.Position > 0 {
		r.note(NoteJumped, "from %v to the checkpoint at position %d", tip, base.Position)
	}
	r.trim(base)
	g.strays = slices.DeleteFunc(g.strays, func(l *item) bool { return g.at(l.Position) == l })
}

// bestUsable works out what each stray stands on, from the bottom up, and returns
// the best that could replace the tip, or nil.
func (r *Replica) bestUsable() (top *item, on footing) {
	g, best, bar := &r.log, r.log.best(), r.log.tip().Point()
	footings := make([]footing, len(g.strays))
	for i, l := range g.strays {
		if !l.complete() {
			r.gather(l)
		}
		below := footing{from: l.Position - 1}
		if parent, ok := g.parent(i); ok {
			below = footings[parent]
		} else if g.has(l.Position-1, l.Prev) {
			below = footing{from: g.anchor.Position, base: g.anchor, usable: true}
		}
		if footings[i] = r.footingOf(l, below, best); footings[i].usable && l.Point().above(bar) {
			top, on, bar = l, footings[i], l.Point()
		}
	}
	return top, on
}

// footingOf returns what a stray stands on, given what its predecessor does. Of the
// checkpoints that lead to it, the later is better.
func (r *Replica) footingOf(l *item, below footing, best *Entry) footing {
	marked := r.disk.mark.Anchor
	follows := func(c Checkpoint) bool { return l.Position-1 == c.Position && l.Prev == c.Entry && r.holds(c) }
	ownBase := func() bool { return below.from <= l.Base.Position && r.holds(l.Base) && r.log.follows(l.Base) }
	switch {
	case !l.complete(): // a hole: nothing below it leads further
		return footing{from: l.Position}
	case l.Reset.Salvaged: // no state leads to it but the one that it names
		return footing{below.from, l.Base, ownBase(), &l.Entry}
	case follows(marked) && (!below.usable || below.base.Position < marked.Position) && !r.supersedes(&l.Entry, marked):
		return footing{below.from, marked, true, nil}
	case below.usable && l.Base.Position <= below.base.Position: // it names nothing newer
		return below
	case ownBase() && !r.supersedes(&l.Entry, l.Base):
		return footing{below.from, l.Base, true, &l.Entry}
	case !below.usable && follows(best.Base): // the entry that names this checkpoint lies beyond a hole
		return footing{below.from, best.Base, true, best}
	}
	return below
}

// supersedes reports whether the best entry known makes a checkpoint of an
// earlier epoch useless, by starting from a lower one that is on the shelf.
func (r *Replica) supersedes(e *Entry, c Checkpoint) bool {
	best := r.log.best()
	return best.Epoch > e.Epoch && best.Base.Position < c.Position && r.holds(best.Base)
}

// path returns the strays that lead to one from a checkpoint, or from the chain
// where it runs through that checkpoint; or nil if there are none.
func (g *log) path(from Checkpoint, top *item) (path []*item) {
	for l := top; l != nil && l.complete() && l.Position > from.Position; l = g.find(l.Position-1, l.Prev) {
		if len(path) > 0 && l.Position >= path[len(path)-1].Position {
			return nil
		}
		path = append(path, l)
		if l.Position-1 == from.Position && l.Prev == from.Entry || g.has(l.Position-1, l.Prev) && g.has(from.Position, from.Entry) {
			slices.Reverse(path)
			return path
		}
	}
	return nil
}

// splice ends the chain with a path. It keeps as much of the chain as that continues,
// or else jumps to the path's base.
func (g *log) splice(base Checkpoint, path []*item) (jumped bool) {
	anchor, keep, first := base, 0, path[0]
	continues := g.has(first.Position-1, first.Prev) && base.Position >= g.anchor.Position
	if continues {
		anchor, keep = g.anchor, int(first.Position-1-g.anchor.Position)
	}
	if keep < len(g.chain) {
		g.cut(keep)
	}
	g.anchor, g.chain, g.length = anchor, append(g.chain, path...), g.length+len(path)
	return !continues
}
