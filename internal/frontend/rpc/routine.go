package rpc

import (
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// A routine is the Handler that gives a call a goroutine. To that goroutine it is a [grpc.ServerStream],
// and an [access.Transport]. Large messages are decoded and encoded there, and not on the loop.
type routine struct {
	call *Call
	// serve is nil once it has been started. If it needs a request, that waits for one.
	serve        func() error
	needsRequest bool
	ctx          context.Context
	// arrived and drained wake RecvMsg and SendMsg.
	arrived, drained access.Bell

	mutex sync.Mutex
	// next is the message that RecvMsg will take, and refused is set if the call has another.
	next    *Message
	refused bool
	// end is what RecvMsg returns after the last message.
	end error
	// request is the charge for the message that is being served, and reply for the largest reply so far.
	request, reply int

	header     metadata.MD
	sendHeader bool
	// outbox has the messages that the loop has not taken, and backlog is the cost of all that have not left.
	outbox  []Message
	backlog int
	custody access.Custody

	returned bool
	err      error
	received func() // see receipt.go
}

// Delegate passes the call to a goroutine of its method's generated handler, and returns the new Handler.
// No message may have been taken.
func (c *Call) Delegate() Handler {
	r, m := c.newRoutine(), c.method
	if r.needsRequest = m.stream == nil; r.needsRequest {
		r.serve = func() error { return r.answer(m.unary(m.implementation, r.ctx, r.receive, nil)) }
	} else {
		r.serve = func() error { return m.stream.Handler(m.implementation, r) }
	}
	return r
}

// Go leaves the rest of a call that has one reply to a goroutine.
func (c *Call) Go(serve func(context.Context) (reply any, _ error)) {
	r := c.newRoutine()
	r.serve = func() error { return r.answer(serve(r.ctx)) }
	r.start()
}

func (c *Call) newRoutine() *routine {
	r := &routine{call: c}
	c.handler = r
	c.schedule()
	return r
}

func (r *routine) start() {
	address, serve := *r.call.conn.address, r.serve
	address.Transport, address.Custody, address.Sender = r, &r.custody, r.call
	r.serve, r.ctx, r.arrived, r.drained = nil, address.Context(r.call.Context()), access.NewBell(), access.NewBell()
	r.call.occupy(routineBytes)
	go func() {
		err := serve()
		r.mutex.Lock()
		r.returned, r.err = true, err
		r.mutex.Unlock()
		r.call.Wake()
	}()
}

func (r *routine) answer(reply any, err error) error {
	if err != nil {
		return err
	}
	return r.SendMsg(reply)
}

// hold needs the mutex. A handler may leave a goroutine behind, which must not change the account.
func (r *routine) hold(size int) {
	if !r.returned {
		r.call.Hold(size)
	}
}

// Receive implements [Handler].
func (r *routine) Receive(m Message) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.refused = r.next != nil; r.refused {
		return false
	}
	r.next = new(m.Keep())
	r.hold(r.next.cost())
	return true
}

// Step implements [Handler].
func (r *routine) Step() {
	c := r.call
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.end = c.Ended(); r.serve != nil {
		if c.closed || c.Caller().Closed() {
			c.Finish(errGone)
		} else if !r.needsRequest || r.next != nil || r.end != nil {
			r.start()
		}
		return
	}
	if r.next != nil || r.end != nil {
		r.arrived.Wake()
	}
	if r.sendHeader || r.header != nil && (r.returned || len(r.outbox) > 0) {
		c.SendHeader(r.header)
	}
	for _, m := range r.outbox {
		c.Hold(-m.cost())
		c.send(m)
	}
	if r.outbox = nil; r.backlog >= backlogBytes && !c.Backlogged() {
		r.drained.Wake()
	}
	if r.backlog = c.queued; r.returned {
		c.finishForReceipt(r.err, r.received)
	}
}

var errGone = status.Error(codes.Unavailable, "keelhaul: the connection is closing")

func (r *routine) Context() context.Context { return r.ctx }

// SetTrailer does nothing, since no API has trailers of its own.
func (r *routine) SetTrailer(metadata.MD) {}

func (r *routine) SetHeader(header metadata.MD) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.header = metadata.Join(r.header, header)
	return nil
}

func (r *routine) SendHeader(header metadata.MD) error {
	defer r.call.Wake()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.header, r.sendHeader = metadata.Join(r.header, header), true
	return nil
}

// await waits for a bell, with the mutex held before and after.
func (r *routine) await(bell access.Bell) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	select {
	case <-bell:
	case <-r.ctx.Done():
	}
}

