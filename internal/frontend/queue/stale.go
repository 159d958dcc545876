package queue

import (
	"cmp"
	"context"
	"errors"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// A key is stale if it is from before an epoch that may have lost writes. Those writes may have passed the lock to
// any stale key, and on to clients that are forgotten. So no call wins by a stale key:
//
//   - A waiter's key goes to the back of its queue, with a new token.
//   - A caller that may hold the lock is refused first, so that it can stop. Its next call is a waiter's.
//   - A key that nobody asks about stays, since its client may be at work.
//
// The refusal is noted on the key, so every replica knows of it. If the note is lost, the caller is only refused again.

// ErrStale is that refusal.
var ErrStale = errors.New("an epoch may have lost writes since this key joined its queue, so another client may hold this lock: " +
	"stop using it, and ask again to join the back of its queue")

// isFirst reports whether a response is of the group's first epoch, before which nothing can have been lost.
func isFirst(at *v1.Header) bool { return timeline.IsFirst(at.Epoch, at.Index) }

// lastLoss returns the index at which the last such epoch opened, or zero.
func (q Queues) lastLoss(ctx context.Context, at *v1.Header) (int64, error) {
	if isFirst(at) {
		return 0, nil
	}
	response, err := q.epochs(ctx, nil)
	return int64(response.GetEpochs().LastLoss()), err
}

// requeue applies that rule to a stale place. It returns the response to the put that gave it a new revision.
func (q Queues) requeue(ctx context.Context, p *Place, loss int64) (*v1.Response, error) {
	if !p.isWaiter {
		own, err := q.read(ctx, func() *v1.RangeRequest { return withNote(p.key()) })
		if err != nil {
			return nil, err
		} else if own.GetQueuedAt() != leads.RefusalNote(loss) {
			return nil, q.refuse(ctx, p, loss)
		}
	}
	response, err := q.rewrite(ctx, p, leads.WaitingNote, true)
	if err == nil {
		p.created(response.Header)
	}
	return response, err
}

// refuse returns ErrStale even if its put fails. That may have left the note, and a retry would take the client for warned.
func (q Queues) refuse(ctx context.Context, p *Place, loss int64) error {
	_, _ = q.rewrite(ctx, p, leads.RefusalNote(loss), false)
	return ErrStale
}

// rewrite gives a place's key a note, and may create it anew. It keeps its value and lease.
func (q Queues) rewrite(ctx context.Context, p *Place, note int64, anew bool) (*v1.Response, error) {
	if !p.sound() {
		return nil, errDamaged
	}
	response, err := q.when(ctx, p, func() *v1.Op {
		return &v1.Op{Op: &v1.Op_Put{Put: &v1.PutRequest{Key: p.key(), IgnoreValue: true, IgnoreLease: true, Anew: anew, QueuedAt: note}}}
	})
	if !response.GetTxn().GetSucceeded() {
		return nil, cmp.Or(err, errPlaceLost)
	}
	return response, nil
}

// withNote reads a key with its note, and the TTL of its lease.
func withNote(key []byte) *v1.RangeRequest { return &v1.RangeRequest{Key: key, QueuedAt: true} }
