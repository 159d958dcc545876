package etcdapi

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestOnlyItsOwnWatchersWaitForTheEventsOfALargeLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 10_000
		group := backendtest.New(kv.Limits{ResponseBytes: 10_000})
		defer group.Close()
		broker := watch.NewBroker(group)
		defer broker.Close()
		s, ctx := New(group, broker), t.Context()
		must(s.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 5}))
		for i := range keys {
			must(s.Put(ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "a%d", i), Lease: 1}))
		}
		heard := func(from, to string, revision int64) (count *atomic.Int64) {
			count = new(atomic.Int64)
			go broker.Visit(ctx, watch.Spec{Key: []byte(from), RangeEnd: []byte(to)}, func(r *watch.Response) (bool, error) {
				for _, event := range r.Events {
					if count.Add(1); event.Kv.ModRevision != revision {
						t.Errorf("%s changed at revision %d, and not %d", event.Kv.Key, event.Kv.ModRevision, revision)
						return false, nil
					}
				}
				return true, nil
			})
			return count
		}
		own, other := heard("a", "b", keys+2), heard("b", "", keys+3)
		left := int64(keys)
		for ; left == keys; time.Sleep(10 * time.Millisecond) {
			left = must(s.Range(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), CountOnly: true})).Count
		}
		must(s.Put(ctx, &pb.PutRequest{Key: []byte("b")}))
		if time.Sleep(200 * time.Millisecond); left != 0 || own.Load() != 0 || other.Load() != 1 {
			t.Errorf("%d keys are left, and the watchers have %d and %d events", left, own.Load(), other.Load())
		}
		if time.Sleep(time.Minute); own.Load() != keys {
			t.Errorf("its watcher has %d events", own.Load())
		}
	})
}
