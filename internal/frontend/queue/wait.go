package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

const (
	// DefaultTTL is for those who join without a lease.
	DefaultTTL = 60
	// retryInterval is the pause after a step of a waiting call was refused.
	retryInterval = 50 * time.Millisecond
	// LeaveFor outlasts an election or a burst of load.
	LeaveFor = 10 * time.Second
	// The pauses in a wait for the grace double, from about how often the group brings its time since a loss up
	// to date. They are never so long that a ticket lapses.
	firstGracePause, longestGracePause = 500 * time.Millisecond, 3 * time.Second
)

// A Claim asks for a place in a queue.
type Claim struct {
	Name, Value []byte
	Lease       int64
	// IsLock is for a lock, which gives a new key a nonce, and leaves the value of one that it takes up.
	IsLock bool
	// Until, if set, is for a client that polls. Its call ends then with ErrWaiting, and however
	// the call ends, its place stays for the next one.
	Until time.Time
}

// A Win is a claim's place at the head of its queue.
type Win struct {
	// Response is that of the step which won.
	Response *v1.Response
	Key      []byte
	// Token is the revision at which the key was created.
	Token, Lease int64
}

var (
	// ErrLeaseEnded is the error of a claim whose lease ended after it had joined its queue.
	ErrLeaseEnded = errors.New("the lease has ended")
	// ErrWaiting is that of a claim whose turn has not come by [Claim.Until].
	ErrWaiting = errors.New("the turn has not come yet")

	errDamaged       = backend.Refuse(backend.ErrDamaged, errors.New("the call's memory was damaged"))
	errNotServing    = backend.Refuse(backend.ErrNotServing, watch.ErrNotServing)
	errMayHaveJoined = fmt.Errorf("%w: the call may have left a key in the queue", backend.ErrUnknown)
	errPlaceLost     = errors.New("the place is gone, but its lease is not")
)

// Contend joins a queue, and waits until it holds the lock.
func (q Queues) Contend(ctx context.Context, claim Claim) (*Win, error) {
	access.MayLast(ctx)
	p := &Place{Claim: claim, claimant: v1.Claimant_CLAIMANT_CAMPAIGN}
	if p.IsLock {
		p.claimant, p.nonce = v1.Claimant_CLAIMANT_LOCK, newNonce()
	}
	if p.polls() {
		p.claimant = v1.Claimant_CLAIMANT_POLLER
	}
	p.line, p.call = newTake(ctx)
	if p.checksum = p.sum(); p.Lease == 0 {
		granted, err := q.do(ctx, func() *v1.Request {
			return &v1.Request{Op: &v1.Request_LeaseGrant{LeaseGrant: &v1.LeaseGrantRequest{Ttl: DefaultTTL}}}
		})
		if err != nil {
			return nil, err
		}
		p.amend(func() { p.Lease, p.ownLease = granted.GetLeaseGrant().GetId(), true })
	}
	response, err := q.pursue(ctx, p, func(step *v1.Response) bool {
		// A client that polls may not have heard its refusal, so it is told no again, at once.
		return step.GetAcquire().GetVerdict() == v1.Verdict_VERDICT_HELD || p.polls() && step.GetAcquire().GetMoved()
	})
	switch {
	case response.GetAcquire().GetVerdict() == v1.Verdict_VERDICT_HELD:
		won := &Win{Response: response, Key: p.key(), Token: p.token, Lease: p.Lease}
		access.CustodyOf(ctx).KeepStep(func() bool {
			return bytes.Equal(won.Key, p.key()) && won.Token == p.token && won.Lease == p.Lease && p.sound()
		})
		return won, nil
	case err == nil, err == ErrWaiting, err == ErrStale && p.polls():
		return nil, ErrWaiting
	case err == v1.Error_ERROR_LEASE_NOT_FOUND && p.token != 0:
		return nil, ErrLeaseEnded
	case err == v1.Error_ERROR_LEASE_NOT_FOUND, err == ErrStale:
		return nil, err
	case p.asked && !p.polls():
		q.leave(ctx, p)
	}
	if errors.Is(err, access.ErrRevoked) || !p.wrote && p.token == 0 {
		return nil, err
	}
	// The call has written, and its key may stay. Any other error would deny that.
	return nil, cmp.Or(ctx.Err(), errMayHaveJoined)
}

// pursue asks for a place until an answer suffices. Once a call has begun to wait, it repeats the steps that are refused for
// as long as the replica serves. To give up at the head of the queue would leave the lock with a client that does not know.
func (q Queues) pursue(ctx context.Context, p *Place, suffices func(*v1.Response) bool) (*v1.Response, error) {
	serving, cancel := q.Broker.WhileServing(ctx)
	defer cancel(nil)
	for longest := firstGracePause; ; longest = min(2*longest, longestGracePause) {
		response, err := q.ask(ctx, p)
		if err == nil && suffices(response) {
			return response, nil
		} else if err == nil {
			err = q.wait(serving, p, response, longest)
		}
		if p.mayRepeat(err) {
			err = q.wait(serving, p, nil, 0)
		}
		if errors.Is(err, watch.ErrNotServing) {
			return nil, errNotServing
		} else if err != nil {
			return nil, err
		}
	}
}

