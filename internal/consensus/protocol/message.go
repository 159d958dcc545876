package protocol

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// Heartbeat is the message that each replica sends to the others every tick, and at once when its
// state changes. It is built from the current state alone. So a lost heartbeat needs no
// retransmission, and a replica never waits for the reply to a message that it wrongly believes it
// has sent.
type Heartbeat struct {
	// Beat is the sender's heartbeat number, and Echo is the last Beat that the sender heard from
	// the receiver.
	Beat, Echo uint64
	// Manifest is the number of the manifest that the sender obeys.
	Manifest uint16
	// Probe is a nonce for the receiver to echo in [Vote.Probes], which proves that the vote is
	// newer than the probe. Linearizable reads rely on it; see readindex.go in package consensus.
	Probe Nonce
	Vote  Vote
	// Leading is set while the sender is the candidate or leader of the ballot that it has promised.
	Leading bool
	// Naps is set if the sender has nothing to do, and may beat less often to a receiver that says the
	// same. See nap.go in package consensus.
	Naps          bool
	Confirmations []Confirmation
	// PreVote grants a pre-vote for the ballot that the receiver has requested.
	PreVote Signature
	// Relayed has other replicas' votes, for a receiver that hears too few peers. They are signed, so
	// they count whoever delivers them.
	Relayed []RelayedVote
	// Status is nil in most heartbeats.
	Status *Status
}

// Vote is a signed summary of the mark that a replica has on disk. It serves three purposes: it
// votes for the candidate of the promised ballot, it acknowledges the log through Head, and it
// proves to a reader that no later ballot had won when the reader sent its probe.
type Vote struct {
	Incarnation Incarnation
	// Counts is set if the sender is a voter, its log reaches Head, and it has no evidence that a
	// reset is due.
	Counts  bool
	Promise Ballot
	Head    Point
	// Sealed is the position of the mark's seal, or zero if that is of another ballot than Head.
	Sealed uint64
	// Ended and Noted are the mark's: see [Mark.Vote].
	Ended Incarnation
	Noted Ballot
	// Probes has the last probe that the sender has heard from each seat.
	Probes    [MaxSeats]Nonce
	Signature Signature
}

// RelayedVote is one seat's vote, forwarded by another replica.
type RelayedVote struct {
	Seat Seat
	Vote Vote
}

// Confirmation is one seat's signature on an applied state. Those of a majority make a [Seal].
type Confirmation struct {
	AppliedState
	Signature Signature
}

// Status is a replica's report on its own log, mark and checkpoints. It goes out with a heartbeat
// every fourth tick, and at once when its summary changes. It is never forwarded, so a corrupt
// replica cannot speak for another.
type Status struct {
	StatusSummary
	Clock Time
	// Uptime is [Tick.Uptime], in ticks.
	Uptime  uint64
	Promise Certificate
	Head    Point
	// Tip is the last entry of the sender's log, and Best is the highest entry that the sender knows
	// of.
	Tip, Best Entry
	// Reach is the end of the sender's log or the point of its state in memory, whichever is
	// further.
	Reach Point
	// Offer is a state in the sender's memory that it cannot save or lead with, and that others may fetch.
	Offer AppliedState
	// Seal is the seal in the sender's mark. Ahead is a later seal that the sender cannot check
	// against its log yet.
	Seal, Ahead Seal
	// Landmark is the sender's, while an epoch may be about to open. Otherwise it is zero.
	Landmark Landmark
	// Holding is the sender's signature on the checkpoint in Saved.
	Holding Signature
	// Stalled is set while the sender's disk completes no writes.
	Stalled bool
	// SaveStalled is set while the sender is Busy with a checkpoint, and has long made no progress with it.
	SaveStalled bool
	// Size is the size of the sender's state, if that is loaded. Other replicas use it only to
	// reserve memory.
	Size uint64
	// Cold is [Progress.Cold]. Other replicas use it only to choose where requests go.
	Cold bool
	// DiskReads is [Tick.DiskReads]. It tells a slow disk from a disk that hangs.
	DiskReads uint64
	// DiskErrors is [Tick.DiskErrors]. No replica gives up a file on the strength of such a sender.
	DiskErrors bool
}

