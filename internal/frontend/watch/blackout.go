package watch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A gateway keeps its clients' streams through a blackout of the group, since some clients answer the end of a stream with a new connection.

const (
	// A renewal is tried again until the backend has been ready for retryPolls since it came.
	retryPolls = uint32(3 * time.Second / pollInterval)
	// retriesAtOnce spreads out all that a blackout has held.
	retriesAtOnce = 1000
	// A gateway that has heard no replica for cutOffAfter is not moving to one, so its distance excuses nothing.
	cutOffAfter = 1700 * time.Millisecond
)

// blackout is the part of a gateway's broker that waits one out.
//
// Invariant: none is needed.
// Restored: a retry that is lost leaves its renewal unanswered, and its client goes elsewhere.
type blackout struct {
	// strict is an outage that no blackout excuses.
	strict outage
	// served counts the polls at which the backend was ready.
	served atomic.Uint32

	mutex   sync.Mutex
	retries []retry
}

type retry struct {
	ctx  context.Context
	wake func()
}

func (b *Broker) waitOutBlackouts(remote backend.Remote) {
	strict := &b.blackout.strict
	strict.ready, strict.life = b.backend.Ready, b.life
	strict.grace = func() time.Duration {
		if backend.Silence(b.backend) >= cutOffAfter {
			return -outageAfter
		}
		return remote.Grace()
	}
	strict.end()
	b.outage.ready = func() error {
		if remote.Blackout() {
			return nil
		}
		return b.backend.Ready()
	}
}

func (o *blackout) poll() {
	o.strict.poll()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.retries = slices.DeleteFunc(o.retries, func(r retry) bool { return r.ctx.Err() != nil }); o.strict.ready() != nil {
		return
	}
	o.served.Add(1)
	due := min(len(o.retries), retriesAtOnce)
	for _, r := range o.retries[:due] {
		r.wake()
	}
	o.retries = slices.Delete(o.retries, 0, due)
}

// A Moment is a time on a clock that stands still while the backend is not ready.
type Moment uint32

// Now is for [Broker.Retry].
func (b *Broker) Now() Moment { return Moment(b.blackout.served.Load()) }

// Retry reports whether a renewal that has failed is to be held. If so it calls wake, which must
// not block, when the time has come to try again. A replica holds none, since its client can go to another.
func (b *Broker) Retry(ctx context.Context, came Moment, wake func()) bool {
	if b.remote == nil || uint32(b.Now()-came) >= retryPolls {
		return false
	}
	b.blackout.mutex.Lock()
	defer b.blackout.mutex.Unlock()
	b.blackout.retries = append(b.blackout.retries, retry{ctx, wake})
	return true
}

// LeaveInAnyOutage ends the stream as a replica would, even in a blackout. It is for clients that have asked
// for that, or keep their connections. They need not rely on the gateway's evidence.
func (s *Stream) LeaveInAnyOutage() {
	if b := s.broker; b.remote != nil {
		detach := b.blackout.strict.ends(s.cancel, ErrNotServing)
		context.AfterFunc(s.ctx, func() { detach() })
	}
}
