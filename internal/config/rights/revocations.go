package rights

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// Revocations is the authority's list of the certificates that it has withdrawn.
// It has one line for a name however often that was renewed. Being signed, it can
// be taken from anywhere; and lists only grow, so the greater is the newer.
type Revocations struct {
	// Below has, for each name, the oldest generation that is still good.
	Below map[string]uint64
	// Signed is the list as it travels. It is nil for the list that a group starts with.
	Signed []byte
}

// MaxRevocationBytes is within what one write may hold.
const MaxRevocationBytes = 1 << 20

// ErrForged refuses a list of revocations.
var ErrForged = errors.New("the list of revoked certificates is damaged, or not signed by this group's authority")

// Revokes reports whether the list has withdrawn an identity's certificate.
func (r *Revocations) Revokes(id *Identity) bool { return id.Generation < r.Below[id.Name] }

// Number rises with every revocation.
func (r *Revocations) Number() (number uint64) {
	for _, generation := range r.Below {
		number += generation
	}
	return number
}

func digest(body []byte) []byte {
	hash := sha256.Sum256(append([]byte("keelhaul revocations 1\n"), body...))
	return hash[:]
}

func appendText(to, text []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(text))), text...)
}

func cutText(data []byte) (text, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n : n+int(size)], data[n+int(size):], true
}

// SignRevocations makes a list: a signature, and then names and generations.
func SignRevocations(below map[string]uint64, authority *ecdsa.PrivateKey) (*Revocations, error) {
	var body []byte
	for _, name := range slices.Sorted(maps.Keys(below)) {
		body = binary.AppendUvarint(appendText(body, []byte(name)), below[name])
	}
	signature, err := ecdsa.SignASN1(rand.Reader, authority, digest(body))
	signed := append(appendText(nil, signature), body...)
	if len(signed) > MaxRevocationBytes {
		return nil, errors.New("the list of revoked certificates is full")
	}
	return &Revocations{below, signed}, err
}

// OpenRevocations verifies and decodes a list. No bytes are the empty list.
func OpenRevocations(signed []byte, authority *ecdsa.PublicKey) (*Revocations, error) {
	list := &Revocations{Below: map[string]uint64{}}
	if len(signed) == 0 {
		return list, nil
	}
	signature, body, ok := cutText(signed)
	if !ok || authority == nil || len(signed) > MaxRevocationBytes || !ecdsa.VerifyASN1(authority, digest(body), signature) {
		return nil, ErrForged
	}
	for list.Signed = slices.Clone(signed); len(body) > 0; {
		name, rest, _ := cutText(body)
		generation, n := binary.Uvarint(rest)
		if n <= 0 {
			return nil, ErrForged
		}
		list.Below[string(name)], body = generation, rest[n:]
	}
	return list, nil
}
