package kv

import (
	"bytes"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// claimInterval is how often a replica reports the cohorts' ages. A restart of the majority loses up to
	// twice this much of a lease's elapsed time: once before the lease has a cohort, and once after
	// the last claim.
	claimInterval = 500 * time.Millisecond
	// claimCredit is how much time a claim buys: until the next one, which may be half an interval slower.
	claimCredit = claimInterval * 3 / 2
	// claimLeeway is how much sooner or later than its interval a claim may be made, to go with those of the other replicas.
	claimLeeway = 2 * protocol.TickInterval
	// recentClaims is how many of its latest claims a replica waits for.
	recentClaims = 8
)

// claimant paces a replica's claims, and with them its timers. No holder can renew in an outage, so
// time counts against leases only for claimCredit after a recent claim of this replica's has been
// applied: a renewal could have gone the same way. Other entries prove nothing, since they may be
// replayed, or only end an election. A replica that alone is cut off learns from the cohorts' ages
// what it has missed.
//
// Invariant: sent has only claims that this replica made and has not applied.
// Restored: each tick clamps the durations, and each claim displaces the oldest in sent. Until then
// a wrong value costs or buys one claimCredit, and no timer ever runs faster than the clock.
type claimant struct {
	sinceClaim time.Duration
	// counted is how much of the credit is spent.
	counted time.Duration
	// sent has checksums, newest first.
	sent [recentClaims]uint64
}

// timeToCount brings the next claim nearer, and returns how much of a tick's time counts against the leases.
func (c *claimant) timeToCount(elapsed time.Duration) time.Duration {
	elapsed = max(elapsed, 0)
	c.sinceClaim = min(max(c.sinceClaim, 0), claimInterval+claimLeeway) + min(elapsed, claimInterval)
	c.counted = min(max(c.counted, 0), claimCredit)
	elapsed = min(elapsed, claimCredit-c.counted)
	c.counted += elapsed
	return elapsed
}

// onApplied takes a claim of this replica's seat. Credit does not add up, so claims that waited together buy no more than one.
func (c *claimant) onApplied(encoded []byte) {
	_, claim, _ := cutClock(encoded)
	if i := slices.Index(c.sent[:], checksum.OfBytes(claim)); i >= 0 {
		c.sent[i], c.counted = 0, 0
	}
}

// isDue moves each replica's claims to where the group's clock passes a multiple of claimInterval, so that one
// entry takes them all. Whatever that clock says, it moves a claim by claimLeeway at most.
func (c *claimant) isDue(clock time.Duration, known bool) bool {
	switch {
	case !known:
		return c.sinceClaim >= claimInterval
	case clock%claimInterval < claimInterval/2:
		return c.sinceClaim >= claimInterval-claimLeeway
	}
	return c.sinceClaim >= claimInterval+claimLeeway
}

// claim returns nil unless one is due.
func (w *leaseWatch) claim() (data []byte) {
	t := w.host.Timers
	if !t.isDue(t.median(t.uptime(w.host.Clock))) {
		return nil
	}
	if w.meta.leases <= 0 && w.debtUntil(w.meta.allRepaidAt) == 0 && !w.graces.awaitsForgotten() {
		t.counted = 0
		return nil
	}
	claim := AppendNumbers(t.standstill.appendReport(nil, w.spells.current(), w.missing()), w.meta.epoch)
	for _, watch := range t.stopwatches {
		claim = AppendNumbers(claim, watch.last, t.claimedAge(&watch).Milliseconds())
	}
	copy(t.sent[1:], t.sent[:])
	t.sinceClaim, t.sent[0] = 0, checksum.OfBytes(claim)
	return ByClock.Append(nil, append(AppendNumbers(nil, clockTag, t.uptime(w.host.Clock).Milliseconds(), clockTag), claim...))
}

// clockTag begins a claim of format 5, and its replica's clock follows. From format 7 on, it follows the clock too.
// An earlier claim has its epoch in those places, which is never zero.
const clockTag = 0

// cutClock also returns how many tags a claim has.
func cutClock(encoded []byte) (clock time.Duration, claim []byte, tags int) {
	claim, found := bytes.CutPrefix(encoded, []byte{clockTag})
	if !found {
		return 0, claim, 0
	}
	in := Reader{Rest: claim}
	clock = time.Duration(in.Number()) * time.Millisecond
	if claim, found = bytes.CutPrefix(in.Rest, []byte{clockTag}); !found {
		return clock, claim, 1
	}
	return clock, claim, 2
}
