package blobs

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

var errUnsound = corrupt.MemoryError("the account of the checkpoints' files is corrupt")

// Sound checks the memory whose damage no read would show. A staged blob that is
// forgotten looks to its checkpoint like one that was written, and a segment that is out of order hides others from a search.
// One that drops out of the list hides its patches, and the cleaner would take what they rest on.
func (p *Set) Sound() bool {
	last := uint32(none)
	for _, g := range p.segments {
		if g.number <= last {
			return false
		}
		last = g.number
	}
	end := int64(0)
	if n := len(p.staged); n > 0 {
		end = p.staged[n-1].end()
	}
	return p.listed == p.sumOfNumbers() && end == int64(len(p.buffer)) && p.checksum == checksum.OfNumbers(uint64(p.slice))
}

func (p *Set) sumOfNumbers() (sum uint64) {
	for _, g := range p.segments {
		sum += uint64(g.number)
	}
	return sum
}

func weight(hash *checksum.Hash) uint64 { return le.Uint64(hash[:]) + le.Uint64(hash[8:]) }

func (q *patch) weight() uint64 { return weight(&q.hash) + weight(&q.below) }

// sums are those of the hashes in a segment's two lists.
type sums struct{ entries, patches uint64 }

func (g *segment) sumOfPatches() (sum uint64) {
	for i := range g.patches {
		sum += g.patches[i].weight()
	}
	return sum
}

func (g *segment) addUp() sums {
	s := sums{patches: g.sumOfPatches()}
	for i := range g.entries {
		s.entries += weight(&g.entries[i].hash)
	}
	return s
}

// trust stops the Set unless something is so, and reports whether it goes on.
func (p *Set) trust(so bool) bool {
	if !so {
		p.readErr = cmp.Or(p.readErr, errUnsound)
	}
	return p.readErr == nil
}

// mayDiscard checks the lists by which a segment seems empty: its own, and those of the patches that could rest on it.
func (p *Set) mayDiscard(g *segment) bool {
	if g.serves(^Pins(0)) {
		for _, other := range p.segments {
			p.trust(other.sumOfPatches() == other.sums.patches)
		}
	}
	return p.trust(g.addUp() == g.sums)
}

// current is [Set.indexed] for a piece that is needed, and whose blob the index must therefore know.
func (p *Set) current(e *entry) bool {
	found := p.lookUp(e.hash).entry
	return p.trust(found != nil) && found == e
}
