package kv

import (
	"math"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// After a salvage, the old log is replayed on a state that has lost some ranges of keys. A request that
// turns on a lost key may go the other way, which renumbers every later revision, and so changes comparisons
// on keys that were never lost. So the replay stops at the first request of which it cannot tell what it wrote,
// and whether it took a revision. That is rolled back, and the reset announces the true state that the replay had reached.
//
// It can tell if the request does the same whatever it finds, as a blind put does, or if enough is
// known of the key; see traces.go and trials.go. But the size of the lost record is unknown, so from then on the replay is
// approximate: it still gives each request its true outcome, and stops at one that may depend on the difference.
// Its responses and events may be wrong, so nobody gets them.
//
//	what is inexact            how it errs                   the replay stops at
//	the quota, the accounts    too full                      a request that fails
//	a lease's keys             too many                      the same
//	work, bytes of an entry    charged for the worst case    a limit that decides anything
//	the bytes of sessions      padded for the worst case     a session that may be near a limit
//	what history has trimmed   either way                    a request that names a revision
//	the hash of the results    wrong                         a grant that draws an id from it
//
// An earlier epoch's first entry is replayed too, and writes the record that it wrote before. The replay
// stops at one that went through every key: to end a restore, or to repair the state.

// largestRecord is more than a key and its record can take. recordSlack is more than two records
// of the same value can differ by, and headBytes is more than a record has beside its value.
const largestRecord, recordSlack, headBytes = MaxRequestBytes + 4<<10, 64, 256

// salvage stands in for the transaction on a store that has lost ranges. It alone knows which accesses
// were guesses. guesses.go has the steps that it takes over, and margins.go what the other parts see of it.
type salvage struct {
	*transaction
	history    *historyKeeper
	endings    *endingKeeper
	audit      *auditor
	keys       *recordKeeper
	operations *operations

	// answers is nil outside a trial: see trials.go.
	answers *answers
	replay  replay
	unsure  unsure
}

// replay is what the current call knows.
type replay struct {
	// on is set while an entry is applied.
	on bool
	// guesses is the store's count, apart from those that do not matter.
	guesses uint64
	// largest bounds a lost record, and untraced is how many lost keys have left no trace.
	largest, untraced int64
	// worstCaseWork is what was charged for lost chunks, and took no time.
	worstCaseWork int64
}

// unsure is what the current request knows.
type unsure struct {
	// guessesBefore is the store's count when it began.
	guessesBefore uint64
	// changes counts the deletions of keys that may not have been there.
	changes int
	// supposedToFail is set if its failure is the answer of a trial.
	supposedToFail bool
}

// takeOver is for the beginning of a call.
func (s *salvage) takeOver() { s.salvage, s.replay = s, replay{guesses: s.store.Guesses()} }

func (s *salvage) onRequest() { s.unsure = unsure{guessesBefore: s.store.Guesses()} }

// These rows exist until the reset: from when the replay stops, and from when it begins. Once the replay
// has missed a lossy epoch, the first has the index up to which that epoch vouched for its log.
func (s *salvage) stoppedKey() []byte { return s.key(metadata, []byte("stopped")) }
func (s *salvage) unknownKey() []byte { return s.key(metadata, []byte("unknown")) }

// guessed reports whether anything in this call has touched a lost range, or may have gone another way than it first did.
func (s *salvage) guessed() bool {
	return s.store.Guesses() != s.replay.guesses || s.doubted || s.workDecided
}

// resume reports whether an entry is to be applied at all.
func (s *salvage) resume() bool {
	row, _ := s.store.Get(s.unknownKey())
	in, r := Reader{Rest: row}, &s.replay
	r.on, s.unknownBytes, r.largest, r.untraced = true, min(max(in.Number(), 0), 1<<50), min(max(in.Number(), 0), largestRecord), in.Number()
	s.store.Get(s.undecidedKey()) // if that is lost, entries may be
	if _, stopped := s.store.Get(s.stoppedKey()); stopped || s.guessed() {
		return false
	}
	if r.largest == 0 {
		s.traceLostKeys()
	}
	return true
}

// replaysReset reports whether the replay goes on through an earlier epoch's first entry.
func (s *salvage) replaysReset(r Reset) bool {
	if s.resume() && s.meta.restoring == 0 && uint64(s.meta.index) < r.Horizon && uint64(s.meta.epoch) < r.Epoch {
		return true
	}
	vouched := s.vouchedByMissedEpochs()
	if r.Lossy {
		vouched = min(vouched, r.Kept)
	}
	s.store.Put(s.stoppedKey(), AppendNumbers(nil, int64(vouched)))
	return false
}

// vouchedByMissedEpochs bounds what the salvage may vouch for. The state where the replay has stopped may have
// writes that were never confirmed, and only the record of the epoch that followed them would have said so.
func (s *salvage) vouchedByMissedEpochs() uint64 {
	if row, _ := s.store.Get(s.stoppedKey()); len(row) > 0 {
		in := Reader{Rest: row}
		return uint64(in.Number())
	}
	return math.MaxUint64
}

// end makes the store whole, and returns the ranges that it has lost, and vouchedByMissedEpochs.
func (s *salvage) end() (lost []merkle.Range, vouched uint64) {
	if vouched = math.MaxUint64; s.store.Incomplete() {
		vouched = s.vouchedByMissedEpochs()
		s.store.Delete(s.stoppedKey())
		s.store.Delete(s.unknownKey())
		s.store.Delete(s.undecidedKey())
	}
	s.salvage = nil
	return s.store.TakeLost(), vouched
}

// save leaves what the next entry must know, and reports whether the replay has stopped.
func (s *salvage) save() (stopped bool) {
	stopped = s.guessed()
	s.store.Put(s.unknownKey(), AppendNumbers(nil, s.unknownBytes, s.replay.largest, s.replay.untraced))
	if s.guessed() {
		s.store.Put(s.stoppedKey(), nil)
	}
	return stopped
}

// touchedLoss reports whether a replay has touched lost ranges since the store's count was at guesses.
func (s *salvage) touchedLoss(guesses uint64) bool {
	return s.replay.on && s.store.Guesses() != guesses
}

func (s *salvage) requestTouchedLoss() bool { return s.touchedLoss(s.unsure.guessesBefore) }

// excuse takes those accesses for harmless. It charges for so many chunks, each of which may have had a large record.
func (s *salvage) excuse(guesses uint64, chunks int64) {
	if s.touchedLoss(guesses) {
		s.replay.guesses += s.store.Guesses() - guesses
		s.unknownBytes = max(s.unknownBytes, 1)
		s.replay.worstCaseWork += chunks * largestRecord / 128
		s.store.Charge(chunks * largestRecord / 128)
	}
}

// use is what an operation does with the record that it finds.
type use struct{ replaces, returns bool }

// passOver excuses an operation on one key that has had its true outcome. It charges for the
// worst that the key's record may have been, and stops the replay if a limit may then have decided.
func (s *salvage) passOver(guesses uint64, key []byte, found *Record, u use) {
	if s.excuse(guesses, 1); s.meta.sweeping && s.request.ending == nil && hasNoValue(found) {
		s.requireExact() // the key may be unswept
	}
	unknown := int64(recordSlack)
	if hasNoValue(found) {
		unknown = s.replay.largest + int64(len(key))
	}
	if u.replaces {
		s.store.Charge(4 * unknown / 128)
		s.spentBytes += unknown
		s.unknownBytes += unknown
		s.request.changeBytes += unknown
		s.request.room -= unknown / responseWeight
	}
	if u.returns {
		s.spentBytes += unknown
		s.request.padding += unknown
		s.reserve(int(unknown))
		s.store.Charge(unknown / copiedBytesPerWork)
		s.chargeResponse(int(unknown))
	}
	if s.lacksLabel() {
		return // it changed nothing, whatever it found
	}
	// A session counts its large responses in another way.
	if !s.withinLimit() || s.rationing || s.roomForChanges() < 0 || s.request.inSession && s.request.padding > smallResponseBytes {
		s.requireExact()
	}
}

// judge comes between a request and its commit. It fails one whose true outcome the replay cannot tell.
func (s *salvage) judge(produced bool) {
	if produced && s.requestTouchedLoss() {
		s.doubted = true // the response may be wrong, and a duplicate would get it
	}
	mayHaveChangedNothing := s.unsure.changes > 0 && s.unsure.changes == len(s.request.pending)
	if mayHaveChangedNothing {
		changed, ok := s.suppose()
		if mayHaveChangedNothing = !ok; ok && !changed {
			s.keys.rollBack()
		}
	}
	surelyFailed := s.unsure.supposedToFail || s.request.failure == pb.Error_ERROR_LEASE_NOT_FOUND || s.lacksLabel() && s.unsure.changes == 0
	if s.failed() && !surelyFailed || mayHaveChangedNothing {
		s.requireExact()
	}
	if s.guessed() {
		s.fail(pb.Error_ERROR_BUSY)
	}
}
