package security

import (
	"context"
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// It has not read the list of revocations, so it may serve nobody. But a refusal would only cost its clients another handshake.
func TestAGatewayThatStartsInABlackoutHoldsRenewals(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	inside := g.behind("gw")
	g.cert("issue", "rtu", "--write", "a/")
	rtu := inside.identity("rtu")
	lease := int64(must(rtu.etcd.Grant(ctx, 600)).ID)

	startGateway, startFirst, startSecond := inside.through.Kill(), g.Kill(0), g.Kill(1)
	startGateway()
	eventually(t, func(context.Context) error {
		if reason := cluster.ReadReason(inside.through.Endpoint); !strings.Contains(reason, "can serve") {
			return errors.New(reason)
		}
		return nil
	})
	conn := inside.dial(0, rtu.tls)
	renewals := must(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx, grpc.WaitForReady(true)))
	if err := renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}); err != nil {
		t.Fatal(err)
	}
	if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("a/")}); err == nil { // which comes after the renewal
		t.Fatal("a read was served")
	}
	startFirst()
	startSecond()
	if reply, err := renewals.Recv(); err != nil || reply.TTL != 600 {
		t.Errorf("%v, %v", reply, err)
	}
}
