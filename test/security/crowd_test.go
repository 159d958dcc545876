package security

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// The limits must not get in the way of clients that are merely many, or greedy:
// all on one host and one replica, none of them may lose a connection.
func TestHonestCrowdFits(t *testing.T) {
	controllers, watches := 1000, 500
	if *full {
		controllers, watches = 19_000, 5000 // many systems allow a process 20,000 files
	}
	g := startGroup(t, 1, false)
	_, worker := g.Replica(0).Processes()
	etcd := must(clientv3.New(clientv3.Config{Endpoints: g.Endpoints(), Logger: zap.NewNop()}))
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	together := func(what string, count, atOnce int, do func(i int) error) {
		var all errgroup.Group
		all.SetLimit(atOnce)
		for i := range count {
			all.Go(func() error { return do(i) })
		}
		if err := all.Wait(); err != nil {
			t.Fatal(what, ": ", err)
		}
		t.Logf("%d %s: %d MiB at most so far", count, what, memory(worker, "VmHWM"))
	}

	connections, events := make([]*grpc.ClientConn, controllers), make([]pb.Watch_WatchClient, watches)
	together("controllers renew leases", controllers, 200, func(i int) error {
		connections[i] = must(grpc.NewClient(g.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials())))
		t.Cleanup(func() { connections[i].Close() })
		renewals, err := pb.NewLeaseClient(connections[i]).LeaseKeepAlive(ctx)
		if err == nil {
			renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1})
			_, err = renewals.Recv()
		}
		return err
	})
	together("watch one key", watches, 200, func(i int) (err error) {
		if events[i], err = pb.NewWatchClient(connections[i]).Watch(ctx); err == nil {
			events[i].Send(watchOf([]byte("watched"), 0))
			_, err = events[i].Recv()
		}
		return err
	})
	large := strings.Repeat("x", 1_500_000)
	must(etcd.Put(ctx, "watched", large[:1<<20]))
	together("are told of 1 MiB", watches, watches, func(i int) error {
		response, err := events[i].Recv()
		if err == nil && len(response.Events[0].Kv.Value) != 1<<20 {
			err = io.ErrUnexpectedEOF
		}
		return err
	})
	together("write 1.5 MB", 200, 64, func(i int) error {
		_, err := etcd.Put(ctx, fmt.Sprint("large/", i%40), large)
		return err
	})
	together("read 1.5 MB", 400, 200, func(i int) error {
		_, err := etcd.Get(ctx, fmt.Sprint("large/", i%40))
		return err
	})
	together("read 60 MB", 4, 4, func(int) error {
		_, err := etcd.Get(ctx, "large/", clientv3.WithPrefix())
		return err
	})
	if metrics := string(g.page(0, "/metrics")); !strings.Contains(metrics, "keelhaul_evicted_connections_total 0\n") {
		t.Error("connections were closed")
	}
}
