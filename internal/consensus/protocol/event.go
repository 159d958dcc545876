package protocol

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Event is an input to a node's Step. Any event may be lost, and messages from peers may also be
// repeated or reordered.
type Event interface{ event() }

// Effect is work that a node's Step returns to its caller. Any effect may be dropped, because the
// node repeats those that are still needed.
type Effect interface{ effect() }

// Message is what replicas send each other: a [*Heartbeat], [*Batch], [*Entry], [*Fetch],
// [*Fetched], [*FetchPart] or [*FetchedPart]. Neither the sender nor the receiver may modify a
// message.
type Message interface {
	statement
	kind() uint8
}

// Events from the clock, the network and clients.
type (
	// Tick says that a [TickInterval] has passed.
	Tick struct {
		Clock Time
		// Uptime is the machine's monotonic clock. It runs on while the process is paused or dead, and stands still with the machine.
		Uptime time.Duration
		// DiskReads counts the reads that the disk has completed for this process.
		DiskReads uint64
		// DiskErrors is set while a file cannot be read, and for a while after that has ended.
		DiskErrors bool
		// Signer, if set, is for the latest manifest that this replica has on disk.
		Signer *Signer
	}

	// DeferSend asks a step without a tick to make no entry, or to send no heartbeat, because another
	// step will soon follow. Package pace says why.
	DeferSend struct{ Entries, Heartbeats bool }

	// Received is a message from an authenticated peer.
	Received struct {
		From    Seat
		Message Message
	}

	// Submit asks for a batch of requests to be executed. An [Answer] or a [Failure] with the same
	// ticket may follow. Neither is guaranteed, so the caller needs its own deadline.
	Submit struct {
		Ticket   Nonce
		ReadOnly bool
		Data     []byte
	}

	// Presented carries a seal that a client received earlier and has now shown. If the log
	// contradicts the seal, a confirmed write has been lost.
	Presented struct{ Seal Seal }
)

// Effects for the network, clients and operators.
type (
	// Send asks for a message to be sent.
	Send struct {
		To      Seats
		Message Message
	}

	// Answer releases a result that a majority has confirmed.
	Answer struct {
		Result
		Seal Seal
	}

	// Failure ends a [Submit] without a result. Unless Refused is set, the requests may still take
	// effect.
	Failure struct {
		Ticket  Nonce
		Refused bool
	}

	// Notice reports something unusual. Self-repair can hide bugs, so every repair has a kind of
	// notice, and a run without faults must produce no notice after its first election.
	Notice struct {
		Kind   NoticeKind
		Detail string
	}
)

// Effects for the log writer, which stores the log and the mark, and the events that it sends back.
type (
	// Recover asks the log writer to read the log's entries and the mark, and reply with [Recovered].
	Recover struct{}

	// Recovered has the entry of every record that is not known to be damaged, the mark, and the
	// copy of the mark in the data directory. A mark that cannot be read is zero. InMemory is the copy
	// in the run directory, which survives a restart of the process but not a reboot, so it is zero
	// after a reboot.
	Recovered struct {
		Entries              []Entry
		Mark, Copy, InMemory Mark
		// Behind is set in place of InMemory if that copy may not have been kept up to date.
		Behind Mark
		// FirstStart is set if something that is not on the disk proves that this seat has never run.
		FirstStart bool
		// Landmarks are those that lie beside the keys.
		Landmarks []Landmark
	}

	// Write asks for three things, in this order: sync the records, sync the mark, and then delete
	// the records that are named in Drop or lie below position Trim.
	Write struct {
		Records []Record
		Mark    Mark
		Drop    []checksum.Hash
		Trim    uint64
		// SetAside has superseded histories. The records of each are first copied to a file from
		// which an operator can export them.
		SetAside []History
	}

	// Written reports that a [Write] is complete and durable.
	Written struct{ Write }

	// ReadRecords asks the log writer to read the batches that the records lack, and send the
	// completed [Fetched] to a seat. If To is the replica's own seat, the result comes back to the
	// node as a [Received].
	ReadRecords struct {
		To Seat
		Fetched
		// Omit, if it is not empty, asks for a [FetchedPart] that leaves out these seats' batches.
		Omit Seats
	}

	// Check asks whether the log on disk still has these records. The log writer reports missing
	// records in a [Lost].
	Check struct{ Records []checksum.Hash }

	// Lost reports records that the disk no longer has.
	Lost struct{ Records []checksum.Hash }
)

