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

// keepTime sets the group's time to the median of the clocks present, so that
// replicas that hear each other agree on the horizon.
func (r *Replica) keepTime(clock Time) {
	r.clock = clock
	clocks := append(make([]Time, 0, MaxSeats), clock)
	for seat := range r.others(r.present()) {
		clocks = append(clocks, r.peers[seat].status.Clock)
	}
	slices.Sort(clocks)
	median := clocks[(len(clocks)-1)/2]
	if r.clocks = len(clocks); r.clocks < r.majority() {
		median = max(median, r.median) // too few to bring the horizon nearer
	}
	r.median = median
}

func (r *Replica) now() Time { return min(max(r.median, Built), Built+50*year) }

// horizon is what a counter could reach a century from now, at one era a second
// and a million of everything else. It moves faster than they do, so a sane
// group never meets it, and under any clock it lies a century past Built.
// Whatever is beyond it is void, certified or not.
func (r *Replica) horizon() Time { return r.now() + 100*year }

func (r *Replica) saneBallot(b Ballot) bool {
	return b.Era <= r.horizon().seconds() && b.Round <= uint64(r.horizon())
}

func (r *Replica) sanePoint(p Point) bool {
	return r.saneBallot(p.Ballot) && p.Position <= uint64(r.horizon())
}

// disputable reports whether some clock would put a point beyond the horizon.
func disputable(p Point) bool {
	const nearest = Built + 100*year
	return p.Ballot.Era > nearest.seconds() || max(p.Ballot.Round, p.Position) > uint64(nearest)
}

func (r *Replica) validCertificate(c *Certificate) bool {
	return r.saneBallot(c.Ballot) && r.config.Notary.Certifies(c)
}

func (r *Replica) validEntry(e *Entry) bool {
	return r.sanePoint(e.Point()) && e.Base.Position < e.Position && e.Saving <= e.Position &&
		e.Epoch <= e.Certificate.Ballot.Era && r.config.Notary.Authenticates(e)
}

func (r *Replica) validSeal(s *Seal) bool {
	return r.sanePoint(s.Point) && s.Position > 0 && s.Epoch <= s.Ballot.Era && r.config.Notary.Seals(s)
}
