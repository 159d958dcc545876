package kv

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const (
	// A clock is slow if it loses more than one part in clockTolerance. Keelhaul's clients allow for one in 20.
	clockTolerance = 50
	// lagSlack is for claims that are a little longer on their way than those before.
	lagSlack = claimInterval / 2
	// A seat that makes no claim for awayIntervals is away, and no lag counts for more.
	awayIntervals = 4
	longestLag    = awayIntervals * claimInterval
)

// pace slows a replica's timers to the slowest clock that is present, but to no less than half of its own. Nobody can
// tell fast clocks on a majority from slow ones on the rest, and a late lease is safe where an early one is not.
//
// Invariant: a seat's lag is how much its clock has lost on this replica's, and is yet to be withheld. If its claims
// were only late, it gains that again. Its lag is then negative, by no more than has been withheld for it.
// Restored: each tick clamps the lags, and works them off. A wrong one withholds longestLag too much or too little, once.
type pace struct {
	// ticked stands in for the machine's clock, if it has none.
	ticked time.Duration
	seats  [protocol.MaxSeats]struct{ theirs, ours, lag, withheld time.Duration }
}

// uptime goes on through a pause, unlike the time of ticks. So a starved replica does not pass for a slow one.
func (p *pace) uptime(clock func() time.Duration) time.Duration {
	if clock == nil {
		return p.ticked
	}
	return clock()
}

// compare takes a seat's clock as its claim has it, and this replica's as it applies that claim.
func (p *pace) compare(seat int, theirs, ours time.Duration) {
	s := &p.seats[seat]
	there, here := theirs-s.theirs, ours-s.ours
	s.theirs, s.ours, s.lag = theirs, ours, max(s.lag+here-there, -s.withheld)
	s.lag -= min(max(s.lag, 0), there/clockTolerance)
	interval := min(max(there, claimInterval-claimLeeway), claimInterval)
	if there < 0 || here > awayIntervals*interval { // it has restarted, or was away
		s.lag, s.withheld = 0, 0
	}
}

// median returns the median of the present seats' clocks, as their claims had them, plus the time since those were applied.
// All replicas apply a claim at about the same time, so they agree on it without any clock being set.
func (p *pace) median(ours time.Duration) (clock time.Duration, known bool) {
	clocks := make([]time.Duration, 0, protocol.MaxSeats)
	for _, s := range p.seats {
		if since := ours - s.ours; s.theirs != 0 && since >= 0 && since <= longestLag {
			clocks = append(clocks, s.theirs+since)
		}
	}
	if slices.Sort(clocks); len(clocks) == 0 {
		return 0, false
	}
	return clocks[len(clocks)/2], true
}

// slow returns what is left of a tick's time for the leases.
func (p *pace) slow(counted time.Duration) time.Duration {
	var withheld time.Duration
	for _, s := range p.seats {
		withheld = max(withheld, min(max(s.lag, 0)-lagSlack, counted/2))
	}
	for i := range p.seats {
		s := &p.seats[i]
		own := min(max(s.lag, 0), withheld)
		s.withheld = min(max(s.withheld, 0), longestLag-own) + own
		s.lag = max(min(s.lag, longestLag)-own, -s.withheld)
	}
	return counted - withheld
}
