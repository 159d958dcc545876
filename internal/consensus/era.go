package consensus

import (
	"math/bits"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A new era is the time in seconds, which keeps eras rising when nobody remembers the last.
//
// Clocks that were once fast, or a restore, can leave the last era ahead of the time. The next must be above it, but
// if it were simply one more, disks that went back would open the same epoch again, and hide their loss. So it
// is the time plus a round lead, and goes on moving with the clock. Where old disks have no landmark and round to a lower lead than
// before, their epoch is lower than the one that they forgot. No rule avoids that: see journal/impossible/stamps-rise-with-no-record-and-wrong-clocks.md.

const (
	// A lead is rounded up by no more than a quarter, or longestStep, which is 18 hours.
	leadBits, longestStep = 3, 1 << 16
	// longestRoundedLead is 68 years, which is more than any clock is believed to be fast, and well inside the horizon.
	longestRoundedLead = 1 << 31
	// leadSlack is by how many seconds a lead may pass a round one and stay as it is. Otherwise it would grow
	// whenever one candidate's clock is behind the last's.
	leadSlack = 10
)

// clockGrace is the longest wait for the clocks. A group must serve again even if they stay wrong,
// and a roll call must still have time to win before bootGrace turns it into a reset.
const clockGrace = 10 * oneSecond

// awaitsClock reports whether an era must wait for the clock, which is all that is left when the last era is
// forgotten. A short lead is waited out, and clocks that are unset after a start get as long to be set.
// Any other lead costs a second, so that epochs in quick succession do not add to it.
func (n *Node) awaitsClock(era uint64) bool {
	clock, waited := &n.env.clock, n.leader.leaderless
	lead := era - min(era, clock.now().Seconds())
	switch {
	case lead > 0 && waited <= oneSecond+1:
		return true
	case clock.now() == Built || clock.now() != clock.median: // such a clock does not move
		return clock.median < Built && n.mark.listening.awake <= clockGrace
	}
	return lead > 0 && lead+uint64(waited/oneSecond) <= uint64(clockGrace/oneSecond)
}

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
	return erasFrom(n.lowestEra(), n.env.clock.now().Seconds())
}
