package etcdapi

import (
	"bufio"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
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

// Some clients of JSON never resume a watch that has ended.
func TestKnownBugAWatchInEtcdsJSONStaysOnAReplicaThatLags(t *testing.T) {
	b := &laggard{Backend: newBackend(t)}
	address := serve(t, b, nil)
	lines := bufio.NewScanner(post(t, "http://"+address+"/v3/watch", strings.NewReader(`{"create_request": {"key": "YQ=="}}`)).Body)
	lines.Scan()
	b.Store(true)
	_, err := must(pb.NewWatchClient(dial(t, address, insecure.NewCredentials())).Watch(t.Context())).Recv()
	contains(t, err.Error(), "behind")
	post(t, "http://"+address+"/v3/kv/put", strings.NewReader(`{"key": "YQ=="}`))
	var wrong error
	if lines.Scan(); strings.Contains(lines.Text(), `"events"`) {
		wrong = errors.New("the replica has sent gRPC's watches away, and kept this one")
	}
	knownbug.Shows(t, wrong)
}
