package security

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// startSmallGroup starts three replicas with a quota and a history of so many MiB.
func startSmallGroup(t *testing.T, quota, history int64) *group {
	g := startGroup(t, 3, true)
	smaller := strings.NewReplacer(`"8GiB"`, fmt.Sprintf(`"%dMiB"`, quota), `"256MiB"`, fmt.Sprintf(`"%dMiB"`, history))
	for seat := range 3 {
		restart, path := g.Kill(seat), filepath.Join(g.Dir(), cluster.Name(seat)+".toml")
		os.WriteFile(path, []byte(smaller.Replace(string(must(os.ReadFile(path))))+"\n"), 0o600)
		restart()
	}
	g.awaitServing()
	admin := g.identity("client")
	eventually(t, func(ctx context.Context) error {
		status, err := admin.own.Ask(ctx, &v1.Request{Op: &v1.Request_Status{Status: &v1.StatusRequest{}}})
		if status.GetStatus().GetQuotaBytes() != quota<<20 {
			return errors.Join(err, errors.New("the group has not adopted the quota"))
		}
		return nil
	})
	return g
}

// inParallel makes count calls, 500 at a time, and returns the first error.
func inParallel(count int, do func() error) error {
	var all errgroup.Group
	all.SetLimit(500)
	for range count {
		all.Go(do)
	}
	return all.Wait()
}

func TestLimitedClientCannotTakeOverALease(t *testing.T) {
	g := startGroup(t, 3, true)
	ctx, admin, thief := t.Context(), g.identity("client"), g.issue("thief", "--write", "thief/", "--read", "locks/")
	must(admin.etcd.Put(ctx, "locks/master", "", clientv3.WithLease(must(admin.etcd.Grant(ctx, 5)).ID)))
	lapsed := clientv3.LeaseID(must(thief.etcd.Get(ctx, "locks/master")).Kvs[0].Lease)
	eventually(t, func(ctx context.Context) error {
		if got, err := thief.etcd.Get(ctx, "locks/master"); err != nil || got.Count > 0 {
			return errors.Join(err, errors.New("the lease has not lapsed"))
		}
		return nil
	})
	refused(t, denied, map[string]error{
		"grant of the lapsed ID":     errorOf(pb.NewLeaseClient(g.dial(0, thief.tls)).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(lapsed), TTL: 60})),
		"a key on the thief's lease": errorOf(admin.etcd.Put(ctx, "secret/x", "", clientv3.WithLease(must(thief.etcd.Grant(ctx, 60)).ID))),
	})
	refused(t, notFound, map[string]error{"the old holder's renewal": errorOf(admin.etcd.KeepAliveOnce(ctx, lapsed))})
}

func TestLimitedClientCannotFillTheQuota(t *testing.T) {
	g := startSmallGroup(t, 4, 256)
	ctx, greedy, honest := t.Context(), g.issue("greedy", "--write", "greedy/"), g.issue("honest", "--write", "honest/")
	for i, size := 0, 1<<20; size > 0; i++ {
		if _, err := greedy.own.Put(ctx, fmt.Sprint("greedy/", i), make([]byte, size)); errors.Is(err, v1.Error_ERROR_NO_SPACE) {
			size /= 2
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := honest.own.Put(ctx, "honest/new", make([]byte, 100_000)); err != nil {
		t.Error("another client's put: ", err)
	}
}

// A lease takes 32 bytes of the quota, so 32,768 would fill this one.
func TestHoardedLeasesLeaveRoomAndEndWithTheName(t *testing.T) {
	g := startSmallGroup(t, 1, 256)
	ctx, greedy, honest := t.Context(), g.issue("greedy", "--write", "greedy/"), g.issue("honest", "--write", "honest/")
	must(greedy.own.Do(ctx, client.GrantLease(time.Minute)))
	refused(t, "quota", map[string]error{
		"hoarding": inParallel(33_000, func() error { return errorOf(greedy.own.Do(ctx, client.GrantLease(100*365*24*time.Hour))) }),
	})
	if _, err := honest.own.Do(ctx, client.GrantLease(time.Hour)); err != nil {
		t.Error("another client's grant: ", err)
	}
	g.cert("revoke", "greedy")
	if left := len(must(g.identity("client").etcd.Leases(ctx)).Leases); left != 2 {
		t.Errorf("%d leases are left, and not just the short one and the other client's", left)
	}
}

func TestReaderCannotEvictOthersSessions(t *testing.T) {
	g := startGroup(t, 3, true)
	s, greedy, honest := &scene{group: g}, g.issue("greedy", "--read", "public/"), g.issue("honest", "--write", "honest/")
	open := func() *v1.Request {
		return &v1.Request{Op: &v1.Request_SessionOpen{SessionOpen: &v1.SessionOpenRequest{}}}
	}
	opened := s.do(honest, open())
	write := &v1.Request{
		Session: &v1.Session{Id: opened.GetSessionOpen().GetId(), Epoch: opened.GetHeader().GetEpoch(), Sequence: 1},
		Op:      &v1.Request_Add{Add: &v1.AddRequest{Key: []byte("honest/count"), Delta: 1}},
	}
	s.do(honest, write)
	if err := inParallel(66_000, func() error { return errorOf(greedy.own.Ask(t.Context(), open())) }); err != nil {
		t.Fatal(err)
	}
	if retry := s.do(honest, write); retry.GetAdd().GetValue() != 1 {
		t.Error("another client's retry: ", retry)
	}
}

// costlyTxn counts the keys under greedy/ so many times, and writes one.
func costlyTxn(ranges int) *pb.TxnRequest {
	count := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("greedy/"), RangeEnd: []byte("greedy0"), CountOnly: true}}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{count}, 10)}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("greedy/x")}}}
	return &pb.TxnRequest{Success: append(slices.Repeat([]*pb.RequestOp{nested}, ranges/10), put)}
}

