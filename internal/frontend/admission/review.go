package admission

import (
	"cmp"
	"time"
)

const (
	// The target is patient. In an overload it is mild, and falls to prompt as the pressure rises to heavy.
	patient, mild, prompt = 500 * time.Millisecond, 200 * time.Millisecond, 50 * time.Millisecond
	// It is no longer than leaves the whole wait under uncopied, unless that would be under prompt.
	uncopied = 250 * time.Millisecond
	// An overload is a pressure of at least final.
	final, heavy = 0.03, 0.3
	// Refusals bring it there in onset. If they are many that takes no time, or after a stall a part of it.
	onset = 1500 * time.Millisecond
	// It then takes at least rise to become heavy, and fall to go.
	rise, fall = time.Second, 3600 * time.Millisecond
	// In an overload, a review moves the room by a part of what it is off. Each period's queue is too unsteady to follow.
	gain = 0.15
)

// Overloaded reports whether refusals have lasted.
func (c *Controller) Overloaded() bool { return c.pressure >= final }

// Room is how many calls may wait, or zero if any number may.
func (c *Controller) Room() int { return max(c.room, 0) }

func (c *Controller) target() time.Duration {
	if !c.Overloaded() {
		return patient
	}
	most := prompt + bound(uncopied-(c.wait-c.queued)-prompt, mild-prompt)
	return most - time.Duration(float64(most-prompt)*min(c.pressure/heavy, 1))
}

// Review ends a period. Queued is the least that a call has waited in it, in the queues between its admission and its answer.
func (c *Controller) Review(elapsed, queued time.Duration) {
	c.noteStall(elapsed)
	elapsed = min(max(elapsed, Period/2), 2*Period) // a pause of the process is no lasting trouble
	refused, answered := bound(c.refused, maxCalls), bound(c.answered, maxCalls)
	// The queue is the whole group's. While this replica refuses calls, its few may have waited behind others'.
	c.refused, c.lone = 0, c.lone && c.pressure == 0
	c.measure(elapsed, queued, c.Overloaded())
	c.reviewPressure(elapsed, refused, answered)
	c.room, c.stale = c.nextRoom(bound(c.room, maxCalls), refused > 0), 0
}

func (c *Controller) reviewPressure(elapsed time.Duration, refused, answered int) {
	if !(c.pressure >= 0 && c.pressure <= heavy) {
		c.pressure = 0
	}
	up := final / onset.Seconds()
	switch {
	case c.Overloaded():
		up = heavy / rise.Seconds()
	case c.steady >= aftermath && answered > 0 && refused > max(answered/2, leastRoom): // The queue is the load's own, and every retry would add to it.
		c.pressure, c.room, up = final, c.fitting(max(c.wait-c.queued, 0)+prompt), 0
	case c.stale > refused*7/8 && refused > answered: // A long stall has filled the sockets.
		up *= 4
	case refused > answered && answered > 0:
		up *= 3
	}
	share := float64(refused) / float64(max(refused+answered, leastRoom))
	c.pressure = min(max(share, c.pressure-heavy/fall.Seconds()*elapsed.Seconds()), c.pressure+up*elapsed.Seconds(), heavy)
}

// fitting is how many calls would each wait for so long, by Little's law.
func (c *Controller) fitting(wait time.Duration) int {
	return max(int(c.rate*wait.Seconds()), leastRoom)
}

func (c *Controller) nextRoom(room int, refused bool) int {
	target, delay := c.target(), c.wait-c.queued
	fitting := func(delay time.Duration) int { return c.fitting(delay + target) }
	part := func(calls int, share float64) int { return int(float64(calls) * share) }
	switch off := fitting(delay-c.lag) - room; {
	case c.stood < interval && (room == 0 || c.pressure == 0):
		return 0
	case !c.Overloaded(): // The wait follows a queue late, so a growing one would seem to leave no delay.
		return fitting(max(delay, c.calm))
	case room == 0 || c.queued > 2*mild:
		return min(cmp.Or(room, maxCalls), fitting(max(delay, 0)))
	case c.empty > interval:
		return max(room, min(room+room/5, 2*fitting(c.wait)))
	case c.lag > mild: // Next to nothing is admitted anyway, which says nothing of the room.
		return room
	case c.Queue() > target:
		return min(room-part(bound(-off, room/2), gain), fitting(c.wait))
	case refused: // Calls come in bursts, so the room is seldom full, and the rate alone would never raise it.
		return room + max(part(off, gain), 1+part(room, 0.04*(1-c.Queue().Seconds()/target.Seconds())))
	}
	return room
}
