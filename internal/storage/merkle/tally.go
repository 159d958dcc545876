package merkle

import (
	"bytes"
	"slices"
)

// A tally is the number of records under an entry of the index, plus uncounted for each chunk there whose
// records are not known. A chunk is uncounted from a load until it is scrubbed, rewritten or tallied.
//
// Invariant: a chunk's tally is right or uncounted, an inner entry's is the sum of its page's, and
// a page's seal is the sum of its tallies, each times a weight that follows from its entry.
// Restored: a change adds to a tally and to the seal, so it never hides their disagreement, and nothing is
// derived from a page unless they agree. Scrub checks all three. A failure fails the store, and a load makes a new index.
type tally uint64

const uncounted tally = 1 << 32

// blankTally adds nothing to a seal. It is not zero, so that memory which is zeroed does not agree with its seal.
const blankTally = ^tally(0)

const wrongTally = "the index has a wrong count"

// Count returns the number of keys in [from, to), from two chunks and the index. An empty to means no upper bound.
// It may be unable to until a scrub or a [Store.Tally] has passed, which differs between replicas. So no write may depend on it.
func (s *Store) Count(from, to []byte) (keys int64, known bool) {
	if s.err != nil || s.Incomplete() {
		return 0, false
	}
	if !below(from, to) {
		return 0, true
	}
	defer s.catch()
	var between tally
	if start := s.rank(from); len(to) > 0 {
		between = s.rank(to) - start
	} else {
		between = s.index.root.total() - start
	}
	// The first chunk's keys below the range have been subtracted, even if that chunk is uncounted.
	return int64(between), between < uncounted/2
}

// Tally counts the chunks of [from, to) that are uncounted, for as long as proceed allows. What it has counted stays so,
// and the next call goes on from there. Its charges differ between replicas too.
func (s *Store) Tally(from, to []byte, proceed func() bool) {
	if s.err != nil || s.Incomplete() {
		return
	}
	defer s.catch()
	for key, read := bytes.Clone(from), 0; below(key, to) && proceed() && s.err == nil; {
		s.Charge(1)
		p, i, next := s.index.around(key)
		switch ahead := slices.Index(p.tallies[i:], uncounted); {
		case ahead == 0:
			s.readAhead(key, to, read)
			c := s.find(key, new(chunk))
			s.recount(*c)
			again := s.prove(c.slot) // a second run of the read would believe the tally, so it is made twice
			path := s.index.pathTo(c.low, c.slot)
			check(path.tally() == tally(again.count()), wrongTally)
			next, read = c.high, read+1
		case ahead > 0:
			next = p.key(i + ahead)
		case i+1 < len(p.entries):
			next = p.key(len(p.entries) - 1)
		}
		if len(next) == 0 {
			return
		}
		check(bytes.Compare(next, key) > 0, "the index is out of order")
		key = append(key[:0], next...)
	}
}

// rank returns the tally of all that is below a key.
func (s *Store) rank(key []byte) tally {
	c := s.find(key, new(chunk))
	_, at := c.seek(key)
	rank := tally(countRecords(c.data[c.start:at]))
	for _, at := range s.index.pathTo(key, c.slot).verified() {
		for _, t := range at.page.tallies[:at.i] {
			rank += t
		}
	}
	return rank
}

// recount sets a chunk's tally.
func (s *Store) recount(c chunk) {
	path := s.index.pathTo(c.low, c.slot)
	path.add(tally(c.count()) - path.tally())
}

// addRecords changes a chunk's tally, unless it is uncounted.
func (s *Store) addRecords(c *chunk, more int) {
	if path := s.index.pathTo(c.low, c.slot); path.tally() != uncounted {
		path.add(tally(more))
	}
}

// scrubTally verifies the tally of a chunk that has so many records, or sets it if it is uncounted.
func (s *Store) scrubTally(c *chunk, t tally, records int) {
	if t == uncounted {
		s.recount(*c)
	} else {
		check(t == tally(records), wrongTally)
	}
}

// checkPlace verifies that a new chunk will enter the index after the one that ends where it begins. Elsewhere, it would make ranks wrong.
func (s *Store) checkPlace(low []byte) {
	check(bytes.Equal(s.peek(s.slotOf(low)).high, low), "the index leads to the wrong neighbor")
}

// path is an entry of each page from the root to a leaf.
type path [indexHeight + 1]struct {
	page *page
	i    int
}

// pathTo returns the path to a key's chunk, which must be in a certain slot.
func (x *index) pathTo(key []byte, slot uint32) (way path) {
	p := &x.root
	for depth := range way {
		i := p.search(key)
		if way[depth].page, way[depth].i = p, i; depth < indexHeight {
			p = &p.children[i]
		} else {
			check(p.entries[i].slot == slot, "the index leads to the wrong chunk")
		}
	}
	return way
}

// verified returns the path, after verifying the tallies of its pages.
func (way path) verified() path {
	for depth, at := range way {
		total := at.page.total()
		check(depth == 0 || total == way[depth-1].page.tallies[way[depth-1].i], wrongTally)
	}
	return way
}

func (way *path) tally() tally {
	leaf := way[indexHeight]
	leaf.page.total()
	return leaf.page.tallies[leaf.i]
}

func (way *path) add(more tally) {
	for _, at := range way {
		at.page.add(at.i, more)
	}
}

func (e entry) weight() tally { return (2*tally(e.slot) + 1) * 0x9e3779b97f4a7c15 }

func (p *page) add(i int, more tally) {
	p.tallies[i] += more
	p.seal += more * p.entries[i].weight()
}

// total verifies a page's tallies against its seal, and returns their sum.
func (p *page) total() (sum tally) {
	var seal tally
	for i, t := range p.tallies {
		sum, seal = sum+t, seal+(t-blankTally)*p.entries[i].weight()
	}
	check(seal == p.seal && len(p.tallies) == len(p.entries), wrongTally)
	return sum
}
