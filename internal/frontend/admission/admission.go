// Package admission is the rule for overload: a call is admitted if it can be answered in time. Its age, and the
// time to serve the calls ahead of it, must fit a budget. The package has no clock, goroutine or socket.
//
// A queue is cheaper than retries, and most are gone in a moment. So the budget is long, and a refusal invites a
// retry. But hasty clients copy a call that has waited 300 ms, and a group that serves copies can stay behind for
// ever. So once refusals have lasted, the budget is short and a refusal is final. That is an overload.
//
// docs/CONVERGENCE.md argues that a load comes back, and journal/clients/one-rule-for-overload.md has the measurements.
package admission

import (
	"cmp"
	"time"
)

const (
	// The budget is patient, or in an overload prompt. Both grow for a group that is slow by itself, up to longest.
	patient, prompt, longest = time.Second, 150 * time.Millisecond, 3 * time.Second
	// Of the patient budget, a queue may take only passing. The rest is for stalls. A longer queue would be copied by hasty
	// clients, and make package access hold every call.
	passing = 370 * time.Millisecond
	// In an overload a renewal is too old only after so many budgets, long after all other calls are.
	renewalBudgets = 3
	// However slow the group is, calmRoom calls may wait, or in an overload leastRoom.
	calmRoom, leastRoom = 640, 32
	// So few calls make no queue. A longer wait than smooth shows one.
	few, smooth = 2 * leastRoom, 110 * time.Millisecond
	// An overload begins after refusals for onset, and ends after memory without them.
	onset, memory = 1500 * time.Millisecond, 2 * time.Second
	// drainEvery is the least time between two drains of the queue.
	drainEvery = 3 * time.Second
	// Even then one refusal in trickle invites a retry, so that clients leave a replica that has too many of them.
	trickle = 32
	// Capacities are in calls a second. With no queue, the group is believed to have at least idleCapacity.
	idleCapacity, maxCapacity = 4096, 1 << 20

	// Period is the usual time between two reviews.
	Period  = 100 * time.Millisecond
	maxWait = 5 * time.Second
)

// A Controller judges the calls of one replica or gateway. Its zero value is ready. It is not safe for concurrent use.
//
// Invariant: none is needed for safety, since a refusal is always safe.
// Restored: each review bounds every figure, and moves it towards what was measured.
type Controller struct {
	// capacity is how many calls the group answers here in a second, or zero until that is known.
	capacity int
	// wait is what the latest batches took, and delay what they take with no queue.
	wait, delay time.Duration
	// unexplained is for how long waits have been long in an overload, and draining what is left of a drain.
	// undrained was the wait as that began.
	unexplained, draining, undrained time.Duration
	// strain is for how long calls have been refused. overload is what is left of one, and silence the time since an answer.
	strain, overload, silence time.Duration
	// These count since the last review.
	batches, answered, refused int
	// unqueued is set if one of those batches left when few calls waited.
	unqueued bool
}

// A Call is all that is known of one before it is decoded.
type Call struct {
	// Age counts from the first socket that it reached.
	Age     time.Duration
	Renewal bool
	// Own is its client's part of the load, which so many Clients share.
	Own     Load
	Clients int
}

// A Load is the calls that have been admitted, and not answered.
type Load struct{ Renewals, Others int }

// A Standing says whether other replicas are better off than this one.
type Standing int

const (
	// Abreast means that none is known to be.
	Abreast Standing = iota
	// Behind replicas invite every retry.
	Behind
	// Lagging ones have been behind for long. If they are slow too, they admit little but renewals.
	Lagging
)

// A Verdict is what becomes of a call.
type Verdict int

const (
	// Admit means that it is served.
	Admit Verdict = iota
	// Retry means that it may do better at another replica, or a moment later.
	Retry
	// Refuse means that its client should not send it again soon.
	Refuse
)

// Judge decides on a call. Only a refusal changes the controller, so a call may be judged early, and again.
func (c *Controller) Judge(call Call, ahead Load, standing Standing) Verdict {
	if c.fits(call, ahead, standing) {
		return Admit
	}
	if c.refused++; c.Overloaded() && standing == Abreast && c.refused%trickle != 0 {
		return Refuse
	}
	return Retry
}

// fits counts no more of any other client's calls than its own client would have. So a flood is refused first.
func (c *Controller) fits(call Call, ahead Load, standing Standing) bool {
	counted := func(all, own int) int { return min(all, call.Clients*(own+1)) }
	renewals, others := counted(ahead.Renewals, call.Own.Renewals), counted(ahead.Others, call.Own.Others)
	budget, least := min(patient+2*c.delay, longest), calmRoom
	if c.Overloaded() {
		budget, least = min(max(prompt, c.delay*7/4), longest), leastRoom
	}
	whole := max(c.servedIn(budget), least)
	most := whole
	if c.wait > smooth {
		most = min(whole, max(c.servedIn(passing+c.delay), least))
	}
	spent := max(call.Age, 0).Seconds() / budget.Seconds()
	switch {
	case call.Renewal && c.silence > 2*budget: // In an outage it costs nothing to let it wait.
		return true
	case call.Renewal && !c.Overloaded(): // It keeps its lease even if nobody waits for the answer, so none is too old.
		return renewals < most
	case call.Renewal: // A flood of them gets a third of their room, or it would take the other calls' too.
		room := whole * 4 / 3
		if c.draining > 0 {
			room = c.servedIn(prompt * 2 / 3) // That is less than smooth.
		}
		return renewals+2*call.Own.Renewals < max(int(float64(room)*(1-spent/renewalBudgets)), least)
	case c.draining > 0:
		whole = leastRoom // Only a drained queue tells a slow group from a full one.
	case standing == Lagging && c.wait > passing+prompt:
		whole, least = leastRoom, leastRoom // Even a peer with a full queue would be quicker.
	}
	room := min(int(float64(whole)*(1-spent)), most)
	// Renewals leave the others an eighth. A few pass at any age, or a starved machine would serve nobody.
	return counted(ahead.Renewals+ahead.Others, call.Own.Renewals+call.Own.Others) < room || others < max(room/8, least/8, leastRoom/4)
}

