package core

import (
	"cmp"
	"slices"
)

// Catching up needs no leader. A log that ranks higher than a replica's own has
// all that was committed with that replica's help, so it may take one from
// anybody. Following the leader, filling holes, preparing to lead and starting
// from an empty disk are therefore all the same: entries become strays, missing
// records are fetched by hash, and the best usable stray becomes the tip.

func (r *Replica) catchUp(ticked bool) {
	g := &r.log
	if !r.disk.reported {
		return
	}
	every := uint64(len(g.strays)/r.config.ManyStrays + 1)
	due := ticked && r.beat%every == 0
	if ticked {
		// What the mark names is wanted even if no peer mentions it.
		r.learn(&r.disk.mark.Head)
		// And what was derived from the strays may have rotted. That is doubted only when
		// a review follows at once, since until then this replica would be checking again.
		g.changed = g.changed || due && r.beat%uint64(oneSecond) < every
	}
	if (g.changed || g.arrived) && (len(g.strays) <= r.config.FewStrays || due || len(g.gaps)+len(g.wants) == 0) {
		r.review()
	} else if ticked && len(g.strays) > r.config.ManyStrays {
		r.gatherNewest()
	}
	if tip := g.tip(); tip.Base.Position > g.anchor.Position && r.holds(tip.Base) &&
		g.has(tip.Base.Position, tip.Base.Entry) && r.validEntry(tip) {
		r.trim(tip.Base)
	}
	r.fetch()
	if ticked {
		r.shelve()
	}
}

// review looks through the strays.
func (r *Replica) review() {
	g, whole := &r.log, r.whole()
	r.graft()
	r.survey()
	g.changed, g.arrived = false, false
	if !whole && r.whole() && r.disk.listened {
		r.note(NoteHolesFilled, "whole through %v", g.tip().Point())
	}
	// A later epoch may have been salvaged from below this chain's anchor. Its
	// log then runs through the chain, and must be followed from further down.
	if len(g.chain) > 0 && len(g.gaps) == 0 && r.supersedes(g.tip(), g.anchor) {
		g.cut(0)
	}
}

// gatherNewest is the part of a review that cannot wait: the inbox is short.
func (r *Replica) gatherNewest() {
	g := &r.log
	for _, l := range g.strays[len(g.strays)-r.config.FewStrays:] {
		if !l.complete() {
			if r.gather(l); l.complete() {
				g.gaps = slices.DeleteFunc(g.gaps, func(gap *link) bool { return gap == l })
			}
		}
	}
}

// supersedes reports whether the best entry known makes a checkpoint of an
// earlier epoch useless, by starting from a lower one that is on the shelf.
func (r *Replica) supersedes(e *Entry, c Checkpoint) bool {
	best := r.best()
	return best.Epoch > e.Epoch && best.Base.Position < c.Position && r.holds(best.Base)
}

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

// footings works out what each stray stands on, from the bottom up.
func (r *Replica) footings() []footing {
	g, best, marked := &r.log, r.best(), r.disk.mark.Anchor
	footings := make([]footing, len(g.strays))
	for i, l := range g.strays {
		if !l.complete() {
			r.gather(l)
		}
		f := footing{from: l.Position - 1}
		if parent, ok := g.parent(i); ok {
			f = footings[parent]
		} else if g.has(l.Position-1, l.Prev) {
			f = footing{from: g.anchor.Position, base: g.anchor, usable: true}
		}
		follows := func(c Checkpoint) bool { return l.Position-1 == c.Position && l.Prev == c.Entry && r.holds(c) }
		switch {
		case !l.complete():
			f = footing{from: l.Position}
		case l.Reset.Salvaged:
			f = footing{f.from, l.Base, f.from <= l.Base.Position && r.holds(l.Base) && g.follows(l.Base), &l.Entry}
		case follows(marked) && (!f.usable || f.base.Position < marked.Position) && !r.supersedes(&l.Entry, marked):
			f = footing{f.from, marked, true, nil}
		case f.usable && l.Base.Position <= f.base.Position:
		case f.from <= l.Base.Position && r.holds(l.Base) && g.follows(l.Base) && !r.supersedes(&l.Entry, l.Base):
			f = footing{f.from, l.Base, true, &l.Entry}
		case !f.usable && follows(best.Base):
			// The entry that names this checkpoint lies beyond a hole.
			f = footing{f.from, best.Base, true, best}
		}
		footings[i] = f
	}
	return footings
}

