package shelf

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	hurrySlices  = 16 // scrubbed in a tick after a hit, in place of one
	watchTicks   = 20 // in which every file's name, length and version are checked
	mostRescans  = 2  // of changed files in a tick, so that peers are still served
	mediumPasses = 8  // in which each segment is read once from the device, not the cache
	deviceTicks  = 4  // for each slice of a file that is not in the cache, unless in a hurry
	slackSlices  = 4 * segmentSlices
)

// upkeep is the work that never ends: scrubbing, and taking back space.
type upkeep struct {
	cursor  place // the next entry to scrub
	passes  uint32
	credit  int    // slices that may be scrubbed before the next tick, or else ticks to wait
	hurry   int    // segments to scrub before slowing down
	loading int    // ticks for which a Load, which checks the same pieces, goes first
	watched uint32 // the last segment whose file was looked at

	allowed  bool   // Keep has been called
	hoarding bool   // a fetch was given up, and no other has begun
	replan   bool   // marks have come or gone in bulk
	active   uint32 // the active segment when the victim was chosen
	victim   uint32 // the segment that is being emptied, if there is such a one
}

// next returns the first segment from this number on, going round at the end.
func (p *pieces) next(number uint32) *segment {
	i, _ := p.search(number)
	return p.segments[i%len(p.segments)]
}

func (s *Shelf) tickUpkeep() {
	u, p := &s.upkeep, &s.pieces
	n := len(p.segments)/watchTicks + 1
	if u.hurry > 0 {
		n *= 4
	}
	// What looked like garbage is searched, and so cut away, when nothing is more urgent.
	leisure := p.writeErr != nil || u.allowed && !slices.ContainsFunc(s.wanted, func(root sum.Hash) bool { return !s.holds(root) })
	for n, rescans := min(n, len(p.segments)), 0; n > 0 && rescans < mostRescans; n-- {
		g := p.next(u.watched + 1)
		if u.watched = g.number; !g.unchanged() || g.unscanned && leisure {
			// A file that has gone costs nothing to scan.
			if p.rescan(g.number); p.segment(g.number) != nil {
				rescans++
			}
		}
	}
	s.noteLosses()
	// Damage seldom comes alone.
	if p.damaged {
		p.damaged, u.hurry = false, len(p.segments)+1
		for _, g := range p.segments {
			g.vouched = false
		}
	}
	u.credit = min(max(u.credit, 1-deviceTicks), 0) + 1
	u.loading = max(min(u.loading, loadTicks), 1) - 1
	if u.hurry = min(u.hurry, len(p.segments)+1); u.hurry > 0 && !s.repair.inBulk() && u.loading == 0 {
		u.credit = hurrySlices
	}
}

// scrub checks a few slices of real bytes, and reports whether it may do more.
func (s *Shelf) scrub() bool {
	u, p := &s.upkeep, &s.pieces
	u.credit = min(u.credit, hurrySlices)
	for n := 0; n < hurrySlices/4 && u.credit > 0 && len(p.segments) > 0; n++ {
		u.credit--
		g := p.next(u.cursor.segment)
		if g.number < u.cursor.segment {
			u.passes++
		}
		if g.number != u.cursor.segment {
			u.cursor = place{segment: g.number}
		}
		if g.vouched && u.hurry > 0 {
			g.vouched, u.cursor, u.hurry = false, place{segment: g.number + 1}, u.hurry-1
			continue
		}
		medium := u.hurry == 0 && (g.number+u.passes)%mediumPasses == 0
		if cached, known := disk.Cached(g.file, g.size/2); u.hurry == 0 && known && !cached {
			u.credit -= deviceTicks - 1
		}
		end, suspects := p.verify(g, int(u.cursor.entry), s.slice, medium)
		if u.cursor.entry = uint32(end - len(suspects)); end >= len(g.entries) {
			u.cursor, u.hurry = place{segment: g.number + 1}, max(u.hurry, 1)-1
		}
		if len(suspects) > 0 {
			disk.Uncache(g.file, 0, g.size) // or a good copy there would hide rot on the device
			p.condemn(g.number, suspects)
			break
		}
	}
	return u.credit > 0 && len(p.segments) > 0
}

// vouch spares the scrubber's hurry the files in which only this checkpoint, which
// was just read, has a use. When all replicas restart, that is most of their reading.
func (s *Shelf) vouch(root sum.Hash) {
	if c := s.checkpoint(root); c != nil && c.whole() && s.counters.PiecesLost == 0 {
		for _, g := range s.pieces.segments {
			g.vouched = !slices.ContainsFunc(g.entries, func(e entry) bool { return e.marks != 0 && e.marks&c.mark == 0 })
		}
	}
}

// verify checks the pieces in about size bytes of a segment, and the index's
// account of them. It returns the first entry that it did not reach.
func (p *pieces) verify(g *segment, from, size int, medium bool) (end int, suspects []entry) {
	if from >= len(g.entries) {
		return from, nil
	}
	start := g.entries[from].offset
	for end = from + 1; end < len(g.entries) && g.entries[end].end() <= int64(start)+int64(size); {
		end++
	}
	data := p.bytes(g.number, start, g.entries[end-1].end(), medium)
	p.warm(g.entries[from:end])
	for i := from; i < end; i++ {
		if e := &g.entries[i]; e.framed(data, start) {
			p.adopt(g, i)
		} else {
			suspects = append(suspects, *e)
		}
	}
	return end, suspects
}

