package store

import (
	"encoding/binary"
	"errors"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// ErrIncomplete means that a source lacks a piece of a checkpoint.
var ErrIncomplete = errors.New("checkpoint is incomplete")

// Source calls found, at most once each and in any order, for those of the
// pieces that it has. The data need last only for the call.
type Source func(hashes []sum.Hash, found func(i int, data []byte))

// EmptyRoot returns the root of a new store. It is spelled out because a variable could rot.
func EmptyRoot() sum.Hash {
	return sum.Hash([]byte("\xeb\xf0\xf2\xc2\x11\x6f\x6d\x78\x0f\xbd\xf3\x14\xf4\x15\x9d\x5f"))
}

// Load builds the store that has this root, and checks all of it.
//
// It consumes old, which may be nil or damaged: chunks whose real bytes are the
// right ones stay where they are, and the rest of its memory is freed first. Its
// snapshots are revoked, and nobody may be reading one.
//
// On failure the store returned is unusable, but it holds what was done:
// pass it as old to the next try.
func Load(options Options, root sum.Hash, old *Store, source Source) (*Store, error) {
	if old == nil {
		old = &Store{}
	}
	old.revokeSnapshots()
	old.err = ErrIncomplete
	if root == EmptyRoot() {
		old.Close()
		return New(options), nil
	}
	t, whole := readTree(root, source)
	if !whole {
		return old, ErrIncomplete
	}
	s := blank(options)
	s.tree = t
	s.arena.classes = old.arena.classes
	blocks := old.blocks
	*old = Store{err: errClosed}
	s.fill(blocks, source)
	return s, s.err
}

// readTree reads the nodes that can be reached from a root. What was under a
// missing one is left empty.
func readTree(root sum.Hash, source Source) (t tree, whole bool) {
	t.root, whole = root, root != sum.Hash{}
	t.grow(0)
	hashes, numbers := []sum.Hash{root}, []uint32{0}
	for level := Height - 1; level >= 0; level-- {
		count := 0
		source(hashes, func(i int, node []byte) {
			if len(node) == NodeSize && sum.Of(node) == hashes[i] {
				t.grow(numbers[i] << (4 * (level + 1)))
				copy(t.levels[level].node(numbers[i]), node)
				count++
			}
		})
		whole = whole && count == len(hashes)
		hashes, numbers = t.levels[level].children()
	}
	return t, whole
}

// children lists the hashes in a level's nodes that name something.
func (l *level) children() (hashes []sum.Hash, numbers []uint32) {
	for i := range uint32(len(l.nodes) / hashSize) {
		if hash := *l.hash(i); hash != (sum.Hash{}) {
			hashes, numbers = append(hashes, hash), append(numbers, i)
		}
	}
	return hashes, numbers
}

// fill gives every leaf its chunk, from the old blocks or else from the source.
func (s *Store) fill(old []block, source Source) {
	defer s.catch()
	s.arena.forget()
	hashes, slots := s.tree.levels[0].children()
	s.blocks = make([]block, slots[len(slots)-1]+1)
	var cover coverage
	adopt := func(slot uint32, b block) {
		s.blocks[slot] = b
		s.taken.set(slot)
		c := s.peek(slot)
		cover.add(c)
		s.account(len(c.data), int(c.data[0]))
		s.index.insert(c.low, slot)
	}

	lacking := 0
	for i, slot := range slots {
		if int(slot) < len(old) && s.arena.intact(old[slot], hashes[i]) {
			s.arena.keep(old[slot])
			adopt(slot, old[slot])
		} else {
			hashes[lacking], slots[lacking] = hashes[i], slot
			lacking++
		}
	}
	s.arena.releaseEmpty()
	source(hashes[:lacking], func(i int, data []byte) {
		b := s.arena.put(data)
		check(sum.Of(s.arena.bytes(b)) == hashes[i], "a chunk changed on its way in")
		adopt(slots[i], b)
		lacking--
	})
	if lacking > 0 {
		s.err = ErrIncomplete
		return
	}
	check(cover == coverage{starts: 1}, "the chunks do not cover every key once")
}

// coverage tells, without sorting, whether ranges form one chain over all the
// keys: they do if just one starts at the beginning and each end is a start.
type coverage struct {
	starts  int
	balance uint64
}

func (v *coverage) add(c chunk) {
	check(below(c.low, c.high), "a chunk's range is empty")
	if len(c.low) == 0 {
		v.starts++
	}
	low, high := sum.Of(c.low), sum.Of(c.high)
	v.balance += binary.LittleEndian.Uint64(low[:]) - binary.LittleEndian.Uint64(high[:])
}

// Stash puts a chunk where the next Load will look for it, so that a checkpoint
// can move into memory while the rest of it is still being fetched. The store,
// which may be nil, is good for nothing afterwards but to be Load's old one.
// Load checks all that it finds there, so a wrong chunk or slot costs only time.
func Stash(s *Store, options Options, slot uint32, chunk []byte) (stash *Store) {
	if stash = s; stash == nil {
		stash = blank(options)
	}
	defer stash.catch()
	stash.err = ErrIncomplete
	if slot >= maxSlots {
		return stash
	}
	if more := int(slot) + 1 - len(stash.blocks); more > 0 {
		stash.blocks = append(stash.blocks, make([]block, more)...)
	}
	stash.arena.free(stash.blocks[slot])
	stash.blocks[slot] = stash.arena.put(chunk)
	return stash
}

// Stashed returns what Stash has put in a slot, unchecked, or nil.
func Stashed(s *Store, slot uint32) []byte {
	if s == nil || int(slot) >= len(s.blocks) || s.blocks[slot].size == 0 {
		return nil
	}
	defer s.catch()
	return s.arena.bytes(s.blocks[slot])
}
