package blobs

import "slices"

// A base does not die by itself, and keeps alive patches that lie thinly all over the later files. No one
// file is then cheap to empty, and a cleaner that waited for the budget would have to rewrite the whole
// state at once. So a cursor goes through the oldest files all along, in proportion to the lasting patches. It also
// takes any file that only a few chunks keep alive.
//
// It reads nothing. It names the slots of the pieces that it passes, and the owner brings those chunks from
// memory, to be written whole. The file is then empty as soon as the older checkpoints have gone.
//
// Invariant: none is needed. What the cursor misses, the cleaner moves once the files are over their budget.
type cursor struct {
	at   place // the next piece
	owed int   // bytes that it is behind
	// useful says that the files had enough garbage when the cleaner last looked.
	useful bool
}

// pace is told of each flush of the lasting stream.
func (p *Set) pace(patches []patch) {
	c := &p.cursor
	for i := range patches {
		c.owed += int(patches[i].length) + patchOverhead
	}
	c.owed = min(max(c.owed, -slackSlices*p.slice), slackSlices*p.slice)
}

// Aged moves the cursor on by what is due, and returns at most so many slots. Their chunks should come by
// AddChange, changed or not.
func (p *Set) Aged(limit int) (slots []uint32) {
	c := &p.cursor
	for room := 2 * p.slice; c.useful && p.writeErr == nil && room > 0 && len(slots) < limit; {
		g := p.segment(c.at.segment)
		if g == nil || uint(c.at.entry) >= uint(len(g.entries)+len(g.patches)) {
			if g = p.nextToAge(); g == nil {
				break
			}
			g.aged, c.at = true, place{segment: g.number}
			continue
		}
		if e := g.entry(int(c.at.entry)); e.needed() && e.height() == 0 {
			if !g.nearlyEmpty() {
				if c.owed <= 0 {
					break
				}
				c.owed -= e.span()
			}
			slots, room = append(slots, e.slot), room-e.span()
		}
		c.at.entry++
	}
	return slots
}

func (g *segment) nearlyEmpty() bool { return g.cost < g.size/8 }

func (p *Set) nextToAge() *segment {
	suits := func(g *segment) bool { return !g.aged && !p.isActive(g) && !p.isPreserved(g) }
	for _, g := range p.segments {
		if g.cost > 0 && g.counted == len(g.entries) && g.nearlyEmpty() && suits(g) {
			return g
		}
	}
	return p.oldestWithBases(suits)
}

// oldestWithBases returns the first such segment in the older half that suits the caller, or nil.
func (p *Set) oldestWithBases(suits func(*segment) bool) *segment {
	for _, g := range p.segments[:len(p.segments)/2] {
		if g.chained && g.cost < 2*max(g.size, int64(p.slice)) && suits(g) { // or else its patches are still young
			return g
		}
	}
	return nil
}

// aged reports whether a chain has a piece in a file that is to be emptied.
func (p *Set) aged(c *chain) bool {
	return slices.ContainsFunc(c.pieces(), func(q piece) bool {
		g := p.segment(q.segment)
		return g != nil && (g.aged || g.number == p.cleaner.victim)
	})
}
