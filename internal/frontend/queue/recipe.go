package queue

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// clientv3's mutex and election run on the client. They join a queue by one transaction, which takes
// up the lease's key if it exists. Like Lock, they wait out a loss, and need a new token for a stale key: see loss.go.

// PlaceOf returns the place that a transaction asks for if it is that of those recipes, or else nil:
// "if NAME/LEASE does not exist, put it on LEASE, or else get it". The mutex also reads the queue's front.
// The election does not, so it looks like a service that registers under its lease's ID.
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
	name, ok := bytes.CutSuffix(c.Key, Stem(nil, put.Lease))
	if !ok {
		return nil
	}
	p := &Place{Claim: Claim{Name: name, Lease: put.Lease}, mayBePlain: !readsFront(r.Success, name)}
	p.checksum = p.sum()
	return p
}

func readsFront(ops []*v1.Op, name []byte) bool {
	return proto.Equal(ops[len(ops)-1].GetRange(), Front(name))
}

// JoinByRecipe runs the transaction that asks for a place, and again if it found a new epoch.
// A stale key is created anew, and keeps its value and lease. If the transaction would have put just those,
// the response says that it has. Otherwise it has the reads, which show the new revision.
func (q Queues) JoinByRecipe(ctx context.Context, request *v1.Request, p *Place) (*v1.Response, error) {
	access.MayLast(ctx)
	// created is the response of the try that has put the key.
	var created *v1.Response
	for {
		response, err := q.tryRecipe(ctx, request, p)
		if response.GetTxn().GetSucceeded() {
			created = response
		}
		switch {
		case err == errPlaceLost || err == nil && p.settled != response.Header.Epoch:
		case err == nil && p.sound() && created == nil:
			return response, nil
		case err == nil && p.sound() && created.Header.Epoch == response.Header.Epoch:
			return created, nil
		case err == v1.Error_ERROR_LEASE_NOT_FOUND: // the key would have gone with it
			return nil, err
		case created != nil || err == nil: // any other error would deny the write
			return nil, errMayHaveJoined
		default:
			return nil, err
		}
	}
}

func (q Queues) tryRecipe(ctx context.Context, request *v1.Request, p *Place) (*v1.Response, error) {
	if err := q.awaitGrace(ctx, p); err != nil {
		return nil, err
	}
	response, err := q.do(ctx, request)
	if err != nil || response.GetTxn().GetSucceeded() {
		return response, err
	}
	for _, found := range response.GetTxn().Results[0].GetRange().GetKvs() {
		p.amend(func() { p.revision = found.CreateRevision })
		txn := request.GetTxn()
		put, reads := txn.Success[0].GetPut(), txn.Failure
		asPut := bytes.Equal(found.Value, put.Value) && found.Lease == put.Lease
		if asPut {
			reads = txn.Success[1:]
		}
		// A recipe decides on the client that it has won, so any of its keys may hold the lock.
		renewed, err := q.renewIfStale(ctx, p, reads, func(int64) (bool, error) { return true, nil })
		if answer := renewed.GetTxn(); answer != nil && !asPut {
			answer.Succeeded, answer.Results = false, answer.Results[1:]
		}
		if renewed != nil || err != nil {
			return renewed, err
		}
	}
	return response, nil
}
