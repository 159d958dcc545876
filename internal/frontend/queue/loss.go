package queue

import (
	"cmp"
	"context"
	"slices"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// An epoch that lost writes may have forgotten a lock's holder, and may have brought back the key of an earlier one.

// The pauses in a wait for the grace double, from about how often the group brings its time since a
// loss up to date. They are never so long that a caller stays with a replica that has stopped serving.
const firstGracePause, longestGracePause = 500 * time.Millisecond, 3 * time.Second

func (q Queues) epochs(ctx context.Context) (*v1.Response, error) {
	return q.do(ctx, &v1.Request{Op: &v1.Request_Epochs{Epochs: &v1.EpochsRequest{}}})
}

// awaitGrace waits until no forgotten holder can be at work whose TTL was at most the caller's, and
// notes in which epoch that is so. Meanwhile it renews the caller's lease, which the wait could otherwise use up.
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

// graceLeft is one step of awaitGrace.
func (q Queues) graceLeft(ctx context.Context, p *Place) (left, ttl time.Duration, err error) {
	epochs, err := q.epochs(ctx)
	if err != nil {
		return 0, 0, err
	}
	// A recipe's call is a plain transaction, which a blackout must not hold up for the minute of its usual TTL.
	records := epochs.GetEpochs().GetEpochs()
	if epochs.GetEpochs().LastLoss() != 0 && !(p.byRecipe && records[len(records)-1].RollCall) {
		lease, err := q.timeToLive(ctx, p)
		if err != nil {
			return 0, 0, err
		}
		ttl = time.Duration(lease.GetLeaseTimeToLive().GetGrantedTtl()) * time.Second
	}
	if left = epochs.GetEpochs().GraceLeft(ttl); left == 0 {
		p.amend(func() { p.settled = epochs.Header.Epoch })
		return 0, ttl, nil
	}
	if _, err = q.do(ctx, &v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: p.Lease}}}); err != nil {
		return 0, 0, err
	}
	return left, ttl, nil
}

// renewIfStale creates a key anew if it is from before an epoch that may have lost writes, and then returns errRejoin.
// The lost writes may have given the lock to others, whose tokens are above the key's revision.
//
// That puts the key at the back of its queue. So if its lease may hold the lock, a key at the head
// stays as it is while others wait, or the lock would pass to them while its holder is at work.
func (q Queues) renewIfStale(ctx context.Context, p *Place, mayHold func(loss int64) (bool, error)) error {
	response, err := q.epochs(ctx)
	loss := int64(response.GetEpochs().LastLoss())
	if err != nil || loss < p.revision {
		return err
	}
	holds, err := mayHold(loss)
	if err != nil {
		return err
	}
	renew := &v1.Op{Op: &v1.Op_Put{Put: &v1.PutRequest{Key: p.key(), Lease: p.Lease, IgnoreValue: true, Anew: true}}}
	if holds {
		renew = choice(p.isLast(), renew, choice(p.isFirst(), nil, renew))
	}
	if !p.sound() {
		return nil
	}
	if response, err = q.when(ctx, p, renew); !response.GetTxn().GetSucceeded() {
		return cmp.Or(err, errPlaceLost)
	}
	if !putsKey(response.GetTxn()) {
		return nil
	}
	return errRejoin
}

// putsKey reports whether the branches that a transaction took have a put.
func putsKey(txn *v1.TxnResponse) bool {
	return slices.ContainsFunc(txn.GetResults(), func(r *v1.Result) bool { return r.GetPut() != nil || putsKey(r.GetTxn()) })
}

// mayHaveLed reports whether a place may have been at the head of its queue at a revision.
func (q Queues) mayHaveLed(ctx context.Context, p *Place, revision int64) (bool, error) {
	front := Front(p.Name)
	front.Revision = revision
	response, err := q.do(ctx, &v1.Request{Op: &v1.Request_Range{Range: front}})
	if err == v1.Error_ERROR_COMPACTED {
		return true, nil
	}
	leader := response.GetRange().GetKvs()
	return len(leader) > 0 && leader[0].CreateRevision == p.revision, err
}
