package batcher

import "time"

// A stock client sends a copy of a call that has waited 300 ms, and repeats one whose refusal invites that. Each
// costs nearly half as much as serving it, so a group that falls behind can stay behind. But a queue is cheaper than
// retries, and most are gone in a moment. So a replica bears a long queue until it has had to refuse many
// requests all the same. That is an overload: it then keeps the queue short, and its refusals are final.
const (
	// As many requests may wait as are served in passingQueue, or in an overload lastingQueue, beyond the group's own delay.
	passingQueue, lastingQueue = 350 * time.Millisecond, 55 * time.Millisecond
	// usualDelay is that of a loaded group on cheap machines. A quicker group is allowed as much.
	usualDelay = 55 * time.Millisecond
	// A group that warms waits for its disks by fits and starts, which no refusal cures and the least wait does not show.
	coldDelay = 100 * time.Millisecond
	// A call that takes over copiedAfter here will probably be sent again.
	copiedAfter = 200 * time.Millisecond
	// However slow the group is, minRequests may wait, or in an overload minInOverload.
	minRequests, minInOverload = 640, 128
	// An overload is more refusals than the requests that are served in patience, and than minRetries. They fade in about memory.
	patience, minRetries, memory = 800 * time.Millisecond, 2048, 4 * time.Second
	// Even then one refusal in trickle invites a retry, so that clients leave a replica that has too many of them.
	trickle = 32

	// period is the usual time between two reviews.
	period = 100 * time.Millisecond
	// A delay is the group's own if it outlasts stuckPeriods in which next to nothing is admitted.
	stuckPeriods = 15
	// While the group recovers, every call fails and is sent again and again, which takes the processor
	// from the recovery. So after outagePeriods without an answer, only outageCalls are read in each.
	outagePeriods, outageCalls = 20, 256
)

// admission decides how many requests may wait.
//
// Restored: each review bounds every figure, and moves it towards what was measured. Refusals fade.
type admission struct {
	// rate is the answers in a second. steadyRate follows it over seconds, so that a spurt ends no overload.
	rate, steadyRate int
	// wait is what the latest batches took, and unread how long calls have lately lain in their sockets before that.
	wait, unread time.Duration
	// delay is what batches would take with no queue.
	delay    time.Duration
	refusals int
	cold     bool
	// stuck counts the periods in a row in which few requests waited, and yet waited long.
	stuck int
	// futile counts the calls of this period that came while the group was recovering, and
	// outage the periods in a row that had such calls and no answer.
	futile, outage int
	// batches have ended since the period began, and answered so many requests.
	since             time.Time
	batches, answered int
}

func (a *admission) servedIn(span time.Duration) int {
	return min(int(float64(a.rate)*span.Seconds()), maxRequests)
}

func (a *admission) retries() int {
	return min(max(int(float64(a.steadyRate)*patience.Seconds()), minRetries), maxRequests)
}

func (a *admission) overloaded() bool { return a.refusals > a.retries() }

// aim is a wait with just enough of a queue to keep the group busy.
func (a *admission) aim() time.Duration {
	aim := max(a.delay, usualDelay) + max(a.delay/2, lastingQueue)
	if a.cold {
		aim += coldDelay
	}
	return aim
}

func (a *admission) limit() int {
	switch {
	case a.overloaded():
		// Of late answers, many go to copies. Those stop coming only when there are far fewer answers for a while.
		prompt := max(a.aim(), copiedAfter)
		return max(int(time.Duration(a.servedIn(a.aim()))*prompt/max(a.wait+a.unread, prompt)), minInOverload)
	case a.wait > a.aim():
		return max(a.servedIn(max(a.delay, usualDelay)+passingQueue), minRequests)
	}
	return maxRequests // with no queue, the rate says nothing of how much more could be served
}

// full reports whether a request must be refused while so many wait. Renewals come first, but leave the others a share.
func (a *admission) full(renewal bool, renewals, others int) bool {
	limit := a.limit()
	if renewal {
		return renewals >= 2*limit
	}
	return others >= max(limit-renewals, limit/4)
}

// invite counts a refusal, and reports whether the request should be tried again.
func (a *admission) invite() bool {
	a.refusals++
	return !a.overloaded() || a.refusals%trickle == 0
}

// ration counts a call that comes while the group is recovering, and reports whether it is one too many.
func (a *admission) ration() bool {
	a.futile++
	return a.outage >= outagePeriods && a.answered == 0 && a.futile > outageCalls
}

// observe is told of each batch that is answered, or times out.
func (a *admission) observe(answered int, wait time.Duration) {
	a.batches, a.answered, a.wait = a.batches+1, a.answered+answered, a.wait+(wait-a.wait)/8
	a.delay = min(a.delay, a.wait)
}

// review ends a period, at whose end so many requests wait that are not renewals.
func (a *admission) review(now time.Time, others int) {
	length := min(now.Sub(a.since).Abs(), memory)
	if length < period/2 {
		return
	}
	a.rate, a.wait = min(max(a.rate, 0), maxRequests*int(time.Second/lastingQueue)), min(max(a.wait, 0), LongestWait)
	a.delay, a.refusals = min(max(a.delay, 0), a.wait), min(max(a.refusals, 0), a.retries()*3/2)
	a.steadyRate, a.unread = min(max(a.steadyRate, 0), 2*maxRequests), min(max(a.unread, 0), LongestWait)/2
	a.steadyRate += (a.rate - a.steadyRate) / 32
	if a.batches > 0 { // a stall says nothing about either
		a.rate += (int(float64(a.answered)/length.Seconds()) - a.rate) / 3
		a.reviewDelay(others)
	}
	a.refusals -= int(time.Duration(a.refusals) * length / memory)
	if a.outage = min(max(a.outage, 0), outagePeriods) + 1; a.futile == 0 || a.answered > 0 {
		a.outage = 0
	}
	a.since, a.batches, a.answered, a.futile = now, 0, 0, 0
}

// reviewDelay lets the delay follow a group that has become slower. In an overload there is always a queue, and a
// guess that is too high would keep it long for ever. So the guess sinks, until it is shown to be too low.
func (a *admission) reviewDelay(others int) {
	if a.stuck = max(a.stuck, 0) + 1; others > minInOverload || a.wait <= a.aim() {
		a.stuck = 0
	}
	switch {
	case a.stuck >= stuckPeriods:
		a.delay = a.wait
	case !a.overloaded():
		a.delay += (min(a.wait, a.aim()) - a.delay) / 64
	case a.delay > usualDelay:
		a.delay -= (a.delay - usualDelay) / 128
	}
}
