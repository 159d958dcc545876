package merkle

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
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
	s.Charge(int64(len(pair) / writtenBytesPerWork))
	if growth := len(pair) - old.size; growth <= 0 || s.weigh(len(c.data)+growth, count) <= s.chunkSize {
		if old.size == 0 {
			s.addRecords(c, 1)
		}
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
	s.addRecords(c, -1)
	s.splice(c, at, at+old.size, nil)
	return true
}

// DeleteRange removes the keys in [from, to). An empty to means no upper bound. It costs about as
// much for each chunk as Delete does for one key.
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
			s.addRecords(c, -countRecords(c.data[start:end]))
			s.splice(c, start, end, nil)
		}
		if len(from) == 0 {
			return
		}
	}
}

// splice replaces the bytes [from, to) of a chunk. The replacement must not point into the store.
func (s *Store) splice(c *chunk, from, to int, with []byte) {
	s.undo.note(c.slot, from, c.data[from:to], len(with))
	s.keepBefore(c, from, to, with)
	growth := len(with) - (to - from)
	size := len(c.data) + growth
	if data := s.resize(c.slot, size); data != nil {
		copy(data[to+growth:], c.data[to:])
		copy(data[from:], with)
		c.data = data
	} else {
		s.move(c.slot, c.data[:from], with, c.data[to:])
		*c = s.peek(c.slot)
	}
	s.account(int64(growth), 0)
	if !c.changed {
		s.chargeHash(size) // charged now, since a run may defer the hashing to another request
	}
	if c.sought, c.changed = from, true; !s.run.on {
		s.rehash(c)
	}
	if growth >= 0 || c.lost {
		return
	}
	slot := c.slot
	if len(c.records()) <= s.chunkSize/4 && c.count() <= chunkRecords/4 && s.mayMerge(c) {
		s.letGo()
		s.shortenBounds(s.merge(slot))
	} else if from == c.start && c.staleLow() || from == size && c.staleHigh() {
		s.letGo()
		s.shortenBounds(slot)
	}
}

// weigh returns the size that decides splits and merges: a chunk's length, or more if it has many
// small records. An access scans half of the records and hashes them all, and the busiest tables
// have small records.
func (s *Store) weigh(size, records int) int { return max(size, records*(s.chunkSize/chunkRecords)) }

// split writes data to a slot, and moves whatever exceeds the chunk size to new chunks.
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
	s.checkPlace(between)
	s.split(s.claim(between), right, false)
	s.scratch[1] = slices.Grow(left[:0], len(left)+len(right))
}

func (s *Store) fitTogether(left, right *chunk) bool {
	return s.weigh(len(left.data)+len(right.data), left.count()+right.count()) <= s.chunkSize*3/4
}

// mayMerge is a cheap test that saves a run of deletions from verifying chunks for a merge that
// would fail, which was half of their cost. It reads the neighbor unverified, so corruption there
// can affect the root, as Run allows.
func (s *Store) mayMerge(c *chunk) bool {
	if !s.run.on || len(c.high) == 0 || len(c.records()) == 0 {
		return true
	}
	s.Charge(2 * visitWork)
	right := s.peek(s.slotOf(c.high))
	return s.fitTogether(c, &right)
}

// merge joins a chunk that has become small to its neighbor, if they fit together.
// It returns the slot in which the chunk's range now is.
func (s *Store) merge(slot uint32) uint32 {
	c := s.prove(slot)
	var left, right chunk
	switch {
	case len(c.high) > 0:
		left, right = c, s.prove(s.slotOf(c.high))
	case len(c.low) > 0:
		left, right = s.prove(s.slotBefore(c.low)), c
	default:
		return slot
	}
	check(len(left.high) > 0 && bytes.Equal(left.high, right.low), "the index leads to the wrong neighbor")
	if left.lost || right.lost || len(c.records()) > 0 && !s.fitTogether(&left, &right) {
		return slot
	}
	data := appendHeader(s.scratch[0][:0], false, left.low, right.high)
	s.scratch[0] = append(append(data, left.records()...), right.records()...)
	s.unlink(right.low)
	s.replace(right.slot, nil)
	s.taken.clear(right.slot)
	s.write(left.slot, s.scratch[0])
	return left.slot
}

