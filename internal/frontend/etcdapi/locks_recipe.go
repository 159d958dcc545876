package etcdapi

import (
	"bytes"
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// clientv3's mutex and election run on the client. They join a queue by one transaction, which takes
// up the lease's key if it exists. Like Lock, they need a new token for a stale key: see renewIfStale.

// placeOf returns the place that a transaction asks for if it is that of those recipes, or else nil:
// "if NAME/LEASE does not exist, put it on LEASE, or else get it". The mutex also reads the queue's front.
func placeOf(r *v1.TxnRequest) *place {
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
	name, ok := bytes.CutSuffix(c.Key, stemOf(nil, put.Lease))
	if !ok {
		return nil
	}
	p := &place{name: name, lease: put.Lease}
	p.checksum = p.sum()
	return p
}

// joinByRecipe runs the transaction that asks for a place, and again if it found a stale key.
func (s *Service) joinByRecipe(ctx context.Context, request *v1.Request, p *place) (*v1.Response, error) {
	for wrote := false; ; {
		response, err := s.do(ctx, request)
		txn := response.GetTxn()
		if err == nil && !txn.GetSucceeded() && response.Header.Epoch > 1 {
			for _, found := range txn.Results[0].GetRange().GetKvs() {
				p.amend(func() { p.revision = found.CreateRevision })
				// A recipe decides on the client that it has won, so any of its keys may hold the lock.
				err = s.renewIfStale(ctx, p, func(int64) (bool, error) { return true, nil })
			}
		}
		switch {
		case err == errRejoin || err == errPlaceLost:
			wrote = wrote || err == errRejoin
		case err == nil && p.sound():
			return response, nil
		case err == rpctypes.ErrGRPCLeaseNotFound: // the key would have gone with it
			return nil, err
		case wrote || err == nil || err == rpctypes.ErrGRPCTimeout: // any other error would deny the write
			return nil, rpctypes.ErrGRPCTimeout
		case txn != nil && status.Code(err) == codes.Unavailable: // in a read's words, clientv3 would not retry
			return nil, errNotExecuted
		default:
			return nil, err
		}
	}
}
