package queue

import (
	"cmp"
	"context"
	"math"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
)

// An epoch that lost writes may have forgotten a lock's holder. So new holders wait out a grace.

// The pauses in a wait for the grace double, from about how often the group brings its time since a
// loss up to date. They are never so long that a caller stays with a replica that has stopped serving.
const firstGracePause, longestGracePause = 500 * time.Millisecond, 3 * time.Second

func (q Queues) epochs(ctx context.Context, lock []byte) (*v1.Response, error) {
	return q.do(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_Epochs{Epochs: &v1.EpochsRequest{Lock: lock}}}
	})
}

// awaitGrace waits until no forgotten holder can be at work whose TTL is known, or was at most the caller's, and
// notes in which epoch that is so. Meanwhile it renews a lease that the call has granted, which its client cannot.
//
// A call waits before it joins. A key at the head of a queue cannot be taken back, so
// each call that was given up in the wait would leave the lock with a client that does not know.
func (q Queues) awaitGrace(ctx context.Context, p *Place) error {
	for pause := firstGracePause; ; {
		left, ttl, err := q.graceLeft(ctx, p)
		switch {
		case !p.sound():
			return errDamaged
		case passing(err) && q.Backend.Ready() == nil:
			// The step is repeated.
		case passing(err):
			return errNotServing
		case err != nil || left == 0:
			return err
		default:
			left, pause = min(left, pause), min(2*pause, longestGracePause, ttl/3)
		}
		if err := p.pause(ctx, max(left, retryInterval)); err != nil {
			return err
		}
	}
}

// joinsIn returns the only epoch in which a place's key may be put in an empty queue: see package leads.
// A later epoch may begin with a grace.
func (p *Place) joinsIn() uint64 { return cmp.Or(p.settled, math.MaxUint64) }

// graceLeft is one step of awaitGrace.
func (q Queues) graceLeft(ctx context.Context, p *Place) (left, ttl time.Duration, err error) {
	epochs, err := q.epochs(ctx, p.Name)
	if err != nil {
		return 0, 0, err
	}
	if epochs.GetEpochs().LastLoss() != 0 {
		lease, err := q.timeToLive(ctx, p)
		if err != nil {
			return 0, 0, err
		}
		ttl = time.Duration(lease.GetLeaseTimeToLive().GetGrantedTtl()) * time.Second
	}
	if left = epochs.GetEpochs().GraceLeft(ttl); left == 0 {
		p.amend(func() { p.settled, p.loss = epochs.Header.Epoch, int64(epochs.GetEpochs().LastLoss()) })
		return 0, ttl, nil
	}
	if p.ownLease {
		_, err = q.do(ctx, func() *v1.Request {
			return &v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: p.Lease}}}
		})
	}
	return left, ttl, err
}

// noteSettled says on a place's key that its wait is over. Until then, a later epoch does not take it for the leader's.
func (q Queues) noteSettled(ctx context.Context, p *Place) error {
	_, err := q.rewrite(ctx, p, leads.PlaceNote, false)
	return err
}