// flood repeats a call on eight connections until stop is called, which says how many succeeded.
func (id *identity) flood(call func(context.Context, pb.KVClient) error) (stop func() int64) {
	ctx, cancel := context.WithCancel(id.t.Context())
	var running sync.WaitGroup
	var succeeded atomic.Int64
	for i := range 8 {
		api := pb.NewKVClient(id.dial(i%3, id.tls))
		running.Go(func() {
			for ctx.Err() == nil {
				if call(ctx, api) == nil {
					succeeded.Add(1)
				} else {
					time.Sleep(5 * time.Millisecond)
				}
			}
		})
	}
	return func() int64 {
		cancel()
		running.Wait()
		return succeeded.Load()
	}
}

// A slow machine only lowers what the greedy client gets, so the bound holds on any.
func TestLimitedClientHasABudgetOfWork(t *testing.T) {
	g := startGroup(t, 3, true)
	ctx, greedy, honest := t.Context(), g.issue("greedy", "--write", "greedy/"), g.issue("honest", "--write", "honest/")
	var keys atomic.Int64
	if err := inParallel(10_000, func() error { return errorOf(greedy.own.Put(ctx, fmt.Sprint("greedy/", keys.Add(1)), nil)) }); err != nil {
		t.Fatal(err)
	}
	eventually(t, func(ctx context.Context) error {
		_, err := pb.NewKVClient(g.dial(0, greedy.tls)).Txn(ctx, costlyTxn(500))
		if err == nil {
			t.Error("it may visit five million keys in one request")
			return nil
		}
		return says(err, "too much at once")
	})

	began := time.Now()
	stop := greedy.flood(func(ctx context.Context, api pb.KVClient) error { return errorOf(api.Txn(ctx, costlyTxn(100))) })
	writes := 0
	for ; time.Since(began) < 5*time.Second; writes++ {
		must(honest.own.Add(ctx, "honest/count", 1))
	}
	visited, seconds := stop()*100*10_000, time.Since(began).Seconds()
	t.Logf("in %.1f s the greedy client visited %d million keys, and the honest one wrote %d times", seconds, visited/1e6, writes)
	if float64(visited) > 4e6*(seconds+2) {
		t.Error("that is more than four million a second")
	}
	eventually(t, func(ctx context.Context) error {
		return errorOf(greedy.etcd.Put(ctx, "greedy/x", strings.Repeat("v", 10_000)))
	})
}

// A put of thirty bytes with ignore_value adds the key's whole value to the history.
func TestLimitedClientCannotFlushTheHistory(t *testing.T) {
	g := startSmallGroup(t, 64, 16)
	ctx, greedy, admin := t.Context(), g.issue("greedy", "--write", "greedy/"), g.identity("client")
	must(greedy.own.Put(ctx, "greedy/x", make([]byte, 500_000)))
	for i := range 20 {
		must(admin.own.Put(ctx, fmt.Sprint("honest/", i), make([]byte, 500_000)))
	}
	revision, began := must(admin.etcd.Get(ctx, "none")).Header.Revision, time.Now()
	stop := greedy.flood(func(ctx context.Context, api pb.KVClient) error {
		return errorOf(api.Put(ctx, &pb.PutRequest{Key: []byte("greedy/x"), IgnoreValue: true}))
	})
	time.Sleep(2 * time.Second)
	if err := admin.command("backup", filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Error("a backup meanwhile: ", err)
	}
	// The budget is a 32nd of the history a second.
	if added, seconds := stop()*500_000, time.Since(began).Seconds(); float64(added) > 16<<20/32*(seconds+4) {
		t.Errorf("it added %d MB to the history in %.1f s", added/1e6, seconds)
	}
	if _, err := admin.etcd.Get(ctx, "honest/0", clientv3.WithRev(revision)); err != nil && time.Since(began) < 25*time.Second {
		t.Error("a read at the revision before: ", err)
	}
}
