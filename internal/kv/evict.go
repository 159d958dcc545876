package kv

import (
	"bytes"
	"math"
)

// evictSessions ends idle sessions until the rest are within the limits.
func (m *Machine) evictSessions() {
	for m.meta.sessions > m.limits.Sessions || m.meta.sessionBytes > m.limits.SessionBytes {
		if !m.evictIdle() {
			m.startLap()
			if !m.evictIdle() {
				// There is none, so the totals were nonsense.
				m.meta.sessions, m.meta.sessionBytes = 0, 0
			}
		}
	}
}

// evictIdle moves the hand on to the next idle session, and ends it. A list by
// age would be exact, but would cost every write two more rows.
func (m *Machine) evictIdle() (found bool) {
	m.eachSession(m.meta.hand, func(s session) bool {
		m.meta.hand, found = s.id, s.used <= m.meta.idle
		return !found
	})
	return found && m.endSession(m.meta.hand)
}

// startLap calls idle the sessions last used in the older half of the time that
// they span. There is always one, and seldom one that is in use.
func (m *Machine) startLap() {
	oldest, newest := int64(math.MaxInt64), int64(math.MinInt64)
	m.eachSession(0, func(s session) bool {
		oldest, newest = min(oldest, s.used), max(newest, s.used)
		return true
	})
	m.meta.hand, m.meta.idle = 0, oldest+int64(uint64(newest-oldest)/2)
}

func (m *Machine) eachSession(from int64, visit func(session) bool) {
	m.scan(span{sessions.append(nil, m.meta.epoch, from), sessions.under(m.meta.epoch).to}, func(key, row []byte) bool {
		return visit(decodeSession(lastNumber(key), row))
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
