// Package checksum has two kinds of hash, for two purposes.
//
// [Of] and [OfNumbers] are checksums. They detect accidental damage to bytes that are
// kept beside the checksum. Anybody can construct two inputs with the same checksum.
//
// [Key.Of] and [Salted] are keyed. Use them wherever a hash stands for bytes that a
// client can influence: to find the bytes, to skip a copy, or to judge two inputs equal.
package checksum

import (
	"encoding/hex"

	"github.com/zeebo/xxh3"
)

// Hash is a 128-bit checksum or keyed hash. The zero Hash names nothing.
type Hash [16]byte

// Of returns the checksum of data, which is XXH3.
func Of(data []byte) Hash { return xxh3.Hash128(data).Bytes() }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// OfNumbers returns a checksum to keep beside some numbers in memory. It changes if
// any one of them does, and it is not zero for zeros. It is no part of any format.
func OfNumbers(numbers ...uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	checksum := uint64(odd)
	for _, n := range numbers {
		checksum = (checksum ^ n) * odd
		checksum ^= checksum >> 32
	}
	return checksum
}

// OfBytes turns bytes into a number for [OfNumbers].
func OfBytes(data []byte) uint64 { return xxh3.Hash(data) }

// OfFlags turns up to 64 flags into a number for [OfNumbers].
func OfFlags(flags ...bool) (bits uint64) {
	for _, flag := range flags {
		if bits <<= 1; flag {
			bits |= 1
		}
	}
	return bits
}
