package queue

import (
	"bytes"
	"context"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// clientv3's mutex and election run on the client. They join a queue by one transaction, which takes
// up the lease's key if it exists. Like Lock, they wait out a loss, and need a new token for a stale key: see loss.go.

// PlaceOf returns the place that a transaction asks for if it is that of those recipes, or else nil:
// "if NAME/LEASE does not exist, put it on LEASE, or else get it". The mutex also reads the queue's front.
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
	p := &Place{Claim: Claim{Name: name, Lease: put.Lease}, byRecipe: true}
	p.checksum = p.sum()
	return p
}

// JoinByRecipe runs the transaction that asks for a place, and again if it found a stale key or a new epoch.
func (q Queues) JoinByRecipe(ctx context.Context, request *v1.Request, p *Place) (*v1.Response, error) {
	access.MayLast(ctx)
	for wrote := false; ; {
		var response *v1.Response
		err := q.awaitGrace(ctx, p)
		if err == nil {
			response, err = q.do(ctx, request)
		}
		txn := response.GetTxn()
		if err == nil && !txn.GetSucceeded() && response.Header.Epoch > 1 {
			for _, found := range txn.Results[0].GetRange().GetKvs() {
				p.amend(func() { p.revision = found.CreateRevision })
				// A recipe decides on the client that it has won, so any of its keys may hold the lock.
				err = q.renewIfStale(ctx, p, func(int64) (bool, error) { return true, nil })
			}
		}
		switch {
		case err == errRejoin || err == errPlaceLost:
			wrote = wrote || err == errRejoin
		case err == nil && p.settled != response.Header.Epoch:
			wrote = wrote || txn.GetSucceeded()
		case err == nil && p.sound():
			return response, nil
		case err == v1.Error_ERROR_LEASE_NOT_FOUND: // the key would have gone with it
			return nil, err
		case wrote || err == nil: // any other error would deny the write
			return nil, errMayHaveJoined
		default:
			return nil, err
		}
	}
}
