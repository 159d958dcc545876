package protocol

// Signature is one seat's keyed hash of a statement. Unlike a checksum, it cannot be produced by
// accident at another seat.
type Signature [2]uint64

// Signatures has a slot for every seat. The slot of a seat that has not signed is zero.
type Signatures [MaxSeats]Signature

// Certificate is a ballot with the pre-votes of a majority.
type Certificate struct {
	Ballot     Ballot
	Signatures Signatures
}

// Seal is a quorum certificate on an applied state: the confirmations of a majority. It proves to
// anybody, at any later time, that the state's last entry was committed in that entry's own ballot.
type Seal struct {
	AppliedState
	Signatures Signatures
}

// purpose is part of the signed bytes, so that a signature on one kind of statement is not valid for
// another kind.
type purpose uint8

const (
	forBallot purpose = iota
	forEntry
	forVote
	forState
	forCheckpoint
	forMark
	forLeaderToken
	forRead
	forCommit
	forGoOn
	forDissent
)

// statement is anything that can be signed.
type statement interface{ code(*coder) }

// Signer signs for one seat and verifies the signatures of all seats. Like the program's code, it is
// assumed never to be corrupted.
//
// Signatures are keyed hashes under keys that the whole group knows. They defend against corruption
// and not against a replica that lies on purpose, which majority quorums could not tolerate anyway.
// In return they are cheap enough to verify at every use.
type Signer struct {
	self    Seat
	members Membership
	// rings has the keys of each manifest, by its number. secretSince is the last that replaced the secret.
	rings       []keyring
	secretSince uint16
	checksum    uint64
}

// Seat returns the seat that the signer signs for.
func (n *Signer) Seat() Seat { return n.self }

// Members returns the membership of the latest manifest.
func (n *Signer) Members() Membership { return n.members }

// sign and signedBy are for the statements that belong to no ballot's quorum.
func (n *Signer) sign(p purpose, s statement) Signature { return n.first().sign(n.self, p, s) }

func (n *Signer) signedBy(seat Seat, p purpose, s statement, signature Signature) bool {
	return n.first().signedBy(seat, p, s, signature)
}

// AddPreVote adds this seat's signature to a certificate.
func (n *Signer) AddPreVote(c *Certificate) { c.Signatures[n.self] = n.PreVote(c.Ballot) }

// Confirm adds this seat's signature to a seal.
func (n *Signer) Confirm(s *Seal) { s.Signatures[n.self] = n.NewConfirmation(s.AppliedState).Signature }

// SignEntry gives an entry its hash, and this seat's signature as its leader.
func (n *Signer) SignEntry(e *Entry) {
	e.Hash = e.hash()
	point := e.Point()
	e.Signature = n.of(point.Ballot).sign(n.self, forEntry, &point)
}

// SignMark gives a mark this seat's signature, which binds it to group and seat.
func (n *Signer) SignMark(m *Mark) {
	clear(m.unused[:])
	m.Signature = n.sign(forMark, (*markBody)(m))
}

// Certifies reports whether a majority granted pre-votes for the ballot.
func (n *Signer) Certifies(c *Certificate) bool {
	keys := n.of(c.Ballot)
	return keys != nil && keys.members.seats.Has(c.Ballot.Seat) && keys.signedByMajority(forBallot, &c.Ballot, &c.Signatures)
}

// Seals reports whether a majority confirmed the seal's applied state.
func (n *Signer) Seals(s *Seal) bool {
	return n.of(s.Ballot).signedByMajority(forState, &s.AppliedState, &s.Signatures)
}

// Authenticates reports whether the leader of a certified ballot made the entry.
func (n *Signer) Authenticates(e *Entry) bool {
	point := e.Point()
	return e.Hash == e.hash() && n.of(point.Ballot).signedBy(point.Ballot.Seat, forEntry, &point, e.Signature) &&
		n.Certifies(&e.Certificate)
}

// Owns reports whether a mark bears this seat's signature.
func (n *Signer) Owns(m *Mark) bool { return n.signedBy(n.self, forMark, (*markBody)(m), m.Signature) }

// PreVote returns this seat's signature on a ballot.
func (n *Signer) PreVote(b Ballot) Signature { return n.of(b).sign(n.self, forBallot, &b) }

// SignVote gives a vote this seat's signature.
func (n *Signer) SignVote(v *Vote) { v.Signature = n.sign(forVote, (*voteBody)(v)) }

// VerifiesVote reports whether a vote bears a seat's signature.
func (n *Signer) VerifiesVote(seat Seat, v *Vote) bool {
	return n.signedBy(seat, forVote, (*voteBody)(v), v.Signature)
}

// NewConfirmation returns this seat's confirmation of a state.
func (n *Signer) NewConfirmation(state AppliedState) Confirmation {
	return Confirmation{state, n.of(state.Ballot).sign(n.self, forState, &state)}
}

// VerifiesConfirmation reports whether a confirmation bears a seat's signature.
func (n *Signer) VerifiesConfirmation(seat Seat, c *Confirmation) bool {
	return n.of(c.Ballot).signedBy(seat, forState, &c.AppliedState, c.Signature)
}

// SignHolding returns this seat's signature on a checkpoint that it has on disk.
func (n *Signer) SignHolding(c Checkpoint) Signature { return n.sign(forCheckpoint, &c) }

// VerifiesHolding reports whether a seat has signed that it holds a checkpoint.
func (n *Signer) VerifiesHolding(seat Seat, c Checkpoint, signature Signature) bool {
	return n.signedBy(seat, forCheckpoint, &c, signature)
}

// LeaderToken returns this seat's right to make the entry after a point. It never leaves the node's memory.
func (n *Signer) LeaderToken(at Point) Signature { return n.sign(forLeaderToken, &at) }

// VerifiesLeaderToken reports whether a token is this seat's, for this point.
func (n *Signer) VerifiesLeaderToken(at Point, token Signature) bool {
	return n.signedBy(n.self, forLeaderToken, &at, token)
}

// SignCommit returns this seat's signature on a point that it has found committed. It never leaves the node's memory.
func (n *Signer) SignCommit(at Point) Signature { return n.sign(forCommit, &at) }

// VerifiesCommit reports whether this seat has found a point committed.
func (n *Signer) VerifiesCommit(at Point, signature Signature) bool {
	return n.signedBy(n.self, forCommit, &at, signature)
}

// SignDissent returns this seat's signature on a position at which it was outvoted. It never leaves the node's memory.
func (n *Signer) SignDissent(position uint64) Signature {
	return n.sign(forDissent, &Point{Position: position})
}

// ReadProof is what makes a read linearizable. The node signs it, so that corruption cannot let the read run too early.
type ReadProof struct {
	Ticket Nonce
	// Probes were drawn after the read arrived, the latest first.
	Probes [8]Nonce
	// After is the point that must be applied before the read runs, once a majority has echoed a probe.
	After Point
}

// SignRead returns this seat's signature on a read's proof.
func (n *Signer) SignRead(p *ReadProof) Signature { return n.sign(forRead, p) }

// VerifiesRead reports whether a read's proof bears this seat's signature.
func (n *Signer) VerifiesRead(p *ReadProof, signature Signature) bool {
	return n.signedBy(n.self, forRead, p, signature)
}