// StatusSummary is the part of a status whose changes are sent at once.
type StatusSummary struct {
	Incarnation Incarnation
	// Voter, Returned and Stranger are the mark's.
	Voter, Returned, Stranger bool
	Condition                 Condition
	// Asked is the set of seats that were asked for the sender's missing records, and did not have
	// them. It is every seat if nothing is missing. A whole replica sets it only during a roll call.
	Asked Seats
	// Diverged is the set of seats whose heads diverge from the sender's log within one ballot.
	Diverged Seats
	// Alarm is set when the sender has evidence of damage that only a reset can repair.
	Alarm bool
	// Belied is set if that evidence is a seal on a state which replaying the log does not give.
	Belied bool
	// Dissents is set if a replay has not given the sender the state that the others confirm.
	Dissents bool
	// Refuted is set if the alarm is over a seal on an entry that the sender's log should have, and lacks.
	Refuted bool
	// Overtaken is set when the sender's log ends in a provisional reset that must be repeated,
	// because an absent replica has returned with more of the old history.
	Overtaken bool
	Promised  Ballot
	// Leaderless is set when the sender knows of no leader at work, and CanLead when the sender is fit
	// to lead.
	Leaderless, CanLead bool
	// PreVoteRequest is the ballot for which the sender requests pre-votes.
	PreVoteRequest Ballot
	// Saved is the newest checkpoint ordered by the log that the sender holds, and Busy is set while
	// the sender is writing a checkpoint. NeedsCheckpoint asks for a new checkpoint, because
	// replaying the log did not give the sender the sealed state.
	Saved                 Checkpoint
	Busy, NeedsCheckpoint bool
	// Accepting is set while the sender accepts client requests.
	Accepting bool
	// Isolated is set while the sender hears from no majority.
	Isolated bool
	// Restoring is set while the sender's state is closed for a restore, and BackupEpoch is the epoch of
	// that backup, or zero.
	Restoring   bool
	BackupEpoch uint64
	// Kept is the ceiling of the last landmark that the sender has stored, or failed to.
	Kept Ceiling
}

// Blank reports whether the replica has lost its mark or is a stranger, and has not been admitted since.
func (s *StatusSummary) Blank() bool { return !s.Voter && !s.Returned }

// HeadIsVoid reports whether no leader need cover the replica's head: its log cannot be had, or must not be taken.
func (s *StatusSummary) HeadIsVoid() bool { return s.Condition == Lacking || s.Refuted && s.Alarm }

// Finished reports whether the replica knows what its disk holds and what it lacks.
func (s *StatusSummary) Finished() bool { return s.Condition == Whole || s.Condition == Lacking }

// Condition is how a replica's data compares with what its own mark names.
type Condition uint8

const (
	// Starting is a replica that has not read its disk yet.
	Starting Condition = iota
	// Checking is a replica that is still listening to the others, or fetching missing records.
	Checking
	// Whole is a replica that has all the data that its mark names.
	Whole
	// Lacking is a replica with missing data that none of the peers it has asked can provide.
	Lacking
)

// Fetch asks for a record, and for Count-1 of its predecessors.
type Fetch struct {
	Position uint64
	Hash     checksum.Hash
	Count    uint64
}

// MaxFetch bounds the records of one fetch.
const MaxFetch = 256

// Fetched answers a [Fetch] with the requested records that the sender holds, last first. It also
// tells the receiver that the sender cannot provide the others.
type Fetched struct {
	Fetch
	Records []Record
}

// FetchPart is a [Fetch] that leaves out some seats' batches.
type FetchPart struct {
	Fetch
	Omit Seats
}

// FetchedPart answers a [FetchPart]. Unlike [Fetched], it implies nothing about records that it
// leaves out.
type FetchedPart struct{ Fetched }
