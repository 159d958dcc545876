package batcher

import "time"

const (
	// maxQueueDelay is the threshold for overload: if even the quickest batch of a period waits
	// this long, the queue is not draining. An election takes less time.
	maxQueueDelay = 200 * time.Millisecond
	// minRequests is the lowest admission limit, so that the group's throughput can always be
	// measured. With fewer requests, batches are too small for a machine that is short of
	// processors.
	minRequests = 640
	// Up to maxRetries refusals in a row tell the client to retry, and after that retriesInPeriod
	// in each period. If every refused client retried, twice the peak load would grow to a hundred
	// times.
	maxRetries, retriesInPeriod = 4096, 64
	// While the group recovers, every call fails and is sent again and again, which takes the processor
	// from the recovery. So after outagePeriods without an answer, only outageCalls are read in each.
	outagePeriods, outageCalls = 10, 512
)

// admission adapts the number of requests that may wait. Under overload a long queue adds no
// throughput, and delays every reply until its client has given up.
type admission struct {
	// cut is subtracted from maxRequests to give the current limit.
	cut int
	// retries counts the recent refusals that told the client to retry.
	retries int
	// futile counts the calls of this period that came while the group was recovering, and
	// outage the periods in a row that had such calls and no answer.
	futile, outage int
	// since is the start of the current period. answered counts the requests answered in the
	// period, and quickest is the shortest wait among them.
	since    time.Time
	answered int
	quickest time.Duration
}

func (a *admission) limit() int { return min(max(maxRequests-a.cut, minRequests), maxRequests) }

// ration counts a call that comes while the group is recovering, and reports whether it is one too many.
func (a *admission) ration() bool {
	a.futile++
	return a.outage >= outagePeriods && a.answered == 0 && a.futile > outageCalls
}

// invite reports whether a request that is refused should be tried again.
func (a *admission) invite() bool {
	a.retries = min(max(a.retries, 0), maxRetries) + 1
	return a.retries <= maxRetries
}

func (a *admission) observe(requests int, wait time.Duration) {
	if a.quickest == 0 || wait < a.quickest {
		a.quickest = wait
	}
	a.answered += requests
}

// review ends a period and adjusts the limit. If a queue has built up, the limit becomes what the
// group can serve in half of maxQueueDelay, because clients try a second replica soon after that
// long. Otherwise the limit grows. The first reduction is gentle, since the queue may only be left
// over from a stall.
func (a *admission) review(now time.Time, waiting int) {
	period := now.Sub(a.since).Abs()
	if period < maxQueueDelay {
		return
	}
	limit := a.limit()
	switch {
	case a.quickest == 0 && waiting > 0: // a stall, which says nothing about throughput
	case a.quickest < maxQueueDelay/2:
		limit += limit / 4
	case a.quickest <= maxQueueDelay:
		limit += limit / 32
	default:
		limit = max(int(int64(a.answered)*int64(maxQueueDelay/2)/int64(period)), min(limit/2, waiting*5/4))
	}
	outage := 0
	if a.futile > 0 && a.answered == 0 {
		outage = min(max(a.outage, 0), outagePeriods) + 1
	}
	*a = admission{cut: maxRequests - limit, retries: max(a.retries, retriesInPeriod) - retriesInPeriod, outage: outage, since: now}
}
