package blobs

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// slackSlices is how far the files may be over their budget.
const slackSlices = 4 * segmentSlices

// cleaner takes back space, a segment at a time: it moves the pinned blobs out of
// its victim, and discards that once they are durable elsewhere.
type cleaner struct {
	victim  uint32 // or none
	active  uint32 // the active segment when the victim was chosen
	recount bool   // pins have come or gone in bulk since then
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
}

// Recount has the cleaner choose its victim afresh, after many blobs were pinned.
func (p *Set) Recount() { p.cleaner.recount = true }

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
	if p.due && errors.Is(p.writeErr, disk.ErrFull) && p.squeeze(needs.Whole) {
		return true
	}
	c := &p.cleaner
	if c.recount || c.active != p.active {
		*c = cleaner{victim: p.chooseVictim(needs.Largest, c.recount), active: p.active}
	}
	switch g := p.segment(c.victim); {
	case g == nil:
		return false
	case needs.Damaged != 0 && !g.mended: // its parity is their last hope, and goes with it
		if g.mended = true; p.mendSegment(g) {
			g.copying, p.lost.Pins = true, p.lost.Pins|needs.Damaged // so that they are walked again, and pin what is theirs
		}
	case anyPinned(g.entries, ^Pins(0)):
		if needs.Busy || p.Backlog(1) {
			return false
		}
		p.evacuate(g, p.slice)
	case g.copying && !p.Flushed():
		return false
	default:
		p.discard(g)
		c.victim = p.chooseVictim(needs.Largest, false)
	}
	return true
}

// chooseVictim returns the emptiest segment, if it is quite empty or the files
// are over their budget. The budget has room for a second checkpoint even when
// there is none: most blobs die by themselves, and moving them first is waste.
func (p *Set) chooseVictim(largest int64, recount bool) (victim uint32) {
	var total, live int64
	emptiest := 0.9
	for _, g := range p.segments {
		if p.isPreserved(g) {
			continue
		}
		if recount || g.counted != len(g.entries) {
			g.count()
		}
		size := max(g.size, int64(p.slice)) // so that tiny files cannot pile up
		total, live = total+size, live+g.used
		if share := float64(g.used) / float64(size); share < emptiest && p.mayEmpty(g) {
			victim, emptiest = g.number, share
		}
	}
	if emptiest > 0 && total <= max(live+live/7, 2*min(largest, live))+int64(slackSlices*p.slice) {
		return none
	}
	return victim
}

func (p *Set) mayEmpty(g *segment) bool {
	return g.number != p.active && !g.copying && !g.unscanned && !p.isPreserved(g)
}

// squeeze makes room on a full disk, where a file's blobs cannot be copied before
// it is deleted. They wait in memory instead, so it takes only a file that no whole
// checkpoint needs. It reports whether there was one.
func (p *Set) squeeze(whole Pins) bool {
	var victim *segment
	emptiest := 0.75
	for _, g := range p.segments {
		g.count()
		if share := float64(g.used) / float64(max(g.size, 1)); share < emptiest && p.mayEmpty(g) && !anyPinned(g.entries, whole) {
			victim, emptiest = g, share
		}
	}
	if victim == nil || p.Backlog(slackSlices) {
		return false
	}
	if p.evacuate(victim, int(victim.size)); p.segment(victim.number) == victim {
		p.discard(victim)
	}
	return true
}

func (g *segment) count() {
	g.used, g.counted = 0, len(g.entries)
	for i := range g.entries {
		if e := &g.entries[i]; e.pins != 0 {
			g.used += int64(e.span() + rowSize)
		}
	}
}

// evacuate stages copies of about size bytes of the pinned blobs in a segment.
func (p *Set) evacuate(g *segment, size int) {
	var (
		hashes []checksum.Hash
		moving []*entry
	)
	for i := range g.entries {
		if e := &g.entries[i]; e.pins != 0 && size > 0 {
			hashes, moving, size = append(hashes, e.hash), append(moving, e), size-e.span()
		}
	}
	g.copying = true
	p.Read(hashes, func(i int, blob []byte) {
		old := p.find(hashes[i])
		pins := old.pins | moving[i].pins
		old.pins, moving[i].pins = 0, 0
		p.stage(hashes[i], moving[i].height(), blob, pins)
	})
	if p.segment(g.number) == g && slices.ContainsFunc(moving, func(e *entry) bool { return e.pins != 0 }) {
		p.rescan(g.number)
	}
}
