package kvapi

import (
	"crypto/sha256"
	"encoding/binary"
)

// Owner identifies a client with limited rights. Such a client cannot see the leases and sessions
// of other clients. The zero Owner has all rights. So has the result of WithAllRights, whose name is
// recorded in its leases and sessions, and counts for nothing else.
//
// An Owner travels beside a wrapped request, outside the request's checksum, so it includes check
// bits of its own. Otherwise corruption could make a live lease "not found".
type Owner uint64

const ownerCheckBits, limitedBit = 14, 1 << 63

// OwnerOf returns the owner that stands for a name. Of 20,000 names, two share
// one with a chance below one in a million.
func OwnerOf(name string) Owner {
	hash := sha256.Sum256([]byte(name))
	return Owner(binary.BigEndian.Uint64(hash[:]) | limitedBit).checked()
}

// WithAllRights returns the owner that stands for the same name, while that has all rights.
func (o Owner) WithAllRights() Owner { return (o &^ limitedBit).checked() }

// WithLimitedRights is the reverse of WithAllRights.
func (o Owner) WithLimitedRights() Owner { return (o | limitedBit).checked() }

// Limited returns o if its rights are limited, and otherwise zero.
func (o Owner) Limited() Owner {
	if o&limitedBit == 0 {
		return 0
	}
	return o
}

// SameName ignores rights, which may change when a certificate is renewed.
func (o Owner) SameName(other Owner) bool { return o.WithAllRights() == other.WithAllRights() }

func (o Owner) checked() Owner {
	body := o >> ownerCheckBits
	return body<<ownerCheckBits | body*0x9e3779b97f4a7c15>>(64-ownerCheckBits)
}

// Sane reports whether the check bits are right.
func (o Owner) Sane() bool { return o == o.checked() }

// Sees reports whether o may see the leases of owner.
func (o Owner) Sees(owner Owner) bool { return o == 0 || o.SameName(owner) }
