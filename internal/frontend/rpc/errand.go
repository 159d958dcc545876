package rpc

import (
	"context"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// An Errand is a piece of a [Handler]'s work that may wait or take long, and so has a goroutine for as long as it lasts.
type Errand[Result any] struct{ result atomic.Pointer[Result] }

// Run starts an errand, whose end wakes the call. The handler must not finish before that.
func Run[Result any](c *Call, work func() Result) *Errand[Result] {
	c.Caller().Occupy(routineBytes)
	return Compute(c, func() Result {
		defer c.Caller().Occupy(-routineBytes)
		return work()
	})
}

// Compute is Run for work that never waits, on a reply whose reservation covers the goroutine too. It takes
// no standing memory, or one reply to each client of a full port would have some of them evicted.
func Compute[Result any](c *Call, work func() Result) *Errand[Result] {
	e := new(Errand[Result])
	go func() {
		result := work()
		e.result.Store(&result)
		c.Wake()
	}()
	return e
}

// Result returns nil until the errand has ended, and for no errand.
func (e *Errand[Result]) Result() *Result {
	if e == nil {
		return nil
	}
	return e.result.Load()
}

// ContextWithCustody is Context for errands that decode requests.
func (c *Call) ContextWithCustody() context.Context {
	address := *c.conn.address
	address.Custody = new(access.Custody)
	return address.Context(c.Context())
}

// Decoder keeps a message, and charges for it until release. An errand may call decode, which puts the request in the custody of ctx.
func (c *Call) Decoder(ctx context.Context, m Message) (decode func(request any) error, release func()) {
	m = m.Keep()
	c.Hold(m.cost())
	return func(request any) error { return c.decode(ctx, m, request) }, func() {
		access.CustodyOf(ctx).Keep(access.Request, nil)
		c.Hold(-m.cost())
	}
}

// NewBuffer is [Call.Buffer] for an errand.
func NewBuffer() []byte { return make([]byte, prefixBytes) }

// Seal is the first half of [Call.SendEncoded], for an errand.
func Seal(buffer []byte, intact func() bool) Message {
	m := seal(buffer)
	if intact != nil && !intact() {
		m.spoil()
	}
	return m
}

// SendSealed is the second half.
func (c *Call) SendSealed(m Message) { c.send(m) }
