package core

import (
	"slices"
)

// Catching up needs no leader. A log that ranks higher than a replica's own has
// all that was committed with that replica's help, so it may take one from
// anybody. Following the leader, filling holes, preparing to lead and starting
// from an empty disk are therefore all the same: entries become strays, missing
// records are fetched by hash, and the best usable stray becomes the tip.

func (r *Replica) catchUp(ticked bool) {
	g := &r.log
	if !r.shelf.reported {
		return
	}
	// A review costs as much as there are strays, so with many it waits for a tick, or several.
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
	if !whole && r.whole() && r.listening.done {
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
				g.gaps = slices.DeleteFunc(g.gaps, func(gap *item) bool { return gap == l })
			}
		}
	}
}

// trim moves the anchor up the chain, to a checkpoint that a leader signed for.
func (r *Replica) trim(anchor Checkpoint) {
	if r.log.trim(anchor); r.disk.mark.Anchor != anchor {
		r.amend(func(m *Mark) { m.Anchor = anchor })
	}
}
