package core

import "github.com/keelhaul/keelhaul/internal/sum"

// Event is an input of [Replica.Step]. Any of them may be lost, and messages from
// peers may also be repeated or reordered.
type Event interface{ event() }

// Effect is work that [Replica.Step] hands back. Any of it may be left undone:
// whatever is still needed is asked for again.
type Effect interface{ effect() }

// Message is what replicas send each other: a [*Pulse], [*Batch], [*Entry],
// [*Fetch], [*Fetched], [*FetchPart] or [*FetchedPart]. Neither sender nor
// receiver changes one.
type Message interface {
	statement
	kind() uint8
}

// Events from the clock, the network and clients.
type (
	// Tick says that a [TickInterval] has passed.
	Tick struct{ Clock Time }

	// Hush asks that a step without a tick send no pulse and no entry, because
	// another will soon follow. A message costs far more than a byte in one, and an
	// entry costs every replica a write. With Pulses it holds back entries alone.
	Hush struct{ Pulses bool }

	// Carry says each tick up to what size a leader should pass batches on for the
	// others. With zero it is no hub. Any value is safe.
	Carry struct{ Bytes uint64 }

	// Received is a message from an authenticated peer.
	Received struct {
		From    Seat
		Message Message
	}

	// Submit asks for requests to be executed. An [Answer] or a [Failure] with
	// its ticket may follow; the caller keeps its own deadline.
	Submit struct {
		Ticket   Nonce
		ReadOnly bool
		Data     []byte
	}

	// Presented is a seal that a client was once given.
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

	// Failure ends a [Submit]. Unless it was refused, it may still take effect.
	Failure struct {
		Ticket  Nonce
		Refused bool
	}

	// Note tells of something unusual. Repair can hide bugs, so each has a
	// name, and a run without faults must have none after its first election.
	Note struct {
		Kind   NoteKind
		Detail string
	}
)

// Work for the scribe, who keeps the log and the mark, and its reports.
type (
	// Recover asks for all that the disk holds, as a [Recovered].
	Recover struct{}

	// Recovered has the entry of every intact record, the mark, and the data
	// directory's copy of it. A mark that cannot be read is zero.
	Recovered struct {
		Entries    []Entry
		Mark, Copy Mark
	}

	// Write asks for three things in order: the records synced, then the mark
	// synced, and only then records dropped: those named, and those below Trim.
	Write struct {
		Records []Record
		Mark    Mark
		Drop    []sum.Hash
		Trim    uint64
	}

	// Written reports a [Write] done.
	Written struct{ Write }

	// Supply asks for records' missing bodies to be read, and the [Fetched] sent
	// on. The replica's own seat stands for the replica itself.
	Supply struct {
		To Seat
		Fetched
		// Omit, unless it is zero, asks for a [FetchedPart] without these seats' batches.
		Omit Seats
	}

	// Check asks whether the disk still knows these records.
	Check struct{ Records []sum.Hash }

	// Lost reports records that the disk no longer has.
	Lost struct{ Records []sum.Hash }
)

// Work for the state machine, and its report.
type (
	// Load asks for the state to be replaced, unless its life is this one already.
	Load struct {
		Life       Nonce
		Checkpoint Checkpoint
	}

	// Apply asks for a committed record to be applied, if it is the next one.
	Apply struct {
		Record
		// Outdated is set if the log has a later base, so a checkpoint here is of no use.
		// Replayed is set if the group is far ahead.
		Outdated, Replayed bool
	}

	// Read asks for read-only requests to be executed at or after a point.
	Read struct {
		Ticket Nonce
		After  Point
		Data   []byte
	}

	// Save asks for a checkpoint of the state as it is.
	Save struct{}

	// Progress follows each of the above, and each tick.
	Progress struct {
		// Life names the last [Load], and Origin is what it loaded.
		Life   Nonce
		Origin Checkpoint
		// Loaded is false from any failed check until the next load.
		Loaded bool
		Stamp  Stamp
		// Before is the root to which the last entry was applied.
		Before sum.Hash
		// Saved is the checkpoint that the log last ordered in this life.
		Saved   Checkpoint
		Size    uint64
		Results []Result
		// Restoring is only for the view.
		Restoring bool
	}

	// Result is the replies to one [Submit], or with ticket zero the changes
	// that an entry made.
	Result struct {
		Ticket  Nonce
		Stamp   Stamp
		Replies [][]byte
		Sum     sum.Hash
	}
)

// Work for the keeper of checkpoints, and its report.
type (
	// Shelve says each tick which checkpoints to keep, which to fetch from the
	// seats present (the first ones first), and which to salvage.
	Shelve struct {
		Order      Nonce
		Keep, Want []sum.Hash
		Present    Seats
		Salvage    sum.Hash
	}

	// Seek asks for the disk to be searched for a checkpoint, and for a report.
	Seek struct{ Root sum.Hash }

	// Shelved is the keeper's report, each tick. It echoes the last order.
	Shelved struct {
		Order Nonce
		Held  []sum.Hash
		Stuck []Stuck
		// Busy is set while a checkpoint is being saved.
		Busy bool
		// LastSave is how many bytes the last one had to write.
		LastSave uint64
		// Sought is set in the answer to a [Seek].
		Sought sum.Hash
	}

	// Stuck is a wanted checkpoint with pieces that some seats have said they lack.
	Stuck struct {
		Root    sum.Hash
		Refused Seats
		// Partial is set when part of it survives. Salvaged is the root of that
		// part, once it has been asked for.
		Partial  bool
		Salvaged sum.Hash
	}
)

func (Tick) event()      {}
func (Hush) event()      {}
func (Carry) event()     {}
func (Received) event()  {}
func (Submit) event()    {}
func (Presented) event() {}
func (Recovered) event() {}
func (Written) event()   {}
func (Lost) event()      {}
func (Progress) event()  {}
func (Shelved) event()   {}

func (Send) effect()    {}
func (Answer) effect()  {}
func (Failure) effect() {}
func (Note) effect()    {}
func (Recover) effect() {}
func (Write) effect()   {}
func (Supply) effect()  {}
func (Check) effect()   {}
func (Load) effect()    {}
func (Apply) effect()   {}
func (Read) effect()    {}
func (Save) effect()    {}
func (Shelve) effect()  {}
func (Seek) effect()    {}
