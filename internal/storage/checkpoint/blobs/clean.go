package blobs

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// slackSlices is how far the files may be over their budget.
const slackSlices = 4 * segmentSlices

// cleaner takes back space, a segment at a time: it moves the pinned blobs out of
// its victim, and discards that once they are durable elsewhere.
type cleaner struct {
	victim  uint32          // or none
	chores  []chore         // those that are known; the victim goes only when a search finds none
	active  [streams]uint32 // the active segments when it last looked for a victim
	recount bool            // pins have come or gone in bulk since then
}

// census is what was of use in a segment when it was last counted.
type census struct {
	counted int   // how many entries there were
	used    int64 // bytes
	cost    int64 // bytes that emptying it would write, since a patch's chunk is then written whole
	idle    int   // patches of no use
	chained bool  // it has a base
}

// Needs is what the cleaner must know of the checkpoints.
type Needs struct {
	// Whole is the pins of those that lack nothing.
	Whole Pins
	// Damaged is the pins of those that lack something which nobody fetches.
	Damaged Pins
	// Largest is the size in bytes of the largest.
	Largest int64
	// Busy says that a refill or a load has a better use for the disk.
	Busy bool
	// Release, if set, is called before a file is discarded, with the chunks in it that lie elsewhere too.
	Release func(file uint32, moves []Move)
}

// Recount has the cleaner choose its victim afresh, after many blobs were pinned.
func (p *Set) Recount() { p.cleaner.recount = true }

// Used returns the bytes that were of use when the cleaner last counted.
func (p *Set) Used() (bytes int64) {
	for _, g := range p.segments {
		bytes += g.used
	}
	return bytes
}

// Preserve hides the present segments from the cleaner, for as long as the Set is open. They do not
// count against the budget, which later segments keep to as usual.
func (p *Set) Preserve() {
	for _, g := range p.segments {
		p.preserved = append(p.preserved, g.number)
	}
}

func (p *Set) isPreserved(g *segment) bool {
	_, found := slices.BinarySearch(p.preserved, g.number)
	return found
}

// Clean does a slice of the cleaner's work, and reports whether there was any. The
// caller must be sure that a blob without a pin is of no use.
func (p *Set) Clean(needs Needs) (more bool) {
	if p.readErr != nil {
		return false
	}
	if p.due && errors.Is(p.writeErr, disk.ErrFull) && p.squeeze(needs) {
		return true
	}
	c := &p.cleaner
	g := p.segment(c.victim)
	if g == nil || p.isActive(g) || c.recount && !g.copying && len(c.chores) == 0 {
		if c.victim != none || c.recount || c.active != p.active {
			*c = cleaner{victim: p.chooseVictim(needs.Largest, c.recount), active: p.active}
		}
		g = p.segment(c.victim)
	}
	if p.mendPacks(needs) || p.releaseLeft(needs.Largest) || p.thin() {
		return true
	}
	switch {
	case g == nil:
		return false
	case needs.Damaged != 0 && !g.mended: // its parity is their last hope, and goes with it
		p.mendForCleaner(g, needs)
	case len(c.chores) > 0:
		if needs.Busy || p.Backlog(1) {
			return false
		}
		c.chores = p.evacuate(g, c.chores, p.slice)
	case (g.copying || g.serves(^Pins(0))) && !p.Flushed(): // what is staged may be a patch on it
		return false
	default:
		if c.chores = p.chores(g); len(c.chores) == 0 && p.mayDiscard(g) {
			p.release(g, needs)
			p.discard(g)
		}
	}
	return true
}

func (p *Set) mendForCleaner(g *segment, needs Needs) {
	if g.mended = true; p.mendSegment(g) {
		g.copying, p.lost.Pins = true, p.lost.Pins|needs.Damaged // so that they are walked again, and pin what is theirs
	}
}

// mendPacks tries the parity of a segment that may have lost patches, and reports whether there was one.
// That cannot wait: the pieces below a lost patch have no pins.
func (p *Set) mendPacks(needs Needs) bool {
	for _, g := range p.segments {
		if len(g.patches) > 0 && !g.mended {
			p.mendForCleaner(g, needs)
			return true
		}
	}
	return false
}

