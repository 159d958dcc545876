package protocol

// Mark is the durable state on which a vote rests, like Raft's hard state. Data can be fetched again
// but a promise cannot, so the mark is stored apart from the log and the checkpoints. A replica with
// an intact mark knows what data it lacks, whatever happened to its other files.
type Mark struct {
	Incarnation Incarnation
	Voter       bool
	// Returned is set instead of Voter from the reboot of a voter's machine until its next
	// incarnation is admitted.
	Returned bool
	// Stranger is set instead of either, from when the replica takes a log that is not known to go on from its own,
	// until it is admitted. It is blank, though its disk has lost nothing.
	Stranger bool
	// Ended is the seat's last words: an incarnation that was a voter, will never vote again, and promised,
	// noted and acknowledged no more than this mark has. It is zero if there are none.
	Ended Incarnation
	// Noted is a ballot whose first entry this seat has heard of, but could not store at once.
	Noted Ballot
	// Promise is the highest ballot promised, and Head is the last entry acknowledged. Neither
	// decreases within an incarnation.
	Promise Certificate
	Head    Entry
	// Anchor is the checkpoint that the log starts from. A leader signed an entry that names this
	// checkpoint, but that entry may since have been replaced.
	Anchor Checkpoint
	// Saved is a checkpoint that the leader may have counted this seat as holding.
	Saved Checkpoint
	// Seal is the latest seal that agrees with this replica's log, or else a seal that the log
	// contradicts.
	Seal Seal
	// unused has the counters that a mark of format 2 may bear under its signature. Signing clears it.
	unused    [firstSeats]uint8
	Signature Signature
}

// FirstMark returns the first mark of a seat in a new group: a voter, at epoch 1, in which nothing is served.
func FirstMark(secret []byte, seats int, seat Seat) Mark {
	first := Entry{Certificate: Certificate{Ballot: Ballot{Era: 1}}, Position: 1, Epoch: 1, Opened: 1}
	for seat := range Seat(seats) {
		NewSigner(secret, seats, seat).AddPreVote(&first.Certificate)
		first.Roster[seat] = 1
	}
	NewSigner(secret, seats, 0).SignEntry(&first)
	mark := Mark{Incarnation: 1, Voter: true, Promise: first.Certificate, Head: first}
	NewSigner(secret, seats, seat).SignMark(&mark)
	return mark
}

// Includes reports whether m is the same mark as other, or a later mark of the same incarnation.
func (m *Mark) Includes(other *Mark) bool {
	behind := other.Promise.Ballot.Above(m.Promise.Ballot) || other.Head.Above(&m.Head) || other.Noted.Above(m.Noted) || other.Voter && !m.Voter
	return m.Incarnation == other.Incarnation && !behind
}

// Latest returns the mark to go on from, and whether that is known to be the last of an incarnation which may go on.
func (r *Recovered) Latest(signer *Signer) (mark Mark, sameBoot bool) {
	mark, onDisk := r.Mark, signer.Owns(&r.Mark)
	// Last words remove the copy in the run directory, but corruption may put it back.
	ended := onDisk && mark.Ended == r.InMemory.Incarnation
	sameBoot = signer.Owns(&r.InMemory) && !ended
	if diskIsCurrent := onDisk && mark.Includes(&r.InMemory); sameBoot && !diskIsCurrent {
		mark = r.InMemory
	}
	// Behind is a copy from the run directory that may be out of date, so it does not let the replica
	// keep its vote. But if its head is above that of the mark on disk, the disk is older still, and
	// the copy is used. That happens when a volume is mounted over the directory on which the replica
	// had started.
	if signer.Owns(&r.Behind) && r.Behind.Head.Above(&mark.Head) {
		mark = r.Behind
	}
	return mark, sameBoot
}