// Effects for the state machine, and the event that it sends back.
type (
	// Load asks for the state to be replaced by a checkpoint. A Load with the same LoadID as the
	// previous one is ignored, so the node can safely repeat it.
	Load struct {
		LoadID     Nonce
		Checkpoint Checkpoint
		// Savepoint, unless it is zero, is the same or a later state, which may be resumed instead.
		Savepoint Checkpoint
		// Superseded, unless it is zero, is an epoch whose writes the log may lack. A state of that epoch is set aside first.
		Superseded uint64
	}

	// Apply asks for a record to be applied. It is ignored unless the record is the next in the log.
	Apply struct {
		Record
		// Outdated is set if a checkpoint at this record would be useless: the log already has a later
		// base, or an earlier save is to be finished first. Replayed is set if the group is far ahead of
		// this record, and Persists if that is no reason to give up a save which began in good time.
		Outdated, Replayed, Persists bool
		// Attempt is zero if the record is committed. Otherwise it is applied tentatively, until a [Settle].
		Attempt Nonce
	}

	// Settle says that the entries through a point are committed. Any tentative entries after
	// those are undone, unless they are of this attempt. So the node can safely repeat it.
	Settle struct {
		Through Point
		Attempt Nonce
	}

	// Read asks for read-only requests to be executed at or after a point.
	Read struct {
		Ticket Nonce
		After  Point
		// Early is set if the result may be of no use. Unless all the requests are cheap, it then has no replies.
		Early bool
		Data  []byte
	}

	// Save asks for a checkpoint of the current state.
	Save struct{}

	// Compare asks which would lose fewer bytes in a reset: the state in memory, or the surviving
	// part of a later, damaged checkpoint. The answer stays valid as long as all three fields are
	// unchanged.
	Compare struct {
		Root                checksum.Hash
		Surviving, Position uint64
	}

	// Progress is the state machine's report, which it sends after each of the effects above and
	// each tick.
	Progress struct {
		// LoadID identifies the last [Load], and Origin is the checkpoint that it loaded.
		LoadID Nonce
		Origin Checkpoint
		// Loaded becomes false when an integrity check fails, and stays false until the next load.
		Loaded bool
		State  AppliedState
		// Attempt is that of the last entry, while the entry is tentative.
		Attempt Nonce
		// Before is the root of the state before the last entry was applied.
		Before checksum.Hash
		// Saved is the checkpoint that the log ordered most recently since the last load.
		Saved   Checkpoint
		Size    uint64
		Results []Result
		// Work is what the entries since the log last ordered a checkpoint have cost; see [SaveWork].
		Work uint64
		// Compared is the last [Compare], and Better is set if the state in memory loses fewer
		// bytes.
		Compared Compare
		Better   bool
		// Restoring is set while a backup is being restored. It is only for status reports.
		Restoring bool
		// Cold is set while the state has chunks that have not been read yet. It decides only where requests go.
		Cold bool
		// Settling is set while a new group has yet to vote on its quota. It is only for the view.
		Settling bool
		// BackupEpoch is that of the backup being restored, or zero.
		BackupEpoch uint64
	}

	// Result holds the replies to one [Submit]. If Ticket is zero, it holds instead the changes that
	// an entry made, for watches.
	Result struct {
		Ticket  Nonce
		State   AppliedState
		Replies [][]byte
		Sum     checksum.Hash
	}
)

