package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A Handler serves one call on the loop, so its methods must not block or take long. It must call
// [Call.Finish] in the end, even if the call is closed: until then the call counts against its
// connection's limit, so that a client who walks away cannot pile up work unseen.
type Handler interface {
	// Receive is offered each message in turn. If it reports false, the message is offered again after a later Step.
	Receive(Message) (taken bool)
	// Step does what can be done now. It follows anything that happens to the call, and [Call.Wake].
	Step()
}

// A Call is one gRPC call. But for Wake, WakeLater, Hold, Caller and Presence, its methods are for its handler, on the loop.
type Call struct {
	conn    *conn
	id      checked
	method  *method
	handler Handler
	// deadline is zero if there is none, and ctx nil until it is asked for.
	deadline time.Time
	ctx      context.Context
	cancel   context.CancelFunc

	receiving
	sending

	// The caller is charged occupied as standing memory. As passing memory, it is charged buffered for the
	// messages here, and held for the handler's.
	occupied, buffered int
	held               atomic.Int64
	// lasting marks a call that may wait for ever. For others, waited counts the looks since the request came.
	lasting atomic.Bool
	waited  uint8

	woken            atomic.Bool
	due, needsLeader bool
	pulsing, pulsed  bool
	// closed means that the stream has ended, and finished that the handler has.
	closed, finished bool
	// gone is closed, for other goroutines.
	gone atomic.Bool
}

// A call takes about callBytes. A stream takes streamBytes more, mostly for its context, and a goroutine routineBytes.
const callBytes, streamBytes, routineBytes = 1 << 10, 5 << 9, 16 << 10

func (c *conn) begin(stream uint32, h *headers, ends bool) {
	call := &Call{conn: c, method: c.loop.server.methods[h.values[namePath]], needsLeader: h.values[nameLeader] == 1}
	call.id.add(int(stream))
	call.credit.add(streamWindow)
	call.gzip, call.ended = h.values[nameEncoding] == 1, ends
	if h.has(nameTimeout) {
		call.deadline = time.Now().Add(time.Duration(h.values[nameTimeout]))
	}
	c.calls[stream] = call
	c.most = max(c.most, len(c.calls))
	call.occupy(callBytes)
	if call.method.stream != nil {
		call.lasting.Store(true)
		call.occupy(streamBytes)
	}
	if call.method.open != nil {
		call.handler = call.method.open(call)
	} else {
		call.Delegate()
	}
	call.schedule()
}

// Caller is who makes the call.
func (c *Call) Caller() *access.Caller { return c.conn.address.Caller }

// Context returns a context that has the caller, and ends with the call.
func (c *Call) Context() context.Context {
	if c.ctx != nil {
		return c.ctx
	}
	ctx := c.conn.address.Context(context.Background())
	if c.needsLeader {
		ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(leaderHeader, leaderValue))
	}
	if c.deadline.IsZero() {
		c.ctx, c.cancel = context.WithCancel(ctx)
	} else {
		c.ctx, c.cancel = context.WithDeadline(ctx, c.deadline)
	}
	if c.closed {
		c.cancel()
	}
	return c.ctx
}

// Wake has the handler take a step soon.
func (c *Call) Wake() {
	if !c.woken.Swap(true) {
		c.conn.loop.wake(c)
	}
}

// Hold charges the caller for memory of the handler's, or with a negative size releases that. Finish releases the rest.
func (c *Call) Hold(size int) {
	c.held.Add(int64(size))
	c.Caller().Hold(size)
}

// Closed reports whether the client has cancelled the call or left, or its deadline has long passed.
func (c *Call) Closed() bool { return c.closed }

func (c *Call) occupy(size int) {
	c.occupied += size
	c.Caller().Occupy(size)
}

func (c *Call) buffer(size int) {
	c.buffered += size
	c.Caller().Hold(size)
}

func (c *Call) schedule() {
	if !c.due && !c.finished {
		c.due, c.conn.due = true, append(c.conn.due, c)
	}
}

func (c *Call) step() {
	if !c.finished {
		c.handler.Step()
	}
	if c.offerQueued() && !c.finished {
		c.handler.Step()
		if len(c.inbox) > 0 {
			c.schedule()
		}
	}
	c.refill()
}

// Finish ends the call with gRPC's status for err, behind the messages that were sent. The handler gets no more steps.
func (c *Call) Finish(err error) {
	if c.finished {
		return
	}
	c.finished, c.handler, c.status = true, nil, err
	c.Caller().Hold(-int(c.held.Swap(0)))
	if c.dropInput(); c.closed {
		c.retire()
	} else if len(c.outbox) == 0 {
		c.end()
	}
}

// close is for when either side has ended the stream.
func (c *Call) close() {
	if c.closed {
		return
	}
	c.gone.Store(true)
	if c.closed = true; c.cancel != nil {
		c.cancel()
	}
	c.dropInput()
	c.outbox, c.queued = nil, 0
	c.buffer(-c.buffered)
	if c.schedule(); c.finished {
		c.retire()
	}
}

func (c *Call) retire() {
	delete(c.conn.calls, uint32(c.id.value()))
	c.occupy(-c.occupied)
}
