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

// fewStrays is how many can be looked through at every step.
const fewStrays = 256

func (r *Replica) catchUp(ticked bool) {
	g := &r.log
	if !r.disk.reported {
		return
	}
	if ticked {
		// What the mark names is wanted even if no peer mentions it.
		r.learn(&r.disk.mark.Head)
		// And what was derived from the strays may have rotted.
		g.changed = g.changed || r.beat%uint64(oneSecond) == 0
	}
	if g.changed && (len(g.strays) <= fewStrays || ticked || len(g.gaps)+len(g.wants) == 0) {
		r.review()
	}
	if tip := g.tip(); tip.Base.Position > g.anchor.Position && r.holds(tip.Base) &&
		g.has(tip.Base.Position, tip.Base.Entry) && r.validEntry(tip) {
		g.trim(tip.Base)
	}
	r.fetch()
	if ticked {
		r.shelve()
	}
}

// review looks through the strays.
func (r *Replica) review() {
	g, whole, anchor := &r.log, r.whole(), r.log.anchor
	if r.graft(); g.anchor != anchor {
		r.graft() // a better log may branch off the new chain without naming its anchor
	}
	r.survey()
	g.changed = false
	if !whole && r.whole() && r.disk.listened {
		r.note(NoteHolesFilled, "whole through %v", g.tip().Point())
	}
	// A later epoch may have been salvaged from below this chain's anchor. Its
	// log then runs through the chain, and must be followed from further down.
	if len(g.chain) > 0 && len(g.gaps) == 0 && r.supersedes(g.tip(), g.anchor) {
		g.cut(0)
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
	// base is a checkpoint on the shelf from which they lead to it, if usable.
	base   Checkpoint
	usable bool
}

// footings works out what each stray stands on, from the bottom up.
func (r *Replica) footings() []footing {
	g := &r.log
	footings, goal := make([]footing, len(g.strays)), r.best().Base
	for i, l := range g.strays {
		if !l.complete() {
			r.gather(l)
		}
		f := footing{from: l.Position - 1}
		if parent, ok := g.parent(i); ok {
			f = footings[parent]
		} else if g.has(l.Position-1, l.Prev) {
			f = footing{g.anchor.Position, g.anchor, true}
		}
		switch {
		case !l.complete():
			f = footing{from: l.Position}
		case l.Reset.Salvaged:
			f.base, f.usable = l.Base, f.from <= l.Base.Position && r.holds(l.Base) && g.follows(l.Base)
		case f.usable && l.Base.Position <= f.base.Position:
		case f.from <= l.Base.Position && r.holds(l.Base) && g.follows(l.Base) && !r.supersedes(&l.Entry, l.Base):
			f.base, f.usable = l.Base, true
		case !f.usable && l.Position-1 == goal.Position && l.Prev == goal.Entry && r.holds(goal):
			// The entry that names this checkpoint lies beyond a hole.
			f.base, f.usable = goal, true
		}
		footings[i] = f
	}
	return footings
}

// graft makes the best usable stray the tip, if that is an improvement.
func (r *Replica) graft() {
	g := &r.log
	footings := r.footings()
	var top *link
	var base Checkpoint
	for i, l := range g.strays {
		if footings[i].usable && l.Point().above(g.tip().Point()) && (top == nil || l.Point().above(top.Point())) {
			top, base = l, footings[i].base
		}
	}
	if top == nil || !r.validEntry(&top.Entry) {
		return
	}
	var path []*link
	for l := top; l != nil && l.Position > base.Position && g.at(l.Position) != l; l = g.find(l.Position-1, l.Prev) {
		if len(path) > 0 && l.Position >= path[len(path)-1].Position {
			return
		}
		path = append(path, l)
	}
	if len(path) == 0 {
		return
	}
	slices.Reverse(path)
	first, tip := path[0], g.tip().Point()
	if first.Position <= tip.Position && top.Certificate.Ballot == tip.Ballot {
		return // a rival, not a successor
	}
	if top.Position-base.Position > 3*uint64(r.config.Log) && base.Position < top.Base.Position {
		return // the chain must not outgrow a checkpoint that this replica never got
	}

	joined := g.has(first.Position-1, first.Prev) && base.Position >= g.anchor.Position
	keep := 0
	if joined {
		keep = int(first.Position - 1 - g.anchor.Position)
	} else if r.disk.listened && base.Position > 0 {
		r.note(NoteJumped, "from %v to the checkpoint at position %d", tip, base.Position)
	}
	if keep < len(g.chain) {
		anchor := g.anchor
		g.cut(keep)
		g.anchor = anchor
	}
	if !joined {
		g.anchor = base
	}
	g.chain = append(g.chain, path...)
	g.trim(base)
	g.strays = slices.DeleteFunc(g.strays, func(l *link) bool { return g.at(l.Position) == l })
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
			tops, need.floor = append(tops, l), l.Base.Position+1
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
	}

	// The entry that named the anchor may have lost to one with an older base. Its
	// branch is then all that vouches for the anchor, until the chain names it again.
	kept, vouching := g.strays[:0], g.tip().Base.Position < g.anchor.Position
	for i, l := range g.strays {
		if needs[i].floor != 0 || !r.whole() || vouching && l.Position > g.anchor.Position {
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
