package access

import "sync/atomic"

// A review visits every caller, which takes a twentieth of a core for 15,000. So while nothing is pressing,
// one review is left out for each callersPerRest, up to longestRest in a row.
const callersPerRest, longestRest = 2048, 7

// expiresSoon, in seconds, outlasts the longest rest.
const expiresSoon = 6

// rounds says when a review is due.
//
// Invariant: pressing is set if a reply lacks room, or a badge has ended or soon will.
// Restored: no more than longestRest reviews are left out, and each finds that anew.
type rounds struct {
	pressing atomic.Bool
	rested   uint
}

func (r *rounds) isDue(callers int64) bool {
	if r.rested++; !r.pressing.Swap(false) && r.rested <= uint(min(max(callers, 0)/callersPerRest, longestRest)) {
		return false
	}
	r.rested = 0
	return true
}
