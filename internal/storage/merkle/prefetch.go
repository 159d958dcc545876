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

// prefetchChange covers what a write asks about a slot, for the next Cut and for snapshots.
func (s *Store) prefetchChange(slot uint32) {
	prefetchAt(s.changed.slots.words, slot/64)
	prefetchAt(s.changed.once.words, slot/64)
	for _, p := range s.snapshots {
		prefetchAt(p.blocks, slot)
	}
}

func prefetchAt[T any](items []T, i uint32) {
	if uint(i) < uint(len(items)) {
		prefetch(items[i : i+1])
	}
}

// prefetch starts to bring memory into the cache. Finding a key is a chain of a
// dozen cache misses, and this lets some of them overlap.
func prefetch[T any](items []T) {
	first := unsafe.SliceData(items)
	prefetchLines(unsafe.Pointer(first), min(uintptr(len(items))*unsafe.Sizeof(*first), DefaultChunkSize))
}

// unfetched is the part of a chunk that has yet to be prefetched.
type unfetched []byte

// abreast is about how many cache misses a processor can wait for at once.
const abreast = 16

// fetchSome prefetches no more than the processor takes without stopping, so call it between pieces of other work.
func (u *unfetched) fetchSome() {
	if n := min(len(*u), abreast*64); n > 0 {
		prefetch((*u)[:n])
		*u = (*u)[n:]
	}
}
