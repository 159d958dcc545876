package access

import (
	"sync/atomic"
	"time"
)

// A principal is all callers with the same certificate name or, in plain text, the same host. When
// a resource runs short, the principal that uses most of it is the first to lose it. So no client
// can crowd out a client that uses less, and no fixed quotas are needed.
type principal struct {
	name string
	held [pools]int64
	// wanted is whether one of its replies has found no room since the last review.
	wanted bool
	// requested is a measure of its requests since the last review.
	requested atomic.Int64
	// charged is the bytes that it has been charged since Pace last asked whether the runtime is
	// behind, and evicted is whether it has lost a connection since.
	charged atomic.Uint64
	evicted atomic.Bool
	// listening pauses reading from the principal's connections after an eviction. largeWrites
	// pauses its large writes after a refusal.
	listening, largeWrites pause
}

const (
	// Closing a connection clears its account at once, but the memory is freed only as its
	// goroutines end. So reading from the principal pauses for a time proportional to that memory.
	pausePerFreedMiB = 5 * time.Millisecond
	// The state machine refuses a write only after every replica has logged it. So after a refusal,
	// a limited client's large writes are refused here, for as long as its budget would need to
	// cover the refused write.
	pausePerRefusedMiB, largeWriteBytes = 125 * time.Millisecond, 2 << 10
	longestPause                        = time.Second
)

type pause struct{ resume atomic.Pointer[time.Time] }

// wait is what is left of the pause. A time that is too far off has been corrupted.
func (p *pause) wait() time.Duration {
	resume := p.resume.Load()
	if resume == nil {
		return 0
	}
	if wait := time.Until(*resume); wait > 0 && wait <= longestPause {
		return wait
	}
	p.resume.CompareAndSwap(resume, nil)
	return 0
}

func (p *pause) extend(bytes int64, perMiB time.Duration) {
	p.resume.Store(new(time.Now().Add(min(p.wait()+time.Duration(bytes>>10)*perMiB>>10, longestPause))))
}

// strangers is the principal of the callers that have not shown a certificate yet.
const strangers = "(no certificate)"

// join moves a caller, with its account, to a principal. It needs the controller's mutex.
func (c *Caller) join(name string) {
	ctl, left := c.controller, c.principal.Load()
	if ctl.principals[name] == nil {
		ctl.principals[name] = &principal{name: name}
	}
	joined := ctl.principals[name]
	for p, size := range c.account.held {
		if joined.held[p] += size; left != nil {
			left.held[p] -= size
		}
	}
	c.principal.Store(joined)
}

// findGreedy records the principal, if there is one, that has made nearly all of very many requests.
func (ctl *Controller) findGreedy() {
	const many = 1000
	var greedy *principal
	var highest, all int64
	for _, principal := range ctl.principals {
		requested := principal.requested.Swap(0)
		if all += requested; requested > highest {
			greedy, highest = principal, requested
		}
	}
	if highest < many || highest < all-all/8 {
		greedy = nil
	}
	ctl.greedy.Store(greedy)
}

// CountRequest counts a request of some size towards its principal's share of all requests.
func (c *Caller) CountRequest(size int) {
	if c.controller != nil {
		c.principal.Load().requested.Add(int64(1 + size>>10))
	}
}

// Modest reports whether the caller competes with a greedy principal.
func (c *Caller) Modest() bool {
	if c.controller == nil {
		return false
	}
	greedy := c.controller.greedy.Load()
	return greedy != nil && greedy != c.principal.Load()
}
