package rpc

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A client sends the cancellation of a call before its answer to any later ping. So a call that is still open
// when that answer comes had not been given up when the ping left, however long the network held either.

// echoes has one ping under way, since a client takes many for a flood.
//
// Invariant: asked is closed by the answer to payload, and next by that to a ping which has not left.
// Restored: a ping that is unanswered after [access.EchoWait] is given up, as its calls have.
type echoes struct {
	payload     [8]byte
	sent        time.Time
	asked, next chan struct{}
}

func (e *echoes) ask(l *loop) <-chan struct{} {
	if e.next == nil {
		e.next = make(chan struct{})
	}
	answered := e.next
	if e.asked == nil || time.Since(e.sent).Abs() >= access.EchoWait {
		e.send(l)
	}
	return answered
}

func (e *echoes) send(l *loop) {
	if e.asked, e.next, e.sent = e.next, nil, time.Now(); e.asked != nil {
		binary.BigEndian.PutUint64(e.payload[:], rand.Uint64())
		_ = l.framer.WritePing(false, e.payload)
	}
}

func (e *echoes) hear(l *loop, payload [8]byte) {
	if e.asked != nil && payload == e.payload {
		close(e.asked)
		e.send(l)
	}
}

// echo is [backend.Line.Echo] for HTTP/2.
func (c *conn) echo(ctx context.Context) error {
	asked := make(chan (<-chan struct{}), 1)
	c.loop.post(func() {
		asked <- c.echoes.ask(c.loop)
		c.answer()
	})
	for answered := (<-chan struct{})(nil); ; {
		select {
		case answered = <-asked:
		case <-answered:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Echo implements [access.Echoer].
func (r *routine) Echo(ctx context.Context) bool {
	return r.call.Caller().Echo(ctx) == nil && !r.call.gone.Load()
}
