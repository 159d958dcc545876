package etcdapi

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// darkGateway takes each outage for a blackout, and counts the renewals that get through.
type darkGateway struct {
	meddler
	backend.Remote
	renewed atomic.Int32
}

func (*darkGateway) Blackout() bool          { return true }
func (*darkGateway) Grace() time.Duration    { return 0 }
func (*darkGateway) Steady() bool            { return false }
func (*darkGateway) Mark(_, _ string)        {}
func (*darkGateway) Unmark(_, _ string)      {}
func (*darkGateway) Marked(_, _ string) bool { return true }

func (g *darkGateway) Submit(request backend.Request, done func(backend.Reply, error)) {
	g.meddler.Submit(request, func(reply backend.Reply, err error) {
		if request.Renewal && !request.ReadOnly && err == nil {
			g.renewed.Add(1)
		}
		done(reply, err)
	})
}

func TestAGatewayHoldsRenewalsThroughABlackout(t *testing.T) {
	t.Parallel()
	g := &darkGateway{meddler: meddler{Backend: newBackend(t)}}
	ctx, client := stockClient(t, g)
	lease := int64(must(client.Grant(ctx, 600)).ID)
	renewals := must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))
	demanding := client.Watch(clientv3.WithRequireLeader(ctx), "a")
	g.down.Store(true)
	asked := []int64{lease, lease + 1, lease}
	for _, id := range asked {
		renewals.Send(&pb.LeaseKeepAliveRequest{ID: id})
	}
	if r := <-demanding; !errors.Is(r.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("a watch that requires a leader: %v", r.Err())
	}
	g.down.Store(false)
	for _, id := range asked {
		if r, err := renewals.Recv(); err != nil || r.ID != id || (r.TTL == 600) != (id == lease) {
			t.Fatalf("for %d: %v, %v", id, r, err)
		}
	}
	if renewed := g.renewed.Load(); int(renewed) != len(asked) {
		t.Errorf("%d renewals reached the group", renewed)
	}
}

func TestAGatewayThatServesHoldsNoRenewalForLong(t *testing.T) {
	t.Parallel()
	refuse := func(_ backend.Reply, _ error, done func(backend.Reply, error)) {
		done(backend.Reply{}, backend.ErrRefused)
	}
	ctx, client := stockClient(t, &darkGateway{meddler: meddler{Backend: newBackend(t), answer: refuse}})
	renewals := must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))
	renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1})
	if _, err := renewals.Recv(); status.Code(err) != codes.Unavailable {
		t.Error(err)
	}
}

// crowdedGateway has no room for its first few requests, as when it lets go of all that a blackout has held.
type crowdedGateway struct {
	*darkGateway
	refusals atomic.Int32
}

func (g *crowdedGateway) Precheck(backend.Request) error {
	if g.refusals.Add(-1) >= 0 {
		return backend.ErrRefused
	}
	return nil
}

func (g *crowdedGateway) Submit(request backend.Request, done func(backend.Reply, error)) {
	if err := g.Precheck(request); err != nil {
		done(backend.Reply{}, err)
	} else {
		g.darkGateway.Submit(request, done)
	}
}

func TestACrowdedGatewayHoldsTheFirstRenewalOfAStream(t *testing.T) {
	t.Parallel()
	g := &crowdedGateway{darkGateway: &darkGateway{meddler: meddler{Backend: newBackend(t)}}}
	ctx, client := stockClient(t, g)
	lease := int64(must(client.Grant(ctx, 600)).ID)
	g.refusals.Store(2)
	renewals := must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))
	renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease})
	if r, err := renewals.Recv(); err != nil || r.TTL != 600 {
		t.Errorf("%v, %v", r, err)
	}
}