// thin has memory and a table forget patches that are of no use, once those are most of a segment's. Nine
// in ten of all that lie in the files are. It reports whether there was such a segment.
func (p *Set) thin() bool {
	for _, g := range p.segments {
		if g.idle <= len(g.patches)*2/3 || g.aged || !p.mayEmpty(g) {
			continue
		}
		p.delist(g, func(q *patch, _ bool) bool { return !q.needed() || !p.current(&q.entry) })
		// The table of a file that is nearly empty will soon go with it.
		if g.count(); g.cost > g.size/4 && p.trust(g.addUp() == g.sums) {
			if table, ok := g.matchesTable(&p.key); ok {
				g.replaceTable(&p.key, table)
			}
		}
		p.index.shrink()
		return true
	}
	return false
}

// chooseVictim returns a segment that costs nothing to empty, or some segment if the files are over
// their budget. The budget has room for a second checkpoint even
// when there is none: most blobs die by themselves, and moving them first is waste. It has more if there
// are chains, so that the cursor has time to go round.
func (p *Set) chooseVictim(largest int64, recount bool) uint32 {
	var total, live int64
	var cheapest, sparse uint32
	least := 0.9
	for _, g := range p.segments {
		if p.isPreserved(g) {
			continue
		}
		if recount || g.counted != len(g.entries) {
			g.count()
		}
		size := max(g.size, int64(p.slice)) // so that tiny files cannot pile up
		if total, live = total+size, live+g.used; !p.mayEmpty(g) {
			continue
		}
		if share := float64(g.cost) / float64(size); share < least {
			cheapest, least = g.number, share
		}
		if g.used < size*9/10 {
			sparse = cmp.Or(sparse, g.number)
		}
	}
	floor, room := live+live/7, 2*min(largest, live)
	oldest := p.oldestWithBases(p.mayEmpty)
	if oldest != nil {
		room += room * 3 / 10
	}
	total -= int64((slackSlices - segmentSlices) * p.slice) // a spare has the rest
	switch p.cursor.useful = total > floor; {
	case least == 0:
		return cheapest
	case total <= max(floor, room):
		return none
	case least > 0.25 && oldest != nil && room > floor: // what is in the cheapest is about to die
		return oldest.number
	}
	return cmp.Or(cheapest, sparse)
}

func (p *Set) mayEmpty(g *segment) bool {
	return !p.isActive(g) && !g.copying && !g.unscanned && !p.isPreserved(g)
}

// squeeze makes room on a full disk, where a file's blobs cannot be copied before
// it is deleted. They wait in memory instead, so it takes only a file that no whole
// checkpoint needs. It reports whether there was one.
func (p *Set) squeeze(needs Needs) bool {
	var victim *segment
	emptiest := 0.75
	for _, g := range p.segments {
		g.count()
		if share := float64(g.cost) / float64(max(g.size, 1)); share < emptiest && p.mayEmpty(g) && !g.serves(needs.Whole) {
			victim, emptiest = g, share
		}
	}
	if victim == nil || p.Backlog(slackSlices) {
		return false
	}
	if p.evacuate(victim, p.chores(victim), math.MaxInt); p.segment(victim.number) == victim && len(p.chores(victim)) == 0 && p.mayDiscard(victim) {
		p.release(victim, needs)
		p.discard(victim)
	}
	return true
}

func (g *segment) count() {
	g.census = census{counted: len(g.entries)}
	for i := range g.entries {
		if e := &g.entries[i]; e.needed() {
			g.used, g.chained = g.used+int64(e.span()+rowSize), g.chained || e.under.get() != 0
		}
	}
	g.cost = g.used
	for i := range g.patches {
		if q := &g.patches[i]; q.needed() {
			g.used, g.cost = g.used+int64(q.length)+patchOverhead, g.cost+int64(q.span()+rowSize)
		} else {
			g.idle++
		}
	}
}
