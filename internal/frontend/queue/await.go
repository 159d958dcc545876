package queue

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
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
	p := &Place{Claim: Claim{Name: name}, claimant: v1.Claimant_CLAIMANT_WAITER, token: r.MaxCreateRevision + 1, asked: true, ifFound: []*v1.RangeRequest{r}}
	p.checksum = p.sum()
	response, err := q.await(ctx, r, p)
	switch {
	case !p.sound():
		return nil, errDamaged
	case err == errPlaceLost: // An election does not look for its own key.
		return nil, v1.Error_ERROR_KEY_NOT_FOUND
	}
	return response, err
}

func (q Queues) await(ctx context.Context, r *v1.RangeRequest, p *Place) (*v1.Response, error) {
	response, err := q.txn(ctx, func() *v1.TxnRequest {
		own := Front(p.Name)
		own.MinCreateRevision, own.MaxCreateRevision = p.token, p.token
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: r}}, {Op: &v1.Op_Range{Range: own}}}}
	})
	if err != nil {
		return nil, err
	}
	before, found := response.GetTxn().Results[0].GetRange(), response.GetTxn().Results[1].GetRange().GetKvs()
	switch {
	case len(found) > 0 && found[0].Lease != 0 && bytes.Equal(found[0].Key, Stem(p.Name, found[0].Lease)):
		p.amend(func() { p.Lease = found[0].Lease })
		response, err = q.pursue(ctx, p, func(step *v1.Response) bool { return step.GetAcquire().GetVerdict() != v1.Verdict_VERDICT_EARLY })
		if err != nil {
			return nil, err
		}
		before = response.GetAcquire().Reads[0]
	case len(found) == 0 || mayBePlace(p.Name, found[0]):
		if lost, err := q.mayHaveLost(ctx, r, p, response.Header, len(before.GetKvs()) > 0); err != nil || lost {
			return nil, cmp.Or(err, ErrStale)
		}
	}
	return &v1.Response{Header: response.Header, Result: &v1.Response_Range{Range: before}}, nil
}

// mayHaveLost reports whether a loss may be why no key has a place's revision. A roll call can have lost only one in its gap.
// But the key may have gone to the back since, so it never wins in a queue that is in use.
func (q Queues) mayHaveLost(ctx context.Context, r *v1.RangeRequest, p *Place, at *v1.Header, waits bool) (bool, error) {
	if timeline.IsFirst(at.Epoch, at.Index) {
		return false, nil
	}
	revision := uint64(p.token)
	response, err := q.do(ctx, func() *v1.Request { return &v1.Request{Op: &v1.Request_Epochs{Epochs: new(v1.EpochsRequest)}} })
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
