package store

import "github.com/keelhaul/keelhaul/internal/sum"

// run holds the last few chunks that were proved, so that reading a key and then
// writing it costs one proof and one new hash.
//
// Invariant: a held chunk matched its leaf when it was taken up, and none is
// held between calls of Run.
// Restored: Run starts empty, and Root and Scrub end a run that damage began.
type run struct {
	on     bool
	newest uint8
	chunks [4]chunk
}

// Run calls work, during which the store trusts the few chunks that it proved
// last. Damage in that short time is not an error: it reaches what work reads,
// and the next root. So Run is only for work whose results go into the store,
// and are not believed until other replicas have reached the same root.
func (s *Store) Run(work func()) {
	s.run = run{on: true}
	work()
	if s.err == nil {
		defer s.catch()
		s.endRun()
	}
}

func (s *Store) endRun() {
	s.letGo()
	s.run.on = false
}

func (r *run) holding(key []byte) *chunk {
	for age := uint8(0); r.on && int(age) < len(r.chunks); age++ {
		if c := &r.chunks[int(r.newest-age)%len(r.chunks)]; len(c.data) > 0 && c.covers(key) {
			return c
		}
	}
	return nil
}

// makeRoom lets go of the oldest chunk, and returns its place.
func (s *Store) makeRoom() *chunk {
	s.run.newest++
	c := &s.run.chunks[int(s.run.newest)%len(s.run.chunks)]
	s.rehash(c)
	return c
}

// letGo must come before any change to a chunk but by splice.
func (s *Store) letGo() {
	for i := range s.run.chunks {
		s.rehash(&s.run.chunks[i])
	}
	clear(s.run.chunks[:])
}

func (s *Store) rehash(c *chunk) {
	if c.changed {
		s.setLeaf(c.slot, sum.Of(c.data))
		c.changed = false
	}
}
