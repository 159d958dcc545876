package merkle

import "unsafe"

// prefetchSlot covers the two lowest levels of the tree; the rest stays in cache.
func (s *Store) prefetchSlot(slot uint32) {
	prefetch(s.blocks[slot : slot+1])
	for i := range 2 {
		slot /= Fanout
		prefetch(s.tree.levels[i].node(slot))
		prefetch(s.tree.levels[i].place[slot : slot+1])
	}
}

// prefetch starts to bring memory into the cache. Finding a key is a chain of a
// dozen cache misses, and this lets some of them overlap.
func prefetch[T any](items []T) {
	first := unsafe.SliceData(items)
	prefetchLines(unsafe.Pointer(first), min(uintptr(len(items))*unsafe.Sizeof(*first), DefaultChunkSize))
}
