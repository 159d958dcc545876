package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Promote makes a checkpoint of the last savepoint, which then needs no map. Its chunks are here
// already, so it only writes the nodes above them. It returns zero if the map is damaged.
func (s *Store) Promote(dir disk.Dir) (promoted slotmap.Summary) {
	if s.err != nil {
		return promoted
	}
	defer s.catch()
	m := slotmap.Open(dir, *s.blobs.Key())
	if m == nil {
		return promoted
	}
	defer m.Close()
	var level []checksum.Hash
	for number := range uint32(len(m.Outline.Pages)) {
		page := m.Page(number)
		if page == nil {
			return promoted
		}
		level = append(level, page.Hashes[:]...)
	}
	for height := 1; height <= merkle.Height; height++ {
		level = s.addNodes(height, level)
	}
	s.counters.BytesWritten += uint64(s.blobs.Flush(blobs.Dry))
	if c := s.checkpoint(m.Root); c != nil && !c.whole() { // it was sought before it had nodes
		s.restart(c)
	}
	s.Seek(m.Root)
	return m.Summary
}

// addNodes stages the nodes above one level of a tree, and returns their hashes.
func (s *Store) addNodes(height int, below []checksum.Hash) (level []checksum.Hash) {
	for children := range slices.Chunk(below, merkle.Fanout) {
		var node [merkle.NodeSize]byte
		for i, child := range children {
			copy(node[i*hashSize:], child[:])
		}
		var hash checksum.Hash
		if node != [merkle.NodeSize]byte{} {
			hash = s.blobs.Key().Of(node[:])
			s.blobs.Add(hash, height, node[:])
		}
		if level = append(level, hash); s.blobs.Backlog(1) {
			s.counters.BytesWritten += uint64(s.blobs.Flush(blobs.Dry))
		}
	}
	return level
}
