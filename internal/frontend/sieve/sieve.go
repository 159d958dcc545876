// Package sieve lets a replica send a gateway only the changes that it may be watching. Both have a copy of
// one [Sieve], a Bloom filter of keys and prefixes. It may pass a key that nobody watches, but never stops one that is.
package sieve

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

const (
	// With 36,000 marks, one test in 300 passes by chance.
	filterBits, probes = 1 << 19, 4
	// A mark ends with its kind: wholeKey, or the length of a prefix. A longer prefix is cut short.
	kindBits, wholeKey, longestPrefix = 6, 63, 62
)

// A Mark stands for a key, or for all keys that have some prefix.
type Mark uint64

func markOf(text []byte, kind int) Mark {
	return Mark(xxh3.HashSeed(text, uint64(kind))<<kindBits | uint64(kind))
}

// MarkOf returns a mark that passes the keys from start up to end. An empty end is none.
func MarkOf(start, end string) Mark {
	if len(end) == len(start)+1 && end[:len(start)] == start && end[len(start)] == 0 {
		return markOf([]byte(start), wholeKey)
	}
	shared := 0
	for shared < min(len(start), len(end)) && start[shared] == end[shared] {
		shared++
	}
	if shared < len(start) && len(end) == shared+1 && int(end[shared]) == int(start[shared])+1 {
		shared++ // the end is the first key after a longer prefix
	}
	shared = min(shared, longestPrefix)
	return markOf([]byte(start[:shared]), shared)
}

// A Sieve is the filter, and then a bit for each kind of mark that it has. The zero Sieve passes nothing.
type Sieve [filterBits/8 + 8]byte

func (s *Sieve) kinds() uint64 { return binary.LittleEndian.Uint64(s[filterBits/8:]) }

func (m Mark) place(probe uint64) (index uint64, bit byte) {
	place := (uint64(m>>kindBits) + probe*uint64(m>>32|1)) % filterBits
	return place / 8, 1 << (place % 8)
}

// Add lets a mark's keys pass.
func (s *Sieve) Add(m Mark) {
	for probe := range uint64(probes) {
		index, bit := m.place(probe)
		s[index] |= bit
	}
	binary.LittleEndian.PutUint64(s[filterBits/8:], s.kinds()|1<<(m%(1<<kindBits)))
}

// Remove clears a mark's bits. Other marks may share them, and must be added again if they are to pass.
func (s *Sieve) Remove(m Mark) {
	for probe := range uint64(probes) {
		index, bit := m.place(probe)
		s[index] &^= bit
	}
	binary.LittleEndian.PutUint64(s[filterBits/8:], s.kinds()&^(1<<(m%(1<<kindBits))))
}

// Follow makes a change that the other copy has made. If fresh is set, it starts from whole.
func (s *Sieve) Follow(fresh bool, whole []byte, removed, added []uint64) {
	if fresh {
		clear(s[copy(s[:], whole):])
	}
	for _, mark := range removed {
		s.Remove(Mark(mark))
	}
	for _, mark := range added {
		s.Add(Mark(mark))
	}
}

// Has reports whether the bits of a mark are set.
func (s *Sieve) Has(m Mark) bool {
	for probe := range uint64(probes) {
		if index, bit := m.place(probe); s[index]&bit == 0 {
			return false
		}
	}
	return s.kinds()&(1<<(m%(1<<kindBits))) != 0
}

// Passes reports whether a key may be watched.
func (s *Sieve) Passes(key []byte) bool {
	for kinds := s.kinds(); kinds != 0; kinds &= kinds - 1 {
		if kind := bits.TrailingZeros64(kinds); kind == wholeKey && s.Has(markOf(key, kind)) ||
			kind != wholeKey && kind <= len(key) && s.Has(markOf(key[:kind], kind)) {
			return true
		}
	}
	return false
}

// Empty reports whether nothing has been added.
func (s *Sieve) Empty() bool { return s.kinds() == 0 }

// Sum is a checksum, which takes a few microseconds.
func (s *Sieve) Sum() uint64 { return xxh3.Hash(s[:]) }
