package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Range is the keys from From up to, and not including, To. An empty To has no end.
type Range struct{ From, To []byte }

// Salvage makes a whole checkpoint out of one that lacks pieces, and returns
// its root. Every chunk that the source has, and that can be proved against the
// old root, keeps its slot. Each gap becomes an empty chunk that TakeLost will
// report. Emit is given every node, and every new chunk. Recall may give a chunk
// that the source has too, and so spare the reading of it.
func Salvage(root sum.Hash, source Source, recall func(slot uint32, hash sum.Hash) []byte, emit func(height int, piece []byte)) (sum.Hash, error) {
	old, _ := readTree(root, source)
	hashes, slots := old.levels[0].children()
	var (
		t      tree
		taken  bitmap
		ranges []Range
	)
	place := func(slot uint32, hash sum.Hash) {
		t.grow(slot)
		t.set(slot, hash)
		taken.set(slot)
	}
	keep := func(slot uint32, hash sum.Hash, data []byte) bool {
		c, ok := parseChunk(data)
		if ok = ok && sum.Of(data) == hash; ok {
			ranges = append(ranges, Range{slices.Clone(c.low), slices.Clone(c.high)})
			place(slot, hash)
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
	missing, ok := gaps(ranges)
	if !ok {
		return sum.Hash{}, fmt.Errorf("%w: the chunks of %v overlap", errCorrupt, root)
	}
	for _, gap := range missing {
		data := appendHeader(nil, true, gap.From, gap.To)
		place(taken.take(), sum.Of(data))
		emit(0, data)
	}
	t.settle()
	for height := 1; height <= Height; height++ {
		for node := range slices.Chunk(t.levels[height-1].nodes, NodeSize) {
			if hashNode(node) != (sum.Hash{}) {
				emit(height, node)
			}
		}
	}
	return t.root, nil
}

// gaps returns what the ranges leave uncovered, unless they overlap.
func gaps(ranges []Range) (missing []Range, ok bool) {
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.From, b.From) })
	var next []byte
	for i, r := range ranges {
		switch order := bytes.Compare(next, r.From); {
		case order > 0 || i > 0 && len(next) == 0:
			return nil, false
		case order < 0:
			missing = append(missing, Range{next, r.From})
		}
		next = r.To
	}
	if len(ranges) == 0 || len(next) > 0 {
		missing = append(missing, Range{From: next})
	}
	return missing, true
}

// Incomplete reports whether there are ranges for TakeLost to return.
func (s *Store) Incomplete() bool { return s.lost != 0 }

// Guesses changes whenever a key in one of those is read or written.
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