// clean takes back space: it moves a slice of the pieces in use out of the
// victim, or discards the victim once it has none. It reports whether it did either.
func (s *Shelf) clean() bool {
	u, p := &s.upkeep, &s.pieces
	if !s.mayClean() {
		return false
	}
	if p.due && errors.Is(p.writeErr, disk.ErrFull) && s.squeeze() {
		return true
	}
	if u.replan || u.active != p.active {
		u.replan, u.active, u.victim = false, p.active, s.chooseVictim(u.replan)
	}
	g := p.segment(u.victim)
	if g == nil {
		return false
	}
	if slices.ContainsFunc(g.entries, func(e entry) bool { return e.marks != 0 }) {
		// A refill or a load has better uses for the disk.
		return !p.backlog(s.slice) && !s.repair.inBulk() && u.loading == 0 && p.evacuate(g, s.slice)
	}
	if g.copying && len(p.staged) > 0 {
		return false
	}
	p.discard(g, s.slice)
	u.victim = s.chooseVictim(false)
	return true
}

// squeeze makes room on a full disk, where a file's pieces cannot be copied before
// it is deleted. They wait in memory instead, so it takes only a file that no whole
// checkpoint needs. It reports whether there was one.
func (s *Shelf) squeeze() bool {
	p, whole := &s.pieces, uint32(0)
	for _, c := range s.checkpoints {
		if c != nil && c.whole() {
			whole |= c.mark
		}
	}
	var victim *segment
	emptiest := 0.75
	for _, g := range p.segments {
		g.count()
		share := float64(g.used) / float64(max(g.size, 1))
		if share < emptiest && g.number != p.active && !g.copying && !g.unscanned &&
			!slices.ContainsFunc(g.entries, func(e entry) bool { return e.marks&whole != 0 }) {
			victim, emptiest = g, share
		}
	}
	if victim == nil || p.backlog(slackSlices*s.slice) {
		return false
	}
	if p.evacuate(victim, int(victim.size)); p.segment(victim.number) == victim {
		p.discard(victim, s.slice)
	}
	return true
}

// mayClean reports whether a piece without a mark is sure to be of no use. It is
// not while it might be under a node that has yet to be walked or fetched. But
// on a full disk such hopes give way, if something whole is safe.
func (s *Shelf) mayClean() bool {
	pressed := s.pieces.writeErr != nil && slices.ContainsFunc(s.roots(), s.holds)
	for _, c := range s.checkpoints {
		if c != nil && !c.explored && !(pressed && (s.saving(c) || len(c.todo) == 0)) {
			return false
		}
	}
	return s.upkeep.allowed && (pressed || !s.upkeep.hoarding)
}

// chooseVictim returns the emptiest segment, if it is quite empty or the files
// are over their budget. The budget has room for a second checkpoint even when
// there is none: most pieces die by themselves, and moving them first is waste.
func (s *Shelf) chooseVictim(recount bool) (victim uint32) {
	var total, live, largest int64
	emptiest := 0.9
	for _, g := range s.pieces.segments {
		if recount || g.counted != len(g.entries) {
			g.count()
		}
		size := max(g.size, int64(s.slice)) // so that tiny files cannot pile up
		total, live = total+size, live+g.used
		if share := float64(g.used) / float64(size); share < emptiest && g.number != s.pieces.active && !g.copying && !g.unscanned {
			victim, emptiest = g.number, share
		}
	}
	for _, c := range s.checkpoints {
		if c != nil {
			largest = max(largest, min(c.surviving, live))
		}
	}
	if emptiest > 0 && total <= max(live+live/7, 2*largest)+int64(slackSlices*s.slice) {
		return staging
	}
	return victim
}

func (g *segment) count() {
	g.used, g.counted = 0, len(g.entries)
	for i := range g.entries {
		if e := &g.entries[i]; e.marks != 0 {
			g.used += int64(e.span() + rowSize)
		}
	}
}

// evacuate stages copies of about size bytes of the marked pieces in a segment.
func (p *pieces) evacuate(g *segment, size int) bool {
	var (
		hashes []sum.Hash
		moving []*entry
	)
	for i := range g.entries {
		if e := &g.entries[i]; e.marks != 0 && size > 0 {
			hashes, moving, size = append(hashes, e.hash), append(moving, e), size-e.span()
		}
	}
	g.copying = true
	p.read(hashes, func(i int, piece []byte) {
		old := p.find(hashes[i])
		marks := old.marks | moving[i].marks
		old.marks, moving[i].marks = 0, 0
		p.stage(hashes[i], moving[i].height(), piece).marks = marks
	})
	if p.segment(g.number) == g && slices.ContainsFunc(moving, func(e *entry) bool { return e.marks != 0 }) {
		p.rescan(g.number)
	}
	return true
}
