package access

import (
	"errors"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A gateway has checked its client's rights, and says who that is. A replica believes it only as far as the
// gateway's certificate goes. Leases, sessions and audit records belong to the client, by either path.

// ErrOtherGateway refuses a client whose name this gateway may not speak for.
var ErrOtherGateway = backend.Refuse(backend.ErrCertificate, errors.New("the client must use another gateway"))

// IsGateway reports whether the caller may pass on others' requests. In plain text anybody may.
func (c *Caller) IsGateway() bool {
	b := c.badge.Load()
	return b == nil && !c.stranger || b != nil && len(b.For) > 0
}

// SpeaksFor reports whether the caller is a gateway that may pass on the requests of a name.
func (c *Caller) SpeaksFor(name string) bool {
	b := c.badge.Load()
	return c.IsGateway() && (b == nil || b.SpeaksFor(name))
}

// Readable returns a test of the keys that the caller may read. Its answers count only if Err is nil after them.
func (c *Caller) Readable() func(key []byte) bool {
	b := c.badge.Load()
	return func(key []byte) bool { return b == nil || b.MayRead(key, nil) }
}

// reaches reports whether the replicas would tell this process of some keys.
func (ctl *Controller) reaches(key, end []byte) bool {
	return ctl == nil || ctl.config.Gateway == nil || ctl.config.Gateway.MayRead(key, end)
}

// relay judges a request that a gateway has passed on.
func (c *Caller) relay(to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	switch b, name := c.badge.Load(), request.Client.Name; {
	case b == nil:
		request.Owner = 0
		c.send(to, request, done)
	case !c.IsGateway():
		done(rejection(pb.Error_ERROR_DENIED, request), nil)
	case name == "" && request.Owner == 0:
		c.serveGateway(b, to, request, done)
	case !request.Owner.Sane() || !request.Owner.SameName(kvapi.OwnerOf(name)):
		done(backend.Reply{}, errDamagedRequest)
	case !b.SpeaksFor(name):
		done(rejection(pb.Error_ERROR_DENIED, request), nil)
	case b.All:
		c.send(to, request, done)
	default:
		c.relayWithin(b, to, request, done)
	}
}

// relayWithin holds a client's request to the gateway's prefixes.
func (c *Caller) relayWithin(b *badge, to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	list, wrapped := kvapi.Author(request.Owner).SplitWritable(request.Wrapped)
	opener := openers.Get().(*kvapi.Opener)
	defer openers.Put(opener)
	opened, code := b.open(opener, wrapped, request.Privileged)
	lowered := request.Owner.Limited() == 0 // see hidden.go
	if lowered && listsOthers(opened, request.Client.Name) {
		code = pb.Error_ERROR_DENIED
	}
	if code != pb.Error_ERROR_NONE {
		done(rejection(code, request), nil)
		return
	}
	if request.Owner, request.Wrapped = request.Owner.WithLimitedRights(), wrapped; opened.GetLeaseRevoke() != nil {
		writable := b.Write
		if list != nil {
			writable = b.WritableOf(kvapi.Prefixes(list))
		}
		request.Wrapped = kvapi.WithWritable(wrapped, writable)
	}
	if b.Censors(opened) {
		done = b.censoring(request.Wrapped, done)
	}
	if lowered {
		if leases := leasesOf(opened); leases != nil {
			done = denyingHidden(to, request, leases, done)
		}
	}
	c.send(to, request, done)
}

// serveGateway judges what a gateway asks for itself: the list of revocations, and what its watches need.
func (c *Caller) serveGateway(b *badge, to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	var opened *pb.Request
	if !request.Privileged {
		opened, _ = pb.UnwrapRequest(request.Wrapped) // what cannot be opened is denied
	}
	switch op := opened.GetOp().(type) {
	case *pb.Request_Status, *pb.Request_Epochs, *pb.Request_History:
		if request.Owner = b.owner; !b.All && opened.GetStatus() == nil {
			done = b.censoring(request.Wrapped, done)
		}
		to.Submit(request, done)
	case *pb.Request_Revocations:
		if signed := op.Revocations.GetReplacement(); len(signed) > 0 {
			c.controller.replaceList(signed, to, request, done)
		} else {
			to.Submit(request, done)
		}
	default:
		done(rejection(pb.Error_ERROR_DENIED, request), nil)
	}
}

// replaceList passes a gateway's list of revocations on, if the authority has signed it and it lacks nothing.
func (ctl *Controller) replaceList(signed []byte, to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	if !ctl.vetting.TryLock() {
		done(backend.Reply{}, backend.ErrLargeRequests)
		return
	}
	go func() { // since a long list takes long to verify
		defer ctl.vetting.Unlock()
		if list, err := ctl.open(signed); err != nil || ctl.adopt(list) != nil || !list.Covers(ctl.Revocations()) {
			done(rejection(pb.Error_ERROR_DENIED, request), nil)
		} else {
			to.Submit(request, done)
		}
	}()
}

// GatewaysLag is how long the gateways that are connected may go on with a list that the group has replaced.
func (c *Caller) GatewaysLag() time.Duration {
	if c.controller != nil && c.stranger && slices.ContainsFunc(c.controller.list(), (*Caller).IsGateway) {
		return lookTrusted
	}
	return 0
}
