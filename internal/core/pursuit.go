package core

import "slices"

// pursuit is the checkpoint that a replica is fetching, when newer ones keep
// appearing. On a link that is slower than the state changes, it would chase one
// after another and never get any. So it settles on one, which its peers keep for
// as long as it asks, and meanwhile collects the log that follows.
//
// Invariant: none is needed. The newest checkpoint is wanted as well, and is
// fetched whenever the quarry needs nothing that can be had.
// Restored: a quarry is given up when it or its log is refused, or it is too old.
type pursuit struct {
	quarry, newest Checkpoint
	// passed is how many checkpoints have been the newest.
	passed uint8
}

const (
	// A fast link is done before it has seen so many, and takes the newest, which
	// leaves less to replay.
	passedToSettle = 3
	// Each stands for a fortieth of the state in log, which the disk must hold.
	passedToGiveUp = 64
)

// pursue returns the checkpoints to fetch, the first ones first.
func (r *Replica) pursue() []Checkpoint {
	g, p := &r.log, &r.pursuit
	if len(g.wants) == 0 {
		*p = pursuit{}
		return nil
	}
	if p.newest != g.wants[0] {
		p.newest, p.passed = g.wants[0], p.passed%passedToGiveUp+1
	}
	refused := slices.ContainsFunc(g.gaps, func(l *item) bool { return l.refused.With(r.self()).includes(r.present()) })
	if p.passed < passedToSettle || refused || r.stuck(p.quarry) || p.quarry == (Checkpoint{}) {
		p.quarry = p.newest
	}
	if p.quarry == p.newest {
		return g.wants
	}
	return append([]Checkpoint{p.quarry}, g.wants...)
}

// floor returns the first position that is needed for the log that ends in an entry.
func (p *pursuit) floor(e *Entry) uint64 {
	if p.passed >= passedToSettle-1 {
		return min(p.quarry.Position, e.Base.Position) + 1
	}
	return e.Base.Position + 1
}
