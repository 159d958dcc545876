package bench

import (
	"net"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// faulty is a group that loses a hundred replies, and is reset a hundred requests later.
// A run's setup takes about thirty requests.
type faulty struct {
	*backendtest.Backend
	requests atomic.Int64
}

func (f *faulty) Submit(request backend.Request, done func(backend.Reply, error)) {
	switch number := f.requests.Add(1); {
	case 130 <= number && number < 230:
		f.Backend.Submit(request, func(backend.Reply, error) { done(backend.Reply{}, backend.ErrUnknown) })
		return
	case number == 330:
		f.NewEpoch(true)
	}
	f.Backend.Submit(request, done)
}

func newGroup(t *testing.T) *backendtest.Backend {
	group := backendtest.New(kv.Limits{})
	t.Cleanup(group.Close)
	return group
}

// serveKeelhaul puts both real APIs in front of the real state machine.
func serveKeelhaul(t *testing.T, group backend.Backend) (address string) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	broker := watch.NewBroker(group)
	port := listener.New(listener.Config{Backend: group, APIs: []listener.API{etcdapi.New(group, broker), nativeapi.New(group, broker)}})
	go port.Serve(socket)
	t.Cleanup(func() { port.Close(); broker.Close() })
	return socket.Addr().String()
}

// The client port needs real sockets, and so real time. But an open loop that does not give up
// sends the same number of requests on any machine, and the faults go by that number.
func TestFailuresAreFiledByTheirReason(t *testing.T) {
	var reason atomic.Int32
	address := serveKeelhaul(t, backendtest.Overloaded{Backend: newGroup(t), Rule: func(backend.Request) error { return pb.Refusal(reason.Load()) }})
	conn := rawgrpc.New(address, nil)
	defer conn.Close()
	for want := range pb.Refusals {
		reason.Store(int32(want))
		err := conn.Invoke(t.Context(), etcdserverpb.KV_Put_FullMethodName, &etcdserverpb.PutRequest{Key: []byte("k")}, new(etcdserverpb.PutResponse))
		if kind := failureKind(err); kind != "refused: "+want.Label() || overloaded(err) != backend.Lasts(want) || retriable(err) == backend.Lasts(want) {
			t.Errorf("%s is filed as %q: %v", want.Label(), kind, err)
		}
	}
}

func TestBothAPIsOfKeelhaul(t *testing.T) {
	for _, api := range []string{"etcd", "clientv3", "keelhaul"} {
		load := "--api " + api + " --rate 500 --watches 8 --give-up-after 2m "
		t.Run(api+" in two regions", func(t *testing.T) {
			t.Parallel()
			r := mustMeasure(t, load+"--mix writes --region north/="+serveKeelhaul(t, newGroup(t))+" --region south/="+serveKeelhaul(t, newGroup(t)))
			if r.All.Failed != 0 || r.NewEpoch || r.WatchEvents == 0 || r.WatchesBehind != 0 || r.Regions["south/"].All.Answered == 0 {
				t.Errorf("%v failed, %d events, %d watches behind", r.Failures, r.WatchEvents, r.WatchesBehind)
			}
		})
		t.Run(api+" through lost replies and a reset", func(t *testing.T) {
			t.Parallel()
			r := mustMeasure(t, load+"--duration 2s --endpoints "+serveKeelhaul(t, &faulty{Backend: newGroup(t)}))
			if !r.NewEpoch || r.WatchesBehind != 0 {
				t.Errorf("new epoch %v, %d watches behind", r.NewEpoch, r.WatchesBehind)
			}
		})
	}
}
