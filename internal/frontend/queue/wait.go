package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/leads"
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
)

// A Claim asks for a place in a queue.
type Claim struct {
	Name, Value []byte
	Lease       int64
	// IsLock is for a lock, which gives a new key a nonce, and leaves the value of one that it takes up.
	IsLock bool
	// Until, if set, is for a client that polls. Its call ends then with ErrWaiting, and however
	// the call ends, its key stays in the queue for the next one. It has none while it waits out a loss before an empty queue.
	Until time.Time
}

// A Win is a claim's place at the head of its queue.
type Win struct {
	// Response is that of the read which found nobody ahead.
	Response *v1.Response
	Key      []byte
	// Token is the revision at which the key was created.
	Token, Lease int64
}

// A Place is what a call knows of its key in a queue. The call may wait for days, and with a wrong
// name it would find nobody ahead. So the place is checked after each use, and before the answer.
type Place struct {
	Claim
	nonce []byte
	// mayBePlain is for a transaction that is not known to be about a queue.
	mayBePlain bool
	// isDecimal is for a key that has its lease in decimal.
	isDecimal bool
	// ownLease is set if the call has granted the lease.
	ownLease bool
	// isWaiter is set once the call has created the key, or found another ahead while it was not stale. Its client then holds no lock by it.
	isWaiter bool
	// settled is an epoch in which the call is known to have no grace to wait out.
	settled uint64
	// loss is the last before that epoch.
	loss int64

	// The key was created at revision. If this call created it, that was in epoch, which is
	// otherwise zero.
	revision int64
	epoch    uint64
	checksum uint64
}

func (p *Place) stem() []byte {
	if p.isDecimal {
		return decimalStem(p.Name, p.Lease)
	}
	return Stem(p.Name, p.Lease)
}

func (p *Place) key() []byte { return append(p.stem(), p.nonce...) }

func (p *Place) sum() uint64 {
	return checksum.OfNumbers(checksum.OfBytes(p.Name), checksum.OfBytes(p.Value), checksum.OfFlags(p.IsLock, p.mayBePlain, p.isDecimal, p.ownLease, p.isWaiter),
		checksum.OfBytes(p.nonce), uint64(p.Lease), uint64(p.revision), p.epoch, p.settled, uint64(p.loss))
}

func (p *Place) sound() bool { return p.sum() == p.checksum }

func (p *Place) polls() bool { return !p.Until.IsZero() }

func (p *Place) isFirst() *v1.Compare {
	queue := Front(p.Name)
	all := createdAt(queue.Key, p.revision-1)
	all.RangeEnd, all.Relation = queue.RangeEnd, v1.Relation_RELATION_GREATER
	return all
}

// created takes the header of the put by which this call has created the key.
func (p *Place) created(put *v1.Header) {
	p.amend(func() { p.revision, p.epoch, p.isWaiter = int64(put.Index), put.Epoch, true })
}

// amend changes a place, and leaves a damaged one damaged.
func (p *Place) amend(change func()) {
	damage := p.checksum ^ p.sum()
	change()
	p.checksum = damage ^ p.sum()
}

// whilePatient derives the context for a wait.
func (p *Place) whilePatient(ctx context.Context) (context.Context, context.CancelFunc) {
	if !p.polls() {
		return ctx, func() {}
	}
	return context.WithDeadlineCause(ctx, p.Until, ErrWaiting)
}

// pause returns why it was cut short, if it was.
func (p *Place) pause(ctx context.Context, duration time.Duration) error {
	ctx, cancel := p.whilePatient(ctx)
	defer cancel()
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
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
	errRejoin        = errors.New("the transaction that asks for the place has to run again")
)

// Contend joins a queue, and waits until nobody is ahead.
func (q Queues) Contend(ctx context.Context, claim Claim) (*Win, error) {
	access.MayLast(ctx)
	p := &Place{Claim: claim}
	if p.checksum = p.sum(); p.Lease == 0 {
		granted, err := q.do(ctx, func() *v1.Request {
			return &v1.Request{Op: &v1.Request_LeaseGrant{LeaseGrant: &v1.LeaseGrantRequest{Ttl: DefaultTTL}}}
		})
		if err != nil {
			return nil, err
		}
		p.amend(func() { p.Lease, p.ownLease = granted.GetLeaseGrant().GetId(), true })
	}
	if err := q.join(ctx, p); err != nil {
		return nil, err
	}
	won, err := q.awaitTurn(ctx, p)
	if err == ErrStale && p.polls() {
		return nil, ErrWaiting
	} else if err == nil || err == ErrLeaseEnded || err == ErrWaiting || err == ErrStale {
		return won, err
	}
	if !p.polls() {
		q.leave(ctx, p)
	}
	if errors.Is(err, access.ErrRevoked) {
		return nil, err
	}
	// The call has written, and its key may stay. Any other error would deny that.
	return nil, cmp.Or(ctx.Err(), errMayHaveJoined)
}

