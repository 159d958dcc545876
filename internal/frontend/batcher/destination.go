package batcher

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/admission"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A Destination is where a batcher's batches go. No method may block, or call the batcher.
type Destination interface {
	// Refusal returns nil, or why no request could be served however long it waited.
	Refusal() error
	// Condition is asked for with every request, so it must be quick.
	Condition() Condition
	// Wake asks for a call of [Batcher.Cut] soon.
	Wake()
}

// Condition is all that a batcher knows of its destination.
type Condition struct {
	// Standing says whether clients would do better elsewhere.
	Standing admission.Standing
	// Repairing is set while its state is being repaired or lags. Replies then tell clients to prefer another replica.
	Repairing bool
	// Applying is set while committed writes wait for the state machine.
	Applying bool
	// Queued is the least that batches have lately waited in its queues. Round trips and syncs are none.
	Queued time.Duration
}

// An Outlet takes the batches of one [Batcher.Cut]. No method may block, or call the batcher.
type Outlet interface {
	// Takes reports whether reads, or writes, may leave now.
	Takes(readOnly bool) bool
	// TakesLarge reports whether a batch of large writes would leave without queueing on a link. A batch
	// that is queued there cannot be withdrawn, and would arrive after its clients had given up and retried.
	TakesLarge() bool
	// Send returns the ticket under which it will [Batcher.Complete] the batch, and the bytes that it has sent.
	Send(Batch) (_ Ticket, bytes int)
}

// A Ticket names a batch until it is complete.
type Ticket uint64

// A Batch is some requests that leave together, and get their replies in the same order.
type Batch struct {
	ReadOnly bool
	// MaxBytes is at least the size of the requests, each with its length.
	MaxBytes int
	calls    []call
}

// Len returns the number of requests.
func (b Batch) Len() int { return len(b.calls) }

// Request returns a request as it was submitted, and its client's seal if it has one.
func (b Batch) Request(i int) (wrapped []byte, owner kvapi.Owner, proof []byte) {
	c := &b.calls[i]
	return c.wrapped, c.owner, c.proof
}
