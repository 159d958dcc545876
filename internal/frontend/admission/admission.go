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
	// unexplained is for how long waits have stayed near the budget in an overload, and shortest the least of them in a drain.
	unexplained, shortest time.Duration
	// strain is for how long calls have been refused. overload is what is left of one, and silence the time since an answer.
	strain, overload, silence time.Duration
	// These count since the last review. Of the refused calls, the stale ones had lain in their sockets for longer than any budget.
	batches, answered, refused, stale int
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
	if call.Age > longest {
		c.stale++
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
		budget, least = c.budget(), leastRoom
	}
	whole := max(c.servedIn(budget), least)
	if c.drained() > 0 && (!call.Renewal || c.drained() > c.drainTime()/3) { // Most drains are over before they touch a renewal.
		whole = max(whole/3, least)
	}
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
		room := whole * 3 / 2
		return renewals+2*call.Own.Renewals < max(int(float64(room)*(1-spent/renewalBudgets)), least)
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

// Wait is what the latest batches took.
func (c *Controller) Wait() time.Duration { return bound(c.wait, maxWait) }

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
	if c.capacity = bound(c.capacity, maxCapacity); c.batches != 0 && (c.drained() <= 0 || c.wait > 2*c.budget()) { // a stall says nothing of it, nor a drain that works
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
	case (queued || c.stale > c.refused*7/8) && c.refused > c.answered: // Neither a full queue nor a full socket is gone in a moment.
		c.strain += 4 * min(elapsed, Period)
	default:
		c.strain += elapsed
	}
	if c.strain >= onset {
		c.strain, c.overload = 0, memory
	}
	c.batches, c.answered, c.refused, c.stale, c.unqueued = 0, 0, 0, 0, false
}

// reviewDelay cuts the queue to a third if waits stay near the budget, and takes what is left of them for the delay: only that
// tells a slow group from a full one. The queue is the whole group's. But all replicas see the same waits fall, and count from then.
func (c *Controller) reviewDelay(elapsed time.Duration) {
	if c.unexplained, c.shortest = bound(c.unexplained, time.Minute), bound(c.shortest, c.wait); c.drained() > 0 {
		c.unexplained += elapsed
	} else { // A far group's drains cost more, and so come less often.
		c.unexplained, c.shortest = c.unexplained+elapsed*drainEvery/(drainEvery+8*c.delay), c.wait
	}
	switch {
	case !c.Overloaded():
		if c.unexplained = 0; c.unqueued { // Those few calls may have waited for a stall to end.
			c.delay = min(c.wait, c.delay+elapsed/8)
		}
	case c.wait < prompt*3/4 || c.silence > longest: // An outage says nothing of the delay.
		c.unexplained = 0
	case c.drained() > c.drainTime():
		c.delay, c.unexplained = c.shortest, 0
	}
}

func (c *Controller) budget() time.Duration { return min(max(prompt, c.delay*3/2), longest) }

// drained is positive in a drain, and is how long that has lasted.
func (c *Controller) drained() time.Duration   { return c.unexplained - drainEvery }
func (c *Controller) drainTime() time.Duration { return 2*c.wait + 7*Period }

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
