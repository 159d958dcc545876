package merkle

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// A store that has gone wrong still has nearly all the chunks of its last savepoint. So the cold store
// that replaces it looks in the old memory first, and takes whatever has the right hash.

// heritage is what a cold store has from the store before it.
//
// Invariant: none is needed. Nothing here is used unless it has the hash of a leaf.
type heritage struct {
	// blocks are by slot, and stay allocated until that slot's turn.
	blocks []block
	// earlier has chunks as they were before the last changes.
	earlier map[checksum.Hash][]byte
}

// Inherit gives a cold store that has read nothing yet the memory of an old one, which may be damaged.
// It consumes that as [Load] does. Unsaved, if not nil, is the old store's last Cut, which was never saved.
func (s *Store) Inherit(old *Store, unsaved *Changes) {
	defer s.catch()
	old.revokeSnapshots()
	blocks, earlier := old.allBlocks(), old.changed.byHash()
	s.arena.classes = old.arena.classes
	*old = Store{err: errClosed}
	s.arena.forget()
	for slot, b := range blocks {
		if s.arena.vacant(b) {
			s.arena.keep(b)
		} else {
			blocks[slot] = block{}
		}
	}
	s.arena.releaseEmpty()
	for i := 0; unsaved != nil && i < len(unsaved.Chunks); i++ {
		earlier[unsaved.Chunks[i].BeforeHash] = unsaved.Chunks[i].Before
	}
	s.cold.heritage = heritage{blocks, earlier}
}

// allBlocks returns the blocks of a store that is being consumed, with those that it has inherited and not looked at.
func (s *Store) allBlocks() []block {
	if s.cold != nil {
		for slot, b := range s.cold.blocks[:min(len(s.cold.blocks), len(s.blocks))] {
			if b.size > 0 {
				s.blocks[slot] = b
			}
		}
	}
	return s.blocks
}

// recall ends the inheritance of a slot, whose page must be warm, and reports whether that gave it its chunk.
func (s *Store) recall(slot uint32) bool {
	h := &s.cold.heritage
	if uint(slot) >= uint(len(h.blocks)) {
		return false
	}
	b, lacks := h.blocks[slot], uint(slot) < uint(len(s.blocks)) && s.blocks[slot].size == 0
	if h.blocks[slot] = (block{}); lacks && s.arena.intact(b, &s.tree.key, s.tree.leaf(slot)) {
		s.settleIn(slot, b)
		return true
	}
	s.arena.free(b)
	return lacks && s.admit(slot, h.earlier[s.tree.leaf(slot)])
}

// recallSlots does that for the slots in [from, to).
func (s *Store) recallSlots(from, to int) {
	for slot := from; slot < min(to, len(s.cold.blocks)); slot++ {
		s.recall(uint32(slot))
	}
}
