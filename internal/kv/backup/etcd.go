package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// quotaOverhead is what the quota charges for a key or a lease, besides its bytes.
const quotaOverhead = 32

// Etcd is a running etcd, and how long it may take over one request.
type Etcd struct {
	*clientv3.Client
	Timeout time.Duration
}

// Count returns the number of keys, with the revision and term at which there were so many.
func (e Etcd) Count(ctx context.Context) (*pb.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	response, err := e.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithCountOnly())
	if err != nil {
		return nil, err
	}
	return &pb.Summary{Epoch: response.Header.RaftTerm, Index: uint64(response.Header.Revision), Keys: response.Count, Taken: time.Now().Unix()}, nil
}

// Take reads the keys as they were when they were counted, and then the leases.
// It fills in the rest of the summary.
func (e Etcd) Take(ctx context.Context, summary *pb.Summary) Pages {
	return func(yield func(*pb.Page, error) bool) {
		leases := map[int64]bool{}
		for from, limit, more := "\x00", int64(16), true; more; {
			ctx, cancel := context.WithTimeout(ctx, e.Timeout)
			response, err := e.Get(ctx, from, clientv3.WithFromKey(), clientv3.WithRev(int64(summary.Index)), clientv3.WithLimit(limit))
			if cancel(); err != nil {
				yield(nil, err)
				return
			}
			var kvs []*pb.KeyValue
			size := 1
			for _, kv := range response.Kvs {
				kvs = append(kvs, &pb.KeyValue{
					Key: kv.Key, Value: kv.Value, Lease: kv.Lease,
					CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version,
				})
				leases[kv.Lease], from = true, string(kv.Key)+"\x00"
				size += quotaOverhead + len(kv.Key) + len(kv.Value)
			}
			for len(kvs) > 0 {
				if !yield(&pb.Page{Kvs: cut(&kvs, stepBytes)}, nil) {
					return
				}
			}
			// etcd counts all the keys that are left for each request, so these are large.
			summary.DataBytes += int64(size - 1)
			limit, more = max(min(2*limit, limit*(16<<20)/int64(size)), 1), response.More
		}
		saved, err := e.leases(ctx, leases)
		summary.Leases = int64(len(saved))
		summary.DataBytes += quotaOverhead * summary.Leases
		yield(&pb.Page{Leases: saved, Summary: summary}, err)
	}
}

// leases returns those that keys name, and those that etcd has now: it keeps no
// history of leases. One that has ended meanwhile has no TTL, and ends again after the restore.
func (e Etcd) leases(ctx context.Context, ids map[int64]bool) (saved []*pb.SavedLease, err error) {
	listing, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	live, err := e.Leases(listing)
	if err != nil {
		return nil, err
	}
	for _, lease := range live.Leases {
		ids[int64(lease.ID)] = true
	}
	delete(ids, 0)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(32)
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		lease := &pb.SavedLease{Id: id}
		saved = append(saved, lease)
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, e.Timeout)
			defer cancel()
			response, err := e.TimeToLive(ctx, clientv3.LeaseID(id))
			if err == nil {
				lease.Ttl = response.GrantedTTL
			}
			return err
		})
	}
	return saved, asking.Wait()
}
