package blobs

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	hurrySlices  = 16 // scrubbed in a tick after damage was seen, in place of one
	patrolTicks  = 20 // in which every file's name, length and version are checked
	maxPatrolled = 32 // files in a tick, so that takes longer beyond 10 GB of them
	maxRescans   = 2  // of changed files in a tick, so that peers are still served
	devicePasses = 2  // in which each segment is read once from the device, not the cache
	sliceTicks   = 4  // for each slice of a real file, unless in a hurry
)

// scrubber is safe to forget: any value of it is a place to go on from.
type scrubber struct {
	cursor    place // the next entry to scrub
	passes    uint32
	samples   uint64
	credit    int    // slices that may be scrubbed before the next tick, or else ticks to wait
	alarmed   bool   // something was wrong since the last tick
	hurry     int    // segments to scrub before slowing down
	patrolled uint32 // the last segment whose file was looked at
}

// Tick marks the passing of 25 ms. With leisure nothing is waiting to be fetched,
// and while busy a refill or a load has a better use for the disk.
func (p *Set) Tick(leisure, busy bool) {
	p.due = true
	p.retryUnread()
	p.patrol(leisure || p.writeErr != nil)
	u := &p.scrubber
	// Damage seldom comes alone.
	if u.alarmed {
		u.alarmed, u.hurry = false, len(p.segments)+1
		for _, g := range p.segments {
			g.justRead = false
		}
	}
	u.credit = min(max(u.credit, 1-sliceTicks), 0) + 1
	if u.hurry = min(u.hurry, len(p.segments)+1); u.hurry > 0 && !busy {
		u.credit = hurrySlices
	}
}

// patrol rescans those of the next few files that a stranger has changed. At leisure
// it also searches, and so cuts away, what looked like garbage to Open.
func (p *Set) patrol(leisure bool) {
	u := &p.scrubber
	n := min(len(p.segments)/patrolTicks+1, maxPatrolled)
	if u.hurry > 0 {
		n *= 4
	}
	for n, rescans := min(n, len(p.segments)), 0; n > 0 && rescans < maxRescans; n-- {
		g := p.next(u.patrolled + 1)
		if u.patrolled = g.number; !g.unchanged() || g.unscanned && leisure {
			// A file that has gone costs nothing to scan.
			if p.rescan(g.number); p.segment(g.number) != nil {
				rescans++
			}
		}
	}
}

// PatrolAll rescans every file that a stranger has changed or removed.
func (p *Set) PatrolAll() {
	for _, g := range slices.Clone(p.segments) {
		if !g.unchanged() {
			p.rescan(g.number)
		}
	}
}

// next returns the first segment from this number on, going round at the end.
func (p *Set) next(number uint32) *segment {
	i, _ := p.search(number)
	return p.segments[i%len(p.segments)]
}

// Scrub checks a few slices of real bytes, and reports whether it may do more before the next tick.
func (p *Set) Scrub() (more bool) {
	u := &p.scrubber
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
		if g.justRead && u.hurry > 0 {
			g.justRead = false
			u.leave(g)
			continue
		}
		fromDevice := u.hurry == 0 && (g.number+u.passes)%devicePasses == 0
		if _, real := disk.Cached(g.file, 0); u.hurry == 0 && real {
			u.credit -= sliceTicks - 1
		}
		end, suspects := p.verify(g, int(min(uint(u.cursor.entry), uint(len(g.entries)))), fromDevice)
		if u.cursor.entry = uint32(end - len(suspects)); end >= len(g.entries) {
			u.leave(g)
		}
		if len(suspects) > 0 {
			disk.Uncache(g.file, 0, g.size) // or a good copy there would hide corruption on the device
			p.condemn(g.number, suspects)
			break
		}
		if u.hurry == 0 {
			p.sample(g)
		}
	}
	return u.credit > 0 && len(p.segments) > 0
}

func (u *scrubber) leave(g *segment) {
	u.cursor, u.hurry = place{segment: g.number + 1}, max(u.hurry, 1)-1
}

// verify checks the blobs in about a slice of a segment, and the index's
// account of them. It returns the first entry that it did not reach.
func (p *Set) verify(g *segment, from int, fromDevice bool) (end int, suspects []entry) {
	if from >= len(g.entries) {
		return from, nil
	}
	start := g.entries[from].offset
	for end = from + 1; end < len(g.entries) && g.entries[end].end() <= int64(start)+int64(p.slice); {
		end++
	}
	data := g.bytes(&p.scratch, start, g.entries[end-1].end(), fromDevice)
	p.prefetchEntries(g.entries[from:end])
	for i := from; i < end; i++ {
		e := &g.entries[i]
		if !g.intact(&p.key, e, data, start) {
			suspects = append(suspects, *e)
			continue
		}
		if p.adopt(g, i); e.height() == packHeight {
			for j, to := g.packed(e); j < to; j++ {
				p.adoptPatch(g, j, false)
			}
		}
	}
	return end, suspects
}

// sample rebuilds a chunk from a patch in a segment, another each time. Sound packs do not show that
// their patches are right, and a read gives up one that is not.
func (p *Set) sample(g *segment) {
	u := &p.scrubber
	if u.samples++; len(g.patches) > 0 {
		q := &g.patches[checksum.OfNumbers(u.samples)%uint64(len(g.patches))]
		p.Read([]checksum.Hash{q.hash}, func(int, []byte) {})
	}
}

// JustRead says that every blob with this pin has just been read. A scrubber that
// is in a hurry then passes over the files in which nothing else is pinned. When
// all replicas restart, that is most of their reading.
func (p *Set) JustRead(pin Pins) {
	for _, g := range p.segments {
		g.justRead = true
		for e := range g.all {
			g.justRead = g.justRead && (!e.needed() || e.users()&pin != 0)
		}
	}
}
