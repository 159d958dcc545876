package core

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"
)

// Signature is one seat's word for a statement. Unlike a checksum, it cannot
// come about by accident at another seat.
type Signature [2]uint64

// Signatures has a place for every seat. Empty places are zero.
type Signatures [MaxSeats]Signature

// Certificate is a ballot with the endorsements of a majority.
type Certificate struct {
	Ballot     Ballot
	Signatures Signatures
}

// Seal is a stamp with the confirmations of a majority. It proves to anybody,
// for ever, that the stamped entry was committed in its own ballot.
type Seal struct {
	Stamp
	Signatures Signatures
}

// purpose keeps a signature on one kind of statement from passing for another.
type purpose uint8

const (
	forBallot purpose = iota
	forEntry
	forWord
	forStamp
	forCheckpoint
	forMark
	forOffice
	forQuery
)

// statement is anything that can be signed.
type statement interface{ code(*coder) }

// Notary signs for one seat and verifies for all. Like the program, it is
// assumed to be beyond corruption.
//
// Signatures are keyed hashes under keys that the whole group knows. That would
// not stop a replica that lies on purpose, but neither would majority quorums,
// and it is cheap enough to check every piece of evidence at every use.
type Notary struct {
	self Seat
	keys [][2]uint64
}

// NewNotary returns the notary of one seat in the group that shares the secret.
func NewNotary(secret []byte, seats int, self Seat) *Notary {
	n := &Notary{self: self, keys: make([][2]uint64, seats)}
	for seat := range n.keys {
		key := sha256.Sum256(append([]byte{byte(seats), byte(seat)}, secret...))
		n.keys[seat] = [2]uint64{binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}
	}
	return n
}

func (n *Notary) majority() int { return len(n.keys)/2 + 1 }

func (n *Notary) signature(seat Seat, text []byte) Signature {
	low, high := siphash.Hash128(n.keys[seat][0], n.keys[seat][1], text)
	return Signature{low, high}
}

func (n *Notary) sign(p purpose, s statement) Signature {
	c := spell(p, s)
	defer c.release()
	return n.signature(n.self, c.bytes)
}

func (n *Notary) signedBy(seat Seat, p purpose, s statement, signature Signature) bool {
	if int(seat) >= len(n.keys) || signature == (Signature{}) {
		return false
	}
	c := spell(p, s)
	defer c.release()
	return n.signature(seat, c.bytes) == signature
}

func (n *Notary) signedByMajority(p purpose, s statement, signatures *Signatures) bool {
	c := spell(p, s)
	defer c.release()
	missing := n.majority()
	for seat := range Seat(len(n.keys)) {
		if signatures[seat] != (Signature{}) && signatures[seat] == n.signature(seat, c.bytes) {
			if missing--; missing == 0 {
				return true
			}
		}
	}
	return false
}

// Endorse adds this seat's signature to a certificate.
func (n *Notary) Endorse(c *Certificate) { c.Signatures[n.self] = n.sign(forBallot, &c.Ballot) }

// Confirm adds this seat's signature to a seal.
func (n *Notary) Confirm(s *Seal) { s.Signatures[n.self] = n.sign(forStamp, &s.Stamp) }

// SignEntry gives an entry its hash, and this seat's signature as its leader.
func (n *Notary) SignEntry(e *Entry) {
	e.Hash = e.hash()
	point := e.Point()
	e.Signature = n.sign(forEntry, &point)
}

// SignMark gives a mark this seat's signature, which binds it to group and seat.
func (n *Notary) SignMark(m *Mark) { m.Signature = n.sign(forMark, (*markBody)(m)) }

// Certifies reports whether a majority endorsed the ballot.
func (n *Notary) Certifies(c *Certificate) bool {
	return int(c.Ballot.Seat) < len(n.keys) && n.signedByMajority(forBallot, &c.Ballot, &c.Signatures)
}

// Seals reports whether a majority confirmed the stamp.
func (n *Notary) Seals(s *Seal) bool { return n.signedByMajority(forStamp, &s.Stamp, &s.Signatures) }

// Authenticates reports whether the leader of a certified ballot made the entry.
func (n *Notary) Authenticates(e *Entry) bool {
	point := e.Point()
	return e.Hash == e.hash() && n.signedBy(point.Ballot.Seat, forEntry, &point, e.Signature) &&
		n.Certifies(&e.Certificate)
}

// Owns reports whether a mark bears this seat's signature.
func (n *Notary) Owns(m *Mark) bool { return n.signedBy(n.self, forMark, (*markBody)(m), m.Signature) }