func (r *routine) contextError() error { return status.FromContextError(r.ctx.Err()).Err() }

func (r *routine) RecvMsg(request any) error {
	err := r.receive(request)
	if err == io.ErrUnexpectedEOF || err == io.EOF && !r.call.method.stream.ClientStreams {
		return errTooSoon
	}
	return err
}

// receive releases the charge for the previous message, which the handler has now dealt with.
func (r *routine) receive(request any) error {
	r.custody.Keep(access.Request, nil)
	r.mutex.Lock()
	r.hold(-r.request)
	for r.request = 0; r.next == nil && r.end == nil && r.ctx.Err() == nil; {
		r.await(r.arrived)
	}
	m, end, refused := r.next, r.end, r.refused
	if r.next = nil; m != nil {
		r.request = m.cost()
	}
	r.mutex.Unlock()
	switch {
	case r.ctx.Err() != nil:
		return r.contextError()
	case m == nil:
		return end
	case refused:
		r.call.Wake()
	}
	if err := r.call.decode(r.ctx, *m, request); err != nil || r.needsRequest || r.call.method.stream.ClientStreams {
		return err
	}
	r.MayLast(r.ctx) // it is the only request of a stream
	return nil
}

// screenedBytes is a size up to which no message can decode to much.
const screenedBytes = 1 << 10

// decode makes the message's checksum overlap with the call's custody. Keelhaul's own messages need none.
func (c *Call) decode(ctx context.Context, m Message, request any) (err error) {
	api := c.method.api
	if screener, ok := api.(Screener); ok && len(m.Bytes) > screenedBytes {
		if screen := screener.Screen(request); screen != nil {
			err = screen(m.Bytes)
		}
	}
	if message, ok := request.(proto.Message); ok && err == nil && !grpccodec.IsGenerated(request) {
		var intact func() bool
		name, _ := c.Caller().Client()
		intact, err = vetted.For(ctx, name).Decode(m.Bytes, message)
		access.CustodyOf(ctx).Keep(access.Request, intact)
	} else if err == nil {
		err = grpccodec.Decode(m.Bytes, request)
	}
	switch {
	case !m.Intact() || err == vetted.ErrDamaged:
		return ErrCorruptRequest
	case err != nil && err == ctx.Err():
		return status.FromContextError(err).Err()
	case err != nil:
		return Undecodable(err)
	}
	return nil
}

// encodes checks an encoding that has its checksum. One that needed no tables is overwritten with a second copy.
func encodes(encoded []byte, reply any) bool {
	if message, ok := reply.(proto.Message); ok && !grpccodec.IsGenerated(reply) {
		return vetted.Encodes(encoded, message)
	}
	return grpccodec.EncodeAgain(encoded, reply) == nil
}

func (r *routine) SendMsg(reply any) error {
	m, err := encode(reply)
	if err != nil {
		return err
	}
	if intact := r.custody.Keep(access.Reply, nil); intact != nil && (!encodes(m.Bytes[prefixBytes:], reply) || !intact()) {
		m.spoil()
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.call.method.stream == nil {
		r.hold(-r.reply) // it was a charge for these bytes, and for copies that are garbage now
		r.reply = 0
	}
	for r.hold(m.cost()); r.backlog >= backlogBytes && r.ctx.Err() == nil; {
		r.await(r.drained)
	}
	if r.ctx.Err() != nil || r.returned {
		r.hold(-m.cost())
		return r.contextError()
	}
	if r.outbox, r.backlog = append(r.outbox, m), r.backlog+m.cost(); r.call.method.stream != nil {
		r.call.Wake() // a single reply goes with its status
	}
	return nil
}

// ReleaseWithCall implements [access.Transport]. A handler has one reply at a time, so only the largest counts.
func (r *routine) ReleaseWithCall(_ context.Context, size int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.call.Caller().Hold(-size)
	r.hold(max(size-r.reply, 0))
	r.reply = max(r.reply, size)
}

// MayLast implements [access.Transport]. The request of a call that waits, as for a lock, becomes standing memory.
func (r *routine) MayLast(context.Context) {
	c := r.call
	c.lasting.Store(true)
	r.mutex.Lock()
	size := r.request
	r.hold(-size)
	r.request = 0
	r.mutex.Unlock()
	if size > 0 {
		c.Caller().Occupy(size)
		context.AfterFunc(r.ctx, func() { c.Caller().Occupy(-size) })
	}
}