func (c *Controller) servedIn(span time.Duration) int {
	return int(float64(cmp.Or(c.capacity, maxCapacity)) * span.Seconds())
}

// Overloaded reports whether refusals have lasted.
func (c *Controller) Overloaded() bool { return c.overload > 0 }

// Observe is told of each batch that is answered or times out, and of how many calls were waiting when it left.
func (c *Controller) Observe(answered, waiting int, wait time.Duration) {
	unqueued := waiting <= few && answered > 0
	c.batches, c.answered, c.unqueued = c.batches+1, c.answered+answered, c.unqueued || unqueued
	switch {
	case c.wait == 0 && answered > 0:
		c.wait, c.delay = wait, wait
	case unqueued:
		c.wait = (min(c.wait, 2*wait) + wait) / 2
	default:
		c.wait += (wait - c.wait) / 8
	}
	c.delay = min(c.delay, c.wait)
}

// Review ends a period.
func (c *Controller) Review(elapsed time.Duration) {
	elapsed = min(max(elapsed, Period/2), 2*Period) // a pause of the process is no lasting trouble
	c.wait = bound(c.wait, maxWait)
	c.delay = bound(c.delay, c.wait)
	if c.silence = bound(c.silence, maxWait) + elapsed; c.answered > 0 {
		c.silence = 0
	}
	c.reviewDelay(elapsed)
	queued := c.batches != 0 && c.wait > max(smooth, c.delay*3/2)
	if c.capacity = bound(c.capacity, maxCapacity); c.batches != 0 && c.draining == 0 { // a stall says nothing of it
		c.reviewCapacity(int(float64(bound(c.answered, maxCapacity))/elapsed.Seconds()), queued)
	}

	c.strain, c.overload = bound(c.strain, onset), bound(c.overload, memory)
	switch {
	case c.refused <= max(c.answered/32, 8):
		if c.overload -= elapsed; c.wait <= 2*prompt || c.silence > patient { // Behind a long queue, refusals come in fits.
			c.strain -= elapsed
		}
	case c.Overloaded():
		c.overload += 3 * elapsed
	case queued && c.refused > c.answered: // This is more than what a stall has left behind.
		c.strain += 4 * elapsed
	default:
		c.strain += elapsed
	}
	if c.strain >= onset {
		c.strain, c.overload, c.draining = 0, memory, c.drainTime()
	}
	c.batches, c.answered, c.refused, c.unqueued = 0, 0, 0, false
}

// reviewDelay drains the queue if waits stay long, and takes what is left of them for the delay. The queue is
// the whole group's. But all replicas see the same waits, and so drain it at about the same time.
func (c *Controller) reviewDelay(elapsed time.Duration) {
	c.unexplained, c.draining = bound(c.unexplained, time.Minute)+elapsed, bound(c.draining, c.drainTime())
	// A few calls may have waited for a stall to end, or in an overload behind those of other replicas.
	if c.unqueued && !c.Overloaded() {
		c.delay = min(c.wait, c.delay+elapsed/8)
	}
	switch due := c.unexplained > drainEvery; {
	case !c.Overloaded() || c.wait <= smooth:
		c.unexplained, c.draining = 0, 0
	case c.draining > elapsed:
		c.draining -= elapsed
	case c.draining > 0:
		if due && c.wait > c.undrained*7/8 { // Otherwise it was a queue, and the rest may be other replicas'.
			c.delay = c.wait
		}
		if c.draining = 0; due {
			c.unexplained = 0
		}
	case c.wait <= prompt*9/8:
		c.unexplained /= 2
	case c.unexplained > drainEvery+min(4*c.wait, 16*c.delay):
		c.draining, c.undrained = c.drainTime(), c.wait
	}
}

func (c *Controller) drainTime() time.Duration { return 2*c.wait + 4*Period }

// reviewCapacity believes the rate of answers if there was a queue. With none, more could have been served.
func (c *Controller) reviewCapacity(rate int, queued bool) {
	if !queued && c.Overloaded() {
		rate = max(rate, c.capacity)
	} else if !queued {
		rate = max(2*rate, idleCapacity)
	}
	c.capacity = max((2*cmp.Or(c.capacity, rate)+rate)/3, 1)
}

func bound[T int | time.Duration](value, most T) T { return min(max(value, 0), most) }
