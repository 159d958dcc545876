//go:build heavy

package security

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// These tests send single entries that are as costly as possible. The client has
// all rights, since a limited one meets lower limits.

const largeValue = 1_400_000

type target struct {
	*group
	etcd    *clientv3.Client
	workers [3]int
	// These are in MiB.
	largestState, peak int
}

func startTarget(t *testing.T) *target {
	t.Parallel()
	g := &target{group: startGroup(t, 3, false)}
	g.etcd = must(clientv3.New(clientv3.Config{Endpoints: g.Endpoints(), Logger: zap.NewNop()}))
	t.Cleanup(func() {
		g.etcd.Close()
		t.Logf("the state reached %d MiB, and a worker %d MiB", g.largestState, g.peak)
	})
	for seat := range g.workers {
		_, g.workers[seat] = g.Replica(seat).Processes()
	}
	return g
}

// write repeats some operations until they are confirmed.
func (g *target) write(ops ...clientv3.Op) (revision int64) {
	eventually(g.t, func(ctx context.Context) error {
		response, err := g.etcd.Txn(ctx).Then(ops...).Commit()
		if err == nil {
			revision = response.Header.Revision
		}
		return err
	})
	return revision
}

func (g *target) putLarge(count int) (revision int64) {
	for i := range count {
		value := append(make([]byte, largeValue), fmt.Sprint(rand.Int())...)
		revision = g.write(clientv3.OpPut(fmt.Sprint("k/", i), string(value)))
	}
	return revision
}

// sendOnce sends a transaction without the client's retries.
func (g *target) sendOnce(txn *pb.TxnRequest) error {
	g.largestState = max(g.largestState, g.stateMiB())
	ctx, cancel := context.WithTimeout(g.t.Context(), patience/2)
	defer cancel()
	began := time.Now()
	_, err := pb.NewKVClient(g.etcd.ActiveConnection()).Txn(ctx, txn)
	g.t.Logf("after %v: %v", time.Since(began).Round(time.Millisecond), err)
	return err
}

// mustSurvive fails unless a write goes through, with every worker as it was and within its bound on memory.
func (g *target) mustSurvive() {
	g.t.Helper()
	eventually(g.t, func(ctx context.Context) error {
		_, err := g.etcd.Put(ctx, "honest", "")
		for seat, worker := range g.workers {
			if _, now := g.Replica(seat).Processes(); now != worker {
				g.t.Fatalf("the worker of %s was replaced", cluster.Name(seat))
			}
		}
		return err
	})
	g.largestState = max(g.largestState, g.stateMiB())
	for _, worker := range g.workers {
		peak, bound := memory(worker, "VmHWM"), g.largestState*3/2+512
		if g.peak = max(g.peak, peak); peak > bound {
			g.t.Fatalf("a worker held %d MiB, and may hold %d", peak, bound)
		}
	}
}

// mustRefuse sends a transaction with an added write, which must not take effect.
func (g *target) mustRefuse(txn *pb.TxnRequest) {
	g.t.Helper()
	txn.Success = append(txn.Success, putOp(&pb.PutRequest{Key: []byte("witness")}))
	// On a busy machine the replica may time the call out before the refusal is sealed.
	if err := g.sendOnce(txn); status.Code(err) != codes.ResourceExhausted && !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		g.t.Errorf("it was not refused: %v", err)
	}
	if g.mustSurvive(); must(g.etcd.Get(g.t.Context(), "witness")).Count > 0 {
		g.t.Error("it was applied")
	}
}

// watchDuring returns what a watch of k/ is sent first about a transaction that is within the limits.
func (g *target) watchDuring(txn *pb.TxnRequest, options ...clientv3.OpOption) clientv3.WatchResponse {
	ctx, cancel := context.WithTimeout(g.t.Context(), patience)
	defer cancel()
	watch := g.etcd.Watch(ctx, "k/", append(options, clientv3.WithPrefix(), clientv3.WithCreatedNotify())...)
	<-watch
	if err := g.sendOnce(txn); status.Code(err) == codes.ResourceExhausted {
		g.t.Fatal(err)
	}
	return <-watch
}

func deleteAll() *pb.TxnRequest {
	all := &pb.DeleteRangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}
	return times(1, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: all}})
}

func putOp(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func rangeOp(r *pb.RangeRequest) *pb.RequestOp {
	r.Key, r.RangeEnd = []byte("k/"), []byte("k0")
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

func txnOp(r *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r}}
}

func times(count int, op *pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{op}, count)}
}

func comparisons(c *pb.Compare) *pb.TxnRequest {
	return times(24, txnOp(times(24, txnOp(&pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{c}, 24)}))))
}

func TestComparisonsOverLongKeys(t *testing.T) {
	g := startTarget(t)
	for i := range 70 {
		var puts []clientv3.Op
		for j := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("k/", i, "/", j, strings.Repeat("-", 8000)), ""))
		}
		g.write(puts...)
	}
	g.mustRefuse(comparisons(&pb.Compare{Key: []byte("k/"), RangeEnd: []byte("k0"), Result: pb.Compare_GREATER}))
}

func TestCountsOfLargeOldValues(t *testing.T) {
	g := startTarget(t)
	revision := g.putLarge(100)
	for i := range 100 { // a key that has lived since is counted without its old value
		g.write(clientv3.OpDelete(fmt.Sprint("k/", i)))
	}
	g.mustRefuse(times(60, txnOp(times(64, rangeOp(&pb.RangeRequest{Revision: revision, CountOnly: true})))))
}

