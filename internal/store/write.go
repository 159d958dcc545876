package store

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Put sets the value of a key. It keeps neither argument, and either may be
// bytes that Get or Scan just returned.
func (s *Store) Put(key, value []byte) {
	if s.err != nil {
		return
	}
	defer s.catch()
	c := s.find(key)
	old, at := c.seek(key)
	if !old.is(key) {
		old = record{}
	} else if len(old.value) == len(value) && !s.shared(c.slot, s.blocks[c.slot]) {
		copy(old.value, value)
		s.setLeaf(c.slot, sum.Of(c.data))
		return
	}
	data := append(s.scratch[0][:0], c.data[:at]...)
	data = append(appendPair(data, key, value), c.data[at+old.size:]...)
	s.scratch[0] = data
	s.split(c.slot, data, at == len(c.data))
	if len(data) < len(c.data) {
		s.merge(c.slot)
	}
}

// Delete removes a key, and reports whether it was there.
func (s *Store) Delete(key []byte) (found bool) {
	if s.err != nil {
		return false
	}
	defer s.catch()
	c := s.find(key)
	old, at := c.seek(key)
	if !old.is(key) {
		return false
	}
	s.excise(c, at, at+old.size)
	return true
}

// DeleteRange removes the keys from from up to, and not including, to. An empty
// to has no end. It costs about as much for a chunk as Delete does for a key.
func (s *Store) DeleteRange(from, to []byte) {
	if s.err != nil {
		return
	}
	defer s.catch()
	from, to = slices.Clone(from), slices.Clone(to)
	for below(from, to) {
		c := s.find(from)
		_, start := c.seek(from)
		end := len(c.data)
		if len(to) > 0 && below(to, c.high) {
			_, end = c.seek(to)
		}
		from = append(from[:0], c.high...)
		if start < end {
			s.excise(c, start, end)
		}
		if len(from) == 0 {
			return
		}
	}
}

// TakeLost returns, in order, the ranges whose records Salvage could not find,
// and forgets them. It is a write: it changes the root if there were any.
func (s *Store) TakeLost() []Range {
	if s.err != nil {
		return nil
	}
	defer s.catch()
	s.account(0, 0)
	var lost []Range
	for key := []byte{}; s.lost != 0; {
		c := s.find(key)
		key = slices.Clone(c.high)
		if c.lost {
			if n := len(lost); n > 0 && bytes.Equal(lost[n-1].To, c.low) {
				lost[n-1].To = key
			} else {
				lost = append(lost, Range{slices.Clone(c.low), key})
			}
			s.write(c.slot, append(appendHeader(nil, false, c.low, c.high), c.records()...))
		}
		check(len(key) > 0 || s.lost == 0, "a lost range is missing")
	}
	return lost
}

func (s *Store) excise(c chunk, start, end int) {
	s.scratch[0] = append(append(s.scratch[0][:0], c.data[:start]...), c.data[end:]...)
	s.write(c.slot, s.scratch[0])
	s.merge(c.slot)
}

// split writes data to a slot, and moves what is too much for it to new chunks.
func (s *Store) split(slot uint32, data []byte, appended bool) {
	if len(data) <= s.chunkSize {
		s.write(slot, data)
		return
	}
	c, _ := parseChunk(data)
	at, between := c.cut(appended)
	// Keys so long that the header outweighs the records would only grow by splitting.
	if at == 0 || len(c.records()) < c.start {
		s.write(slot, data)
		return
	}
	left := append(appendHeader(s.scratch[1][:0], c.lost, c.low, between), data[c.start:at]...)
	right := append(appendHeader(left[len(left):], c.lost, between, c.high), data[at:]...)
	s.scratch[1] = nil // in use, should a half split again
	s.split(slot, left, false)
	s.split(s.claim(between), right, false)
	s.scratch[1] = slices.Grow(left[:0], len(left)+len(right))
}

// merge joins a chunk that has become small to its neighbor, if they fit together.
func (s *Store) merge(slot uint32) {
	if c := s.peek(slot); c.lost || len(c.records()) > s.chunkSize/4 {
		return
	}
	c := s.open(slot)
	var left, right chunk
	switch {
	case len(c.high) > 0:
		left, right = c, s.open(s.index.find(c.high))
	case len(c.low) > 0:
		left, right = s.open(s.index.before(c.low)), c
	default:
		return
	}
	check(len(left.high) > 0 && bytes.Equal(left.high, right.low), "the index leads to the wrong neighbor")
	if left.lost || right.lost || len(c.records()) > 0 && len(left.data)+len(right.data) > s.chunkSize*3/4 {
		return
	}
	data := appendHeader(s.scratch[0][:0], false, left.low, right.high)
	s.scratch[0] = append(append(data, left.records()...), right.records()...)
	s.index.remove(right.low)
	s.write(right.slot, nil)
	s.taken.clear(right.slot)
	s.write(left.slot, s.scratch[0])
}

// claim takes the lowest free slot, a rule that depends on content alone, for
// the chunk that starts at low.
func (s *Store) claim(low []byte) uint32 {
	slot := s.taken.take()
	check(int(slot) <= len(s.blocks) && slot < maxSlots, "the free slots are wrong")
	if int(slot) == len(s.blocks) {
		s.blocks = append(s.blocks, block{})
		s.tree.grow(slot)
	}
	check(s.tree.leaf(slot) == sum.Hash{} && s.blocks[slot] == block{}, "a free slot is in use")
	s.index.insert(low, slot)
	return slot
}

// write replaces the bytes in a slot. Nil empties it.
func (s *Store) write(slot uint32, data []byte) {
	var hash sum.Hash
	lost := 0
	if old := s.blocks[slot]; old.size > 0 {
		lost -= int(s.arena.bytes(old)[0])
	}
	if data != nil {
		hash = sum.Of(data)
		lost += int(data[0])
	}
	s.account(len(data)-int(s.blocks[slot].size), lost)
	s.setLeaf(slot, hash)
	if old := s.blocks[slot]; data != nil && old.holds(len(data)) && !s.shared(slot, old) {
		s.blocks[slot].size = uint32(len(data))
		copy(s.arena.bytes(s.blocks[slot]), data)
		return
	}
	s.move(slot, data)
}

// move gives a slot a fresh block that holds data.
func (s *Store) move(slot uint32, data []byte) {
	old := s.blocks[slot]
	s.blocks[slot] = s.arena.put(data)
	if !s.shared(slot, old) {
		s.arena.free(old)
	}
	s.reclaim()
}

func (s *Store) setLeaf(slot uint32, hash sum.Hash) {
	check(s.tree.set(slot, hash), "a node of the tree does not match its hash")
}
