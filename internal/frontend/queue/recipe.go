package queue

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// clientv3's mutex and election run on the client. They join a queue by one transaction, which takes
// up the lease's key if it exists. Like Lock, they wait out a loss, and need a new token for a stale key: see stale.go.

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
	if !ifAbsent || !oneKey || put.GetLease() == 0 || get.GetRevision() != 0 {
		return nil
	}
	name, _ := cutName(c.Key)
	isDecimal := !bytes.Equal(c.Key, Stem(name, put.Lease))
	if isDecimal && !bytes.Equal(c.Key, decimalStem(name, put.Lease)) {
		return nil
	}
	p := &Place{Claim: Claim{Name: name, Lease: put.Lease}, isDecimal: isDecimal, mayBePlain: isDecimal || !readsFront(r.Success, name)}
	p.checksum = p.sum()
	return p
}

func readsFront(ops []*v1.Op, name []byte) bool {
	return proto.Equal(ops[len(ops)-1].GetRange(), Front(name))
}

// JoinByRecipe runs the transaction that asks for a place, and again if it found a new epoch.
// A stale key is created anew, and keeps its value and lease. The response then has that put too.
func (q Queues) JoinByRecipe(ctx context.Context, request *v1.Request, p *Place) (*v1.Response, error) {
	access.MayLast(ctx)
	// put is the response to the last write.
	var put *v1.Response
	for {
		response, wrote, err := q.tryRecipe(ctx, request, p)
		switch put = cmp.Or(wrote, put); {
		case err == errPlaceLost || err == errRejoin:
		case err == nil && p.sound():
			return derived(ctx, func() *v1.Response { return withPut(response, request.GetTxn(), put) }), nil
		case err == v1.Error_ERROR_LEASE_NOT_FOUND || err == ErrStale: // the key has gone with its lease, or is as it was
			return nil, err
		case put != nil || err == nil: // any other error would deny the write
			return nil, errMayHaveJoined
		default:
			return nil, err
		}
	}
}

func (q Queues) tryRecipe(ctx context.Context, request *v1.Request, p *Place) (response, put *v1.Response, err error) {
	if _, err := q.ownKeyOrGrace(ctx, p); err != nil {
		return nil, nil, err
	}
	if response, err = q.do(ctx, func() *v1.Request { return p.joiningBy(request) }); err != nil {
		return nil, nil, err
	} else if response.GetTxn().GetSucceeded() {
		return response, response, nil
	}
	found := response.GetTxn().Results[0].GetRange().GetKvs()
	loss, err := q.lastLoss(ctx, response.Header)
	switch {
	case err != nil:
		return nil, nil, err
	case len(found) > 0 && found[0].CreateRevision <= loss:
		p.amend(func() { p.revision = found[0].CreateRevision })
	case p.settled != response.Header.Epoch:
		return nil, nil, cmp.Or(q.awaitGrace(ctx, p), errRejoin)
	case loss == 0:
		return response, nil, nil
	default:
		own, err := q.read(ctx, func() *v1.RangeRequest { return withNote(p.key()) })
		if own.GetQueuedAt() != leads.WaitingNote || own.CreateRevision <= loss {
			return response, nil, err
		}
		p.amend(func() { p.revision = own.CreateRevision })
		return nil, nil, cmp.Or(q.noteSettled(ctx, p), errRejoin)
	}
	if p.mayBePlain {
		// A key without a note is left alone. If it is an election's after all, its read is refused.
		if own, err := q.read(ctx, func() *v1.RangeRequest { return withNote(p.key()) }); own.GetQueuedAt() == 0 {
			p.amend(func() { p.settled, p.loss = response.Header.Epoch, loss })
			return response, nil, err
		}
	}
	put, err = q.requeue(ctx, p, loss)
	return nil, put, cmp.Or(err, errRejoin)
}

// joiningBy returns a recipe's transaction, bound to an epoch. Its put notes that its key is a place if that is known.
func (p *Place) joiningBy(recipe *v1.Request) *v1.Request {
	request := proto.CloneOf(recipe)
	if request.GetTxn().Compare[0].Epoch = p.joinsIn(); !p.mayBePlain {
		request.GetTxn().Success[0].GetPut().QueuedAt = leads.PlaceNote
	}
	return request
}

// withPut makes a response that has only reads tell of an earlier put. If that made the key just as
// the transaction would have, the transaction has succeeded. Otherwise the put's result follows the reads.
func withPut(response *v1.Response, asked *v1.TxnRequest, put *v1.Response) *v1.Response {
	txn := response.GetTxn()
	if put == nil || txn.Succeeded {
		return response
	}
	wanted, result := asked.Success[0].GetPut(), &v1.Result{Revision: int64(put.Header.Index), Result: &v1.Result_Put{Put: new(v1.PutResponse)}}
	asWanted := func(kv *v1.KeyValue) bool {
		return kv.CreateRevision == result.Revision && bytes.Equal(kv.Value, wanted.Value) && kv.Lease == wanted.Lease
	}
	txn = &v1.TxnResponse{Results: slices.Clone(txn.Results)}
	// A recipe takes its token from the header, so the reads must be of the put's own revision.
	if response.Header.Index == put.Header.Index && slices.ContainsFunc(txn.Results[0].GetRange().GetKvs(), asWanted) {
		txn.Succeeded, txn.Results[0] = true, result
	} else {
		txn.Results = append(txn.Results, result)
	}
	return &v1.Response{Header: response.Header, Result: &v1.Response_Txn{Txn: txn}}
}
