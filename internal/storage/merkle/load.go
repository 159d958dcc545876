package merkle

import (
	"encoding/binary"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// ErrIncomplete means that a source lacks a blob of a checkpoint.
var ErrIncomplete = errors.New("checkpoint is incomplete")

// Source looks up blobs by hash. It calls found at most once for each blob that it has, in any
// order. The data need be valid only during the call.
type Source func(hashes []checksum.Hash, found func(i int, data []byte))

// EmptyRoot returns the root of a new store.
func EmptyRoot(key *checksum.Key) checksum.Hash {
	var node [NodeSize]byte
	hash := key.Of(appendHeader(node[:0], false, nil, nil))
	for range Height {
		copy(node[:], hash[:])
		hash = key.Of(node[:])
	}
	return hash
}

// Load builds the store that has this root, and checks all of it.
//
// Load consumes old, which may be nil or damaged. Chunks of old whose bytes have the right hash are
// reused in place, and the rest of its memory is freed first. Its snapshots are revoked, and must
// not be in use.
//
// On failure the returned store is unusable, but holds the chunks loaded so far: pass it as old to
// the next attempt.
func Load(options Options, root checksum.Hash, old *Store, source Source) (*Store, error) {
	if old == nil {
		old = &Store{}
	}
	old.revokeSnapshots()
	old.err = ErrIncomplete
	if root == EmptyRoot(&options.Key) {
		old.Close()
		return New(options), nil
	}
	t, whole := readTree(options.Key, root, source)
	if !whole {
		return old, ErrIncomplete
	}
	s := blank(options)
	s.tree = t
	s.arena.classes = old.arena.classes
	blocks := old.allBlocks()
	*old = Store{err: errClosed}
	s.fill(blocks, source)
	return s, s.err
}

// readTree reads the nodes that can be reached from a root. What was under a
// missing one is left empty.
func readTree(key checksum.Key, root checksum.Hash, source Source) (t tree, whole bool) {
	t.key, t.root, whole = key, root, root != checksum.Hash{}
	t.grow(0)
	hashes, numbers := []checksum.Hash{root}, []uint32{0}
	for level := Height - 1; level >= 0; level-- {
		count := 0
		source(hashes, func(i int, node []byte) {
			if len(node) == NodeSize && key.Of(node) == hashes[i] {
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
func (l *level) children() (hashes []checksum.Hash, numbers []uint32) {
	for i := range uint32(len(l.nodes) / hashSize) {
		if hash := *l.hash(i); hash != (checksum.Hash{}) {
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
		s.account(int64(len(c.data)), int(c.data[0]))
		s.countChunks(1)
		s.index.insert(c.low, slot)
	}

	lacking := 0
	for i, slot := range slots {
		if uint(slot) < uint(len(old)) && s.arena.intact(old[slot], &s.tree.key, hashes[i]) {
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
		check(s.tree.key.Of(s.arena.bytes(b)) == hashes[i], "a chunk changed on its way in")
		adopt(slots[i], b)
		lacking--
	})
	if lacking > 0 {
		s.err = ErrIncomplete
		return
	}
	check(cover == coverage{starts: 1}, "the chunks do not cover every key once")
}

// coverage checks, without sorting, that ranges cover every key once: exactly one range must start
// at the empty key, and each range's end must be another range's start.
type coverage struct {
	starts  int
	balance uint64
}

func (v *coverage) add(c chunk) {
	check(below(c.low, c.high), "a chunk's range is empty")
	if len(c.low) == 0 {
		v.starts++
	}
	low, high := checksum.Of(c.low), checksum.Of(c.high)
	v.balance += binary.LittleEndian.Uint64(low[:]) - binary.LittleEndian.Uint64(high[:])
}

// PreloadCache puts a chunk where the next Load will look for it, so that a checkpoint can move
// into memory while the rest of it is still being fetched. The store s may be nil. The result can
// only be passed to Load as old. Load verifies every chunk that it reuses, so a wrong chunk or slot
// costs only time.
func PreloadCache(s *Store, options Options, slot uint32, chunk []byte) (cache *Store) {
	if cache = s; cache == nil {
		cache = blank(options)
	}
	defer cache.catch()
	cache.err = ErrIncomplete
	if slot >= maxSlots {
		return cache
	}
	if more := int(slot) + 1 - len(cache.blocks); more > 0 {
		cache.blocks = append(cache.blocks, make([]block, more)...)
	}
	cache.arena.free(cache.blocks[slot])
	cache.blocks[slot] = cache.arena.put(chunk)
	return cache
}

// Preloaded returns what PreloadCache has put in a slot, unchecked, or nil.
func Preloaded(s *Store, slot uint32) []byte {
	if s == nil || uint(slot) >= uint(len(s.blocks)) || s.blocks[slot].size == 0 {
		return nil
	}
	defer s.catch()
	return s.arena.bytes(s.blocks[slot])
}
