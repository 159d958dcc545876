package watch

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// outageAfter outlasts an election, which should not cost clients their streams.
const outageAfter = time.Second

// outage finds out when the backend has not been ready for so long that clients
// had better go elsewhere.
type outage struct {
	ready func() error
	life  context.Context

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
	} else if o.unready >= outageAfter {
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

// WhileServing derives a context for any long-lived call. The context is cancelled with
// ErrNotServing once the backend has not been ready for a second, which may already be the case, or
// with access.ErrRevoked if the caller's certificate is revoked.
func (b *Broker) WhileServing(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	serving := b.outage.current()
	if serving.Err() != nil {
		cancel(ErrNotServing)
	}
	detach := context.AfterFunc(serving, func() { cancel(ErrNotServing) })
	forget := access.From(parent).OnRevoked(cancel)
	return ctx, func(cause error) {
		detach()
		forget()
		cancel(cause)
	}
}
