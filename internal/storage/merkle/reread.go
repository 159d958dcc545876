package merkle

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// maxRereads is how many chunks a store reads again in its life. Each leaves a block unused for
// good, since that may be bad memory, or another chunk's. For more, a load is also quicker.
const maxRereads = 64

// rereader replaces chunks whose damage is wider than a bit.
//
// Invariant: none is needed. What it reads must have the leaf's hash.
type rereader struct {
	byHash func(checksum.Hash) []byte
	count  uint8
}

// RereadFrom lets the store ask for a chunk that is damaged, before it fails. That is charged no work.
//
// A write that corruption has kept from being hashed looks like damage, and is then taken back. So
// this is only for an owner who compares each root with another store's.
func (s *Store) RereadFrom(byHash func(checksum.Hash) []byte) { s.rereader.byHash = byHash }

// reread reports whether a slot has been given a fresh copy of its chunk.
func (s *Store) reread(slot uint32) bool {
	r := &s.rereader
	if r.byHash == nil || r.count >= maxRereads {
		return false
	}
	chunk := r.byHash(s.tree.leaf(slot))
	if len(chunk) == 0 {
		return false
	}
	r.count++
	s.tree.mended++
	s.blocks[slot] = s.arena.put(chunk)
	return s.arena.intact(s.blocks[slot], &s.tree.key, s.tree.leaf(slot))
}
