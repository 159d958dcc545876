package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// After its transaction, clientv3's election reads the last key that is older than its own, and has won once there is none.
// So does a mutex that has to wait. Only that read shows that an election's key is a place in a queue, so the group notes it
// on the key. After a loss it also shows that a key still waits.

// beforeAnyLoss is the note that says no more than that a key is a place. Any other below the key's own revision is that of
// the key which it first waited behind. The index of a loss says that the lock did not get past the key in the lost writes.
const beforeAnyLoss = 1

// ErrStaleToken is the error of such a read if its key is stale, and cannot keep its token, or may have been lost.
var ErrStaleToken = errors.New("an epoch may have lost writes since this key joined its queue: ask again, to get a new token")

// MayAwait reports whether a read has the form of that one.
func MayAwait(r *v1.RangeRequest) bool {
	if r.GetMaxCreateRevision() <= 0 {
		return false
	}
	name, ok := bytes.CutSuffix(r.Key, []byte{'/'})
	form := ahead(name, r.MaxCreateRevision+1)
	form.MayEndEarly = r.MayEndEarly
	return ok && proto.Equal(r, form)
}

// AwaitByRecipe runs such a read, and returns its response. If that makes a new holder, it waits out a loss first.
func (q Queues) AwaitByRecipe(ctx context.Context, r *v1.RangeRequest) (*v1.Response, error) {
	access.MayLast(ctx)
	p := &Place{Claim: Claim{Name: r.Key[:len(r.Key)-1]}, revision: r.MaxCreateRevision + 1}
	for p.checksum = p.sum(); ; {
		switch response, err := q.tryAwait(ctx, p); {
		case !p.sound():
			return nil, errDamaged
		case errors.Is(err, backend.ErrUnknown): // a note changes nothing that a client sees
			return nil, fmt.Errorf("%w: %s", backend.ErrRefused, err.Error())
		case err != nil || response != nil:
			return response, err
		}
	}
}

func (q Queues) tryAwait(ctx context.Context, p *Place) (*v1.Response, error) {
	response, err := q.txn(ctx, func() *v1.TxnRequest {
		own := notedFront(p.Name)
		own.MinCreateRevision, own.MaxCreateRevision = p.revision, p.revision
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: ahead(p.Name, p.revision)}}, {Op: &v1.Op_Range{Range: own}}}}
	})
	if err != nil {
		return nil, err
	}
	before, found := response.GetTxn().Results[0].GetRange(), response.GetTxn().Results[1].GetRange().GetKvs()
	response = &v1.Response{Header: response.Header, Result: &v1.Response_Range{Range: before}}
	waits := len(before.GetKvs()) > 0
	if len(found) == 0 || found[0].Lease == 0 || !bytes.Equal(found[0].Key, Stem(p.Name, found[0].Lease)) {
		// An election does not look for its own key.
		if p.Lease != 0 { // it has gone while this read waited
			return nil, v1.Error_ERROR_KEY_NOT_FOUND
		} else if len(found) > 0 {
			return response, nil
		}
		if lost, err := q.mayHaveLost(ctx, p, response.Header.Epoch, waits); err != nil || lost {
			return nil, cmp.Or(err, ErrStaleToken)
		}
		return response, nil
	}
	p.amend(func() { p.Lease = found[0].Lease })
	loss, err := q.lastLoss(ctx, response.Header.Epoch)
	noted, stale := found[0].QueuedAt, p.revision <= loss
	switch {
	case err != nil:
	case noted == 0 && stale:
		err = cmp.Or(q.note(ctx, p, beforeAnyLoss), ErrStaleToken)
	case noted <= beforeAnyLoss && waits && !stale:
		err = q.note(ctx, p, before.Kvs[0].CreateRevision)
	case noted == 0:
		err = q.note(ctx, p, beforeAnyLoss)
	case stale && waits && noted < loss:
		err = q.vouch(ctx, p, before.Kvs[0], noted, loss)
	}
	switch {
	case err == v1.Error_ERROR_DENIED: // so the key is not the caller's
	case err != nil:
		return nil, err
	case loss != 0 && !stale && !waits && p.settled != response.Header.Epoch:
		return nil, q.awaitGrace(ctx, p)
	case waits && !p.waited && before.Kvs[0].AsksForWay(p.revision) && before.Kvs[0].ModRevision == int64(response.Header.Index):
		// The client would watch from this very revision, find that deletion again, and be back at once.
		p.amend(func() { p.waited = true })
		ctx, cancel := context.WithTimeout(ctx, longestGracePause)
		defer cancel()
		_ = q.awaitDeletion(ctx, before.Kvs[0].Key, int64(response.Header.Index))
		return nil, nil
	}
	return response, nil
}

// mayHaveLost reports whether a loss may be why no key has a place's revision. A roll call can have lost only one in its gap.
// But the key may have gone to the back since, so it never wins in a queue that is in use.
func (q Queues) mayHaveLost(ctx context.Context, p *Place, epoch uint64, waits bool) (bool, error) {
	if epoch == 1 {
		return false, nil
	}
	revision := uint64(p.revision)
	response, err := q.epochs(ctx, nil)
	if err != nil || revision > response.GetEpochs().LastLoss() {
		return false, err
	}
	lost := slices.ContainsFunc(response.GetEpochs().Epochs, func(e *v1.Epoch) bool {
		return revision <= e.Index && (!e.RollCall || revision > e.PreviousIndex)
	})
	front, err := q.read(ctx, func() *v1.RangeRequest { return Front(p.Name) })
	if front == nil {
		return lost, err
	}
	inDecimal := fmt.Appendf(nil, "%s/%d", p.Name, front.Lease) // as Node's election has it
	inUse := bytes.HasPrefix(front.Key, Stem(p.Name, front.Lease)) || bytes.Equal(front.Key, inDecimal)
	return inUse && (lost || !waits), nil
}

// vouch notes that the second key of a queue has waited throughout a loss: a transaction would have renewed it.
// That proves nothing if a key between the two has left since. That one may have had the lock, and no higher token
// need be free below this key's. So if the first asks for way, this one goes to the back, and its client must ask for its new token.
func (q Queues) vouch(ctx context.Context, p *Place, before *v1.KeyValue, noted, loss int64) error {
	front, err := q.read(ctx, func() *v1.RangeRequest { return notedFront(p.Name) })
	if err != nil || !bytes.Equal(front.GetKey(), before.Key) || front.QueuedAt >= loss {
		return err
	}
	adjacent := before.CreateRevision == p.revision-1 || noted != beforeAnyLoss && noted <= before.CreateRevision
	if !adjacent {
		then, err := q.read(ctx, func() *v1.RangeRequest {
			last := ahead(p.Name, p.revision)
			last.Revision = loss
			return last
		})
		if adjacent = bytes.Equal(then.GetKey(), before.Key); err != nil && err != v1.Error_ERROR_COMPACTED {
			return err
		}
	}
	if adjacent {
		return q.note(ctx, p, loss)
	} else if before.AsksForWay(p.revision) && before.ModRevision > loss {
		r := renewal{Queues: q, p: p, loss: loss}
		if err := r.giveWay(ctx); err != nil && err != errPlaceLost {
			return err
		}
		return ErrStaleToken
	}
	return nil
}

func (q Queues) note(ctx context.Context, p *Place, index int64) error {
	_, err := q.do(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_Put{Put: &v1.PutRequest{Key: p.key(), IgnoreValue: true, IgnoreLease: true, QueuedAt: index}}}
	})
	return err
}
