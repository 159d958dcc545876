package pace

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
)

// longestSealing gives the longest round, with some to spare.
const longestSealing = 5 * maxRound

// rounds times the leader's entries.
type rounds struct {
	// began is when the log grew to tip, or the leader last tried to make it grow.
	began time.Duration
	tip   uint64
	// committedAt is when the commit point reached committed, and heard is set if that was in this round.
	committedAt time.Duration
	committed   uint64
	heard       bool
	// sealing is the average time from making an entry to its seal. The entry at timed is being timed, since timedAt.
	sealing, timedAt time.Duration
	timed            uint64
	// stretch is the least that a round takes. Each turn sets it afresh.
	stretch time.Duration
}

func (r *rounds) observe(view *consensus.View, now time.Duration) {
	if view.Committed != r.committed {
		r.committedAt, r.committed, r.heard = now, view.Committed, true
	}
	if took := (now - r.timedAt).Abs(); r.timed != 0 && (view.Confirmed.Position >= r.timed || took > longestSealing) {
		r.sealing, r.timed = Average(r.sealing, min(took, longestSealing)), 0
	}
	if view.Tip != r.tip {
		r.began, r.tip, r.heard = now, view.Tip, view.Committed == view.Tip
		if r.timed == 0 && view.Leads {
			r.timed, r.timedAt = view.Tip, now
		}
	}
}

// untilEntry returns how much longer a leader should wait with its next entry.
//
// The followers' batches come with their votes, all at about the same time. An entry that was made just before
// them would leave them waiting for a whole round. So the leader waits a little for the votes of a majority,
// and then a little more for the rest.
func (r *rounds) untilEntry(view *consensus.View, now time.Duration) time.Duration {
	// A longer round makes larger entries, which take longer to seal. At a half, that would feed on itself.
	round := max(min(max(minRound, min(r.sealing/2, fullRound), r.sealing/4), maxRound), r.stretch)
	switch latest := left(round*3/2, r.began, now); {
	case !view.Leads:
		return 0
	case !r.heard:
		return latest
	default:
		return max(left(round, r.began, now), min(left(round/5, r.committedAt, now), latest+round/5))
	}
}
