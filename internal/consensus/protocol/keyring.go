package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Change is what a signer needs to know of one manifest after the founding.
type Change struct {
	// ID is a hash of the manifest.
	ID               string
	Voters, Standbys Seats
	// Secret is set if the manifest replaces the group's.
	Secret []byte
}

// keyring has the members of one manifest, and a key for each seat.
type keyring struct {
	members Membership
	keys    [MaxSeats][2]uint64
}

// NewSigner returns the signer of one seat in the group that was founded with a secret and so many seats, and has had
// some changes since. Each manifest has keys of its own, so no quorum of one passes for that of another.
func NewSigner(secret []byte, seats int, self Seat, changes ...Change) *Signer {
	n := &Signer{self: self, members: Founding(seats)}
	add := func(id string) {
		ring := keyring{members: n.members}
		for seat := range ring.keys {
			key := sha256.Sum256(append(append([]byte{byte(seats), byte(seat)}, secret...), id...))
			ring.keys[seat] = [2]uint64{binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}
		}
		n.rings = append(n.rings, ring)
	}
	add("")
	for i, change := range changes {
		if n.members = NewMembership(uint16(i+1), change.Voters, change.Standbys); change.Secret != nil {
			secret, n.secretSince = change.Secret, n.members.manifest
		}
		add(change.ID)
	}
	n.checksum = n.sum()
	return n
}

func (n *Signer) sum() uint64 {
	pack := func(m Membership) uint64 { return uint64(m.manifest)<<32 | uint64(m.seats)<<16 | uint64(m.standbys) }
	sum := checksum.OfNumbers(uint64(n.self), pack(n.members), uint64(n.secretSince))
	for i := range n.rings {
		for _, key := range &n.rings[i].keys {
			sum = checksum.OfNumbers(sum, pack(n.rings[i].members), key[0], key[1])
		}
	}
	return sum
}

// Intact reports whether the signer is as it was made.
func (n *Signer) Intact() bool {
	return len(n.rings) == int(n.members.manifest)+1 && n.checksum == n.sum()
}

// Supersedes reports whether a signer is intact, and is for another manifest than its predecessor's, and no earlier one.
func (n *Signer) Supersedes(old *Signer) bool {
	return n.checksum != old.checksum && n.members.manifest >= old.members.manifest && n.Intact()
}

// HasLatestSecret reports whether a ballot's keys come from the group's present secret. An evicted replica could forge any others.
func (n *Signer) HasLatestSecret(b Ballot) bool { return b.Manifest >= n.secretSince }

// MembersOf returns the membership of a ballot's manifest, if that is known.
func (n *Signer) MembersOf(b Ballot) (members Membership, known bool) {
	if ring := n.of(b); ring != nil {
		return ring.members, true
	}
	return members, false
}

// first has the keys for what must verify under every manifest, or never leaves the members.
func (n *Signer) first() *keyring { return &n.rings[0] }

// of returns the keys of a ballot's manifest, or nil if that is unknown. Nil signs and verifies nothing.
func (n *Signer) of(b Ballot) *keyring {
	if int(b.Manifest) >= len(n.rings) {
		return nil
	}
	return &n.rings[b.Manifest]
}

func (k *keyring) signature(seat Seat, text []byte) Signature {
	low, high := siphash.Hash128(k.keys[seat][0], k.keys[seat][1], text)
	return Signature{low, high}
}

func (k *keyring) sign(seat Seat, p purpose, s statement) Signature {
	if k == nil || seat >= MaxSeats {
		return Signature{}
	}
	c := signedBytes(p, s)
	defer c.release()
	return k.signature(seat, c.bytes)
}

func (k *keyring) signedBy(seat Seat, p purpose, s statement, signature Signature) bool {
	return signature != Signature{} && k.sign(seat, p, s) == signature
}

func (k *keyring) signedByMajority(p purpose, s statement, signatures *Signatures) bool {
	if k == nil {
		return false
	}
	c := signedBytes(p, s)
	defer c.release()
	missing := k.members.Majority()
	for seat := range k.members.seats.Each() {
		if signatures[seat] != (Signature{}) && signatures[seat] == k.signature(seat, c.bytes) {
			if missing--; missing == 0 {
				return true
			}
		}
	}
	return false
}
