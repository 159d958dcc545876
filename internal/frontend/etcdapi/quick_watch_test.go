package etcdapi

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/frontend/watchcall"
)

func TestQuickWatchEncodesWhatTheServiceWouldSend(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func() int64 { return random.Int64N(3) * int64(random.Uint64()) >> random.IntN(64) }
	text := func() []byte { return bytes.Repeat([]byte{byte(random.Int())}, random.IntN(2)*random.IntN(300)) }
	pair := func() *v1.KeyValue {
		if random.IntN(3) == 0 {
			return nil
		}
		return &v1.KeyValue{Key: text(), Value: text(), CreateRevision: number(), ModRevision: number(), Version: number(), Lease: number()}
	}
	s := New(newBackend(t), nil)
	for range 3000 {
		q := quickWatch{service: s, header: watchHeader{epoch: uint64(number()), revision: number()}}
		r := &watch.Response{Kind: watch.Kind(random.IntN(6)), ID: number(), CompactRevision: number(), Reason: []error{nil, watch.ErrDuplicateID}[random.IntN(2)]}
		for range random.IntN(4) {
			r.Events = append(r.Events, &v1.Event{Type: v1.EventType(random.IntN(2)), Kv: pair(), PrevKv: pair()})
		}
		end := random.IntN(len(r.Events) + 1)
		first := random.IntN(end + 1)
		got, want := q.appendResponse(nil, r, first, end), s.watchResponse(r, q.header, each(r.Events[first:end], event), end)
		if !bytes.Equal(got, must(proto.Marshal(want))) {
			t.Fatalf("got %x for %v", got, want)
		}
	}
}

func watchOn(ctx context.Context, client pb.WatchClient, key []byte) pb.Watch_WatchClient {
	stream := must(client.Watch(ctx))
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}})
	must(stream.Recv())
	return stream
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > timeout {
			t.Fatal("it is not so that", what)
		}
	}
}

func servedWatches(t *testing.T, api func(*Service) listener.API) (s *Service, _ pb.WatchClient) {
	address := serveAs(t, newBackend(t), nil, func(service *Service) listener.API {
		s = service
		return api(s)
	})
	return s, pb.NewWatchClient(dial(t, address, insecure.NewCredentials()))
}

func itself(s *Service) listener.API { return s }

func TestIdleWatchesHaveNoGoroutinesAndEndWithTheirCalls(t *testing.T) {
	s, client := servedWatches(t, itself)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 100 {
		watchOn(ctx, client, []byte("a"))
	}
	stacks := make([]byte, 8<<20)
	eventually(t, "the streams have no goroutines", func() bool {
		return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "created by github.com/keelhaul/keelhaul/internal/frontend/rpc.") < 50
	})
	cancel()
	eventually(t, "the watches have ended", func() bool { return s.broker.Watches() == 0 })
}

// The sizes are such that some parcels are encoded on the loop, and some by errands.
func TestAReaderThatRestsHoldsUpNobodyAndMissesNothing(t *testing.T) {
	s, client := servedWatches(t, itself)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	resting, brisk := watchOn(ctx, client, []byte("a")), watchOn(ctx, client, []byte("a"))
	var revisions []int64
	for i := range 200 {
		revisions = append(revisions, must(s.Put(ctx, putOf(i%5*i%7*(20<<10)))).Header.Revision)
		if got := must(brisk.Recv()).Events; len(got) != 1 || got[0].Kv.ModRevision != revisions[i] {
			t.Fatal("the brisk reader did not get just revision", revisions[i])
		}
	}
	for len(revisions) > 0 {
		for _, event := range must(resting.Recv()).Events {
			if event.Kv.ModRevision != revisions[0] {
				t.Fatalf("got revision %d, want %d", event.Kv.ModRevision, revisions[0])
			}
			revisions = revisions[1:]
		}
	}
}

// A damager harms a message with events, or its sources, after it is encoded and before it has a checksum.
type damager struct {
	*Service
	harm func(q *quickWatch, r *watch.Response, message []byte)
}

func (d damager) Handlers() map[string]func(*rpc.Call) rpc.Handler {
	return map[string]func(*rpc.Call) rpc.Handler{pb.Watch_Watch_FullMethodName: func(call *rpc.Call) rpc.Handler {
		return watchcall.Open(call, d.broker, damagedWatch{&quickWatch{service: d.Service}, d})
	}}
}

type damagedWatch struct {
	*quickWatch
	damager damager
}

func (d damagedWatch) Append(buffer []byte, r *watch.Response, first int) ([]byte, int, func() bool, error) {
	message, end, intact, err := d.quickWatch.Append(buffer, r, first)
	if len(r.Events) > 0 {
		d.damager.harm(d.quickWatch, r, message)
	}
	return message, end, intact, err
}

func TestEventThatChangesAsItIsEncodedOnTheLoopIsNotDelivered(t *testing.T) {
	for name, harm := range map[string]func(*quickWatch, *watch.Response, []byte){
		"nothing": func(*quickWatch, *watch.Response, []byte) {},
		"message": func(_ *quickWatch, _ *watch.Response, message []byte) { message[len(message)-1] ^= 1 },
		"message and event": func(_ *quickWatch, r *watch.Response, message []byte) {
			value := r.Events[0].Kv.Value
			value[len(value)-1] ^= 1
			message[len(message)-1] ^= 1
		},
		"message and header": func(q *quickWatch, r *watch.Response, message []byte) {
			q.header.revision ^= 4
			q.appendResponse(message[:len(rpc.NewBuffer())], r, 0, 1)
		},
	} {
		for _, size := range []int{100, 100 << 10} {
			s, client := servedWatches(t, func(s *Service) listener.API { return damager{s, harm} })
			stream := watchOn(t.Context(), client, []byte("a"))
			must(s.Put(t.Context(), putOf(size)))
			if _, err := stream.Recv(); name == "nothing" && err != nil || name != "nothing" && status.Code(err) != codes.Unavailable {
				t.Error(name, size, err)
			}
		}
	}
}

// All watchers are sent an event at once. If each then took more of connection_memory, a full replica would evict some.
func TestALargeEventTakesNoRoomFromConnections(t *testing.T) {
	b, controller := newBackend(t), access.New(access.Config{})
	broker := watch.NewBroker(b)
	defer broker.Close()
	s, socket, whileEncoding := New(b, broker), must(net.Listen("tcp", "127.0.0.1:0")), make(chan int64, 2)
	spy := damager{s, func(*quickWatch, *watch.Response, []byte) { whileEncoding <- controller.Held().Standing }}
	port := listener.New(listener.Config{Backend: b, APIs: []listener.API{spy}, Access: controller})
	defer port.Close()
	go port.Serve(socket)
	stream := watchOn(t.Context(), pb.NewWatchClient(dial(t, socket.Addr().String(), insecure.NewCredentials())), []byte("a"))
	for _, size := range []int{100, 100 << 10} {
		must(s.Put(t.Context(), putOf(size)))
		must(stream.Recv())
	}
	if small, large := <-whileEncoding, <-whileEncoding; small == 0 || large > small {
		t.Errorf("the connection is charged %d bytes with a small event, and %d with a large one", small, large)
	}
}