func TestSortsOfLargeValues(t *testing.T) {
	g := startTarget(t)
	g.putLarge(100)
	g.mustRefuse(times(110, rangeOp(&pb.RangeRequest{KeysOnly: true, SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_ASCEND})))
}

func TestRewritesAndDeletionOfLargeValues(t *testing.T) {
	g := startTarget(t)
	g.putLarge(185)
	rewrite := func(count int) *pb.TxnRequest {
		txn := new(pb.TxnRequest)
		for first := 0; first < count; first += 5 {
			five := new(pb.TxnRequest)
			for i := range 5 {
				five.Success = append(five.Success, putOp(&pb.PutRequest{Key: fmt.Append(nil, "k/", first+i), IgnoreValue: true}))
			}
			txn.Success = append(txn.Success, txnOp(five))
		}
		return txn
	}
	g.mustRefuse(rewrite(185))
	// These two are just within the limit, and too large to be sent to a watcher.
	for _, txn := range []*pb.TxnRequest{rewrite(95), deleteAll()} {
		if g.watchDuring(txn, clientv3.WithPrevKV()).CompactRevision == 0 {
			t.Error("the watch did not end")
		}
		g.mustSurvive()
	}
}

// putTiny writes a multiple of 125 keys with no value.
func (g *target) putTiny(count int64, lease clientv3.LeaseID) {
	var loaders sync.WaitGroup
	var next atomic.Int64
	for range 32 {
		loaders.Go(func() {
			for end := next.Add(125); end <= count; end = next.Add(125) {
				var puts []clientv3.Op
				for i := end - 125; i < end; i++ {
					puts = append(puts, clientv3.OpPut(fmt.Sprintf("k/%07x", i), "", clientv3.WithLease(lease)))
				}
				g.write(puts...)
			}
		})
	}
	loaders.Wait()
}

func TestWatchedDeletionOfManyKeys(t *testing.T) {
	const keys = 400_000
	g := startTarget(t)
	g.putTiny(keys, clientv3.NoLease)
	if response := g.watchDuring(deleteAll(), clientv3.WithPrevKV()); len(response.Events) != keys {
		t.Errorf("the watch got %d events: %v", len(response.Events), response.Err())
	}
	g.mustSurvive()
}

func TestKnownBugALargeTransactionHoldsUpOtherRequests(t *testing.T) {
	g := startTarget(t)
	g.putTiny(450_000, clientv3.NoLease)
	compares := slices.Repeat([]clientv3.Cmp{clientv3.Compare(clientv3.Version("k/"), ">", 0).WithPrefix()}, 128)
	for _, c := range []struct {
		name string
		op   clientv3.Op
	}{
		{"comparisons", clientv3.OpTxn(compares, []clientv3.Op{clientv3.OpPut("x", "")}, nil)},
		{"a deletion and a put", clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("k/", clientv3.WithPrefix()), clientv3.OpPut("x", "")}, nil)},
	} {
		t.Run(c.name, func(t *testing.T) {
			running, done := context.WithCancel(t.Context())
			go func() {
				defer done()
				g.etcd.Do(running, c.op)
			}()
			var wrong error
			for running.Err() == nil {
				began := time.Now()
				if g.write(clientv3.OpPut("honest", "")); time.Since(began) > 500*time.Millisecond {
					wrong = fmt.Errorf("a write of another key took %v", time.Since(began))
				}
			}
			knownbug.MayShow(t, wrong)
		})
	}
}

func TestEndOfALeaseWithMillionsOfKeys(t *testing.T) {
	const keys = 6_000_000
	g := startTarget(t)
	lease := must(g.etcd.Grant(t.Context(), 3600)).ID
	g.putTiny(keys, lease)
	g.mustSurvive()

	// One revocation ends the lease. The replicas' own votes that it has run out do the rest.
	began := time.Now()
	_, err := pb.NewLeaseClient(g.etcd.ActiveConnection()).LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: int64(lease)})
	t.Logf("after %v: %v", time.Since(began).Round(time.Millisecond), err)
	var longest time.Duration
	for left := int64(1); left > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 5*patience {
			t.Fatal("keys are left")
		}
		asked := time.Now()
		g.mustSurvive()
		longest = max(longest, time.Since(asked))
		if last, err := g.etcd.Get(t.Context(), fmt.Sprintf("k/%07x", keys-1)); err == nil {
			left = last.Count
		}
	}
	t.Logf("the keys were gone after %v; meanwhile the longest write took %v", time.Since(began).Round(time.Millisecond), longest.Round(time.Millisecond))
	if left := must(g.etcd.Get(t.Context(), "k/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count; left > 0 {
		t.Errorf("%d keys are left", left)
	}
}

// A chunk's bound is as long as the prefix that the keys on either side of it shared.
func TestBoundsOfDeletedKeys(t *testing.T) {
	g := startTarget(t)
	g.write(clientv3.OpPut("z", strings.Repeat("v", 5000)))
	const rounds = 190
	for i := range rounds {
		stem := fmt.Sprintf("%04d", i)
		long, from := stem+"a"+strings.Repeat("-", 8000-20*i), stem+"a"
		if i == 0 {
			from = long + "1"
		}
		g.write(clientv3.OpPut(long+"0", ""), clientv3.OpPut(long+"1", ""), clientv3.OpPut(stem+"b", ""))
		revision := g.write(clientv3.OpDelete(from, clientv3.WithRange(stem+"b")))
		g.etcd.Compact(t.Context(), revision)
	}
	if g.mustSurvive(); g.stateMiB() > 0 {
		t.Errorf("%d tiny keys take %d MiB", rounds, g.stateMiB())
	}
}
