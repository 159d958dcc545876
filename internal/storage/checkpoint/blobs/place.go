package blobs

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Place is where a blob's first piece lies, so that a [Reader] finds it without any table: the number of its
// file in 32 bits, its offset in 26, and in 6 a hint of its length. Zero is nowhere. A place is
// never trusted, since whatever is read there must have the blob's hash.
type Place uint64

const (
	hintUnit = 128
	maxHint  = 1<<6 - 1
)

func (q piece) place() Place {
	span := q.span()
	if q.patch != nil {
		span = q.patch.header().span()
	}
	return Place(q.segment)<<32 | Place(q.offset%maxSegment)<<6 | Place(min((span+hintUnit-1)/hintUnit, maxHint))
}

func (at Place) file() uint32  { return uint32(at >> 32) }
func (at Place) offset() int64 { return int64(uint32(at) >> 6) }

// span is at least the piece's length, unless that is too long for the hint.
func (at Place) span() int { return int(at&maxHint) * hintUnit }

// Place returns where a blob lies, or zero if it is absent or only staged.
func (p *Set) Place(hash checksum.Hash) Place {
	if c := p.follow(hash); c.complete() && !c.touches(none) {
		return c.head().place()
	}
	return 0
}

// Move says that a copy of what lay at one place lies at another.
type Move struct{ From, To Place }

// release tells the owner, if it cares, that a segment is about to go.
func (p *Set) release(g *segment, needs Needs) {
	if needs.Release == nil {
		p.rebuilt = nil
		return
	}
	var moves []Move
	p.prefetchEntries(g.entries)
	for i := range g.entries {
		e := &g.entries[i]
		if to := p.Place(e.hash); e.height() == 0 && to != 0 && to.file() != g.number {
			moves = append(moves, Move{piece{e, nil, g.number}.place(), to})
		}
	}
	// A chain that was rebuilt for another victim may have a piece here too.
	p.rebuilt = slices.DeleteFunc(p.rebuilt, func(old rebuilt) bool {
		to := p.Place(old.hash)
		if to != 0 {
			moves = append(moves, Move{old.at, to})
		}
		return to != 0 || !p.Has(old.hash)
	})
	needs.Release(g.number, moves)
}

// Extent is a file, and where its last frame ends.
type Extent struct{ File, End uint32 }

// Extents lists the files that have frames.
func (p *Set) Extents() (extents []Extent) {
	for _, g := range p.segments {
		if n := len(g.entries); n > 0 {
			extents = append(extents, Extent{g.number, uint32(g.entries[n-1].end())})
		}
	}
	return extents
}
