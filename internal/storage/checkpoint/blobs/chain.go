package blobs

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A blob is a chain of pieces: some patches, each on the next, and last a whole blob, the base. A patch
// names the chunk below it by hash, so any copy of that will do, wherever it lies and whenever it comes.
//
// Invariant: none is kept. A chain is followed at each use, and a blob whose chain is broken, or does not
// end, is not here. A piece has the pins of those above it as under, so that its loss is theirs.
// Restored: each walk of a checkpoint sets those again.
const (
	// maxDepth is the most patches that are put on a base.
	maxDepth = 4
	// maxChain is more, since a chunk that was lost can come back deeper than it was.
	maxChain = 2 * maxDepth
)

// patch is what memory holds of one. The entry is that of the chunk that it makes, but with its own offset.
type patch struct {
	entry
	below  checksum.Hash
	length uint32
	memo
}

// memo is the edit of a patch that this Set has made, by which a later one can take its place.
type memo struct {
	edit  merkle.Edit
	check uint64
}

func newMemo(hash, below checksum.Hash, edit merkle.Edit) memo {
	return memo{edit, checksum.OfNumbers(le.Uint64(hash[:]), le.Uint64(below[:]), edit.Dropped, edit.Fresh)}
}

func (q *patch) knownEdit() (merkle.Edit, bool) {
	return q.edit, q.memo == newMemo(q.hash, q.below, q.edit)
}

func newPatch(h header, offset uint32) patch {
	return patch{entry: entry{hash: h.hash, offset: offset, shape: shapeOf(0, int(h.size))}, below: h.below, length: h.length}
}

func (q *patch) header() header { return header{q.hash, q.below, uint32(q.size()), q.length} }

// bodyIn returns the body, if the patch's header is in data, which begins at this offset of the file.
func (q *patch) bodyIn(data []byte, offset uint32) []byte {
	if q.offset < offset || uint(q.offset-offset) > uint(len(data)) {
		return nil
	}
	if h, _, body := firstPatch(data[q.offset-offset:]); h == q.header() {
		return body
	}
	return nil
}

// piece is what the index leads to. It is good until the next stage, flush or read.
type piece struct {
	*entry
	patch   *patch // nil if it is whole
	segment uint32
}

// lookUp returns a blob's first piece, whatever lies below. Its entry is nil if there is none.
func (p *Set) lookUp(hash checksum.Hash) (found piece) {
	at, ok := p.index.get(hash)
	if !ok {
		return piece{}
	}
	switch g, i := p.segment(at.segment), int(at.entry&^inPatches); {
	case g == nil && uint(at.entry) < uint(len(p.staged)):
		found.entry = &p.staged[i].entry
	case g != nil && uint(at.entry) < uint(len(g.entries)):
		found = piece{&g.entries[i], nil, g.number}
	case g != nil && at.entry&inPatches != 0 && i < len(g.patches):
		found = piece{&g.patches[i].entry, &g.patches[i], g.number}
	}
	if found.entry == nil || found.hash != hash {
		return piece{}
	}
	return found
}

// indexed reports whether the index leads to this entry, and not to another copy.
func (p *Set) indexed(e *entry) bool { return p.lookUp(e.hash).entry == e }

type chain struct {
	room   [maxChain + 1]piece
	length int
}

// follow returns as much of a blob's chain as there is.
func (p *Set) follow(hash checksum.Hash) (c chain) {
	for next := p.lookUp(hash); next.entry != nil && c.length < len(c.room); next = p.lookUp(next.patch.below) {
		if c.room[c.length], c.length = next, c.length+1; next.patch == nil {
			break
		}
	}
	return c
}

func (c *chain) pieces() []piece { return c.room[:c.length] }
func (c *chain) complete() bool  { return c.length > 0 && c.base().patch == nil }
func (c *chain) head() piece     { return c.room[0] }
func (c *chain) base() piece     { return c.room[c.length-1] }

func (c *chain) touches(segment uint32) bool {
	return slices.ContainsFunc(c.pieces(), func(q piece) bool { return q.segment == segment })
}

// hold adds pins to a chain. What is left of a broken one stays too, since the rest may come back.
func (c *chain) hold(pins, under Pins) {
	for i, q := range c.pieces() {
		if i == 0 {
			q.pins.add(pins)
			q.under.add(under)
		} else {
			q.under.add(pins | under)
		}
	}
}

// adoptPatch indexes a patch unless its chunk has another piece. It does take the place of a patch that
// makes nothing, and if it is newer, of any patch, provided that its own chain is complete. It reports
// whether it did.
func (p *Set) adoptPatch(g *segment, i int, newer bool) bool {
	q := &g.patches[i]
	old := p.lookUp(q.hash)
	if old.entry != nil {
		if old.patch == nil || old.patch == q || !newer && p.Has(q.hash) {
			return false
		}
		below := p.follow(q.below)
		if !below.complete() || below.length > maxChain || slices.Contains(below.pieces(), old) {
			return false
		}
	}
	p.index.set(q.hash, place{g.number, uint32(i) | inPatches})
	p.inherit(old)
	return true
}

// inherit gives the pins of a piece, if there was one, to the piece that the index now has in its place.
func (p *Set) inherit(old piece) {
	if old.entry != nil && old.needed() {
		c := p.follow(old.hash)
		c.hold(old.pins.get(), old.under.get())
	}
}

// adoptPatches is adoptPatch for all the patches of some segments, and reports whether it took any.
func (p *Set) adoptPatches(newer bool, segments ...*segment) (took bool) {
	const abreast = 64
	for _, g := range segments {
		for i := range g.patches {
			if i%abreast == 0 {
				p.Prefetch(min(abreast, len(g.patches)-i), func(j int) checksum.Hash { return g.patches[i+j].hash })
			}
			took = p.adoptPatch(g, i, newer) || took
		}
	}
	return took
}

// delist takes patches out of a segment's list and out of the index, and returns those that were in use.
// Their bytes stay.
func (p *Set) delist(g *segment, goes func(q *patch, indexed bool) bool) (inUse []entry) {
	var kept []patch
	for i := range g.patches {
		p.prefetchRows(i, len(g.patches), func(j int) checksum.Hash { return g.patches[j].hash })
		q := &g.patches[i]
		indexed := p.indexed(&q.entry)
		if !goes(q, indexed) {
			if kept = append(kept, *q); indexed {
				p.index.set(q.hash, place{g.number, uint32(len(kept)-1) | inPatches})
			}
		} else if g.sums.patches -= q.weight(); indexed {
			if p.index.remove(q.hash); q.needed() {
				inUse = append(inUse, q.entry)
			}
		}
	}
	g.patches, g.counted = slices.Clone(kept), 0
	return inUse
}
