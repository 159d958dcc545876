package kv

import (
	"slices"
	"time"
)

// Each claim costs every replica a synced write, which wears out flash if nothing else is written. So a quiet
// group makes none for leases that are renewed on time. A replica then counts time against them for as long
// as it serves, but only through the first half of a TTL: the rest must be bought by claims.
//
// That has two prices. An outage that the replica does not notice counts, up to that half. And a
// restart of the majority forgets the time that was not claimed, which makes a lease late.
const (
	// maxUnclaimed is the longest that a lease ages without a claim, and the most of its end that only claims can buy.
	maxUnclaimed = 30 * time.Second
	// stir is how much calm each batch of requests undoes. With 20 a second, claims cost little beside them.
	stir = 50 * time.Millisecond
	// graceSteps makes the time since a loss at most a sixteenth late. Locks wait for it: see intactMillis.
	graceSteps = 16
)

// quiet reports whether the claim that is due can be left out.
//
// It depends on no stored flag. From any value of calm, a lease that nears its end has its claims.
func (m *Machine) quiet() bool {
	t := m.Timers
	unanswered, untimed := t.sent[0] != 0, int64(len(t.timers)) < m.meta.leases
	if !m.Serving || unanswered || untimed || m.debtUntil(m.meta.allRepaidAt) > 0 {
		t.calm = 0
	}
	// Claims thin out slowly, so that replicas which keep restarting still pass on most of their time.
	patience := t.calm / 2
	pressing := func(timer timer) bool {
		unclaimed := min(timer.ttl-timer.left, t.sinceClaim)
		return timer.voted || timer.left < min(timer.ttl/2, maxUnclaimed)+claimInterval || unclaimed >= patience
	}
	return patience > claimInterval && !m.graceIsStale() && !slices.ContainsFunc(t.timers, pressing)
}

// graceIsStale reports whether the cohort that a reset made is yet to open, or is due to be timed.
func (m *Machine) graceIsStale() bool {
	list, t := m.cohorts(), m.Timers
	if len(list) == 0 {
		return m.meta.longestTTL == maxTTL
	}
	return list[0].longest == maxTTL && t.sinceClaim.Milliseconds() >= list[0].age/graceSteps
}
