package core

import "fmt"

// NoteKind names what a [Note] tells of.
type NoteKind string

// The kinds of note.
const (
	NoteElected       NoteKind = "elected"        // this replica won an ordinary election
	NoteSteppedDown   NoteKind = "stepped-down"   // it gave up a ballot of its own
	NoteBlank         NoteKind = "blank"          // it had no good mark
	NoteEvicted       NoteKind = "evicted"        // the roster had moved on without it
	NoteAdmitted      NoteKind = "admitted"       // it became a voter
	NoteRecordLost    NoteKind = "record-lost"    // its disk lost part of the log
	NoteAnchorDamaged NoteKind = "anchor-damaged" // its disk lost part of the checkpoint
	NoteAnchorLost    NoteKind = "anchor-lost"    // and that could not be mended while it served
	NoteHolesFilled   NoteKind = "holes-filled"   // its log reaches its mark again
	NoteJumped        NoteKind = "jumped"         // it took a checkpoint in place of a log
	NoteStateDamaged  NoteKind = "state-damaged"  // the state machine failed a check
	NoteOutvoted      NoteKind = "outvoted"       // a majority sealed another digest
	NoteSplit         NoteKind = "split"          // digests differ, and none has a majority
	NoteRestarted     NoteKind = "restarted"      // its memory failed a check
	NoteDoubt         NoteKind = "doubt"          // a majority is up, but may lack a write
	NoteRollback      NoteKind = "rollback"       // a seal proves that the log lost a write

	NoteResetCorrupt  NoteKind = "reset-corrupt"  // it opened an epoch: a majority was corrupt
	NoteResetHopeless NoteKind = "reset-hopeless" // all answered, and that was not enough
	NoteResetAlarm    NoteKind = "reset-alarm"    // a rollback, or an index beyond the horizon
	NoteResetGaveUp   NoteKind = "reset-gave-up"  // doubt lasted too long
	NoteSalvagedState NoteKind = "salvaged-state" // a reset went on from memory
	NoteSalvagedPart  NoteKind = "salvaged-part"  // a reset went on from part of a checkpoint
)

// NoteKinds lists them all.
var NoteKinds = []NoteKind{
	NoteElected, NoteSteppedDown, NoteBlank, NoteEvicted, NoteAdmitted, NoteRecordLost,
	NoteAnchorDamaged, NoteAnchorLost, NoteHolesFilled, NoteJumped, NoteStateDamaged, NoteOutvoted, NoteSplit,
	NoteRestarted, NoteDoubt, NoteRollback, NoteResetCorrupt, NoteResetHopeless, NoteResetAlarm,
	NoteResetGaveUp, NoteSalvagedState, NoteSalvagedPart,
}

func (r *Replica) emit(effect Effect) { r.out = append(r.out, effect) }

func (r *Replica) note(kind NoteKind, format string, args ...any) {
	r.emit(Note{kind, fmt.Sprintf(format, args...)})
}
