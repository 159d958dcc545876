package protocol

// NoticeKind identifies what a [Notice] reports. The strings appear in logs and metrics.
type NoticeKind string

// The kinds of notice.
const (
	NoticeElected       NoticeKind = "elected"        // this replica won an ordinary election
	NoticeSteppedDown   NoticeKind = "stepped-down"   // it gave up its candidacy or leadership
	NoticeBlank         NoticeKind = "blank"          // its mark was missing or corrupt
	NoticeReturned      NoticeKind = "returned"       // its machine had booted, so it gave up its vote
	NoticeEvicted       NoticeKind = "evicted"        // the roster no longer named its incarnation
	NoticeAdmitted      NoticeKind = "admitted"       // it became a voter
	NoticeManifest      NoticeKind = "manifest"       // it took up a new manifest
	NoticeRecordLost    NoticeKind = "record-lost"    // its disk lost part of the log
	NoticeAnchorDamaged NoticeKind = "anchor-damaged" // its disk lost part of the checkpoint
	NoticeAnchorLost    NoticeKind = "anchor-lost"    // the checkpoint could not be repaired while it served
	NoticeHolesFilled   NoticeKind = "holes-filled"   // its log reaches its mark again
	NoticeJumped        NoticeKind = "jumped"         // it took a checkpoint in place of a log
	NoticeMended        NoticeKind = "mended"         // a bit or a chunk of the state was put right
	NoticeStateDamaged  NoticeKind = "state-damaged"  // the state machine failed a check
	NoticeOutvoted      NoticeKind = "outvoted"       // a majority sealed a different state hash
	NoticeSplit         NoticeKind = "split"          // state hashes differ, and none has a majority
	NoticeRestarted     NoticeKind = "restarted"      // its memory failed a check
	NoticeDoubt         NoticeKind = "doubt"          // a majority is up, but may lack a write
	NoticeBelied        NoticeKind = "belied"         // two replays did not give a state that was sealed
	NoticeRollback      NoticeKind = "rollback"       // a seal proves that the log lost a write

	NoticeResetCorrupt    NoticeKind = "reset-corrupt"    // it opened an epoch: a majority was corrupt
	NoticeResetHopeless   NoticeKind = "reset-hopeless"   // all seats answered, and the old epoch still cannot continue
	NoticeResetAlarm      NoticeKind = "reset-alarm"      // a rollback, or an index beyond the horizon
	NoticeResetGaveUp     NoticeKind = "reset-gave-up"    // doubt lasted too long
	NoticeResetPrecaution NoticeKind = "reset-precaution" // a majority had booted, and some seats stayed away
	NoticeResetOrdered    NoticeKind = "reset-ordered"    // the group's authority declared the absent dead
	NoticeSalvagedState   NoticeKind = "salvaged-state"   // a reset continued from the state in memory
	NoticeSalvagedPart    NoticeKind = "salvaged-part"    // a reset continued from part of a checkpoint
)

// NoticeKinds lists all the kinds above.
var NoticeKinds = []NoticeKind{
	NoticeElected, NoticeSteppedDown, NoticeBlank, NoticeReturned, NoticeEvicted, NoticeAdmitted, NoticeManifest, NoticeRecordLost,
	NoticeAnchorDamaged, NoticeAnchorLost, NoticeHolesFilled, NoticeJumped, NoticeMended, NoticeStateDamaged, NoticeOutvoted, NoticeSplit,
	NoticeRestarted, NoticeDoubt, NoticeBelied, NoticeRollback, NoticeResetCorrupt, NoticeResetHopeless, NoticeResetAlarm,
	NoticeResetGaveUp, NoticeResetPrecaution, NoticeResetOrdered, NoticeSalvagedState, NoticeSalvagedPart,
}
