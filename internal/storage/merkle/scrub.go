package merkle

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// scrubber is how far a pass has got: first through the slots, and then through the chunks in order of key.
// In that order the index stays in the cache, and names the chunks to come. A pass can go on from any value.
type scrubber struct {
	slot uint32
	key  []byte
}

// Scrub verifies about budget bytes of the tree, the chunks and the index, continuing from where the
// last call stopped. It reports whether it finished a pass over the store. It also compacts memory and
// frees what is unused, so the owner must keep calling it.
func (s *Store) Scrub(budget int) (passed bool) {
	if s.err != nil {
		return false
	}
	defer s.catch()
	s.endRun()
	s.account(0, 0)
	s.reclaim()
	s.arena.trim()
	at := &s.scrubbed
	for first := at.slot; budget > 0 && uint(at.slot) < uint(len(s.blocks)); at.slot, budget = at.slot+1, budget-hashSize {
		if s.cold != nil && s.cold.pages.has(at.slot/PageSlots) {
			continue
		}
		// Slots under one node have one path to the root.
		check(at.slot != first && at.slot%Fanout != 0 || s.tree.proves(at.slot), "a node of the tree does not match its hash")
		if !s.isCold(at.slot) {
			s.scrubSlot(at.slot)
		}
	}
	for budget > 0 {
		size, next := s.scrubPage(at.key, budget)
		if at.key, budget = append(at.key[:0], next...), budget-max(size, NodeSize-hashSize); len(next) == 0 {
			at.slot, s.undo.spares = 0, nil
			check(s.tree.endsBefore(len(s.blocks)), "the tree has more chunks than the store")
			return true
		}
	}
	return false
}

func (s *Store) scrubSlot(slot uint32) {
	used := s.blocks[slot].size > 0
	check(s.taken.has(slot) == used && s.taken.sound(slot), "the free slots are wrong")
	check(used == (s.tree.leaf(slot) != checksum.Hash{}), "a chunk is missing")
}

// scrubPage verifies about budget bytes of the chunks in a page of the index, from the one that covers
// a key. It returns their size, and the key at which the next begins.
func (s *Store) scrubPage(key []byte, budget int) (size int, next []byte) {
	p, i, next := s.index.around(key)
	for {
		size += max(s.scrubChunk(p, i, key, next), NodeSize-hashSize)
		if i++; size >= budget || i == len(p.entries) {
			break
		}
		if key = next; i+1 < len(p.entries) {
			next = p.key(i + 1)
		} else {
			_, _, next = s.index.around(key)
		}
		check(p.search(key) == i, "the index lacks a chunk")
	}
	// Even a damaged index sends a higher key no further left, so all the keys in between lead to this page too.
	check(s.index.pathTo(key, p.entries[i-1].slot).verified()[indexHeight].page == p, "the index lacks a chunk")
	return size, next
}

// scrubChunk verifies the chunk of an entry, which must cover a key and end at next, and returns its size.
func (s *Store) scrubChunk(p *page, i int, key, next []byte) int {
	slot, coming := p.entries[i].slot, s.expect(p.entries[i+1:])
	if s.cold != nil && (slot&stub != 0 || s.blocks[slot].size == 0) {
		return 0 // it is proved when it is read
	}
	coming.fetchSome()
	c := chunkIn(slot, s.intact(slot))
	coming.fetchSome()
	records := c.count()
	coming.fetchSome()
	check(bytes.Equal(c.low, p.key(i)) && c.covers(key), "the index lacks a chunk")
	// Replicas that continued with a wrong range would make only checkpoints that nobody can load.
	check(bytes.Equal(c.high, next) || !s.mapIsRead(), "a chunk does not end where the next starts")
	s.scrubTally(&c, p.tallies[i], records)
	if b := s.blocks[slot]; s.arena.outlying(b) && !s.shared(slot, b) {
		s.move(slot, c.data)
	}
	return len(c.data)
}

// expect returns the next chunk, and prefetches what is needed to find the one after.
func (s *Store) expect(coming []entry) unfetched {
	if len(coming) == 0 || !s.mapIsRead() { // some may be stubs
		return nil
	}
	if len(coming) > 1 {
		slot := coming[1].slot
		prefetch(s.blocks[slot : slot+1])
		prefetch(s.tree.levels[0].hash(slot)[:])
	}
	return s.bytesOf(coming[0].slot)
}
