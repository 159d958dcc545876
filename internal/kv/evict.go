package kv

import (
	"bytes"
	"math"
)

// hand is the position of a clock algorithm over sessions. Eviction looks from the session
// with this owner and id on, for a session that was last used at or before the serial idle.
// A list by age would be exact, but would cost every write two more rows.
type hand struct {
	owner, id, idle int64
}

// evictSessions ends idle sessions until the rest are within the limits.
func (m *Machine) evictSessions() {
	for m.meta.sessions > m.limits.Sessions || m.meta.sessionBytes > m.limits.SessionBytes {
		least := m.worthEvicting(m.meta.sessions, m.meta.sessionBytes, m.limits.Sessions)
		if !m.evictIdle(&m.meta.hand, sessions.under(m.meta.epoch), least) {
			// There is no session, so the totals were corrupt.
			m.meta.sessions, m.meta.sessionBytes = 0, 0
		}
	}
}

// evictOwnSessions ends an owner's idle sessions until the rest are within its share.
func (m *Machine) evictOwnSessions(owner Owner) {
	for a := m.account(owner); m.exceedsSessionShare(a.sessions); m.saveAccount(owner, a) {
		h := hand{int64(owner), a.sessions.hand.id, a.sessions.hand.idle}
		least := m.worthEvicting(a.sessions.count, a.sessions.bytes, m.sessionCountShare())
		found := m.evictIdle(&h, sessions.under(m.meta.epoch, int64(owner)), least)
		a = m.account(owner)
		if a.sessions.hand = h; !found {
			a.sessions = sessionAccount{}
		}
	}
}

// worthEvicting is the size of the smallest session to evict. If it is bytes that are short, a small
// session would free next to none, and its client may still be waiting. Those that are spared hold
// under half of the bytes.
func (m *Machine) worthEvicting(count, bytes, maxCount int64) int64 {
	if count > maxCount {
		return 0
	}
	return min(bytes/max(count, 1)/2, m.limits.SessionBytes/sparedSessionShare)
}

// evictIdle moves a hand on to the next idle session in a span, and ends that session. It passes over
// those of under least bytes, unless all are. It reports false if the span is empty.
func (m *Machine) evictIdle(h *hand, among span, least int64) (found bool) {
	advance := func(s session) bool {
		h.owner, h.id, found = int64(s.owner), s.id, s.used <= h.idle && s.holds(least)
		return !found
	}
	if m.eachSession(span{sessions.append(nil, m.meta.epoch, h.owner, h.id), among.to}, advance); !found {
		h.idle = m.idleSerial(among, least)
		m.eachSession(among, advance)
	}
	if !found && least > 0 {
		return m.evictIdle(h, among, 0)
	}
	return found && m.endSession(Owner(h.owner), h.id)
}

// idleSerial returns the midpoint between the oldest and the newest last use of some sessions. At
// least one session was last used at or before that point, and seldom a session that is in use.
func (m *Machine) idleSerial(among span, least int64) int64 {
	oldest, newest := int64(math.MaxInt64), int64(math.MinInt64)
	m.eachSession(among, func(s session) bool {
		if s.holds(least) {
			oldest, newest = min(oldest, s.used), max(newest, s.used)
		}
		return true
	})
	return oldest + int64(uint64(newest-oldest)/2)
}

// holds counts a corrupt, negative size as none, so that every session can be evicted.
func (s *session) holds(least int64) bool { return max(s.bytes(), 0) >= least }

func (m *Machine) eachSession(among span, visit func(session) bool) {
	m.scan(among, func(key, row []byte) bool {
		return visit(decodeSession(Owner(lastNumber(key[:max(len(key)-8, 0)])), lastNumber(key), row))
	})
}

// sweepSessions drops some of what the sessions of earlier epochs left.
func (m *Machine) sweepSessions() {
	for _, t := range [...]table{buckets, sessions} {
		stale, budget := span{t.all().from, t.append(nil, m.meta.epoch)}, 256<<10
		found := false
		m.scan(stale, func(key, row []byte) bool {
			if found = true; budget < 0 {
				stale.to = bytes.Clone(key)
				return false
			}
			budget -= len(key) + len(row)
			return true
		})
		if found {
			m.drop(stale)
		}
	}
}
