package rights

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Revocations is the authority's list of the certificates that it has withdrawn, and of the roots and roles that it has set.
// It has at most two lines for a name however often that was renewed. Being signed, it can
// be taken from anywhere.
//
// Two copies of the authority can sign lists of which neither has all of the other. So lists are
// not ranked but merged, and a merged list travels as its signed parts until one list replaces them.
type Revocations struct {
	// Below has a number for each line, which only rises. On a line that is a name, it is the oldest
	// generation that is still good. The other lines are in eras.go and trust.go.
	Below map[string]uint64
	// Signed is the list as it travels. It is nil for the list that a group starts with.
	Signed []byte
	// verified is the checksum of Signed when its signatures were checked.
	verified checksum.Hash
	// policy is what the lines say of roots and roles, and roots is a pool of the former.
	policy Policy
	roots  *x509.CertPool
	// formerRoots are no longer trusted.
	formerRoots []Root
}

const (
	// MaxStoredBytes is what one write may hold, less room for the rest of the request.
	MaxStoredBytes = 3<<19 - 1<<10
	// theftBytes of that are kept from renewals, which any number of clients may go through.
	theftBytes = 32 << 10
	// usualLineBytes is what a hash and a small number take.
	usualLineBytes = 10
	// maxParts bounds the signatures in a merged list.
	maxParts = 64
	// MaxListBytes bounds a merged list, and a message that holds one.
	MaxListBytes = (maxParts + 1) * MaxStoredBytes
)

// ErrForged refuses a list of revocations.
var ErrForged = errors.New("the list of revoked certificates is damaged, or not signed by this group's authority")

// Proves is Revokes for a replica's certificate. It says yes only if the signed bytes do, so
// that no corruption of memory can cut sound replicas off from each other.
func (r *Revocations) Proves(id *Identity) bool {
	if !r.Revokes(id) {
		return false
	}
	again, err := r.Reread()
	return err == nil && again.Revokes(id)
}

// Covers reports whether the list withdraws all that another does.
func (r *Revocations) Covers(other *Revocations) bool {
	if len(r.Signed) > 0 && bytes.Equal(r.Signed, other.Signed) {
		return true
	}
	for name, generation := range other.Below {
		if r.Below[name] < generation {
			return false
		}
	}
	return true
}

// Merge returns a list that covers both. It fails if either is damaged in memory, or they have too many parts.
func (r *Revocations) Merge(other *Revocations) (*Revocations, error) {
	switch {
	case other.Covers(r):
		return other, nil
	case r.Covers(other):
		return r, nil
	case !r.Intact() || !other.Intact():
		return nil, ErrForged
	}
	signed := []byte{0}
	merged := &Revocations{}
	for _, part := range slices.Concat(partsOf(other.Signed), partsOf(r.Signed)) {
		if list, err := decode(part, nil); err != nil || !merged.Covers(list) {
			signed = appendText(signed, part)
			if merged, err = decode(signed, nil); err != nil {
				return nil, err
			}
		}
	}
	return merged, nil
}

// TooLarge reports whether a merged list is more than the group can store. It is obeyed all the same.
func (r *Revocations) TooLarge() bool { return len(r.Signed) > MaxStoredBytes }

// Intact reports whether the list has signed bytes, which are still those that were verified.
func (r *Revocations) Intact() bool { return len(r.Signed) > 0 && checksum.Of(r.Signed) == r.verified }

// Reread decodes the list again, which mends it unless its signed bytes are damaged. It checks no
// signature, so a list that has once verified does not depend on the code and tables that verify.
func (r *Revocations) Reread() (*Revocations, error) {
	if !r.Intact() && (len(r.Signed) > 0 || r.verified != checksum.Hash{}) {
		return nil, ErrForged
	}
	return decode(r.Signed, nil)
}

// partsOf splits a merged list, which is a zero byte and then its parts. It returns nil for one that is malformed.
func partsOf(signed []byte) (parts [][]byte) {
	rest, merged := bytes.CutPrefix(signed, []byte{0})
	if !merged {
		return [][]byte{signed}
	}
	for len(rest) > 0 {
		part, after, ok := cutText(rest)
		if !ok || len(parts) == maxParts {
			return nil
		}
		parts, rest = append(parts, part), after
	}
	return parts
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

// Union returns the highest number of each line in any of some lists.
func Union(lists ...map[string]uint64) map[string]uint64 {
	all := map[string]uint64{}
	for _, list := range lists {
		for line, number := range list {
			all[line] = max(all[line], number)
		}
	}
	return all
}

// SignRevocations makes a list: a signature, and then names and generations.
func SignRevocations(below map[string]uint64, authority *ecdsa.PrivateKey) (*Revocations, error) {
	var body []byte
	for _, name := range slices.Sorted(maps.Keys(below)) {
		body = binary.AppendUvarint(appendText(body, []byte(name)), below[name])
	}
	signature, err := ecdsa.SignASN1(rand.Reader, authority, digest(body))
	signed := append(appendText(nil, signature), body...)
	if len(signed) > MaxStoredBytes {
		return nil, errors.New("the list of revoked certificates is full")
	}
	return (&Revocations{Below: below, Signed: signed, verified: checksum.Of(signed)}).withPolicy(), err
}

// OpenRevocations verifies and decodes a list. No bytes are the empty list.
func OpenRevocations(signed []byte, authority *ecdsa.PublicKey) (*Revocations, error) {
	return decode(signed, func(body, signature []byte) bool {
		return authority != nil && ecdsa.VerifyASN1(authority, digest(body), signature)
	})
}

// decode checks no signature if verify is nil.
func decode(signed []byte, verify func(body, signature []byte) bool) (*Revocations, error) {
	list := &Revocations{Below: make(map[string]uint64, min(len(signed), MaxStoredBytes)/usualLineBytes)}
	if len(signed) == 0 {
		return list, nil
	}
	list.Signed, list.verified = slices.Clone(signed), checksum.Of(signed)
	parts := partsOf(list.Signed)
	if len(parts) == 0 {
		return nil, ErrForged
	}
	for _, part := range parts {
		signature, body, ok := cutText(part)
		if !ok || len(part) > MaxStoredBytes || verify != nil && !verify(body, signature) {
			return nil, ErrForged
		}
		for len(body) > 0 {
			name, rest, _ := cutText(body)
			generation, n := binary.Uvarint(rest)
			if n <= 0 {
				return nil, ErrForged
			}
			list.Below[string(name)], body = max(list.Below[string(name)], generation), rest[n:]
		}
	}
	return list.withPolicy(), nil
}
