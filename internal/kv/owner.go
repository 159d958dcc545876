package kv

import (
	"crypto/sha256"
	"encoding/binary"
)

// Owner identifies a client with limited rights. Such a client cannot see the leases and sessions
// of other clients. The zero Owner has all rights.
//
// An Owner travels beside a wrapped request, outside the request's checksum, so it includes check
// bits of its own. Otherwise corruption could make a live lease "not found".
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

// sees reports whether o may see the leases and sessions of owner.
func (o Owner) sees(owner Owner) bool { return o == 0 || o == owner }
