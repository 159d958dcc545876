package etcdapi

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// reasoner refuses clients' calls for a reason: at their precheck if early is set, and else when they are submitted.
type reasoner struct {
	backend.Backend
	reason atomic.Int32
	early  atomic.Bool
}

func (r *reasoner) Precheck(backend.Request) error {
	if r.early.Load() {
		return v1.Refusal(r.reason.Load())
	}
	return nil
}

func (r *reasoner) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.Client == nil {
		r.Backend.Submit(request, done)
	} else {
		done(backend.Reply{}, v1.Refusal(r.reason.Load()))
	}
}

func TestEveryAPINamesAndCountsEveryRefusal(t *testing.T) {
	b, control := &reasoner{Backend: newBackend(t)}, access.New(access.Config{})
	broker := watch.NewBroker(b)
	defer broker.Close()
	s, socket := New(b, broker), must(net.Listen("tcp", "127.0.0.1:0"))
	port := listener.New(listener.Config{
		Backend: b, Access: control, APIs: []listener.API{s, nativeapi.New(b, broker)}, Admit: s.Admit, HTTP: httpapi.New(b, broker).Before(s.JSON()),
	})
	go port.Serve(socket)
	defer port.Close()
	conn := dial(t, socket.Addr().String(), insecure.NewCredentials())
	kv, stream := pb.NewKVClient(conn), must(v1.NewKeelhaulClient(conn).Stream(t.Context()))
	postText := func(path, body string) string {
		response := post(t, "http://"+socket.Addr().String()+path, strings.NewReader(body))
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s has the status %d", path, response.StatusCode)
		}
		return string(must(io.ReadAll(response.Body)))
	}

	for reason := range v1.Refusals {
		label, later := reason.Label(), reason.Retry() == v1.RetryLater
		write, read := "there is no connection available", "keelhaul: "+reason.Error()
		if later {
			write, read = "etcdserver: too many requests", "etcdserver: too many requests"
		}
		for _, early := range []bool{false, true} {
			b.reason.Store(int32(reason))
			if b.early.Store(early); early { // Only the method is known then.
				read = write
			}
			before := control.Refused(reason)

			var trailer metadata.MD
			check := func(err error, text string) {
				if s := status.Convert(err); s.Code() != codes.Unavailable || s.Message() != text || strings.Join(trailer[v1.RefusalTrailer], "") != label {
					t.Errorf("%s in gRPC: %v, with %v", label, err, trailer)
				}
			}
			_, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("k")}, grpc.Trailer(&trailer))
			check(err, write)
			_, err = kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("k")}, grpc.Trailer(&trailer))
			check(err, read)
			if text := postText("/v3/kv/put", `{"key": "YQ=="}`); !strings.Contains(text, write) {
				t.Errorf("%s in etcd's JSON: %s", label, text)
			}
			if text := postText(httpapi.Path+"get", `{"key": "k"}`); !strings.Contains(text, `"reason":"`+label+`"`) {
				t.Errorf("%s in HTTP: %s", label, text)
			}
			get := v1.WrapRequest(&v1.Request{Op: &v1.Request_Range{Range: &v1.RangeRequest{Key: []byte("k")}}})
			if err := stream.Send(&v1.Calls{Calls: []*v1.Call{{Wrapped: get}}}); err != nil {
				t.Fatal(err)
			}
			reply := must(stream.Recv()).Replies[0]
			if reply.Failure != v1.Failure_FAILURE_REFUSED || reply.Refusal != reason || reply.Busy != (reason.Retry() != v1.RetryElsewhere) || reply.Overloaded != later {
				t.Errorf("%s in the native API: %v", label, reply)
			}
			if counted := control.Refused(reason) - before; counted != 5 {
				t.Errorf("five refusals for %s were counted as %d", label, counted)
			}
		}
	}
}

func TestARefusalIsWordedWithoutAllocation(t *testing.T) {
	caller, size := new(access.Caller), 0
	allocations := testing.AllocsPerRun(10, func() {
		for reason := range v1.Refusals {
			size += len(status.Convert(refusal(caller, reason)).Message()) + len(status.Convert(unavailable(true, false, reason)).Message())
		}
	})
	if allocations != 0 || size == 0 {
		t.Errorf("%v allocations", allocations)
	}
}
