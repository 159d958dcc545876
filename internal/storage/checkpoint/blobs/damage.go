package blobs

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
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
	const maxStruck = 64
	if g := p.segment(number); g != nil && !p.isActive(g) && len(suspects) <= maxStruck {
		if table, ok := g.matchesTable(&p.key); ok && p.onlyCorrupt(g, suspects) {
			p.strike(g, suspects)
			g.replaceTable(&p.key, table)
			return
		}
	}
	p.rescan(number)
}

// onlyCorrupt reports whether some entries, which are as the file's table has them, are bad on the device too.
func (p *Set) onlyCorrupt(g *segment, suspects []entry) bool {
	for _, e := range suspects {
		// It may have been the cache that was wrong, and this may be the last copy.
		disk.Uncache(g.file, int64(e.offset), int64(e.span()))
		if data := g.bytes(&p.scratch, e.offset, e.end(), false); len(data) < e.span() || e.framed(&p.key, data, e.offset) {
			return false
		}
	}
	return true
}

// strike takes entries out of a segment, with the patches in them.
func (p *Set) strike(g *segment, corrupt []entry) {
	var struck []entry
	old := g.entries
	g.entries, g.mended, g.tried, p.scrubber.alarmed = make([]entry, 0, len(old)), false, false, true
	p.prefetchEntries(old)
	for i, e := range old {
		at, _ := p.index.get(e.hash)
		indexed := at == place{g.number, uint32(i)}
		if slices.ContainsFunc(corrupt, func(bad entry) bool { return bad.offset == e.offset }) {
			g.sums.entries -= weight(&e.hash)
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
	struck = append(struck, p.delist(g, func(q *patch, _ bool) bool { return g.packOf(q) == nil })...)
	for _, e := range struck {
		p.passPins(e)
	}
}

// disown gives up a patch that is as it was written, and yet does not make its chunk.
func (p *Set) disown(hash checksum.Hash) {
	wrong := p.lookUp(hash)
	g := p.segment(wrong.segment)
	if g == nil || wrong.patch == nil {
		return
	}
	table, listed := g.matchesTable(&p.key)
	for _, e := range p.delist(g, func(q *patch, _ bool) bool { return q == wrong.patch }) {
		p.passPins(e)
	}
	if p.wrongPatches++; listed {
		g.replaceTable(&p.key, table)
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
	p.trust(old.addUp() == old.sums) // its pins are passed on by hash
	p.scrubber.alarmed = p.scrubber.alarmed || !old.unscanned
	p.forget(old)
	file, err := p.dir.Open(segmentName(number))
	if err == nil {
		g := &segment{number: number, file: file, copying: old.copying}
		err = g.scan(&p.key, &p.scratch)
		p.insert(i, g)
		for j := range g.entries {
			p.adopt(g, j)
		}
		p.adoptPatches(false, g)
	}
	p.readErr = cmp.Or(p.readErr, unlessMissing(err))
	for e := range old.all {
		p.passPins(*e)
	}
}

// passPins gives the pins of an entry that is no more to whichever now stands
// for its blob, or records the loss.
func (p *Set) passPins(e entry) {
	if !e.needed() {
		return
	}
	c := p.follow(e.hash)
	if c.hold(e.pins.get(), e.under.get()); !c.complete() {
		p.lost = Loss{p.lost.Count + 1, p.lost.Pins | e.users()}
	}
}

// adopt indexes an entry that was just verified, unless its blob has another.
func (p *Set) adopt(g *segment, i int) {
	if hash := g.entries[i].hash; !p.Has(hash) {
		broken := p.lookUp(hash)
		p.index.set(hash, place{g.number, uint32(i)})
		p.inherit(broken)
	}
}
