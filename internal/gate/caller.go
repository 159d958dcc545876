package gate

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/rights"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// The reasons for which a caller is refused everything.
var (
	ErrRevoked    = fmt.Errorf("%w: the client's certificate has been revoked", backend.ErrRefused)
	errStranger   = fmt.Errorf("%w: the client has shown no certificate", backend.ErrRefused)
	errUninformed = errors.New("starting: it has not yet learnt which certificates are revoked")
)

// Caller is the other end of one connection. It is safe for concurrent use.
type Caller struct {
	gate   *Gate
	conn   io.Closer
	party  atomic.Pointer[party]
	serial uint64
	// stranger is whether it has no rights without a badge.
	stranger bool
	badge    atomic.Pointer[badge]
	// used is whether it has ever asked for anything.
	used, closed atomic.Bool

	// progress is the bytes that it has read or let go of since the last review.
	progress atomic.Int64
	account  account
}

// badge is what a certificate has shown.
type badge struct {
	rights.Identity
	owner    kv.Owner
	checksum sum.Hash
	// life ends when the certificate is revoked.
	life   context.Context
	revoke context.CancelCauseFunc
	// warned belongs to the review.
	warned bool
}

func (b *badge) sum() sum.Hash { return sum.Of(fmt.Append(nil, b.Identity, b.owner)) }

// Identify gives the caller the rights of a certificate that has been verified.
func (c *Caller) Identify(certificate *x509.Certificate) {
	b := &badge{Identity: rights.Of(certificate)}
	if !b.All {
		b.owner = kv.OwnerOf(b.Name)
	}
	b.checksum = b.sum()
	c.gate.mutex.Lock()
	c.join(b.Name)
	c.gate.mutex.Unlock()
	b.life, b.revoke = context.WithCancelCause(context.Background())
	// In this order, since a new list is stored first and then shown to the badges.
	c.badge.Store(b)
	b.obey(c.gate.revocations.Load())
}

func (b *badge) obey(list *rights.Revocations) {
	if list.Revokes(&b.Identity) {
		b.revoke(ErrRevoked)
	}
}

// Err returns nil, or why the caller is refused everything.
func (c *Caller) Err() error {
	switch b := c.badge.Load(); {
	case b == nil && c.stranger:
		return errStranger
	case b == nil:
		return nil
	case !c.gate.informed.Load():
		return fmt.Errorf("%w: %w", backend.ErrRefused, errUninformed)
	default:
		return context.Cause(b.life)
	}
}

// OnRevoked arranges for a long-lived call to be cancelled, with ErrRevoked.
func (c *Caller) OnRevoked(cancel context.CancelCauseFunc) (detach func() bool) {
	b := c.badge.Load()
	if b == nil {
		return func() bool { return false }
	}
	return context.AfterFunc(b.life, func() { cancel(ErrRevoked) })
}

// enquire returns the caller's badge if its rights are limited.
func (c *Caller) enquire() (*badge, error) {
	if err := c.Err(); err != nil {
		return nil, err
	}
	if !c.used.Load() {
		c.used.Store(true)
	}
	if b := c.badge.Load(); b != nil && !b.All {
		return b, nil
	}
	return nil, nil
}

// Submit is [backend.Backend.Submit] with the caller's rights. What it has no right
// to is answered here, with ERROR_DENIED and no header.
func (c *Caller) Submit(to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	c.Asks(len(request.Wrapped))
	request.Modest = c.Modest()
	switch b, err := c.enquire(); {
	case err != nil:
		done(backend.Reply{}, err)
	case b == nil:
		to.Submit(request, done)
	default:
		c.submit(b, to, request, done)
	}
}

// submit decodes a request just as the state machine will, so that no encoding
// can mean one thing here and another there.
func (c *Caller) submit(b *badge, to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	opened, err := pb.UnwrapRequest(request.Wrapped)
	if err == nil && !b.Allows(opened) {
		err = c.denial(b)
	}
	if code, rejected := err.(pb.Error); rejected {
		done(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: code}, request.Wrapped)}, nil)
		return
	}
	if request.Owner = b.owner; !b.Censors(opened) {
		to.Submit(request, done)
		return
	}
	to.Submit(request, func(reply backend.Reply, err error) {
		if err == nil {
			var response *pb.Response
			if response, err = pb.UnwrapResponse(reply.Wrapped, request.Wrapped); err == nil {
				b.Censor(response)
				done(backend.Reply{Wrapped: pb.WrapResponse(response, request.Wrapped), Seal: reply.Seal}, nil)
				return
			}
			err = fmt.Errorf("%w: %w", backend.ErrRefused, err) // both are reads
		}
		done(backend.Reply{}, err)
	})
}

// denial does not let rot pass for a lack of rights. A new connection gets a new badge.
func (c *Caller) denial(b *badge) pb.Error {
	if b.sum() != b.checksum {
		go c.Close()
		return pb.Error_ERROR_CHECKSUM
	}
	return pb.Error_ERROR_DENIED
}

// MayWatch returns nil, ERROR_DENIED, or an error of Err's.
func (c *Caller) MayWatch(key, end []byte) error {
	b, err := c.enquire()
	if b != nil && !b.MayRead(key, end) {
		return c.denial(b)
	}
	return err
}

// MayAll is MayWatch for a call that needs all rights and makes no request that does.
func (c *Caller) MayAll() error {
	b, err := c.enquire()
	if b != nil {
		return pb.Error_ERROR_DENIED
	}
	return err
}
