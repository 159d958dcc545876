package kv

import (
	"crypto/sha256"
	"encoding/binary"
)

// Owner stands for a client with limited rights. To it, the leases and sessions
// of anybody else do not exist. The zero Owner has all rights.
//
// It travels beside a wrapped request, outside that checksum, so it has one of
// its own: otherwise rot could make a live lease "not found".
type Owner uint64

const ownerCheckBits = 14

// OwnerOf returns the owner that stands for a name. Of 20,000 names, two share
// one with a chance below one in a million.
func OwnerOf(name string) Owner {
	hash := sha256.Sum256([]byte(name))
	return Owner(binary.BigEndian.Uint64(hash[:]) | 1<<63).checked()
}

func (o Owner) checked() Owner {
	body := o >> ownerCheckBits
	return body<<ownerCheckBits | body*0x9e3779b97f4a7c15>>(64-ownerCheckBits)
}

func (o Owner) sane() bool { return o == o.checked() }

// sees reports whether what belongs to an owner exists for this one.
func (o Owner) sees(owner Owner) bool { return o == 0 || o == owner }
