package kv

import (
	"bytes"
	"math"

	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// hand is the position of a clock algorithm over sessions. Eviction looks from the session
// with this owner and id on, for a session that was last used at or before the serial idle.
// A list by age would be exact, but would cost every write two more rows.
type hand struct {
	owner, id, idle int64
}

// evict ends idle sessions until the rest are within the limits.
func (k *sessionKeeper) evict() {
	for k.meta.sessions > k.limits.Sessions || k.meta.sessionBytes > k.limits.SessionBytes {
		least := k.worthEvicting(k.meta.sessions, k.meta.sessionBytes, k.limits.Sessions)
		if !k.evictIdle(&k.meta.hand, sessions.under(k.meta.epoch), least) {
			// There is no session, so the totals were corrupt.
			k.meta.sessions, k.meta.sessionBytes = 0, 0
		}
	}
}

// evictOwn ends an owner's idle sessions until the rest are within its share.
func (k *sessionKeeper) evictOwn(owner Owner) {
	for a := k.accounts.of(owner); k.exceedsShare(a.sessions); k.accounts.save(owner, a) {
		h := hand{int64(owner), a.sessions.hand.id, a.sessions.hand.idle}
		least := k.worthEvicting(a.sessions.count, a.sessions.bytes, k.countShare())
		found := k.evictIdle(&h, sessions.under(k.meta.epoch, int64(owner)), least)
		a = k.accounts.of(owner)
		if a.sessions.hand = h; !found {
			a.sessions = sessionAccount{}
		}
	}
}

// worthEvicting is the size of the smallest session to evict. If it is bytes that are short, a small
// session would free next to none, and its client may still be waiting. Those that are spared hold
// under half of the bytes.
func (k *sessionKeeper) worthEvicting(count, bytes, maxCount int64) int64 {
	if count > maxCount {
		return 0
	}
	return min(bytes/max(count, 1)/2, k.limits.SessionBytes/sparedSessionShare)
}

// evictIdle moves a hand on to the next idle session in a span, and ends that session. It passes over
// those of under least bytes, unless all are. It reports false if the span is empty.
func (k *sessionKeeper) evictIdle(h *hand, among span, least int64) (found bool) {
	advance := func(s session) bool {
		h.owner, h.id, found = int64(s.owner), s.id, s.used <= h.idle && s.holds(least)
		return !found
	}
	if k.each(span{sessions.append(nil, k.meta.epoch, h.owner, h.id), among.to}, advance); !found {
		h.idle = k.idleSerial(among, least)
		k.each(among, advance)
	}
	if !found && least > 0 {
		return k.evictIdle(h, among, 0)
	}
	return found && k.end(Owner(h.owner), h.id)
}

// idleSerial returns the midpoint between the oldest and the newest last use of some sessions. At
// least one session was last used at or before that point, and seldom a session that is in use.
func (k *sessionKeeper) idleSerial(among span, least int64) int64 {
	oldest, newest := int64(math.MaxInt64), int64(math.MinInt64)
	k.each(among, func(s session) bool {
		if s.holds(least) {
			oldest, newest = min(oldest, s.used), max(newest, s.used)
		}
		return true
	})
	return oldest + int64(uint64(newest-oldest)/2)
}

// holds counts a corrupt, negative size as none, so that every session can be evicted.
func (s *session) holds(least int64) bool { return max(s.bytes(), 0) >= least }

func (k *sessionKeeper) each(among span, visit func(session) bool) {
	k.scan(among, func(key, row []byte) bool {
		return visit(decodeSession(Owner(lastNumber(key[:max(len(key)-8, 0)])), lastNumber(key), row))
	})
}

// sweep drops some of what the sessions of earlier epochs left.
func (k *sessionKeeper) sweep() {
	for _, t := range [...]table{buckets, sessions} {
		stale, budget := span{t.all().from, t.append(nil, k.meta.epoch)}, 256<<10
		found := false
		k.scan(stale, func(key, row []byte) bool {
			if found = true; budget < 0 {
				stale.to = bytes.Clone(key)
				return false
			}
			budget -= len(key) + len(row)
			return true
		})
		if found {
			k.drop(stale)
		}
	}
}

// exceedsShare applies the rule to sessions. Abandoned sessions stay until they
// are evicted, so their pools are often full. So a third of the sessions always counts as
// free, which is enough for 20,000 clients with one name, and an eighth of their memory.
func (k *sessionKeeper) exceedsShare(held sessionAccount) bool {
	return held.count > k.countShare() ||
		held.bytes > max(k.limits.SessionBytes-k.meta.sessionBytes, k.limits.SessionBytes/sessionShare)
}

func (k *sessionKeeper) countShare() int64 {
	return max(k.limits.Sessions-k.meta.sessions, k.limits.Sessions/3, 1)
}
