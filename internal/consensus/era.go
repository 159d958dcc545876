package consensus

import (
	"math/bits"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A new era is the time in seconds, which keeps eras rising when nobody remembers the last.
//
// Clocks that were once fast, or a restore, can leave the last era ahead of the time. The next must be above it, but
// if it were simply one more, disks that went back would open the same epoch again, and hide their loss. So it
// is the time plus a round lead, and goes on moving with the clock. Where old disks round to a lower lead than
// before, their epoch is lower than the one that they forgot. No rule avoids that: see journal/protocol/an-era-that-is-ahead-moves-with-the-clock.md.

const (
	// A lead is rounded up by no more than a quarter, or longestStep, which is 18 hours.
	leadBits, longestStep = 3, 1 << 16
	// longestRoundedLead is 68 years, which is more than any clock is believed to be fast, and well inside the horizon.
	longestRoundedLead = 1 << 31
	// leadSlack is by how many seconds a lead may pass a round one and stay as it is. Otherwise it would grow
	// whenever one candidate's clock is behind the last's.
	leadSlack = 10
)

// eraChoice is the era to ask for next. A replica whose clock differs may round otherwise, and ask for any from earliest to latest.
type eraChoice struct{ earliest, next, latest uint64 }

// erasFrom takes the lowest era that will do, and the time in seconds.
func erasFrom(lowest, now uint64) eraChoice {
	earliest := max(lowest, now)
	lead := earliest - now
	step := min(uint64(1)<<bits.Len64(lead)>>leadBits, longestStep)
	unset := now <= Built.Seconds() // such a clock does not move
	switch {
	case step <= leadSlack || lead >= longestRoundedLead || unset:
		return eraChoice{earliest, earliest, earliest}
	case lead%step <= leadSlack:
		return eraChoice{earliest, earliest, earliest + step}
	}
	return eraChoice{earliest, earliest + step - lead%step, earliest + step}
}

func (n *Node) eras() eraChoice {
	env := &n.env
	return erasFrom(lowestEra(env, &n.peers, &n.applier, n.lastBallot()), env.clock.now().Seconds())
}