func (p *Place) mayRepeat(err error) bool {
	// A recipe's transaction must say whether it has created its key.
	untold := p.isRecipe() && p.claimant != v1.Claimant_CLAIMANT_WAITER && errors.Is(err, backend.ErrUnknown)
	passes := passing(err) || err == v1.Error_ERROR_BUSY || errors.Is(err, watch.ErrDamaged) || errors.Is(err, watch.ErrStalled)
	return p.asked && !untold && p.sound() && passes
}

func (q Queues) step(ctx context.Context, p *Place, step v1.AcquireStep) (*v1.Response, error) {
	if !p.sound() {
		return nil, errDamaged
	}
	return q.do(ctx, func() *v1.Request { return p.request(step) })
}

// ask takes one step, and notes what that says of the place. A refusal, and a place that is gone, are errors.
func (q Queues) ask(ctx context.Context, p *Place) (*v1.Response, error) {
	response, err := q.lookOrAsk(ctx, p)
	switch {
	case p.claimant == v1.Claimant_CLAIMANT_WAITER && (err == v1.Error_ERROR_DENIED || err == v1.Error_ERROR_LEASE_NOT_FOUND):
		response, err = q.step(ctx, p, v1.AcquireStep_ACQUIRE_STEP_LOOK) // the key may be another's
	case errors.Is(err, backend.ErrUnknown):
		// A holder must hear of its refusal, whatever became of the note of that.
		if p.amend(func() { p.wrote = true }); p.token == 0 {
			if seen, _ := q.step(ctx, p, v1.AcquireStep_ACQUIRE_STEP_LOOK); seen.GetAcquire().GetVerdict() == v1.Verdict_VERDICT_REFUSED {
				response, err = seen, nil
			}
		}
	}
	if err != nil {
		return nil, err
	}
	if response, err = q.allowForReceipt(ctx, p, response); err != nil {
		return nil, err
	}
	place := response.GetAcquire()
	p.amend(func() {
		if p.asked, p.wrote = true, p.wrote || place.GetIsNew() || place.GetMoved(); place.GetToken() != 0 {
			p.nonce, p.token = bytes.Clone(bytes.TrimPrefix(place.Key, p.stem())), place.Token
		}
	})
	switch {
	case !p.sound():
		return nil, errDamaged
	case place.GetVerdict() == v1.Verdict_VERDICT_GONE:
		// Another call with this lease may have left. Or the client has unlocked, and stopped
		// listening, so the key must not come back. A client that listens calls again.
		return nil, errPlaceLost
	case place.GetVerdict() == v1.Verdict_VERDICT_REFUSED:
		return nil, q.refuse(ctx, p, place)
	}
	return response, nil
}

// lookOrAsk keeps a poll that is still behind another key out of the log. Each step visits the whole queue, and all its clients poll.
func (q Queues) lookOrAsk(ctx context.Context, p *Place) (*v1.Response, error) {
	if p.polls() && !p.asked {
		if seen, _ := q.step(ctx, p, v1.AcquireStep_ACQUIRE_STEP_LOOK); seen.GetAcquire().GetVerdict() == v1.Verdict_VERDICT_BEHIND {
			return seen, nil
		}
	}
	return q.step(ctx, p, v1.AcquireStep_ACQUIRE_STEP_ASK)
}

// wait returns when it is time to ask again: after a response, or without one after a step that has failed.
// Meanwhile it renews a lease that the call has granted, which its client cannot.
func (q Queues) wait(ctx context.Context, p *Place, after *v1.Response, longest time.Duration) error {
	place := after.GetAcquire()
	if p.ownLease && place.GetVerdict() == v1.Verdict_VERDICT_EARLY {
		if _, err := q.do(ctx, func() *v1.Request {
			return &v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: p.Lease}}}
		}); err != nil {
			return err
		}
	}
	ctx, cancel := p.whilePatient(ctx)
	defer cancel()
	if place.GetVerdict() == v1.Verdict_VERDICT_BEHIND {
		return q.awaitEvent(ctx, watch.Spec{Key: place.Ahead, StartRevision: int64(after.Header.Index) + 1, NoPut: true})
	}
	longest = max(min(longest, time.Duration(place.GetWaitMillis())*time.Millisecond), retryInterval)
	if len(place.GetAhead()) == 0 {
		return pause(ctx, longest)
	}
	briefly, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	if err := q.awaitEvent(briefly, watch.Spec{Key: place.Ahead, RangeEnd: place.AheadEnd, StartRevision: int64(after.Header.Index) + 1}); err != nil {
		<-briefly.Done() // the watch only cuts the pause short
	}
	return context.Cause(ctx)
}

// awaitEvent also returns when the watch is compacted; the caller asks again.
func (q Queues) awaitEvent(ctx context.Context, spec watch.Spec) error {
	err := q.Broker.Visit(ctx, spec, func(r *watch.Response) (bool, error) { return r.Kind == watch.Created, nil })
	return cmp.Or(context.Cause(ctx), err)
}

// leave gives a place up. If this fails, a key goes with its lease, and a ticket lapses.
func (q Queues) leave(ctx context.Context, p *Place) {
	for began := time.Now(); time.Since(began) < LeaveFor && p.sound(); time.Sleep(retryInterval) {
		_, err := q.step(context.WithoutCancel(ctx), p, v1.AcquireStep_ACQUIRE_STEP_LEAVE)
		// A client that still waits had better hear soon that this replica is of no use.
		if !passing(err) || ctx.Err() == nil && q.Backend.Ready() != nil {
			return
		}
	}
}
