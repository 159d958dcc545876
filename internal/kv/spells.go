package kv

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// When many holders miss their renewals at once, it is likelier that the group cannot hear them than that they have
// died. So it is for a few, if the replicas are turning many clients away. So a majority opens a spell, in which leases' time stands still while any of them is missing.

// longestSpell is how long time may stand still in one spell. It must then run for as long, or the spell does not close.
const longestSpell = time.Minute

// spell is the replicated part, by which the bound outlasts restarts.
//
// Invariant: stood is the most that any seat has reported for this spell.
// Restored: stood is clamped when it is read, and only rises. A wrong row costs or spoils one spell. A reset drops it.
type spell struct {
	// opened is a serial number, or zero if no spell is open.
	opened int64
	stood  time.Duration
	// votes has a bit for each seat whose last claim would open a spell, or close this one.
	votes int64
}

// spellTag begins a claim's report on the spell. A claim without one has its epoch there, which is never zero.
const spellTag = 0

func (s spell) append(to []byte) []byte {
	return AppendNumbers(to, s.opened, s.stood.Milliseconds(), s.votes)
}

func readSpell(in *Reader) spell {
	return spell{in.Number(), time.Duration(min(max(in.Number(), 0), longestSpell.Milliseconds())) * time.Millisecond, in.Number()}
}

// spellKeeper owns the spell. Its row lies beside the cohorts, and goes with them.
type spellKeeper struct{ *transaction }

func (k *spellKeeper) rowKey() []byte { return k.key(cohorts, []byte("spell")) }

func (k *spellKeeper) current() spell {
	row, _ := k.store.Get(k.rowKey())
	return readSpell(&Reader{Rest: row})
}

// count takes a seat's report, whose votes are only its own.
func (k *spellKeeper) count(report spell, seat int) {
	s := k.current()
	if report.opened != s.opened {
		return
	}
	s.stood, s.votes = max(s.stood, report.stood), s.votes&^(1<<seat)|report.votes&1<<seat
	switch {
	case !k.members().IsMajority(protocol.Seats(s.votes)):
	case s.opened == 0:
		s = spell{opened: k.meta.nextSerial()}
	default:
		s = spell{}
	}
	if s.opened == 0 && s.votes == 0 {
		k.store.Delete(k.rowKey())
	} else {
		k.store.Put(k.rowKey(), s.append(nil))
	}
}

// standstill is one replica's own timing of a spell.
//
// Invariant: in one spell it withholds at most longestSpell from the timers, and none once it has voted to close it.
// Restored: one that fails its checksum goes on from the replicated spell. Each tick clamps it, and it never speeds a timer up.
type standstill struct {
	opened, epoch int64
	// since is the latest serial number at which many were missing, or a wave was still coming back. A holder that has renewed after it is not waited for alone.
	since int64
	// ran is for how long time has run without a break.
	stood, ran time.Duration
	sum        uint64

	// still is for the metrics.
	still bool
}

func (s *standstill) checksum() uint64 {
	return checksum.OfNumbers(uint64(s.since), uint64(s.stood), uint64(s.ran))
}

// withhold returns how much of a tick's time stands still.
func (s *standstill) withhold(served time.Duration, open spell, missing absences, meta *meta) (withheld time.Duration) {
	if s.opened != open.opened || s.epoch != meta.epoch || s.sum != s.checksum() || open.opened == 0 {
		*s = standstill{opened: open.opened, epoch: meta.epoch, since: open.opened}
	}
	if open.opened == 0 {
		return 0
	}
	if missing.many {
		s.since = meta.serial
	} else if missing.wave {
		s.since = max(s.since, min(missing.lastLate, meta.serial))
	}
	s.stood, s.ran = min(max(s.stood, open.stood), longestSpell), min(max(s.ran, 0), longestSpell)
	awaited := missing.many || missing.earliest != 0 && missing.earliest <= s.since
	if s.still = awaited && s.stood < longestSpell && s.ran < longestSpell; s.still {
		withheld, s.ran = min(served, longestSpell-s.stood), 0
	}
	s.stood, s.ran = s.stood+withheld, s.ran+served-withheld
	s.sum = s.checksum()
	return withheld
}

// appendReport begins a claim. It adds nothing while all is calm.
func (s *standstill) appendReport(claim []byte, open spell, missing absences) []byte {
	report := spell{opened: s.opened, stood: s.stood}
	if s.opened == 0 && (missing.many || missing.wave && missing.earliest != 0) || s.ran >= longestSpell {
		report.votes = 1
	}
	if open == (spell{}) && report == (spell{}) {
		return claim
	}
	return report.append(append(claim, spellTag))
}
