package queue

import (
	"bytes"
	"cmp"
	"context"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A key is stale if it is from before an epoch that may have lost writes. Those writes may have passed the lock to
// any stale key, and on to clients that are forgotten. So a call wins by a stale key only if no other can hold the lock,
// and then with the highest token that keeps its place. A key that cannot win goes to the back of its queue.

// A key at the head waits for so long for the next to make way, and looks at such intervals.
const contestFor, contestInterval = 2 * longestGracePause, 100 * time.Millisecond

// longestLapse is the longest TTL, in seconds, of a next key for whose end it also waits.
const longestLapse = 300

// lastLoss returns the index at which the last such epoch opened, or zero.
func (q Queues) lastLoss(ctx context.Context, epoch uint64) (int64, error) {
	if epoch == 1 {
		return 0, nil
	}
	response, err := q.epochs(ctx, nil)
	return int64(response.GetEpochs().LastLoss()), err
}

// A renewal is what one call does about its stale key.
type renewal struct {
	Queues
	p    *Place
	loss int64
	// put is the response to its last write, if any. moved says that this gave the key another revision.
	put   *v1.Response
	moved bool
}

// run leaves the key at the back, or else at the head with a token that may be used. If it can do neither
// without taking the lock from a holder that may be at work, it fails with ErrContested. The next call then goes to the back.
func (r *renewal) run(ctx context.Context, mayHaveWonSince bool) error {
	opened, err := r.frontAtLoss(ctx)
	if err != nil {
		return err
	}
	mayHold := !r.p.waited && (mayHaveWonSince || opened == nil || bytes.Equal(opened.Key, r.p.key()) || r.p.revision == r.loss)
	for next, since := int64(0), time.Now(); ; {
		stale, err := r.staleFront(ctx)
		switch {
		case err != nil:
			return err
		case !mayHold || stale[0].CreateRevision != r.p.revision:
			return r.move(ctx, func() *v1.Op { return r.anew(0) })
		case len(stale) == 1 && r.p.revision == r.loss:
			return nil
		case len(stale) == 1:
			// The epoch's own index is above every lost token, and below the keys that have come since.
			return r.move(ctx, func() *v1.Op { return choice(r.p.isLast(), r.anew(0), r.anew(r.loss)) })
		case stale[0].QueuedAt >= r.loss:
			return nil
		case stale[1].QueuedAt >= r.loss: // The next in line has waited throughout, so the lock never got as far as that.
			return r.keep(ctx, stale[1])
		}
		mayLapse, err := r.mayLapse(ctx, stale[1])
		switch {
		case err != nil:
			return err
		case r.put != nil || mayLapse && r.Warnings.has(r.p, r.loss):
		case r.Warnings.has(r.p, r.loss) && r.p.settled == 0: // a client that polls gives the others until the grace is over
			if err := r.awaitGrace(ctx, r.p); err != nil {
				return err
			}
			continue
		case r.Warnings.has(r.p, r.loss):
			return r.giveWay(ctx)
		default: // This wakes the waiters: see [v1.KeyValue.AsksForWay].
			if err := r.write(ctx, func() *v1.Op { return r.anew(r.p.revision) }); err != nil {
				return err
			}
		}
		if stale[1].CreateRevision != next {
			next, since = stale[1].CreateRevision, time.Now()
		} else if time.Since(since) >= contestFor && !mayLapse {
			return r.refuse()
		}
		if err := r.p.pause(ctx, contestInterval); err == ErrWaiting {
			return r.refuse()
		} else if err != nil {
			return err
		}
	}
}

// giveWay tells a client that polls at once, since the warning may not have reached it.
func (r *renewal) giveWay(ctx context.Context) error {
	err := r.move(ctx, func() *v1.Op { return r.anew(0) })
	if err == nil && r.p.polls() {
		return ErrWaiting
	}
	return err
}

func (r *renewal) refuse() error {
	r.Warnings.add(r.p, r.loss)
	if r.p.polls() {
		return ErrWaiting
	}
	return ErrContested
}

// frontAtLoss returns the first key that the epoch opened with, or nil if that revision is compacted.
func (r *renewal) frontAtLoss(ctx context.Context) (*v1.KeyValue, error) {
	front, err := r.read(ctx, func() *v1.RangeRequest {
		front := Front(r.p.Name)
		front.Revision = r.loss
		return front
	})
	if err == v1.Error_ERROR_COMPACTED {
		return nil, nil
	}
	return front, err
}

// mayLapse reports whether a key's lease may still run out without having been renewed since the loss.
// Its client may be dead, or not have found the group again.
func (r *renewal) mayLapse(ctx context.Context, kv *v1.KeyValue) (bool, error) {
	if kv.LeaseTtl <= 0 || kv.LeaseTtl > longestLapse {
		return false, nil
	}
	response, err := r.epochs(ctx, nil)
	return response.GetEpochs().GraceLeft(time.Duration(kv.LeaseTtl)*time.Second+longestGracePause) > 0, err
}

// keep gives a key that holds the lock the highest token below the next key's, and notes that it need not ask again.
func (r *renewal) keep(ctx context.Context, next *v1.KeyValue) error {
	r.Warnings.drop(r.p, r.loss)
	if highest := next.CreateRevision - 1; highest > r.p.revision {
		return r.move(ctx, func() *v1.Op {
			op := r.anew(highest)
			op.GetPut().QueuedAt = r.loss
			return op
		})
	}
	return r.note(ctx, r.p, r.loss)
}

// staleFront returns the first one or two stale keys. One of the epoch's own index counts, since a repair can give that to several.
func (r *renewal) staleFront(ctx context.Context) ([]*v1.KeyValue, error) {
	response, err := r.whileThere(ctx, func() *v1.Op {
		front := Front(r.p.Name)
		front.Limit, front.MaxCreateRevision, front.QueuedAt = 2, r.loss, true
		return &v1.Op{Op: &v1.Op_Range{Range: front}}
	})
	if err != nil {
		return nil, err
	}
	if stale := response.GetTxn().Results[0].GetRange().GetKvs(); len(stale) > 0 {
		return stale, nil
	}
	return nil, errDamaged
}

// anew creates the key again at a revision, or with zero at the back.
func (r *renewal) anew(revision int64) *v1.Op {
	put := &v1.PutRequest{Key: r.p.key(), IgnoreValue: true, IgnoreLease: true, Anew: true, CreateRevision: revision, QueuedAt: beforeAnyLoss}
	return &v1.Op{Op: &v1.Op_Put{Put: put}}
}

func (r *renewal) move(ctx context.Context, op func() *v1.Op) error {
	r.moved = true
	return r.write(ctx, op)
}

func (r *renewal) write(ctx context.Context, op func() *v1.Op) error {
	response, err := r.whileThere(ctx, op)
	r.put = cmp.Or(response, r.put)
	return err
}

func (r *renewal) whileThere(ctx context.Context, op func() *v1.Op) (*v1.Response, error) {
	if !r.p.sound() {
		return nil, errDamaged
	}
	response, err := r.when(ctx, r.p, op)
	if !response.GetTxn().GetSucceeded() {
		return nil, cmp.Or(err, errPlaceLost)
	}
	return response, nil
}
