package front

import "time"

const (
	// tooLong is a wait that, if even the quickest batch has it, shows a queue
	// that is not draining. An election is shorter.
	tooLong = 200 * time.Millisecond
	// leastRequests are always let in, so that the group's speed can be seen. With
	// fewer, batches are too small for a machine that is short of processors.
	leastRequests = 640
	// So many refusals in a row may invite another try, and then so many in each
	// period. Inviting all would turn twice the peak into a hundred times.
	mostRetries, retriesInPeriod = 4096, 64
)

// admission decides how many requests may wait. Under overload a long queue
// serves nobody sooner, and serves everybody after they have given up.
type admission struct {
	// cut is taken off mostRequests.
	cut int
	// retries counts the invitations that have not been forgotten yet.
	retries int
	// answered and quickest are of the period that began at since.
	since    time.Time
	answered int
	quickest time.Duration
}

func (a *admission) limit() int { return min(max(mostRequests-a.cut, leastRequests), mostRequests) }

// invite reports whether a request that is refused should be tried again.
func (a *admission) invite() bool {
	a.retries = min(max(a.retries, 0), mostRetries) + 1
	return a.retries <= mostRetries
}

func (a *admission) observe(requests int, wait time.Duration) {
	if a.quickest == 0 || wait < a.quickest {
		a.quickest = wait
	}
	a.answered += requests
}

// review ends a period. If there is a queue it lets in what can be served in half
// of tooLong, since clients try a second replica soon after that long.
// Otherwise it lets in more and more. The first cut is gentle, since the queue may
// be what a stall has left.
func (a *admission) review(now time.Time, waiting int) {
	period := now.Sub(a.since).Abs()
	if period < tooLong {
		return
	}
	limit := a.limit()
	switch {
	case a.quickest == 0 && waiting > 0: // a stall, which shows nothing
	case a.quickest < tooLong/2:
		limit += limit / 4
	case a.quickest <= tooLong:
		limit += limit / 32
	default:
		limit = max(int(int64(a.answered)*int64(tooLong/2)/int64(period)), min(limit/2, waiting*5/4))
	}
	*a = admission{cut: mostRequests - limit, retries: max(a.retries, retriesInPeriod) - retriesInPeriod, since: now}
}
