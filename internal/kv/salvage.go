package kv

import (
	"math"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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

// replay is what the current call knows of that.
type replay struct {
	// on is set while an entry is applied to a store that has lost ranges.
	on bool
	// guesses is the store's count, apart from those that do not matter.
	guesses uint64
	// doubted is set by a request whose outcome an approximate replay cannot tell.
	doubted bool

	// unknownBytes bounds what writes have replaced in lost ranges. It is zero while the replay is exact.
	unknownBytes int64
	// largest bounds a lost record, and untraced is how many lost keys have left no trace.
	largest, untraced int64
	// worstCaseWork is what was charged for lost chunks, and took no time.
	worstCaseWork int64
}

// These rows exist until the reset: from when the replay stops, and from when it begins. Once the replay
// has missed a lossy epoch, the first has the index up to which that epoch vouched for its log.
func (m *Machine) stoppedKey() []byte { return m.key(metadata, []byte("stopped")) }
func (m *Machine) unknownKey() []byte { return m.key(metadata, []byte("unknown")) }

// guessed reports whether anything since begin has touched a lost range, or has reached a limit on
// work in a store that has lost ranges. Chunks do not merge with a lost chunk, so a request's
// charges may differ from its charges when it first ran. Charges count double, for a margin.
func (m *Machine) guessed() bool {
	return m.store.Guesses() != m.replay.guesses || m.replay.doubted || m.workDecided && m.store.Incomplete()
}

// resumeReplay reports whether an entry is to be applied at all.
func (m *Machine) resumeReplay() bool {
	if !m.store.Incomplete() {
		return true
	}
	row, _ := m.store.Get(m.unknownKey())
	in, r := reader{rest: row}, &m.replay
	r.on, r.unknownBytes, r.largest, r.untraced = true, min(max(in.number(), 0), 1<<50), min(max(in.number(), 0), largestRecord), in.number()
	m.store.Get(m.undecidedKey()) // if that is lost, entries may be
	if _, stopped := m.store.Get(m.stoppedKey()); stopped || m.guessed() {
		return false
	}
	if r.largest == 0 {
		m.traceLostKeys()
	}
	return true
}

// replaysReset reports whether the replay goes on through an earlier epoch's first entry.
func (m *Machine) replaysReset(r Reset) bool {
	if m.resumeReplay() && m.meta.restoring == 0 && uint64(m.meta.index) < r.Horizon && uint64(m.meta.epoch) < r.Epoch {
		return true
	}
	vouched := m.vouchedByMissedEpochs()
	if r.Lossy {
		vouched = min(vouched, r.Kept)
	}
	m.store.Put(m.stoppedKey(), appendNumbers(nil, int64(vouched)))
	return false
}

// vouchedByMissedEpochs bounds what the salvage may vouch for. The state where the replay has stopped may have
// writes that were never confirmed, and only the record of the epoch that followed them would have said so.
func (m *Machine) vouchedByMissedEpochs() uint64 {
	if row, _ := m.store.Get(m.stoppedKey()); len(row) > 0 {
		in := reader{rest: row}
		return uint64(in.number())
	}
	return math.MaxUint64
}

// endReplay makes the store whole, and returns the ranges that it has lost, and [Machine.vouchedByMissedEpochs].
func (m *Machine) endReplay() (lost []merkle.Range, vouched uint64) {
	if vouched = math.MaxUint64; m.store.Incomplete() {
		vouched = m.vouchedByMissedEpochs()
		m.store.Delete(m.stoppedKey())
		m.store.Delete(m.unknownKey())
		m.store.Delete(m.undecidedKey())
	}
	return m.store.TakeLost(), vouched
}

// saveReplay leaves what the next entry must know.
func (m *Machine) saveReplay() {
	if r := &m.replay; r.on {
		m.store.Put(m.unknownKey(), appendNumbers(nil, r.unknownBytes, r.largest, r.untraced))
	}
	if m.guessed() {
		m.store.Put(m.stoppedKey(), nil)
	}
}

func (m *Machine) approximate() bool { return m.replay.unknownBytes > 0 }

// requireExact fails the request, and stops the replay, if that is approximate.
func (m *Machine) requireExact() {
	if m.approximate() {
		m.replay.doubted = true
		m.fail(pb.Error_ERROR_BUSY)
	}
}

// touchedLoss reports whether a replay has touched lost ranges since the store's count was at guesses.
func (m *Machine) touchedLoss(guesses uint64) bool {
	return m.replay.on && m.store.Guesses() != guesses
}

// excuse takes those accesses for harmless. It charges for so many chunks, each of which may have had a large record.
func (m *Machine) excuse(guesses uint64, chunks int64) {
	if m.touchedLoss(guesses) {
		m.replay.guesses += m.store.Guesses() - guesses
		m.replay.unknownBytes = max(m.replay.unknownBytes, 1)
		m.replay.worstCaseWork += chunks * largestRecord / 128
		m.store.Charge(chunks * largestRecord / 128)
	}
}

// use is what an operation does with the record that it finds.
type use struct{ replaces, returns bool }

// passOver excuses an operation on one key that has had its true outcome. It charges for the
// worst that the key's record may have been, and stops the replay if a limit may then have decided.
func (m *Machine) passOver(guesses uint64, key []byte, found *record, u use) {
	if m.excuse(guesses, 1); m.meta.sweeping && m.request.ending == nil && found.hasNoValue() {
		m.requireExact() // the key may be unswept
	}
	unknown := int64(recordSlack)
	if found.hasNoValue() {
		unknown = m.replay.largest + int64(len(key))
	}
	if u.replaces {
		m.store.Charge(4 * unknown / 128)
		m.spentBytes += unknown
		m.replay.unknownBytes += unknown
		m.request.changeBytes += unknown
		m.request.room -= unknown / responseWeight
	}
	if u.returns {
		m.spentBytes += unknown
		m.request.padding += unknown
		m.reserve(int(unknown))
		m.store.Charge(unknown / copiedBytesPerWork)
		m.chargeResponse(int(unknown))
	}
	if m.lacksLabel() {
		return // it changed nothing, whatever it found
	}
	// A session counts its large responses in another way.
	if !m.withinLimit() || m.rationing || m.roomForChanges() < 0 || m.request.inSession && m.request.padding > smallResponseBytes {
		m.requireExact()
	}
}

// requireRoomySessions stops an approximate replay if a limit on the bytes of sessions may decide anything.
// While half of those bytes are free, no session is evicted for them, and only a large one is full.
func (m *Machine) requireRoomySessions() {
	own, half := m.withMargin(m.session.bytes()), m.limits.SessionBytes/2
	if m.approximate() && (own > half/sessionShare || own+m.withMargin(m.meta.sessionBytes) > half) {
		m.replay.doubted = true
	}
}

// withMargin doubles a count of bytes in an approximate replay, in which a put may find a tombstone
// more or less than it first did, and a response may count a key less.
func (m *Machine) withMargin(bytes int64) int64 {
	if m.approximate() {
		return 2 * bytes
	}
	return bytes
}
