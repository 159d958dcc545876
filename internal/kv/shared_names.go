package kv

import (
	"maps"
	"time"

	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A fleet that shares a name opens no spell, since it cannot be told from one client, who must not delay others' locks.
// So time stands still for that name's leases alone: while many of them come back late, each that is overdue gets a
// reprieve, once. Leases that were given up never come back, and earn none. See journal/storage/wait-for-whoever-is-turned-away.md.

// fewestReturning is well over what chance adds to a name's late leases. The census counts them only while fewestMissing leases are overdue or late.
const fewestReturning = 16

// sharedNames has the names with several leases that were overdue at their last renewal.
//
// Invariant: a name is returning only if the last pass found fewestReturning such leases, besides one and a half times the usual number.
// Restored: by the next pass. Each clamps usual, which fades within minutes.
type sharedNames map[Owner]sharedName

type sharedName struct {
	// late is of this pass, and usual its mean, times habitPasses.
	late, usual int
	returning   bool
}

func (s *sharedNames) noteLate(owner Owner) {
	if *s == nil {
		*s = sharedNames{}
	}
	name := (*s)[owner]
	name.late++
	(*s)[owner] = name
}

// tally ends a pass. It keeps only the names that have lately had many late leases.
func (s sharedNames) tally(timers int) {
	for owner, name := range s {
		late, usual := min(max(name.late, 0), timers), min(max(name.usual, 0), timers*habitPasses)
		s[owner] = sharedName{usual: usual + late - (usual+habitPasses-1)/habitPasses, returning: late >= fewestReturning+usual/habitPasses*3/2}
	}
	maps.DeleteFunc(s, func(_ Owner, name sharedName) bool { return name.usual < fewestReturning/2 })
}

// reviewReprieve is called once in each pass of the census, for a timer that has time left.
//
// Invariant: a timer has been given at most longestSpell, less the time that has stood still for it in a spell. None is taken back that was not given.
// Restored: both are under the timer's checksum.
func (t *Timers) reviewReprieve(i int, left time.Duration) {
	switch timer := &t.timers[i]; {
	case timer.reprieve > 0 && t.standstill.still && timer.running && timer.sound():
		taken := min(timer.reprieve, censusPeriod)
		timer.reprieve -= taken
		t.set(i, left-taken)
	case !timer.reprieved && left < timer.overdueAt && t.census.shared[timer.owner].returning && timer.running && timer.sound():
		timer.reprieved, timer.reprieve = true, longestSpell-min(max(t.standstill.stood, 0), longestSpell)
		t.set(i, left+timer.reprieve)
	}
}

// claimedAge keeps a cohort from being dropped while a lease of it may have a reprieve. A restart forgets the reprieve,
// and without the cohort would give the lease another TTL.
func (t *Timers) claimedAge(watch *stopwatch) time.Duration {
	if t.census.found.reprieved {
		return min(watch.age, max(watch.longest, 0))
	}
	return watch.age
}