// graft makes the best usable stray the tip, if that is an improvement.
func (r *Replica) graft() {
	g, tip := &r.log, r.log.tip().Point()
	var top *link
	var on footing
	for i, f := range r.footings() {
		if l := g.strays[i]; f.usable && l.Point().above(tip) && (top == nil || l.Point().above(top.Point())) {
			top, on = l, f
		}
	}
	if top == nil || !r.validEntry(&top.Entry) {
		return
	}
	base := on.base
	path := g.path(base, top)
	if path == nil { // an entry names a base that is not in its own log
		base, path = g.anchor, g.path(g.anchor, top)
	}
	vouched := base == r.disk.mark.Anchor || base == Checkpoint{} || on.namer != nil && on.namer.Base == base && r.validEntry(on.namer)
	if path == nil || !vouched {
		return
	}
	first := path[0]
	if first.Position <= tip.Position && top.Certificate.Ballot == tip.Ballot {
		return // a rival, not a successor
	}
	if top.Position-base.Position > 3*uint64(r.config.Log) && base.Position < top.Base.Position {
		return // the chain must not outgrow a checkpoint that this replica never got
	}

	anchor, keep := g.anchor, 0
	if g.has(first.Position-1, first.Prev) && base.Position >= anchor.Position {
		keep = int(first.Position - 1 - anchor.Position)
	} else if anchor = base; r.disk.listened && base.Position > 0 {
		r.note(NoteJumped, "from %v to the checkpoint at position %d", tip, base.Position)
	}
	if keep < len(g.chain) {
		g.cut(keep)
	}
	g.anchor, g.chain = anchor, append(g.chain, path...)
	r.trim(base)
	g.strays = slices.DeleteFunc(g.strays, func(l *link) bool { return g.at(l.Position) == l })
}

// path returns the strays that lead to one from a checkpoint, or from the chain
// where it runs through that checkpoint; or nil if there are none.
func (g *log) path(from Checkpoint, top *link) (path []*link) {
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

// trim moves the anchor up the chain, to a checkpoint that a leader signed for.
func (r *Replica) trim(anchor Checkpoint) {
	if r.log.trim(anchor); r.disk.mark.Anchor != anchor {
		r.amend(func(m *Mark) { m.Anchor = anchor })
	}
}

// survey drops the strays that lead to no better log, and finds out what is
// missing for the others, from the top down.
func (r *Replica) survey() {
	g := &r.log
	tip := g.tip().Point()
	// needs[i].floor is the first position that some better log through stray i
	// needs, or zero. It is in a run if a gap above it will fetch it too.
	needs := make([]struct {
		floor uint64
		inRun bool
	}, len(g.strays))
	g.highest, g.gaps, g.wants = Entry{}, nil, nil
	var tops []*link
	for i, l := range slices.Backward(g.strays) {
		need := &needs[i]
		if need.floor == 0 && l.Point().above(tip) {
			tops, need.floor = append(tops, l), r.pursuit.floor(&l.Entry)
		}
		if need.floor == 0 {
			continue
		}
		parent, found := g.parent(i)
		if found {
			needs[parent].floor = min(cmp.Or(needs[parent].floor, need.floor), need.floor)
			needs[parent].inRun = !l.complete() && l.Position%fetchCount != 0
		}
		orphan := !found && !g.has(l.Position-1, l.Prev) && l.Position > need.floor
		if l.complete() && orphan || !l.complete() && !need.inRun && l.Position >= need.floor {
			g.gaps = append(g.gaps, l)
		}
	}
	slices.SortStableFunc(tops, func(a, b *link) int { return b.Point().Compare(a.Point()) })
	for i, l := range tops {
		if i == 0 {
			g.highest = l.Entry
		}
		r.want(&l.Entry)
	}
	if head := &r.disk.mark.Head; !r.whole() {
		r.want(head)
		if anchor := r.disk.mark.Anchor; anchor.Position > head.Base.Position && !slices.Contains(g.wants, anchor) {
			g.wants = append(g.wants, anchor)
		}
	}

	kept := g.strays[:0]
	for i, l := range g.strays {
		if needs[i].floor != 0 || !r.whole() {
			kept = append(kept, l)
		} else if l.stored {
			r.disk.drop = append(r.disk.drop, l.Point())
		}
	}
	clear(g.strays[len(kept):])
	g.strays = kept
}

// want asks for an entry's base, unless the chain leads to it.
func (r *Replica) want(e *Entry) {
	g := &r.log
	leads := g.has(e.Base.Position, e.Base.Entry) && (e.Epoch == g.tip().Epoch || e.Base == g.tip().Base)
	if !leads && len(g.wants) < 4 && !slices.Contains(g.wants, e.Base) {
		g.wants = append(g.wants, e.Base)
	}
}