// join keeps the place that the lease already has, if any.
func (q Queues) join(ctx context.Context, p *Place) error {
	if p.polls() { // It may take a place behind another key at once. Any error comes again below.
		_, _, _ = q.graceLeft(ctx, p)
	} else if own, err := q.ownKeyOrGrace(ctx, p); err != nil {
		return err
	} else if own != nil {
		return q.takeUp(ctx, p, own)
	}
	// No key that was created up to the index "seen" is the lease's.
	for seen := int64(0); ; {
		p.amend(func() {
			if p.nonce = nil; p.IsLock {
				p.nonce = newNonce()
			}
		})
		if !p.sound() {
			return errDamaged
		}
		response, err := q.txn(ctx, func() *v1.TxnRequest { return p.joining(seen) })
		if err != nil {
			return err
		}
		if response.GetTxn().GetSucceeded() {
			p.created(response.Header)
			return nil
		}
		if own := keysOf(p.stem(), response.GetTxn().Results[0].GetRange()); len(own) > 0 {
			return q.takeUp(ctx, p, own[0])
		}
		if p.settled != response.Header.Epoch {
			if err := q.awaitGrace(ctx, p); err != nil {
				return err
			}
		}
		seen = int64(response.Header.Index)
	}
}

// ownKeyOrGrace waits out a loss, unless the lease has a key already. If that is stale, its client must hear so at once.
func (q Queues) ownKeyOrGrace(ctx context.Context, p *Place) (*v1.KeyValue, error) {
	if left, _, err := q.graceLeft(ctx, p); err == nil && left == 0 {
		return nil, nil
	}
	response, _ := q.do(ctx, func() *v1.Request { return &v1.Request{Op: &v1.Request_Range{Range: around(p.stem())}} })
	if own := keysOf(p.stem(), response.GetRange()); len(own) > 0 {
		return own[0], nil
	}
	return nil, q.awaitGrace(ctx, p)
}

// joining puts the place's key, or else reads those that may be its lease's.
func (p *Place) joining(seen int64) *v1.TxnRequest {
	near := around(p.stem())
	put := &v1.PutRequest{Key: p.key(), Value: p.Value, Lease: p.Lease, QueuedAt: leads.PlaceNote}
	absent := createdAt(near.Key, seen+1)
	absent.RangeEnd, absent.Relation, absent.Epoch = near.RangeEnd, v1.Relation_RELATION_LESS, p.joinsIn()
	conditions := []*v1.Compare{absent}
	if p.polls() && p.settled == 0 {
		absent.Epoch, put.QueuedAt, conditions = 0, leads.WaitingNote, append(conditions, leads.InUse(p.Name))
	}
	return &v1.TxnRequest{Compare: conditions, Success: []*v1.Op{{Op: &v1.Op_Put{Put: put}}}, Failure: []*v1.Op{{Op: &v1.Op_Range{Range: near}}}}
}

// takeUp makes a key that an earlier call created the place of this one.
func (q Queues) takeUp(ctx context.Context, p *Place, found *v1.KeyValue) error {
	nonce := bytes.Clone(bytes.TrimPrefix(found.Key, p.stem()))
	p.amend(func() { p.nonce, p.revision = nonce, found.CreateRevision })
	if p.IsLock || bytes.Equal(found.Value, p.Value) || !p.sound() {
		return nil
	}
	// If the key has gone meanwhile, the next step finds that.
	_, err := q.when(ctx, p, func() *v1.Op {
		return &v1.Op{Op: &v1.Op_Put{Put: &v1.PutRequest{Key: p.key(), Value: p.Value, Lease: p.Lease}}}
	})
	return err
}

