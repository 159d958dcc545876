package queue

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// clientv3's mutex and election run on the client. They join a queue by one transaction, which takes
// up the lease's key if it exists. Like Lock, they wait out a loss, and need a new token for a stale key.

// PlaceOf returns the place that a transaction asks for if it is that of those recipes, or else nil:
// "if NAME/LEASE does not exist, put it on LEASE, or else get it". The mutex also reads the queue's front.
// The election does not, so it looks like a service that registers under its lease's ID, until its next step: see await.go.
func PlaceOf(r *v1.TxnRequest) *Place {
	fits := func(ops []*v1.Op) bool { return len(ops) == 1 || len(ops) == 2 && ops[1].GetRange() != nil }
	if len(r.Compare) != 1 || !fits(r.Success) || !fits(r.Failure) {
		return nil
	}
	c, put, get := r.Compare[0], r.Success[0].GetPut(), r.Failure[0].GetRange()
	ifAbsent := c.Target == v1.CompareTarget_COMPARE_TARGET_CREATE && c.Relation == v1.Relation_RELATION_EQUAL && c.Number == 0
	oneKey := bytes.Equal(c.Key, put.GetKey()) && bytes.Equal(c.Key, get.GetKey()) && len(c.RangeEnd)+len(get.GetRangeEnd()) == 0
	if !ifAbsent || !oneKey || put.GetLease() == 0 || put.IgnoreValue || put.IgnoreLease || get.GetRevision() != 0 {
		return nil
	}
	name, _ := cutName(c.Key)
	isDecimal := !bytes.Equal(c.Key, Stem(name, put.Lease))
	if isDecimal && !bytes.Equal(c.Key, decimalStem(name, put.Lease)) {
		return nil
	}
	p := &Place{Claim: Claim{Name: name, Lease: put.Lease, Value: put.Value}, claimant: v1.Claimant_CLAIMANT_ELECTION}
	if isDecimal {
		p.claimant = v1.Claimant_CLAIMANT_DECIMAL
	} else if readsFront(r.Success, name) {
		p.claimant = v1.Claimant_CLAIMANT_MUTEX
	}
	p.ifNew, p.ifFound = readsOf(r.Success[1:]), readsOf(r.Failure)
	p.checksum = p.sum()
	return p
}

func (p *Place) isRecipe() bool { return p.claimant >= v1.Claimant_CLAIMANT_MUTEX }

func readsOf(ops []*v1.Op) (reads []*v1.RangeRequest) {
	for _, op := range ops {
		reads = append(reads, op.GetRange())
	}
	return reads
}

func readsFront(ops []*v1.Op, name []byte) bool {
	return proto.Equal(ops[len(ops)-1].GetRange(), Front(name))
}

// JoinByRecipe answers the transaction that asks for a place. A stale key is created anew, and keeps its value and lease.
func (q Queues) JoinByRecipe(ctx context.Context, p *Place) (*v1.Response, error) {
	access.MayLast(ctx)
	p.amend(func() { p.line, p.call = newTake(ctx) })
	// moved is the response to the last step that sent the key to the back.
	var moved *v1.Response
	for {
		response, err := q.pursue(ctx, p, func(step *v1.Response) bool {
			if step.GetAcquire().GetMoved() {
				moved = step
			}
			return step.GetAcquire().GetVerdict() != v1.Verdict_VERDICT_EARLY
		})
		switch {
		case err == nil:
			return derived(ctx, func() *v1.Response { return p.asTxn(response, moved) }), nil
		case err == errPlaceLost:
			p.amend(func() { p.token = 0 })
			continue
		case err == v1.Error_ERROR_LEASE_NOT_FOUND || err == ErrStale: // the key has gone with its lease, or is as it was
			return nil, err
		case p.asked && p.token == 0:
			q.leave(ctx, p)
		}
		if p.wrote { // any other error would deny that
			return nil, errMayHaveJoined
		}
		return nil, err
	}
}

// asTxn is the response that a recipe expects. If a move has made the key just as the transaction
// would have, the transaction has succeeded. Otherwise the result of that put follows the reads.
func (p *Place) asTxn(last, moved *v1.Response) *v1.Response {
	place, index := last.GetAcquire(), int64(last.Header.Index)
	put := func(step *v1.Response) *v1.Result {
		return &v1.Result{Revision: int64(step.Header.Index), Result: &v1.Result_Put{Put: new(v1.PutResponse)}}
	}
	txn := &v1.TxnResponse{Succeeded: place.IsNew}
	for _, read := range place.Reads {
		txn.Results = append(txn.Results, &v1.Result{Revision: index, Result: &v1.Result_Range{Range: read}})
	}
	// A recipe takes its token from the header, so the reads must be of the put's own revision.
	asWanted := func(kv *v1.KeyValue) bool {
		return kv.CreateRevision == index && bytes.Equal(kv.Value, p.Value) && kv.Lease == p.Lease
	}
	switch {
	case place.IsNew:
		txn.Results = slices.Insert(txn.Results, 0, put(last))
	case moved == nil:
	case slices.ContainsFunc(place.Reads[0].GetKvs(), asWanted):
		txn.Succeeded, txn.Results[0] = true, put(moved)
	default:
		txn.Results = append(txn.Results, put(moved))
	}
	return &v1.Response{Header: last.Header, Result: &v1.Response_Txn{Txn: txn}}
}
