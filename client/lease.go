package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Lease is a lease that renews itself. It costs a timer, and no goroutine.
type Lease struct {
	client *Client
	id     LeaseID
	ttl    time.Duration
	ctx    context.Context
	end    context.CancelCauseFunc

	mutex sync.Mutex
	// until is how long the lease is sure to last.
	until          time.Time
	renewal, lapse *time.Timer
	// guard, if set, is what a lock's holder checks after each renewal: a reset or
	// a deletion can take the lock's key and spare its lease.
	guard      *Condition
	guardEpoch uint64
	// unchecked is set from when a check begins until one passes.
	unchecked bool
	// renewedIn is the epoch of the latest renewal.
	renewedIn uint64
}

// KeepLease grants a lease, and renews it three times in each TTL until it is
// revoked, it lapses or the client is closed. The context covers only the grant.
func (c *Client) KeepLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	asked := time.Now()
	granted, err := c.Do(ctx, GrantLease(ttl))
	if err != nil {
		return nil, err
	}
	l := &Lease{client: c, id: granted.Lease, ttl: granted.TTL}
	l.ctx, l.end = context.WithCancelCause(context.Background())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.until = l.sureUntil(asked)
	l.renewal = time.AfterFunc(timeTo(asked.Add(l.ttl/3)), l.renew)
	l.lapse = time.AfterFunc(timeTo(l.until), func() { _ = l.Err() })
	detach := context.AfterFunc(c.life, func() { l.end(fmt.Errorf("%w: %w", ErrLeaseLapsed, ErrClosed)) })
	context.AfterFunc(l.ctx, func() {
		detach()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.renewal.Stop()
		l.lapse.Stop()
	})
	return l, nil
}

// sureUntil counts from when a renewal was asked for, since the replicas start
// their timers later than that, and allows for their clocks running 5% fast.
func (l *Lease) sureUntil(asked time.Time) time.Time { return asked.Add(l.ttl - l.ttl/20) }

// ID is what to pass to [Op.WithLease].
func (l *Lease) ID() LeaseID { return l.id }

// TTL is the time that the group granted.
func (l *Lease) TTL() time.Duration { return l.ttl }

// Until is when Context ends, unless the lease is renewed or revoked first. It is for
// a holder that needs time to stop its work.
func (l *Lease) Until() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.until
}

// Context ends when the lease may have, and its cause is what Err returns. It
// ends before the group can let the lease run out, even if the group cannot be
// reached. If another client revokes the lease, it ends at the next renewal.
func (l *Lease) Context() context.Context { return l.ctx }

// Done is short for Context().Done().
func (l *Lease) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns nil while the lease holds, and from then on [ErrLeaseLapsed] or
// [ErrReleased]. It reads the clock, so it is right even just after a pause.
func (l *Lease) Err() error {
	until := l.Until()
	// Only the wall clock counts the time that a machine was suspended.
	if now := time.Now(); !now.Before(until) || !now.Round(0).Before(until.Round(0)) {
		l.end(fmt.Errorf("%w: no renewal was confirmed within its TTL of %v", ErrLeaseLapsed, l.ttl))
	}
	return context.Cause(l.ctx)
}

// Revoke ends the lease and deletes its keys. If that fails they go when the
// lease runs out, for it is no longer renewed.
func (l *Lease) Revoke(ctx context.Context) error {
	l.end(ErrReleased)
	if _, err := l.client.Do(ctx, RevokeLease(l.id)); !errors.Is(err, ErrLeaseNotFound) {
		return err
	}
	return nil
}

// partOfRenewal marks the context of a call that is as urgent as one.
type partOfRenewal struct{}

func (l *Lease) renew() {
	asked := time.Now()
	// The deadline tells the client how much it must hurry.
	ctx, cancel := context.WithDeadline(l.ctx, l.Until())
	l.client.Go(ctx, RenewLease(l.id), func(renewed Result, err error) {
		cancel()
		l.mutex.Lock()
		guard := l.guard
		// A busy group may refuse the check. So the renewal waits for it only in a new epoch, or if the last has not passed.
		waits := err == nil && guard != nil && (renewed.Stamp.Epoch > l.guardEpoch || l.unchecked)
		l.unchecked = l.unchecked || err == nil && guard != nil
		l.renewedIn = max(l.renewedIn, renewed.Stamp.Epoch)
		l.mutex.Unlock()
		if !waits {
			l.renewed(asked, err)
		}
		if err != nil || guard == nil {
			return
		}
		l.client.Go(context.WithValue(l.ctx, partOfRenewal{}, true), If(*guard), func(checked Result, err error) {
			if err == nil && !checked.Succeeded {
				l.loseLock(checked.Stamp)
			} else if err == nil {
				l.mutex.Lock()
				if l.unchecked = false; waits && l.guard == guard {
					l.guardEpoch = checked.Stamp.Epoch
				}
				l.mutex.Unlock()
			}
			if waits {
				l.renewed(asked, err)
			}
		})
	})
}

func (l *Lease) loseLock(at Stamp) {
	l.end(fmt.Errorf("%w: the lock's key is gone, or behind another, in epoch %d", ErrLeaseLapsed, at.Epoch))
}

func (l *Lease) renewed(asked time.Time, err error) {
	// Revoking a certificate may revoke its leases of over a minute.
	if errors.Is(err, ErrLeaseNotFound) || errors.Is(err, ErrRevoked) && l.ttl > time.Minute {
		l.end(fmt.Errorf("%w: %w", ErrLeaseLapsed, err))
	}
	if l.Err() != nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.renewal.Reset(longestSleep)
		return
	}
	l.until = l.sureUntil(asked)
	l.lapse.Reset(timeTo(l.until))
	l.renewal.Reset(timeTo(asked.Add(l.ttl / 3)))
}

// guardWith reports false if the lease has been renewed in a later epoch, without this guard.
func (l *Lease) guardWith(guard Condition, heldInEpoch uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.guard, l.guardEpoch = &guard, heldInEpoch
	return l.renewedIn <= heldInEpoch
}

// untilLastKey wraps the callback of a revocation. A lease with very many keys ends in several steps.
// After the first the revocation has taken effect, which any error but an unknown outcome would deny.
// A new epoch may have undone it, and the repeats take a lease that is back for a later one.
func (c *Client) untilLastKey(ctx context.Context, id int64, done func(*pb.Response, error)) (step func(*pb.Response, error)) {
	var begunIn uint64 // an epoch
	return func(response *pb.Response, err error) {
		_, unknown := errors.AsType[*UnknownOutcomeError](err)
		switch {
		case begunIn != 0 && response.GetHeader() != nil && response.Header.Epoch != begunIn:
			done(nil, &UnknownOutcomeError{pb.Error_ERROR_SESSION_EPOCH})
		case errors.Is(err, pb.Error_ERROR_LEASE_ENDING):
			begunIn = response.GetHeader().GetEpoch()
			c.begin(ctx, &pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: id, Again: true}}}, false, step)
		case begunIn != 0 && err != nil && !unknown:
			done(nil, &UnknownOutcomeError{cmp.Or(ctx.Err(), ErrLeaseEnding)})
		default:
			done(response, err)
		}
	}
}
