package merkle

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// befores keeps chunks as the last Cut left them, so that only their changes need be saved. A chunk that
// is first changed by a split or a merge is left out, since no patch changes a range.
//
// Most chunks change once between two cuts. That change is kept too, so a Cut copies only the others.
//
// Invariant: none is needed. Whoever uses a copy checks its hash.
type befores struct {
	// room is the most bytes of chunks that it may keep, and size is how many it has.
	room, size int
	memory     pieces
	// firsts has each chunk's first change, but for its hash. once has the slots that have had no other.
	firsts []Change
	once   bitmap
}

// maxBefores bounds room, whatever becomes of that.
const maxBefores = 256 << 20

// keepBefore is called before the bytes [from, to) of a chunk are replaced.
func (s *Store) keepBefore(c *chunk, from, to int, with []byte) {
	b, size := &s.changed.befores, len(c.data)+len(with)
	if c.changed || s.changed.slots.has(c.slot) || size > min(b.room, maxBefores)-max(b.size, 0) {
		b.outdate(c.slot)
		return
	}
	before := b.memory.copyOf(c.data, b.room)
	b.firsts = append(b.firsts, Change{
		Leaf: Leaf{Number: c.slot}, BeforeHash: s.tree.leaf(c.slot), Before: before,
		parts: [...][]byte{before[:from], b.memory.copyOf(with, b.room), before[to:]},
	})
	b.once.set(c.slot)
	b.size = max(b.size, 0) + size
}

// outdate notes a change that is not kept.
func (b *befores) outdate(slot uint32) {
	if b.once.has(slot) {
		b.once.clear(slot)
	}
}

// takeBack keeps the copies that were handed over to some changes, in place of any later ones of their slots.
func (b *befores) takeBack(c *Changes) {
	b.firsts = slices.DeleteFunc(b.firsts, func(later Change) bool {
		_, replaced := SearchLeaves(c.Slots, later.Number)
		return replaced
	})
	for _, change := range c.Chunks {
		if b.outdate(change.Number); change.Before != nil {
			b.firsts = append(b.firsts, Change{Leaf: change.Leaf, BeforeHash: change.BeforeHash, Before: b.memory.copyOf(change.Before, b.room)})
			b.size += len(change.Before)
		}
	}
}

// handOver gives a cut its chunks, if they fit in maxBytes. The ranks are those of the changed slots.
func (s *Store) handOver(cut *Changes, ranks []uint32, maxBytes int) {
	b, total := &s.changed.befores, 0
	for _, leaf := range cut.Slots {
		total += int(s.blocks[leaf.Number].size)
	}
	if total > maxBytes {
		return
	}
	chunks := make([]Change, len(cut.Slots))
	for i := range b.firsts {
		if first, slots := &b.firsts[i], &s.changed.slots; slots.has(first.Number) {
			chunks[slots.rank(first.Number, ranks)] = *first
		}
	}
	for i, leaf := range cut.Slots {
		c := &chunks[i]
		if c.Leaf = leaf; c.Before == nil || !b.once.has(leaf.Number) {
			c.parts = [3][]byte{b.memory.copyOf(s.bytesOf(leaf.Number), maxBytes)}
		}
	}
	cut.Chunks = slices.DeleteFunc(chunks, func(c Change) bool { return c.Hash == checksum.Hash{} })
}

// next returns what keeps the copies after a cut, which has taken the memory.
func (b *befores) next(room int) befores {
	clear(b.firsts)
	clear(b.once.words)
	return befores{room: room, firsts: b.firsts[:0], once: b.once}
}

// byHash returns the copies.
func (b *befores) byHash() (copies map[checksum.Hash][]byte) {
	copies = make(map[checksum.Hash][]byte, len(b.firsts))
	for _, first := range b.firsts {
		copies[first.BeforeHash] = first.Before
	}
	return copies
}

// pieces is memory for copies of chunks. Only the last piece has room.
type pieces [][]byte

const pieceSize = 1 << 20

// sparePieces saves the collector 40 MB a second under full load.
var sparePieces = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// copyOf is told how many bytes there may be in all. A few take no spare piece, so the simulator's runs share none.
func (p *pieces) copyOf(data []byte, most int) []byte {
	if most < pieceSize || len(data) > pieceSize/16 {
		return slices.Clone(data)
	}
	if n := len(*p); n == 0 || len((*p)[n-1])+len(data) > pieceSize {
		*p = append(*p, sparePieces.Get().(*[pieceSize]byte)[:0])
	}
	last := &(*p)[len(*p)-1]
	*last = append(*last, data...)
	return slices.Clip((*last)[len(*last)-len(data):])
}

// ReleaseChunks lets later cuts use the memory of the chunks, of which no slice may be in use.
func (c *Changes) ReleaseChunks() {
	for _, piece := range c.memory {
		sparePieces.Put((*[pieceSize]byte)(piece[:pieceSize]))
	}
	c.Chunks, c.memory = nil, nil
}
