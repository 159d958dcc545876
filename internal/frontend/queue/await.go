package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// After its transaction, clientv3's election reads the last key that is older than its own, and has won once there is none.
// So does a mutex that has to wait. Only that read shows that an election's key is a place in a queue, so the group notes it
// on the key. Its answer cannot give a new token, so it refuses a stale key. The next transaction sends that to the back.

// MayAwait reports whether a read has the form of that one.
func MayAwait(r *v1.RangeRequest) bool {
	if r.GetMaxCreateRevision() <= 0 {
		return false
	}
	name, ok := nameIn(r)
	return ok && hasForm(r, ahead(name, r.MaxCreateRevision+1))
}

// AwaitByRecipe runs such a read, and returns its response. If that makes a new holder, it waits out a loss first.
func (q Queues) AwaitByRecipe(ctx context.Context, r *v1.RangeRequest) (*v1.Response, error) {
	access.MayLast(ctx)
	name, _ := nameIn(r)
	p := &Place{Claim: Claim{Name: name}, revision: r.MaxCreateRevision + 1}
	for p.checksum = p.sum(); ; {
		switch response, err := q.tryAwait(ctx, r, p); {
		case !p.sound():
			return nil, errDamaged
		case errors.Is(err, backend.ErrUnknown): // a note changes nothing that a client sees
			return nil, backend.Refuse(backend.ErrTimedOut, errors.New(err.Error()))
		case err != nil || response != nil:
			return response, err
		}
	}
}

func (q Queues) tryAwait(ctx context.Context, r *v1.RangeRequest, p *Place) (*v1.Response, error) {
	response, err := q.txn(ctx, func() *v1.TxnRequest {
		own := Front(p.Name)
		own.MinCreateRevision, own.MaxCreateRevision, own.QueuedAt = p.revision, p.revision, true
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: r}}, {Op: &v1.Op_Range{Range: own}}}}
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
		} else if len(found) > 0 && !mayBePlace(p.Name, found[0]) {
			return response, nil
		}
		if lost, err := q.mayHaveLost(ctx, r, p, response.Header, waits); err != nil || lost {
			return nil, cmp.Or(err, ErrStale)
		}
		return response, nil
	}
	p.amend(func() { p.Lease = found[0].Lease })
	loss, err := q.lastLoss(ctx, response.Header)
	switch {
	case err != nil:
		return nil, err
	case p.revision <= loss:
		return nil, q.refuse(ctx, p, loss)
	case found[0].QueuedAt == 0:
		_, err = q.rewrite(ctx, p, leads.PlaceNote, false)
	}
	switch {
	case err == v1.Error_ERROR_DENIED: // so the key is not the caller's
	case err == errPlaceLost: // which the next try finds
		return nil, nil
	case err != nil:
		return nil, err
	case loss != 0 && !waits && p.settled != response.Header.Epoch:
		return nil, q.awaitGrace(ctx, p)
	}
	return response, nil
}

// mayHaveLost reports whether a loss may be why no key has a place's revision. A roll call can have lost only one in its gap.
// But the key may have gone to the back since, so it never wins in a queue that is in use.
func (q Queues) mayHaveLost(ctx context.Context, r *v1.RangeRequest, p *Place, at *v1.Header, waits bool) (bool, error) {
	if isFirst(at) {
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
	front, err := q.read(ctx, func() *v1.RangeRequest {
		front := Front(p.Name)
		front.Key = r.Key
		return front
	})
	if front == nil {
		return lost, err
	}
	return mayBePlace(p.Name, front) && (lost || !waits), nil
}

// mayBePlace reports whether a key is named after its lease.
func mayBePlace(name []byte, kv *v1.KeyValue) bool {
	return bytes.HasPrefix(kv.Key, Stem(name, kv.Lease)) || bytes.Equal(kv.Key, decimalStem(name, kv.Lease))
}
