package core

import "slices"

// Time is microseconds since 1970 by some replica's wall clock. No decision
// about safety rests on it; it only tells sane counters from insane ones, and
// keeps epochs rising when every copy of the last one is gone.
type Time uint64

const (
	second Time = 1_000_000
	year        = 365 * 24 * 3600 * second

	// Built is a time before this program was written.
	Built = 57 * year
)

func (t Time) seconds() uint64 { return uint64(t / second) }

// clock is the group's time, as far as this replica can tell.
//
// Invariant: replicas that hear a majority agree on the horizon, to within their skew.
// Restored: each tick then takes the median afresh.
type clock struct {
	// median is of so many readings, this replica's own among them.
	own, median Time
	readings    int
}

func (r *Replica) keepTime(own Time) {
	readings := append(make([]Time, 0, MaxSeats), own)
	for seat := range r.others(r.present()) {
		readings = append(readings, r.peers[seat].status.Clock)
	}
	slices.Sort(readings)
	median := readings[(len(readings)-1)/2]
	if len(readings) < r.majority() {
		median = max(median, r.clock.median) // too few to bring the horizon nearer
	}
	r.clock = clock{own, median, len(readings)}
}

func (c *clock) now() Time { return min(max(c.median, Built), Built+50*year) }

// horizon is what a counter could reach a century from now, at one era a second
// and a million of everything else. It moves faster than they do, so a sane
// group never meets it, and under any clock it lies a century past Built.
// Whatever is beyond it is void, certified or not.
func (c *clock) horizon() Time { return c.now() + 100*year }

func (c *clock) saneBallot(b Ballot) bool {
	return b.Era <= c.horizon().seconds() && b.Round <= uint64(c.horizon())
}

func (c *clock) sanePoint(p Point) bool {
	return c.saneBallot(p.Ballot) && p.Position <= uint64(c.horizon())
}

// Disputable reports whether some clock would put a point beyond the horizon.
func (p Point) Disputable() bool {
	const nearest = Built + 100*year
	return p.Ballot.Era > nearest.seconds() || max(p.Ballot.Round, p.Position) > uint64(nearest)
}

func (r *Replica) validCertificate(c *Certificate) bool {
	return r.clock.saneBallot(c.Ballot) && r.config.Notary.Certifies(c)
}

func (r *Replica) validEntry(e *Entry) bool {
	return r.clock.sanePoint(e.Point()) && e.Sound(r.config.Notary)
}

// Sound reports whether an entry is valid, as far as that needs no clock.
func (e *Entry) Sound(notary *Notary) bool {
	return e.Base.Position < e.Position && e.Saving <= e.Position && e.Epoch <= e.Certificate.Ballot.Era && notary.Authenticates(e)
}

func (r *Replica) validSeal(s *Seal) bool {
	return r.clock.sanePoint(s.Point) && s.Position > 0 && s.Epoch <= s.Ballot.Era && r.config.Notary.Seals(s)
}
