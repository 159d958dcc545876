package store

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// chunkRecords is the number of records above which a chunk splits.
const chunkRecords = 64

// Put sets the value of a key. It keeps neither argument, and either may be
// bytes that Get or Scan just returned.
func (s *Store) Put(key, value []byte) {
	if s.err != nil {
		return
	}
	defer s.catch()
	c := s.find(key, new(chunk))
	old, at := c.seek(key)
	count := 0 // matters only if it rises
	if !old.is(key) {
		old, count = record{}, c.count()+1
	}
	s.scratch[1] = appendPair(s.scratch[1][:0], key, value)
	pair := s.scratch[1]
	if growth := len(pair) - old.size; growth <= 0 || s.weigh(len(c.data)+growth, count) <= s.chunkSize {
		s.splice(c, at, at+old.size, pair)
		return
	}
	s.scratch[0] = append(append(append(s.scratch[0][:0], c.data[:at]...), pair...), c.data[at+old.size:]...)
	slot, appended := c.slot, at == len(c.data)
	s.letGo()
	s.split(slot, s.scratch[0], appended)
}

// Delete removes a key, and reports whether it was there.
func (s *Store) Delete(key []byte) (found bool) {
	if s.err != nil {
		return false
	}
	defer s.catch()
	c := s.find(key, new(chunk))
	old, at := c.seek(key)
	if !old.is(key) {
		return false
	}
	s.splice(c, at, at+old.size, nil)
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
		c := s.find(from, new(chunk))
		_, start := c.seek(from)
		end := len(c.data)
		if len(to) > 0 && below(to, c.high) {
			_, end = c.seek(to)
		}
		from = append(from[:0], c.high...)
		if start < end {
			s.splice(c, start, end, nil)
		}
		if len(from) == 0 {
			return
		}
	}
}

// splice puts other bytes, which are not the store's, in place of some of a chunk's.
func (s *Store) splice(c *chunk, from, to int, with []byte) {
	growth := len(with) - (to - from)
	size := len(c.data) + growth
	if data := s.resize(c.slot, size); data != nil {
		copy(data[to+growth:], c.data[to:])
		copy(data[from:], with)
		c.data = data
	} else {
		s.scratch[0] = append(append(append(s.scratch[0][:0], c.data[:from]...), with...), c.data[to:]...)
		s.move(c.slot, s.scratch[0])
		*c = s.peek(c.slot)
	}
	s.account(growth, 0)
	if c.sought, c.changed = from, true; !s.run.on {
		s.rehash(c)
	}
	if growth < 0 && !c.lost && len(c.records()) <= s.chunkSize/4 && c.count() <= chunkRecords/4 {
		slot := c.slot
		s.letGo()
		s.merge(slot)
	}
}

// weigh is a chunk's size, or more if it has many small records: an access goes
// through half of them and hashes them all, and the busiest tables are like that.
func (s *Store) weigh(size, records int) int { return max(size, records*(s.chunkSize/chunkRecords)) }

// split writes data to a slot, and moves what is too much for it to new chunks.
func (s *Store) split(slot uint32, data []byte, appended bool) {
	c, _ := parseChunk(data)
	if s.weigh(len(data), c.count()) <= s.chunkSize {
		s.write(slot, data)
		return
	}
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
	c := s.prove(slot)
	var left, right chunk
	switch {
	case len(c.high) > 0:
		left, right = c, s.prove(s.index.find(c.high))
	case len(c.low) > 0:
		left, right = s.prove(s.index.before(c.low)), c
	default:
		return
	}
	check(len(left.high) > 0 && bytes.Equal(left.high, right.low), "the index leads to the wrong neighbor")
	if left.lost || right.lost || len(c.records()) > 0 &&
		s.weigh(len(left.data)+len(right.data), left.count()+right.count()) > s.chunkSize*3/4 {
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
	if room := s.resize(slot, len(data)); room != nil {
		copy(room, data)
	} else {
		s.move(slot, data)
	}
}

// resize returns a slot's bytes at a new length, or nil if they cannot be changed where they are.
func (s *Store) resize(slot uint32, size int) []byte {
	b := &s.blocks[slot]
	if size == 0 || !b.holds(size) || s.shared(slot, *b) {
		return nil
	}
	b.size = uint32(size)
	return s.arena.bytes(*b)
}

// move gives a slot a fresh block that holds data.
func (s *Store) move(slot uint32, data []byte) {
	old := s.blocks[slot]
	s.blocks[slot] = s.arena.put(data)
	if !s.shared(slot, old) {
		s.arena.free(old)
	} else {
		s.snapshots[len(s.snapshots)-1].room.Add(-int64(old.size))
	}
	s.reclaim()
}

func (s *Store) setLeaf(slot uint32, hash sum.Hash) {
	check(s.tree.set(slot, hash), "a node of the tree does not match its hash")
}
