package blobs

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Abreast is how many blobs are worth prefetching at once. Few of them have long chains.
const Abreast = 64

// Prefetch makes it quicker to look up so many blobs next. Each piece of a chain costs two cache misses,
// one after the other. So it takes many chains a piece at a time, and their misses overlap.
func (p *Set) Prefetch(count int, hash func(i int) checksum.Hash) {
	var room [Abreast]checksum.Hash
	for from := 0; from < count; from += Abreast {
		hashes := room[:min(Abreast, count-from)]
		for i := range hashes {
			hashes[i] = hash(from + i)
		}
		for depth := 0; depth <= maxDepth && len(hashes) > 1; depth++ {
			hashes = p.prefetchPieces(hashes)
		}
	}
}

// prefetchPieces replaces some hashes by those of the pieces below them.
func (p *Set) prefetchPieces(hashes []checksum.Hash) (below []checksum.Hash) {
	p.index.prefetch(len(hashes), func(i int) checksum.Hash { return hashes[i] })
	patches := make([]*patch, 0, Abreast)
	for _, hash := range hashes {
		at, _ := p.index.get(hash)
		switch g, i := p.segment(at.segment), int(at.entry&^inPatches); {
		case g == nil:
		case uint(at.entry) < uint(len(g.entries)):
			merkle.Prefetch(g.entries[i : i+1])
		case at.entry&inPatches != 0 && i < len(g.patches):
			merkle.Prefetch(g.patches[i : i+1])
			patches = append(patches, &g.patches[i])
		}
	}
	for i, q := range patches {
		hashes[i] = q.below
	}
	return hashes[:len(patches)]
}

// prefetchRows is called for the i-th of so many hashes, before its row of the index is used.
func (p *Set) prefetchRows(i, count int, hash func(i int) checksum.Hash) {
	if i%Abreast == 0 {
		p.index.prefetch(min(Abreast, count-i), func(j int) checksum.Hash { return hash(i + j) })
	}
}
