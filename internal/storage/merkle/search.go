package merkle

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Search looks for one key in a checkpoint without loading it. The slots are in no order of key, so it may read every chunk.
type Search struct {
	key  []byte
	todo []searched
}

type searched struct {
	hash   checksum.Hash
	height int
}

// NewSearch begins a search of the checkpoint that has this root.
func NewSearch(root checksum.Hash, key []byte) *Search {
	return &Search{key, []searched{{root, Height}}}
}

// Step reads about so many bytes. Once it is done, the value is nil if the key is absent or its chunk is lost.
func (s *Search) Step(source Source, budget int) (value []byte, done bool) {
	for ; budget > 0 && len(s.todo) > 0; budget -= NodeSize {
		next := s.todo[len(s.todo)-1]
		s.todo = s.todo[:len(s.todo)-1]
		var children []checksum.Hash
		source([]checksum.Hash{next.hash}, func(_ int, node []byte) {
			for i := 0; i < Fanout && len(node) == NodeSize; i++ {
				if child := Child(node, i); child != (checksum.Hash{}) {
					children = append(children, child)
				}
			}
		})
		if next.height > 1 {
			for _, child := range children {
				s.todo = append(s.todo, searched{child, next.height - 1})
			}
			continue
		}
		source(children, func(_ int, data []byte) {
			budget -= len(data)
			if c, ok := parseChunk(data); ok && c.covers(s.key) && WellFormed(data) {
				if found, _ := c.seek(s.key); found.is(s.key) {
					value = slices.Clone(found.value)
				}
				s.todo = nil
			}
		})
	}
	return value, len(s.todo) == 0
}
