package etcdapi

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
)

// The election of Node's etcd3 is clientv3's, but it writes its lease in decimal, and its reads begin at NAME/\0.

func nodesRecipe(lease int64) *pb.TxnRequest {
	txn, key := recipe(lease, false), fmt.Appendf(nil, "x/%d", lease)
	txn.Compare[0].Key, txn.Success[0].GetRequestPut().Key, txn.Failure[0].GetRequestRange().Key = key, key, key
	return txn
}

func nodesRead(order pb.RangeRequest_SortOrder, below int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("x/\x00"), RangeEnd: []byte("x0"), SortTarget: pb.RangeRequest_CREATE, SortOrder: order, Limit: 1, MaxCreateRevision: below}
}

func TestACandidateOfNodeDoesNotWinByAStaleKey(t *testing.T) {
	for loss, lose := range losses {
		play(t, func(s *scene) {
			s.put("x/", "which is outside its range")
			read := nodesRead(pb.RangeRequest_DESCEND, must(s.Txn(s.Context(), nodesRecipe(s.briefLease()))).Header.Revision-1)
			if older := must(s.Range(s.Context(), read)).Kvs; len(older) > 0 {
				s.Error("it waits for", older)
			}
			lose(s.group)
			if _, err := s.Range(s.Context(), read); err != errStale {
				s.Errorf("after %s its read got %v", loss, err)
			}
		})
	}
}

func TestACandidateOfNodeWaitsOutTheGrace(t *testing.T) {
	for loss, lose := range losses {
		play(t, func(s *scene) {
			lose(s.group)
			due, txn := time.Now().Add(briefTTL), nodesRecipe(s.briefLease())
			candidate := s.call(0, func(ctx context.Context, _ *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
				joined, err := s.Txn(ctx, txn)
				if err == nil {
					_, err = s.Range(ctx, nodesRead(pb.RangeRequest_DESCEND, joined.Header.Revision-1))
				}
				return new(queuepb.CampaignResponse), err
			})
			if time.Sleep(time.Until(due) - time.Second); s.holder(0) != nil {
				s.Errorf("after %s an observer sees %v", loss, s.holder(0))
			}
			s.holdsAfter(candidate, due)
		})
	}
}

func TestNoLossHoldsUpARegistrationInDecimal(t *testing.T) {
	for loss, lose := range losses {
		play(t, func(s *scene) {
			txn := nodesRecipe(s.briefLease())
			must(s.Txn(s.Context(), txn))
			lose(s.group)
			if began := time.Now(); must(s.Txn(s.Context(), txn)).Succeeded || time.Since(began) > 0 {
				s.Errorf("after %s it was changed, or took %v", loss, time.Since(began))
			}
		})
	}
}

func TestAnObserverOfNodeNamesNoCandidateDuringTheGrace(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		s.enter(lease)
		s.group.RollCall(0)
		due := time.Now().Add(briefTTL)
		s.refuses(s.enter, lease)
		s.enter(lease)
		if named := must(s.Range(s.Context(), nodesRead(pb.RangeRequest_ASCEND, 0))).Kvs; time.Now().Before(due) || named[0].Lease != lease {
			s.Errorf("%v after the grace, it names %v", time.Since(due), named)
		}
	})
}
