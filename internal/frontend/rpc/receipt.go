package rpc

import (
	"context"
	"sync/atomic"
)

// receipts has the streams that have ended here, and whose clients are being asked whether they saw that. A client
// that had given such a call up sends its cancellation before it answers a later ping, and that sets the flag.
//
// Invariant: each is there only while its echo is awaited, which is at most access.EchoWait.
type receipts map[uint32]*atomic.Bool

func (r receipts) cancel(stream uint32) {
	if cancelled := r[stream]; cancelled != nil {
		cancelled.Store(true)
	}
}

// OnReceipt calls a function, on a goroutine of its own, once the client has had the error with which
// this call ends. It is not called if the client had given the call up, or does not answer in time.
func (r *routine) OnReceipt(received func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.received = received
}

// finishForReceipt is Finish for such a call. The function may be nil.
func (c *Call) finishForReceipt(err error, received func()) {
	conn, stream, open := c.conn, uint32(c.id.value()), !c.closed
	if c.Finish(err); received == nil || !open || !c.closed {
		return
	}
	if conn.receipts == nil {
		conn.receipts = receipts{}
	}
	caller, cancelled := c.Caller(), new(atomic.Bool)
	conn.receipts[stream] = cancelled
	go func() {
		err := caller.Echo(context.Background())
		conn.loop.post(func() { delete(conn.receipts, stream) })
		if err == nil && !cancelled.Load() {
			received()
		}
	}()
}
