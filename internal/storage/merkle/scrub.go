package merkle

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Scrub verifies about budget bytes of chunks, with the parts of the tree and the index that lead
// to them, continuing from where the last call stopped. It reports whether it finished a pass over
// the store. It also compacts memory and frees what is unused, so the owner must keep calling it.
func (s *Store) Scrub(budget int) (passed bool) {
	if s.err != nil {
		return false
	}
	defer s.catch()
	s.endRun()
	s.account(0, 0)
	s.reclaim()
	s.arena.trim()
	for first := s.scrubbed; budget > 0 && int(s.scrubbed) < len(s.blocks); s.scrubbed++ {
		slot := s.scrubbed
		// Slots under one node have one path to the root.
		check(slot != first && slot%Fanout != 0 || s.tree.proves(slot), "a node of the tree does not match its hash")
		budget -= max(s.scrubSlot(slot), NodeSize)
	}
	if int(s.scrubbed) < len(s.blocks) {
		return false
	}
	s.scrubbed = 0
	check(s.tree.endsBefore(len(s.blocks)), "the tree has more chunks than the store")
	return true
}

func (s *Store) scrubSlot(slot uint32) (size int) {
	b := s.blocks[slot]
	check(s.taken.has(slot) == (b.size > 0) && s.taken.sound(slot), "the free slots are wrong")
	if b.size == 0 {
		check(s.tree.leaf(slot) == checksum.Hash{}, "a chunk is missing")
		return 0
	}
	c := s.peek(slot)
	check(s.tree.key.Of(c.data) == s.tree.leaf(slot), "a chunk does not match its hash")
	check(WellFormed(c.data), "a record is malformed")
	next, found := s.index.has(c.low, slot)
	check(found, "the index lacks a chunk")
	// Replicas that continued with a wrong range would make only checkpoints that nobody can load.
	check(bytes.Equal(c.high, next), "a chunk does not end where the next starts")
	if s.arena.outlying(b) && !s.shared(slot, b) {
		s.move(slot, c.data)
	}
	return len(c.data)
}
