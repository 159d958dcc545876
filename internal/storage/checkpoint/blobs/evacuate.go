package blobs

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// A chore is a pinned blob with a piece in the victim. Those with one base are versions of one chunk, a family.
type chore struct {
	hash   checksum.Hash
	base   Place
	newest Place // zero for the base itself
	entry  int   // among the victim's, or -1 for a patch
}

// rebuilt is where a chunk's patch lay.
type rebuilt struct {
	hash checksum.Hash
	at   Place
}

// chores lists what must be moved to empty a segment, by family, and in a family the newest first.
func (p *Set) chores(g *segment) (chores []chore) {
	for i := range g.entries {
		if e := &g.entries[i]; e.pins.get() != 0 {
			chores = append(chores, chore{e.hash, piece{e, nil, g.number}.place(), 0, i})
		}
	}
	for _, hash := range p.patchesOn(g) {
		if c := p.follow(hash); c.complete() && c.head().pins.get() != 0 {
			chores = append(chores, chore{hash, c.base().place(), c.head().place(), -1})
		}
	}
	slices.SortStableFunc(chores, func(a, b chore) int { return cmp.Or(cmp.Compare(a.base, b.base), cmp.Compare(b.newest, a.newest)) })
	return chores
}

// patchesOn lists the chunks whose patch is needed, and is in a segment or above a piece that is.
// Nothing leads up a chain, so it looks at every patch.
func (p *Set) patchesOn(g *segment) (hashes []checksum.Hash) {
	var doomed hashSet
	for i := range g.entries {
		if e := &g.entries[i]; e.under.get() != 0 && p.current(e) {
			doomed.add(e.hash)
		}
	}
	for i := range g.patches {
		if q := &g.patches[i]; q.needed() && p.current(&q.entry) {
			doomed.add(q.hash)
			hashes = append(hashes, q.hash)
		}
	}
	// Nearly every patch is younger than the one below it, so the second pass seldom finds any.
	for known := 0; known < len(doomed.hashes); {
		known = len(doomed.hashes)
		for _, other := range p.segments {
			for i := range other.patches {
				if q := &other.patches[i]; doomed.has(&q.below) && q.needed() && !doomed.has(&q.hash) && p.current(&q.entry) {
					doomed.add(q.hash)
					hashes = append(hashes, q.hash)
				}
			}
		}
	}
	return hashes
}

// hashSet is quick to say no.
type hashSet struct {
	hashes map[checksum.Hash]bool
	filter *[1 << 14]uint64
}

func (s *hashSet) add(hash checksum.Hash) {
	if s.hashes == nil {
		s.hashes, s.filter = map[checksum.Hash]bool{}, new([1 << 14]uint64)
	}
	s.hashes[hash] = true
	s.filter[le.Uint16(hash[:])>>2] |= 1 << (hash[2] % 64)
}

func (s *hashSet) has(hash *checksum.Hash) bool {
	return s.filter[le.Uint16(hash[:])>>2]>>(hash[2]%64)&1 == 1 && s.hashes[*hash]
}

// evacuate does chores of about size bytes, and returns the rest. It stages the newest of a family
// whole, and the others as patches on that, so the chunk is in one piece once they are unpinned.
func (p *Set) evacuate(g *segment, chores []chore, size int) (rest []chore) {
	var hashes []checksum.Hash
	for i, c := range chores {
		if first := i == 0 || c.base != chores[i-1].base; first && size <= 0 {
			break
		} else if first {
			length, _ := p.Size(c.hash)
			size -= Span(length)
		}
		hashes = append(hashes, c.hash)
	}
	chores, rest = chores[:len(hashes)], chores[len(hashes):]
	blobs, entries := make([][]byte, len(chores)), g.entries
	g.copying = true
	p.Read(hashes, func(i int, blob []byte) { blobs[i] = slices.Clone(blob) })
	if p.segment(g.number) != g || len(g.entries) != len(entries) {
		return nil // the read has found damage, and the chores are out of date
	}
	whole, stuck := -1, false
	for i, c := range chores {
		old := p.lookUp(c.hash)
		if blobs[i] == nil || old.entry == nil {
			stuck, rest = stuck || c.entry >= 0, nil
			continue
		}
		s := p.supplant(old)
		if uint(c.entry) < uint(len(g.entries)) && g.entries[c.entry].hash == c.hash {
			e := &g.entries[c.entry] // it may be a second copy
			s.pins.add(e.pins.get())
			s.shape, e.pins = e.shape, twice{}
		}
		if !s.needed() {
			continue
		}
		if whole >= 0 && chores[whole].base == c.base && chores[whole].hash != c.hash {
			s.proposal = p.propose(&s.entry, blobs[i], []piece{p.lookUp(hashes[whole])}, blobs[whole])
		}
		if s.proposal == nil {
			whole = i // those that are older yet are more like this one
		}
		p.stage(s, blobs[i])
	}
	if stuck {
		p.rescan(g.number)
	}
	return rest
}

// supplant takes the pins of a piece, for a copy that is about to be staged.
func (p *Set) supplant(old piece) staged {
	s := staged{entry: *old.entry, stream: lasting}
	if old.patch != nil {
		p.rebuilt = append(p.rebuilt, rebuilt{old.hash, old.place()})
		p.left.add(old.pins.get(), old.span())
	}
	c := p.follow(old.hash)
	for _, q := range c.pieces() {
		if home := p.segment(q.segment); home != nil {
			home.copying = true // the old pieces look like garbage, but are all that a power cut would leave
		}
	}
	old.unpin(^Pins(0))
	return s
}

// left counts, for each pin, about how many bytes of old chains still have it as under, though their blobs
// have been moved. That matters only for a checkpoint that is kept for long.
type left [32]int64

func (l *left) add(pins Pins, bytes int) {
	for bit := range l {
		l[bit] += int64(pins>>bit&1) * int64(bytes)
	}
}

// take returns the pins that have more than a limit, and counts them afresh.
func (l *left) take(among Pins, limit int64) (pins Pins) {
	for bit, bytes := range l {
		if among>>bit&1 == 1 && uint64(bytes) > uint64(limit) {
			l[bit], pins = 0, pins|1<<bit
		}
	}
	return pins
}

// releaseLeft works out anew what lies under the pins that have left much behind, and reports whether any had.
func (p *Set) releaseLeft(largest int64) bool {
	if !p.Flushed() {
		return false
	}
	pins := p.left.take(^Pins(0), max(largest/4, int64(p.slice)))
	if pins == 0 {
		return false
	}
	for _, g := range p.segments {
		for e := range g.all {
			e.under.remove(pins)
		}
	}
	for _, g := range p.segments {
		p.trust(g.addUp() == g.sums)
		for i := range g.patches {
			if q := &g.patches[i]; q.pins.get()&pins != 0 {
				c := p.follow(q.hash)
				c.hold(q.pins.get(), 0)
			}
		}
	}
	p.Recount()
	return true
}
