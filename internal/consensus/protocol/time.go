package protocol

// Time is microseconds since 1970 by some replica's wall clock. Safety never depends on it. It is
// used only to recognize counters that are too large to be real, and to keep epochs increasing when
// every record of the last epoch is lost.
type Time uint64

const (
	Second Time = 1_000_000
	Year        = 365 * 24 * 3600 * Second

	// Built is a time before this program was written.
	Built = 57 * Year
)

// Seconds returns the whole seconds since 1970.
func (t Time) Seconds() uint64 { return uint64(t / Second) }

// Disputable reports whether a point's counters are so large that, by some clock, they would lie
// beyond the horizon, the bound above which a counter is taken to be corrupt.
func (p Point) Disputable() bool {
	const nearest = Built + 100*Year
	return p.Ballot.Era > nearest.Seconds() || max(p.Ballot.Round, p.Position) > uint64(nearest)
}
