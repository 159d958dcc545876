package merkle

import "math/bits"

// bitmap is a set of small numbers that hands out the lowest one it lacks.
type bitmap struct {
	words []uint64
	full  uint32 // the words before this one have no room
}

func (b *bitmap) has(n uint32) bool { return int(n/64) < len(b.words) && b.words[n/64]>>(n%64)&1 == 1 }

func (b *bitmap) set(n uint32) {
	for int(n/64) >= len(b.words) {
		b.words = append(b.words, 0)
	}
	b.words[n/64] |= 1 << (n % 64)
}

func (b *bitmap) clear(n uint32) {
	b.words[n/64] &^= 1 << (n % 64)
	b.full = min(b.full, n/64)
}

func (b *bitmap) take() uint32 {
	lowest := 0
	for _, word := range b.words[b.full:] {
		if ^word != 0 {
			lowest = bits.TrailingZeros64(^word)
			break
		}
		b.full++
	}
	n := b.full*64 + uint32(lowest)
	b.set(n)
	return n
}

// ranks returns, for each word and last for the end, how many numbers the set has before it.
func (b *bitmap) ranks() []uint32 {
	ranks := make([]uint32, len(b.words)+1)
	for i, word := range b.words {
		ranks[i+1] = ranks[i] + uint32(bits.OnesCount64(word))
	}
	return ranks
}

// rank returns how many numbers the set has below one of them.
func (b *bitmap) rank(n uint32, ranks []uint32) uint32 {
	return ranks[n/64] + uint32(bits.OnesCount64(b.words[n/64]&(1<<(n%64)-1)))
}

// sound reports whether what full claims is true of the word that n is in.
func (b *bitmap) sound(n uint32) bool {
	return uint(b.full) <= uint(len(b.words)) && (n/64 >= b.full || ^b.words[n/64] == 0)
}
