package kv

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

const (
	// Many holders are missing if fewestMissing are, and they are one in missingShare of those that renew.
	// That is well under the share of one replica or gateway.
	fewestMissing, missingShare = 100, 32
	// censusPeriod is how long one pass over the timers takes.
	censusPeriod = claimInterval
	// recently is the most time that a lease may have left, if it is to show that its holder is in touch.
	recently = 2 * longestSpell
	// habitPasses is how long it takes to get used to late holders: much longer than a wave.
	habitPasses = int(longestSpell / censusPeriod)
)

// census counts the holders that are overdue with a renewal. It goes by names, so one client counts once, however many leases it has.
// A holder is missing if one of its leases is overdue, and it renews no other short one.
// In a wave most are soon back, so few are missing at once. It shows in those that were overdue at their last renewal.
// Some always were if a fleet renews at uneven times, so a wave is only what is over the usual number.
//
// Invariant: found is what the last pass saw.
// Restored: each pass begins afresh, so after three periods from any state. Each clamps usual, which fades within minutes and has no say in many.
type census struct {
	// at is how far the pass has got.
	at time.Duration
	// holders has four sets of names, each with a bit for a name's hash. It is empty if the last pass found few leases overdue or late.
	holders []holderSets
	// seen is of this pass, and found of the last.
	seen, found absences
	// usual is how many holders are missing or were late as a rule, times habitPasses.
	usual  int
	shared sharedNames
}

type holderSets struct{ renewing, inTouch, overdue, late uint64 }

type absences struct {
	// many says that many holders are missing, and wave that many more than usual are missing or were late.
	many, wave bool
	leases     int
	// earliest is the lowest serial number of a renewal whose successor is overdue, and lastLate the highest of a late one. Either may be zero.
	earliest, lastLate int64
	// reprieved says that some lease has a reprieve.
	reprieved bool
}

// take goes on with the pass, over as many timers as fall to so much time.
func (c *census) take(t *Timers, elapsed time.Duration, epoch int64) {
	if c.at <= 0 || c.at >= censusPeriod {
		c.begin(len(t.timers))
	}
	from := c.at
	c.at += min(elapsed, censusPeriod-c.at)
	place := func(at time.Duration) int64 { return int64(len(t.timers)) * int64(at) / int64(censusPeriod) }
	for i := place(from); i < place(c.at); i++ {
		timer := &t.timers[i]
		if left := timer.left(t.now); timer.overdueAt > 0 && left > 0 && !timer.voted && timer.epoch == epoch {
			if left > timer.reprieve {
				c.note(timer, left-timer.reprieve)
			}
			t.reviewReprieve(int(i), left)
			c.seen.reprieved = c.seen.reprieved || timer.reprieve > 0
		}
	}
	if c.at == censusPeriod {
		c.seen.many, c.seen.wave = c.tally()
		c.found = c.seen
		c.shared.tally(len(t.timers))
	}
}

// begin makes room for 16 bits a timer, so that few names share one.
func (c *census) begin(timers int) {
	c.at, c.seen, c.holders = 0, absences{}, nil
	c.usual = min(max(c.usual, 0), timers*habitPasses)
	if c.found.leases >= fewestMissing {
		c.holders = make([]holderSets, timers/4+1)
	}
}

func (c *census) note(timer *timer, left time.Duration) {
	if left < timer.overdueAt {
		c.seen.leases++
		c.seen.earliest = min(cmp.Or(c.seen.earliest, math.MaxInt64), timer.renewal)
	} else if timer.late {
		c.seen.leases++
		c.seen.lastLate = max(c.seen.lastLate, timer.renewal)
	}
	if len(c.holders) == 0 {
		return
	}
	hash := checksum.OfNumbers(uint64(timer.owner))
	word, _ := bits.Mul64(hash, uint64(len(c.holders)))
	sets, bit := &c.holders[word], uint64(1)<<(hash%64)
	switch sets.renewing |= bit; {
	case left < timer.overdueAt:
		sets.overdue |= bit
	case left <= recently:
		sets.inTouch |= bit
	}
	if timer.late {
		if sets.late&bit != 0 {
			c.shared.noteLate(timer.owner)
		}
		sets.late |= bit
	}
}

func (c *census) tally() (many, wave bool) {
	renewing, missing, troubled := 0, 0, 0
	for _, sets := range c.holders {
		renewing += bits.OnesCount64(sets.renewing)
		missing += bits.OnesCount64(sets.overdue &^ sets.inTouch)
		troubled += bits.OnesCount64(sets.overdue&^sets.inTouch | sets.late)
	}
	least := max(fewestMissing, renewing/missingShare)
	// A pass that found few leases has counted no names.
	c.usual += min(max(troubled, min(c.seen.leases, fewestMissing))-c.usual/habitPasses, least)
	return missing >= least, troubled >= least+c.usual/habitPasses
}
