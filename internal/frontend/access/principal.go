package access

import (
	"context"
	"sync/atomic"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A principal is all callers with the same certificate name or, in plain text, the same host. When
// a resource runs short, the principal that uses most of it is the first to lose it. So no client
// can crowd out a client that uses less, and no fixed quotas are needed.
type principal struct {
	name string
	held [pools]int64
	// wanted is whether one of its replies has found no room since the last review.
	wanted bool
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

// strangers is the principal of the callers that have not shown a certificate yet, or have no seat.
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
	ctl.giants.note(c)
	c.client.Store(&backend.Client{Name: name, Source: c.source, Line: c})
}

// CountRequest tells [Caller.Top] of a request that is not submitted.
func (c *Caller) CountRequest() { c.countRequest(&backend.Request{ReadOnly: true}) }

func (c *Caller) countRequest(request *backend.Request) {
	if c.controller != nil {
		principal := c.principal.Load()
		name := principal.name
		if request.Client != nil && request.Client.Name != "" {
			name = request.Client.Name
		}
		c.controller.top.Count(name, request)
	}
}

// Top counts all callers' requests for a while.
func (c *Caller) Top(ctx context.Context, request *pb.TopRequest) (*pb.TopResponse, error) {
	if err := c.MayAll(); err != nil || c.controller == nil {
		return new(pb.TopResponse), err
	}
	return c.controller.top.Measure(ctx, request)
}
