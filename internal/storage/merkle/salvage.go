package merkle

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Range is the keys from From up to, and not including, To. An empty To has no end.
type Range struct{ From, To []byte }

// Salvage makes a complete checkpoint from a checkpoint that lacks blobs or does not load, and
// returns the new root. A chunk keeps its slot if the source has the chunk, the chunk verifies
// against the old root, and its range agrees with its records and its neighbors. Each gap becomes
// an empty chunk that TakeLost will report. Salvage calls emit with every node and every new chunk.
// If recall is not nil, it may supply a chunk that the source also has, to save reading it.
func Salvage(key checksum.Key, root checksum.Hash, source Source, recall func(slot uint32, hash checksum.Hash) []byte, emit func(height int, blob []byte)) checksum.Hash {
	old, _ := readTree(key, root, source)
	hashes, slots := old.levels[0].children()
	var (
		t      = tree{key: key}
		taken  bitmap
		chunks []extent
	)
	place := func(slot uint32, hash checksum.Hash) {
		t.grow(slot)
		t.set(slot, hash)
		taken.set(slot)
	}
	keep := func(slot uint32, hash checksum.Hash, data []byte) bool {
		c, ok := parseChunk(data)
		if ok = ok && key.Of(data) == hash; ok && c.inRange() {
			chunks = append(chunks, extent{Range{slices.Clone(c.low), slices.Clone(c.high)}, slot, hash})
		}
		return ok
	}
	unread := 0
	for i, slot := range slots {
		if recall == nil || !keep(slot, hashes[i], recall(slot, hashes[i])) {
			hashes[unread], slots[unread] = hashes[i], slot
			unread++
		}
	}
	source(hashes[:unread], func(i int, data []byte) { keep(slots[i], hashes[i], data) })
	chunks = disjoint(chunks)
	for _, c := range chunks {
		place(c.slot, c.hash)
	}
	for _, gap := range gaps(chunks) {
		data := appendHeader(nil, true, gap.From, gap.To)
		place(taken.take(), key.Of(data))
		emit(0, data)
	}
	t.settle()
	for height := 1; height <= Height; height++ {
		for node := range slices.Chunk(t.levels[height-1].nodes, NodeSize) {
			if t.hashNode(node) != (checksum.Hash{}) {
				emit(height, node)
			}
		}
	}
	return t.root
}

// Unloadable reports whether the source has every blob of a checkpoint, and yet the chunks do
// not fit together. Then no replica can load the checkpoint, and only Salvage can use it.
// A failed Load does not prove this, because the loader's own memory may have been damaged.
func Unloadable(key checksum.Key, root checksum.Hash, source Source) bool {
	missing := 0
	counted := func(hashes []checksum.Hash, found func(int, []byte)) {
		missing += len(hashes)
		source(hashes, func(i int, blob []byte) {
			missing--
			found(i, blob)
		})
	}
	return Salvage(key, root, counted, nil, func(int, []byte) {}) != root && missing == 0
}

// extent is a chunk as Salvage remembers it.
type extent struct {
	Range
	slot uint32
	hash checksum.Hash
}

// disjoint sorts the chunks, and omits both chunks of any overlapping pair. One of the two has a
// wrong range and would report existing keys as absent, but there is no way to tell which.
func disjoint(chunks []extent) (kept []extent) {
	slices.SortFunc(chunks, func(a, b extent) int { return cmp.Or(bytes.Compare(a.From, b.From), cmp.Compare(a.slot, b.slot)) })
	overlapsNext := func(i int) bool { return i >= 0 && i+1 < len(chunks) && below(chunks[i+1].From, chunks[i].To) }
	for i, c := range chunks {
		if !overlapsNext(i-1) && !overlapsNext(i) {
			kept = append(kept, c)
		}
	}
	return kept
}

// gaps returns what sorted, disjoint chunks leave uncovered.
func gaps(chunks []extent) (missing []Range) {
	var next []byte
	for _, c := range chunks {
		if !bytes.Equal(next, c.From) {
			missing = append(missing, Range{next, c.From})
		}
		next = c.To
	}
	if len(chunks) == 0 || len(next) > 0 {
		missing = append(missing, Range{From: next})
	}
	return missing
}

// Incomplete reports whether there are ranges for TakeLost to return.
func (s *Store) Incomplete() bool { return s.lost != 0 }

// Guesses returns a counter that rises whenever a key in a lost range is read or written.
func (s *Store) Guesses() uint64 { return s.guesses }

// TakeLost returns, in order, the ranges whose records Salvage could not find,
// and forgets them. It is a write: it changes the root if there were any.
func (s *Store) TakeLost() []Range {
	if s.err != nil {
		return nil
	}
	defer s.catch()
	s.account(0, 0)
	s.endRun()
	var lost []Range
	for key := []byte{}; s.lost != 0; {
		c := s.find(key, new(chunk))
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
