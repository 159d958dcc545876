package store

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
	if slot >= MaxSlots {
		return stash
	}
	if more := int(slot) + 1 - len(stash.blocks); more > 0 {
		stash.blocks = append(stash.blocks, make([]block, more)...)
	}
	stash.arena.free(stash.blocks[slot])
	stash.blocks[slot] = stash.arena.put(chunk)
	return stash
}
