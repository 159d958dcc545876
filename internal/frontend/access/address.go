package access

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// Address is a connection's local address with its caller attached. It is how the caller reaches a
// handler: the transport puts it in the call's context.
type Address struct {
	net.Addr
	Caller *Caller
	// Transport and Custody may be nil.
	Transport Transport
	Custody   *Custody
	// Sender may be nil. It knows that a call's client has left before the call's context does.
	Sender backend.Sender
	// Age may be nil. It says how long ago the latest bytes of an HTTP connection reached its socket.
	Age func() time.Duration
	// begun is set once the call has made a request.
	begun bool
	// Guard may be nil. The end of each large write leaves only if the latest check that
	// it was given, unless that is nil, passes.
	Guard func(intact func() bool)
	// Testified is set once a seal that came over this HTTP connection has been judged.
	Testified bool
}

// Transport is what carries a connection's calls. Its methods take a call's context.
type Transport interface {
	// ReleaseWithCall releases bytes that are charged to the caller, once the call's reply has been
	// sent.
	ReleaseWithCall(ctx context.Context, size int)
	// MayLast exempts the call from the detection of hung connections.
	MayLast(ctx context.Context)
}

type addressKey struct{}

// Context returns a context in which [From] finds the caller.
func (a *Address) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, addressKey{}, a)
}

// From returns the caller of a call. A call that did not come through a transport is the replica's
// own, and has all rights.
func From(ctx context.Context) *Caller { return AddressOf(ctx).Caller }

// AddressOf is From with the rest of the address.
func AddressOf(ctx context.Context) *Address {
	if address, ok := ctx.Value(addressKey{}).(*Address); ok {
		return address
	}
	return &Address{Caller: new(Caller)}
}

// Precheck is [Caller.Precheck] for a call in HTTP.
func (a *Address) Precheck(to backend.Backend, renewal bool) error {
	arrived := time.Now()
	if a.Age != nil {
		arrived = arrived.Add(-a.Age())
	}
	return a.Caller.Precheck(to, renewal, arrived)
}

// Begin returns the Arrived of the next request of a call that has passed a precheck. Only its first is
// judged, and as new: the time to send and decode a large one would not shrink with retries.
func (a *Address) Begin() (arrived time.Time) {
	if !a.begun {
		a.begun, arrived = true, time.Now()
	}
	return arrived
}

// callSender is the client of a call that has a context.
type callSender struct{ ctx context.Context }

func (s callSender) Presence() backend.Presence {
	if s.ctx.Err() != nil {
		return backend.Gone
	} else if sender := AddressOf(s.ctx).Sender; sender != nil {
		return sender.Presence()
	}
	return backend.Waiting
}

func (s callSender) Deadline() (time.Time, bool) { return s.ctx.Deadline() }

// An Echoer is a Transport that can ask its client.
type Echoer interface {
	// Echo reports whether the client has shown that it still waited for the call after Echo began.
	Echo(ctx context.Context) bool
}

var errNoEcho = backend.Refuse(backend.ErrGivenUp, errors.New("its client has not shown that it still waits"))

// StillWanted refuses a call that its client may have given up before now, though no word of that has come.
// It costs a round trip, and passes if the transport cannot ask.
func StillWanted(ctx context.Context) error {
	if echoer, ok := AddressOf(ctx).Transport.(Echoer); ok && !echoer.Echo(ctx) {
		return errNoEcho
	}
	return nil
}

// ReleaseWithCall has the transport release bytes that are charged to the caller, once the call's
// reply has been sent.
func ReleaseWithCall(ctx context.Context, size int) {
	if address := AddressOf(ctx); address.Transport != nil {
		address.Transport.ReleaseWithCall(ctx, size)
	} else {
		address.Caller.Hold(-size)
	}
}

// MayLast says that a call may wait for ever, so its connection does not seem to hang.
func MayLast(ctx context.Context) {
	if transport := AddressOf(ctx).Transport; transport != nil {
		transport.MayLast(ctx)
	}
}
