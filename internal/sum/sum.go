// Package sum names bytes by their checksum.
//
// The sum guards against accidents, not against people: what must be hard to
// make up carries a signature as well.
package sum

import (
	"encoding/hex"

	"github.com/zeebo/xxh3"
)

// Hash is a 128-bit checksum. The zero Hash names nothing.
type Hash [16]byte

// Of returns the checksum of data.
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
