package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// After a salvage, the old log is replayed on a state that has lost some ranges of keys. The replay
// is exact until a request touches a lost range. From there a transaction's comparison may go the
// other way, which renumbers every later revision, and so changes comparisons on keys that were
// never lost. So the replay stops at that request, which is rolled back, and the reset announces
// the true state that the replay had reached.
//
// A blind put is the exception, since it takes one revision whatever it replaces. The replay passes it, as
// if it created the key. But the size of what it replaced is unknown, so from then on the replay is
// approximate: it still gives each request its true outcome, and stops at one that may depend on the difference.
// Its responses and events may be wrong, so nobody gets them.
//
//	what is inexact            how it errs                   the replay stops at
//	the quota, the accounts    too full                      a request that fails
//	a lease's keys             too many                      the same; or at the key, which is in a lost range
//	work, bytes of an entry    charged for the worst case    a limit that decides anything
//	what history has trimmed   either way                    a request that names a revision
//	the hash of the results    wrong                         a grant that draws an id from it

// largestRecord is more than a key and its record can take. recordSlack is more than two records
// of the same value can differ by.
const largestRecord, recordSlack = MaxRequestBytes + 4<<10, 64

// replay is what the current call knows of that.
type replay struct {
	// guesses is the store's count, apart from those that do not matter.
	guesses uint64
	// unknownBytes bounds what blind puts have replaced in lost ranges. It is zero while the replay is exact.
	unknownBytes int64
	// doubted is set by a request whose outcome an approximate replay cannot tell.
	doubted bool
}

// These rows exist until the reset: from when the replay stops, and from when it is approximate.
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
	in := reader{rest: row}
	m.replay.unknownBytes = min(max(in.number(), 0), 1<<50)
	_, stopped := m.store.Get(m.stoppedKey())
	return !stopped && !m.guessed()
}

func (m *Machine) stop() { m.store.Put(m.stoppedKey(), nil) }

func (m *Machine) approximate() bool { return m.replay.unknownBytes > 0 }

// requireExact fails the request, and stops the replay, if that is approximate.
func (m *Machine) requireExact() {
	if m.approximate() {
		m.replay.doubted = true
		m.fail(pb.Error_ERROR_BUSY)
	}
}

// passIfBlind is for a put that has touched lost ranges since the store's count was at guesses.
// known says that an earlier put had left the record that this one replaced. A put that
// keeps its key's value or lease has failed otherwise.
func (m *Machine) passIfBlind(r *pb.PutRequest, guesses uint64, known bool) {
	// The size of a response that a session keeps decides whether the session takes later writes.
	if r.PrevKv && m.request.inSession {
		return
	}
	unknown := int64(largestRecord)
	if known {
		unknown = recordSlack
	}
	m.store.Charge((largestRecord + 4*unknown) / 128) // the chunk may have had a large neighbour too
	m.spentBytes += unknown
	m.request.changeBytes += unknown
	if m.request.room -= unknown / responseWeight; m.roomForChanges() < 0 {
		m.fail(pb.Error_ERROR_TOO_MUCH_WORK)
	}
	if r.PrevKv {
		m.spentBytes += unknown
		m.reserve(int(unknown))
		m.chargeResponse(int(unknown))
	}
	m.replay.unknownBytes += unknown
	m.replay.guesses += m.store.Guesses() - guesses
	m.store.Put(m.unknownKey(), appendNumbers(nil, m.replay.unknownBytes))
}

// withMargin doubles a count of bytes in an approximate replay, in which a put may find a tombstone
// more or less than it first did.
func (m *Machine) withMargin(bytes int64) int64 {
	if m.approximate() {
		return 2 * bytes
	}
	return bytes
}