// shortenBounds replaces the bounds of a chunk that deleted keys have left too long.
//
// A bound is the shortest string between two keys, so it is long only if they share a
// long prefix. If it outlived those keys, it would hold memory that no quota counts.
func (s *Store) shortenBounds(slot uint32) {
	if c := s.peek(slot); c.staleLow() {
		s.separate(s.slotBefore(c.low), slot)
	}
	if c := s.peek(slot); c.staleHigh() {
		s.separate(slot, s.slotOf(c.high))
	}
}

// separate chooses the bound between two neighbors afresh.
func (s *Store) separate(leftSlot, rightSlot uint32) {
	left, right := s.prove(leftSlot), s.prove(rightSlot)
	check(len(left.high) > 0 && bytes.Equal(left.high, right.low), "the index leads to the wrong neighbor")
	if left.lost || right.lost || len(left.records()) == 0 || len(right.records()) == 0 {
		return // only a salvage leaves such chunks
	}
	between := separator(left.lastKey(), firstRecord(right.records()).key)
	s.unlink(right.low)
	s.link(between, rightSlot)
	s.scratch[0] = append(appendHeader(s.scratch[0][:0], false, left.low, between), left.records()...)
	s.scratch[1] = append(appendHeader(s.scratch[1][:0], false, between, right.high), right.records()...)
	s.write(leftSlot, s.scratch[0])
	s.write(rightSlot, s.scratch[1])
}

// claim allocates the lowest free slot to the chunk that starts at low. The rule depends only on
// the content, so every replica picks the same slot.
func (s *Store) claim(low []byte) uint32 {
	slot := s.taken.take()
	check(int(slot) <= len(s.blocks) && slot < maxSlots, "the free slots are wrong")
	s.warmPage(slot / PageSlots)
	if int(slot) == len(s.blocks) {
		s.blocks = append(s.blocks, block{})
		s.tree.grow(slot)
	}
	check(s.tree.leaf(slot) == checksum.Hash{} && s.blocks[slot] == block{}, "a free slot is in use")
	s.link(low, slot)
	return slot
}

// write replaces the chunk in a slot that is in the index.
func (s *Store) write(slot uint32, data []byte) {
	s.replace(slot, data)
	s.recount(s.peek(slot))
}

// replace replaces the bytes in a slot. Nil empties it.
func (s *Store) replace(slot uint32, data []byte) {
	s.undo.note(slot, 0, s.bytesOf(slot), len(data))
	s.changed.outdate(slot)
	var hash checksum.Hash
	lost := 0
	if old := s.blocks[slot]; old.size > 0 {
		lost -= int(s.arena.bytes(old)[0])
	}
	if data != nil {
		s.chargeHash(len(data))
		s.Charge(int64(len(data) / writtenBytesPerWork))
		hash = s.tree.key.Of(data)
		lost += int(data[0])
	}
	s.account(int64(len(data))-int64(s.blocks[slot].size), lost)
	s.countChunks(min(len(data), 1) - min(int(s.blocks[slot].size), 1))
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

// move gives a slot a fresh block that holds some parts, one after another.
func (s *Store) move(slot uint32, parts ...[]byte) {
	old := s.blocks[slot]
	s.blocks[slot] = s.arena.put(parts...)
	if !s.shared(slot, old) {
		s.arena.free(old)
	} else {
		s.snapshots[len(s.snapshots)-1].room.Add(-int64(old.size))
	}
	s.reclaim()
}

func (s *Store) setLeaf(slot uint32, hash checksum.Hash) {
	check(s.tree.set(slot, hash), "a node of the tree does not match its hash")
	s.changed.noteSlot(slot)
}
