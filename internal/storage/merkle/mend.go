package merkle

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// One flipped bit in a chunk or a node is mended where it lies, by trying each bit against the hash above.
// What passes has that hash, so it is trusted no more than if it had never flipped. For wider damage see reread.go.
// A mend is charged no work, and changes no hash.

// longestMended bounds the search for a bit, whose cost is the square of the length: 0.2 s at this one.
const longestMended = 16 << 10

// TakeMended returns how many bits or chunks have been mended since the last call.
func (s *Store) TakeMended() (bits uint32) {
	bits, s.tree.mended = s.tree.mended, 0
	return bits
}

// intact returns a slot's bytes, after verifying them against its leaf.
func (s *Store) intact(slot uint32) []byte {
	s.warm(slot)
	t, data := &s.tree, s.arena.bytes(s.blocks[slot])
	if t.key.Of(data) == t.leaf(slot) {
		return data
	}
	ok := t.mendPath(0, slot/Fanout) && (t.unflip(data, t.leaf(slot), t.key.Of) || s.reread(slot))
	check(ok, "a chunk does not match its hash")
	return s.arena.bytes(s.blocks[slot])
}

// mendPath reports whether a level's n-th node and all above it match their hashes, or are dirty.
// It mends them from the top, since the flip may be in the hash.
func (t *tree) mendPath(level int, n uint32) bool {
	if level == Height {
		return true
	}
	l := &t.levels[level]
	return l.isDirty(n) || t.mendPath(level+1, n/Fanout) && t.unflip(l.node(n), *t.above(level, n), t.hashNode)
}

// unflip reports whether data has a hash, after changing one bit if that gives it the hash.
func (t *tree) unflip(data []byte, want checksum.Hash, hashOf func([]byte) checksum.Hash) bool {
	if hashOf(data) == want {
		return true
	}
	if len(data) > longestMended {
		return false
	}
	trial := append([]byte(nil), data...) // a snapshot's reader may be copying the original
	for bit := range 8 * len(trial) {
		at, mask := bit/8, byte(1)<<(bit%8)
		if trial[at] ^= mask; hashOf(trial) == want {
			data[at] = trial[at]
			t.mended++
			return hashOf(data) == want // the bit may be stuck
		}
		trial[at] ^= mask
	}
	return false
}
