package queue

import (
	"cmp"
	"context"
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

// graceLeft is one step of awaitGrace.
func (q Queues) graceLeft(ctx context.Context, p *Place) (left, ttl time.Duration, err error) {
	epochs, err := q.epochs(ctx)
	if err != nil {
		return 0, 0, err
	}
	records := epochs.GetEpochs().GetEpochs()
	if epochs.GetEpochs().LastLoss() != 0 && !(p.mayBePlain && records[len(records)-1].RollCall) {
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
	if p.ownLease {
		_, err = q.do(ctx, &v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: p.Lease}}})
	}
	return left, ttl, err
}

// lastResetWithLoss is [v1.EpochsResponse.LastLoss] without the roll calls, which lose nothing unless a majority of disks is old.
func lastResetWithLoss(epochs *v1.EpochsResponse) (index int64) {
	for i, e := range epochs.GetEpochs() {
		if !e.RollCall && (&v1.EpochsResponse{Epochs: epochs.Epochs[:i+1]}).LastLoss() == e.Index {
			index = int64(e.Index)
		}
	}
	return index
}

// renewIfStale creates a key anew, and then runs some reads, if it is from before an epoch that may have lost writes. It returns
// that response, or nil. The lost writes may have given the lock to others, whose tokens are above the key's revision.
//
// That puts the key at the back of its queue. So if its lease may hold the lock, a key at the head stays as it is while
// others are behind it, or the lock would pass to them while its holder is at work. But one of them may be the holder
// instead, so the call fails with ErrContested, and its next call goes to the back. After a mere roll call
// it does not fail: every blackout would then cost holders their locks.
func (q Queues) renewIfStale(ctx context.Context, p *Place, reads []*v1.Op, mayHold func(loss int64) (bool, error)) (*v1.Response, error) {
	response, err := q.epochs(ctx)
	loss, reset := int64(response.GetEpochs().LastLoss()), lastResetWithLoss(response.GetEpochs())
	if p.mayBePlain {
		loss = reset
	}
	if err != nil || loss < p.revision {
		return nil, err
	}
	holds, err := mayHold(loss)
	if err != nil {
		return nil, err
	}
	anew := &v1.Op{Op: &v1.Op_Put{Put: &v1.PutRequest{Key: p.key(), IgnoreValue: true, IgnoreLease: true, Anew: true}}}
	renew, contested := &v1.Op{Op: &v1.Op_Txn{Txn: &v1.TxnRequest{Success: append([]*v1.Op{anew}, reads...)}}}, reset >= p.revision
	// A client that polls is told by its answer that it is not first any more.
	if told := contested && (!p.Until.IsZero() || q.Warnings.has(p)); holds && !told {
		renew = choice(p.isLast(), renew, choice(p.isFirst(), nil, renew))
	}
	if !p.sound() {
		return nil, errDamaged
	}
	if response, err = q.when(ctx, p, renew); !response.GetTxn().GetSucceeded() {
		return nil, cmp.Or(err, errPlaceLost)
	}
	if txn := branchWithPut(response.GetTxn()); txn != nil {
		response.Result = &v1.Response_Txn{Txn: txn}
		return response, nil
	} else if contested {
		q.Warnings.add(p)
		err = ErrContested
	}
	return nil, err
}

// branchWithPut follows the choices that a transaction made to the branch that begins with a put, or returns nil.
func branchWithPut(txn *v1.TxnResponse) *v1.TxnResponse {
	for ; len(txn.GetResults()) > 0; txn = txn.Results[0].GetTxn() {
		if txn.Results[0].GetPut() != nil {
			return txn
		}
	}
	return nil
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
