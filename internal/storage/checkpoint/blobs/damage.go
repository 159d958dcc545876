package blobs

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Loss counts pinned blobs that were found corrupt or gone, and has the pins of them all.
type Loss struct {
	Count int
	Pins  Pins
}

// TakeLoss returns what has been lost since the last call. Any call that reads may add to it.
func (p *Set) TakeLoss() (loss Loss) {
	loss, p.lost = p.lost, Loss{}
	return loss
}

// condemn handles a segment's entries that failed a check. If only those blobs' bytes are wrong, it
// removes just those entries. Otherwise it scans the whole segment again. Corruption usually touches a
// little of many files, and scanning them all takes longer than fetching the whole checkpoint.
func (p *Set) condemn(number uint32, suspects []entry) {
	if g := p.segment(number); g != nil && p.onlyCorrupt(g, suspects) {
		p.strike(g, suspects)
	} else {
		p.rescan(number)
	}
}

// onlyCorrupt reports whether a few entries are as the file's table has them, and bad on the device too.
func (p *Set) onlyCorrupt(g *segment, suspects []entry) bool {
	const maxStruck = 64
	if len(suspects) > maxStruck || g.number == p.active || !g.unchanged() || !g.matchesTable(&p.key) {
		return false
	}
	for _, e := range suspects {
		// It may have been the cache that was wrong, and this may be the last copy.
		disk.Uncache(g.file, int64(e.offset), int64(e.span()))
		if data := g.bytes(&p.scratch, e.offset, e.end(), false); len(data) < e.span() || e.framed(&p.key, data, e.offset) {
			return false
		}
	}
	return true
}

// strike takes entries out of a segment and out of its table.
func (p *Set) strike(g *segment, corrupt []entry) {
	var struck []entry
	old := g.entries
	g.entries, g.mended, p.scrubber.alarmed = make([]entry, 0, len(old)), false, true
	p.prefetchEntries(old)
	for i, e := range old {
		at, _ := p.index.get(e.hash)
		indexed := at == place{g.number, uint32(i)}
		if slices.ContainsFunc(corrupt, func(bad entry) bool { return bad.offset == e.offset }) {
			if struck = append(struck, e); indexed {
				p.index.remove(e.hash)
			}
			continue
		}
		if indexed {
			p.index.set(e.hash, place{g.number, uint32(len(g.entries))})
		}
		g.entries = append(g.entries, e)
	}
	for _, e := range struck {
		p.passPins(e)
	}
	if g.size -= int64(len(old))*rowSize + endSize; g.file.Truncate(g.size) == nil {
		g.writeTable(&p.key)
	}
}

// rescan believes only the real bytes of the file that now has a segment's name.
// A number that is no segment's stands for what is staged.
func (p *Set) rescan(number uint32) {
	i, ok := p.search(number)
	if !ok {
		p.scrubber.alarmed = true
		p.restage(p.staged)
		return
	}
	old := p.segments[i]
	p.scrubber.alarmed = p.scrubber.alarmed || !old.unscanned
	p.forget(old)
	file, err := p.dir.Open(segmentName(number))
	if err == nil {
		g := &segment{number: number, file: file, copying: old.copying}
		err = g.scan(&p.key, &p.scratch)
		p.segments = slices.Insert(p.segments, i, g)
		for j := range g.entries {
			p.adopt(g, j)
		}
	}
	p.readErr = cmp.Or(p.readErr, unlessMissing(err))
	for _, e := range old.entries {
		p.passPins(e)
	}
}

// passPins gives the pins of an entry that is no more to whichever now stands
// for its blob, or records the loss.
func (p *Set) passPins(e entry) {
	if _, found := p.Pin(e.hash, e.pins); !found && e.pins != 0 {
		p.lost = Loss{p.lost.Count + 1, p.lost.Pins | e.pins}
	}
}

// adopt indexes an entry that was just verified, unless its blob has another.
func (p *Set) adopt(g *segment, i int) {
	if hash := g.entries[i].hash; !p.Has(hash) {
		p.index.set(hash, place{g.number, uint32(i)})
	}
}