// Effects for the checkpointer, and the event that it sends back.
type (
	// RetainCheckpoints tells the checkpointer, each tick, which checkpoints to keep, which to fetch
	// from the seats in Present (Want, most urgent first), and which to salvage. Order identifies
	// this instruction.
	RetainCheckpoints struct {
		Order      Nonce
		Keep, Want []checksum.Hash
		Present    Seats
		Salvage    checksum.Hash
		// Epoch and LastLossy are the group's epoch and the last in its [Lineage], if this replica has caught up with it. Else they are zero.
		Epoch, LastLossy uint64
		// Anchor and Base are the roots of that log's checkpoints. Others in Keep may be left from a history that it lacks.
		Anchor, Base checksum.Hash
		// A majority has sealed the states of this load through position Sealed, and this replica has stored their entries.
		LoadID Nonce
		Sealed uint64
	}

	// OpenCheckpoints asks the checkpointer to presume nothing, and to find out at once what it holds.
	OpenCheckpoints struct{}

	// FindCheckpoint asks the checkpointer to search the disk for a checkpoint, and reply with a
	// [CheckpointReport]. Strays are checkpoints that a lost log or mark would have named, newest first. The
	// checkpointer keeps them until it knows that the group has their writes.
	FindCheckpoint struct {
		Root   checksum.Hash
		Strays []checksum.Hash
	}

	// CheckpointReport says what the checkpointer holds. It is sent each tick, and echoes the Order
	// of the last [RetainCheckpoints].
	CheckpointReport struct {
		Order Nonce
		// Held begins with the empty state. Until the first order, the rest are the newest on the disk, newest first.
		Held []checksum.Hash
		// Remains are those of which anything can be found, in the same order, apart from those that are set aside.
		Remains []checksum.Hash
		Stuck   []Stuck
		// Ignored are the wanted checkpoints whose requests have long brought nothing, though not all have refused.
		Ignored []checksum.Hash
		// Busy is set while a checkpoint is being saved.
		Busy bool
		// Progress changes whenever a save gets on.
		Progress uint64
		// LastSave is how many bytes the last checkpoint had to write.
		LastSave uint64
		// Sought is set in the answer to a [FindCheckpoint].
		Sought checksum.Hash
		// Presumed is set while Held is only what the map remembers. Savepoint is the state that a
		// [Load] could resume from, or zero.
		Presumed  bool
		Savepoint AppliedState
		// Stranded is a savepoint that has been made a checkpoint, since the log did not lead to it.
		Stranded AppliedState
	}

	// Stuck describes a wanted checkpoint that cannot be completed so far: the seats in Refused have
	// said that they lack its missing blobs.
	Stuck struct {
		Root    checksum.Hash
		Refused Seats
		// Surviving is how many of the checkpoint's bytes this replica has. Salvaged is the root of
		// a checkpoint made of those bytes, once the node has asked for one.
		Surviving uint64
		Salvaged  checksum.Hash
		// Gaps is how many of its chunks may be missing.
		Gaps uint64
		// Unread is set if the missing blobs may be in a file of this replica's that cannot be read now.
		// Another checkpoint may then be tried, but this one is not lost.
		Unread bool
	}
)

func (Tick) event()             {}
func (DeferSend) event()        {}
func (Received) event()         {}
func (Submit) event()           {}
func (Presented) event()        {}
func (Recovered) event()        {}
func (Written) event()          {}
func (Lost) event()             {}
func (Progress) event()         {}
func (CheckpointReport) event() {}

func (Send) effect()              {}
func (Answer) effect()            {}
func (Failure) effect()           {}
func (Notice) effect()            {}
func (Recover) effect()           {}
func (Write) effect()             {}
func (ReadRecords) effect()       {}
func (Check) effect()             {}
func (Load) effect()              {}
func (Apply) effect()             {}
func (Settle) effect()            {}
func (Read) effect()              {}
func (Save) effect()              {}
func (Compare) effect()           {}
func (RetainCheckpoints) effect() {}
func (FindCheckpoint) effect()    {}
func (OpenCheckpoints) effect()   {}
