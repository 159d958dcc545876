package etcdapi

import (
	"bufio"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

type laggard struct {
	backend.Backend
	atomic.Bool
}

func (l *laggard) Lagging() bool { return l.Load() }

func TestReplicaThatLagsSendsAwayOnlyTheWatchesThatResume(t *testing.T) {
	b := &laggard{Backend: newBackend(t)}
	address := serve(t, b, nil)
	conn := dial(t, address, insecure.NewCredentials())
	ctx, _ := stockClient(t, b)
	events, renewals := must(pb.NewWatchClient(conn).Watch(clientv3.WithRequireLeader(ctx))), must(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))
	lines := bufio.NewScanner(post(t, "http://"+address+"/v3/watch", strings.NewReader(`{"create_request": {"key": "YQ=="}}`)).Body)
	lines.Scan()
	b.Store(true)
	// After "no leader" clientv3 would give the watch up.
	if _, err := events.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "behind") {
		t.Error(err)
	}
	renewals.Send(new(pb.LeaseKeepAliveRequest))
	must(renewals.Recv())
	must(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("a")}))
	lines.Scan()
	contains(t, lines.Text(), "events")
}
