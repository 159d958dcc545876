package core

import (
	"cmp"
	"slices"
)

// survey finds out what is missing for the strays that lead to a better log, and
// drops the others. A replica with holes drops none, since it may yet need any.
func (r *Replica) survey() {
	g := &r.log
	needs, tops := g.findGaps(&r.pursuit)
	slices.SortStableFunc(tops, func(a, b *item) int { return b.Point().Compare(a.Point()) })
	g.highest, g.wants = Entry{}, nil
	if len(tops) > 0 {
		g.highest = tops[0].Entry
	}
	for _, l := range tops {
		g.want(&l.Entry)
	}
	if !r.whole() {
		mark := &r.disk.mark
		if g.want(&mark.Head); mark.Anchor.Position > mark.Head.Base.Position && !slices.Contains(g.wants, mark.Anchor) {
			g.wants = append(g.wants, mark.Anchor)
		}
		return
	}

	kept := g.strays[:0]
	for i, l := range g.strays {
		if needs[i].floor != 0 {
			kept = append(kept, l)
		} else {
			g.discard(l)
		}
	}
	clear(g.strays[len(kept):])
	g.strays = kept
}

// need is what a better log wants of one stray.
type need struct {
	// floor is the first position that some better log through it needs, or zero.
	floor uint64
	// inRun is set if a gap above it will fetch it too.
	inRun bool
}

// findGaps follows each better log down from its top, and lists what it lacks.
func (g *log) findGaps(p *pursuit) (needs []need, tops []*item) {
	tip := g.tip().Point()
	needs, g.gaps = make([]need, len(g.strays)), nil
	for i, l := range slices.Backward(g.strays) {
		need := &needs[i]
		if need.floor == 0 && l.Point().above(tip) {
			tops, need.floor = append(tops, l), p.floor(&l.Entry)
		}
		if need.floor == 0 {
			continue
		}
		parent, found := g.parent(i)
		if found {
			// Where logs fork, each asks for itself: the other's run may have been refused higher up.
			forks := needs[parent].floor != 0
			needs[parent].floor = min(cmp.Or(needs[parent].floor, need.floor), need.floor)
			needs[parent].inRun = !forks && !l.complete() && l.Position%fetchCount != 0
		}
		orphan := !found && !g.has(l.Position-1, l.Prev) && l.Position > need.floor
		if l.complete() && orphan || !l.complete() && !need.inRun && l.Position >= need.floor {
			g.gaps = append(g.gaps, l)
		}
	}
	return needs, tops
}

// mostWanted bounds the checkpoints that are fetched for rival logs at one time.
const mostWanted = 4

// want asks for an entry's base, unless the chain leads to it.
func (g *log) want(e *Entry) {
	leads := g.has(e.Base.Position, e.Base.Entry) && (e.Epoch == g.tip().Epoch || e.Base == g.tip().Base)
	if !leads && len(g.wants) < mostWanted && !slices.Contains(g.wants, e.Base) {
		g.wants = append(g.wants, e.Base)
	}
}

// asked returns the seats that have refused all that this replica is missing.
func (r *Replica) asked() Seats {
	g, asked := &r.log, r.all()
	if g.changed || !r.shelf.reported {
		return 0
	}
	for _, l := range g.gaps {
		asked &= l.refused.With(r.self())
	}
	for _, c := range g.wants {
		switch {
		case r.holds(c):
		case r.stuck(c):
			asked &= r.shelf.remains(c).Refused.With(r.self())
		default:
			return 0
		}
	}
	return asked
}

// settled reports whether catching up has got as far as those present allow.
func (r *Replica) settled() bool { return r.asked().includes(r.present()) }
