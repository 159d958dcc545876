package merkle

// run caches the last few chunks that were verified, so that reading a key and then writing it
// costs one verification and one new hash.
//
// Invariant: a cached chunk matched its leaf when it entered the cache, and the cache is empty
// between calls of Run.
// Restored: Run starts with an empty cache, and Root and Scrub end a run that corruption switched
// on.
type run struct {
	on     bool
	newest uint8
	chunks [4]chunk
}

// Run calls work, during which the store does not verify again the few chunks that it verified
// last. Corruption in that short time goes undetected here: it affects what work reads, and the
// next root. So use Run only for work whose results go into the store, and are not trusted until
// other replicas have reached the same root.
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
		if c := &r.chunks[int(r.newest-age)%len(r.chunks)]; len(c.data) > 0 && c.mayCover(key) && c.covers(key) {
			return c
		}
	}
	return nil
}

// makeRoom evicts the oldest cached chunk, and returns its place in the cache.
func (s *Store) makeRoom() *chunk {
	s.run.newest++
	c := &s.run.chunks[int(s.run.newest)%len(s.run.chunks)]
	s.rehash(c)
	return c
}

// letGo rehashes the changed chunks in the cache, and empties the cache. It must precede any change
// to a chunk other than by splice.
func (s *Store) letGo() {
	for i := range s.run.chunks {
		s.rehash(&s.run.chunks[i])
	}
	clear(s.run.chunks[:])
}

func (s *Store) rehash(c *chunk) {
	if c.changed {
		s.setLeaf(c.slot, s.tree.key.Of(c.data))
		c.changed = false
	}
}