// awaitTurn repeats the steps that are refused, for as long as the replica serves. To give up at
// the head of the queue would leave the lock with a client that does not know.
func (q Queues) awaitTurn(ctx context.Context, p *Place) (*Win, error) {
	ctx, cancel := q.Broker.WhileServing(ctx)
	defer cancel(nil)
	for {
		won, err := q.advance(ctx, p)
		switch {
		case !p.sound():
			return nil, watch.ErrDamaged
		case won != nil:
			return won, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case err == v1.Error_ERROR_LEASE_NOT_FOUND:
			return nil, ErrLeaseEnded
		case passing(err) || errors.Is(err, watch.ErrDamaged) || errors.Is(err, watch.ErrStalled):
			if err := p.pause(ctx, retryInterval); err != nil {
				return nil, err
			}
		case err != nil:
			return nil, err
		}
	}
}

// advance returns the answer if nobody is ahead. Otherwise it waits for the nearest to leave.
func (q Queues) advance(ctx context.Context, p *Place) (*Win, error) {
	response, err := q.do(ctx, func() *v1.Request {
		return Fenced(p.key(), p.revision, &v1.Op{Op: &v1.Op_Range{Range: ahead(p.Name, p.revision)}}, &v1.Op{Op: &v1.Op_Range{Range: withNote(p.key())}})
	})
	if err != nil {
		return nil, err
	}
	if !response.GetTxn().GetSucceeded() {
		// Another call with this lease may have left. Or the client has unlocked, and stopped
		// listening, so the key must not come back. A client that listens calls again.
		_, err := q.timeToLive(ctx, p)
		return nil, cmp.Or(err, errPlaceLost)
	}
	before := response.GetTxn().Results[0].GetRange().GetKvs()
	// An earlier call or epoch made the place. Waiters leave a stale one only from the head, and so keep their order.
	if p.epoch != response.Header.Epoch && (len(before) == 0 || !p.isWaiter) {
		loss := p.loss
		if p.settled != response.Header.Epoch {
			if loss, err = q.lastLoss(ctx, response.Header); err != nil {
				return nil, err
			}
		}
		if p.revision <= loss {
			mayHold := !p.isWaiter
			if _, err = q.requeue(ctx, p, loss); err == nil && mayHold && p.polls() {
				err = ErrWaiting // at once, since such a client repeats a call whose answer is lost
			}
			return nil, err
		}
	}
	if len(before) > 0 {
		p.amend(func() { p.isWaiter = true })
		ctx, cancel := p.whilePatient(ctx)
		defer cancel()
		return nil, q.awaitDeletion(ctx, before[0].Key, int64(response.Header.Index))
	}
	if p.settled != response.Header.Epoch { // it has not waited yet, or an epoch has opened since
		return nil, q.awaitGrace(ctx, p)
	}
	if own := response.GetTxn().Results[1].GetRange().GetKvs(); len(own) > 0 && own[0].QueuedAt == leads.WaitingNote {
		return nil, q.noteSettled(ctx, p)
	}
	won := &Win{Response: response, Key: p.key(), Token: p.revision, Lease: p.Lease}
	access.CustodyOf(ctx).KeepStep(func() bool {
		return bytes.Equal(won.Key, p.key()) && won.Token == p.revision && won.Lease == p.Lease && p.sound()
	})
	return won, nil
}

func (q Queues) timeToLive(ctx context.Context, p *Place) (*v1.Response, error) {
	return q.do(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_LeaseTimeToLive{LeaseTimeToLive: &v1.LeaseTimeToLiveRequest{Id: p.Lease}}}
	})
}

// awaitDeletion also returns when the watch is compacted; the caller looks again.
func (q Queues) awaitDeletion(ctx context.Context, key []byte, after int64) error {
	spec := watch.Spec{Key: key, StartRevision: after + 1, NoPut: true}
	return q.Broker.Visit(ctx, spec, func(r *watch.Response) (bool, error) { return r.Kind == watch.Created, nil })
}

// leave deletes the key only from behind someone: at the front, a retry of this call may already
// have been told that it holds the lock. If this fails, the key goes with its lease.
func (q Queues) leave(ctx context.Context, p *Place) {
	for began := time.Now(); time.Since(began) < LeaveFor; time.Sleep(retryInterval) {
		unlessFirst := func() *v1.Op { return choice(p.isFirst(), nil, Deletion(p.key())) }
		if !p.sound() {
			return
		}
		_, err := q.when(context.WithoutCancel(ctx), p, unlessFirst)
		// A client that still waits had better hear soon that this replica is of no use.
		if !passing(err) || ctx.Err() == nil && q.Backend.Ready() != nil {
			return
		}
	}
}
