package watch

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// outageAfter outlasts an election, which should not cost clients their streams.
const outageAfter = time.Second

// outage finds out when the backend has not been ready for so long that clients
// had better go elsewhere.
type outage struct {
	ready func() error
	life  context.Context
	// grace may be nil. It adds to outageAfter.
	grace func() time.Duration

	mutex sync.Mutex
	// unready counts polls, not time, so a process that wakes from a pause gives
	// its backend the same second to recover.
	unready time.Duration
	// serving ends when an outage begins, and is replaced when that ends.
	serving context.Context
	begin   context.CancelFunc
}

func (o *outage) poll() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.unready += pollInterval; o.ready() == nil {
		o.end()
	} else if o.grace == nil && o.unready >= outageAfter || o.grace != nil && o.unready >= outageAfter+o.grace() {
		o.begin()
	}
}

func (o *outage) end() {
	if o.unready = 0; o.serving == nil || o.serving.Err() != nil {
		o.serving, o.begin = context.WithCancel(o.life)
	}
}

// current returns the context that ends with the next outage. It ends a past outage without waiting
// for a poll, since a client may already have seen /readyz succeed.
func (o *outage) current() context.Context {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.serving.Err() != nil && o.ready() == nil {
		o.end()
	}
	return o.serving
}

// ends has the next outage cancel something, or the present one.
func (o *outage) ends(cancel context.CancelCauseFunc, cause error) (detach func() bool) {
	serving := o.current()
	if serving.Err() != nil {
		cancel(cause)
	}
	return context.AfterFunc(serving, func() { cancel(cause) })
}

// errLagging is no ErrNotServing, which a client that requires a leader would take for the lack of one.
var errLagging = errors.New("this replica is behind its group")

// lagPolls is how long a replica that lags keeps the watches that come to it. Their client may know no other.
const lagPolls = uint(time.Second / pollInterval)

// shedIfLagging needs the broker's mutex.
func (b *Broker) shedIfLagging() {
	if !backend.Lags(b.backend) {
		b.lagged = 0
	} else if b.lagged++; b.lagged%lagPolls == 1 {
		for s := range b.streams {
			if s.leaves {
				s.cancel(errLagging)
			}
		}
	}
}

// WhileServing derives a context for any long-lived call. The context is cancelled with
// ErrNotServing once the backend has not been ready for a second, which may already be the case, or
// with access.ErrRevoked if the caller's certificate is revoked. At a gateway it outlasts a blackout.
func (b *Broker) WhileServing(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	detach := b.outage.ends(cancel, ErrNotServing)
	forget := access.From(parent).OnRevoked(cancel)
	return ctx, func(cause error) {
		detach()
		forget()
		cancel(cause)
	}
}

// LeaveIfLagging also ends the stream if the replica lags behind its group. It is for clients
// that resume a watch elsewhere, and lose nothing by it. One that waits for a lock would lose its place.
func (s *Stream) LeaveIfLagging() {
	s.lock()
	defer s.broker.mutex.Unlock()
	s.leaves = true
}
