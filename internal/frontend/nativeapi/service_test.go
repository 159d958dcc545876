package nativeapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// parking is a backend whose writes wait until the test answers them.
type parking struct {
	*backendtest.Backend
	mutex  sync.Mutex
	parked []func(backend.Reply, error)
}

func (p *parking) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly {
		p.Backend.Submit(request, done)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.parked = append(p.parked, done)
}

func (p *parking) answer(t *testing.T, count int, reply backend.Reply) {
	eventually(t, "the calls arrive", func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.parked) == count
	})
	for _, done := range p.parked {
		done(reply, nil)
	}
}

type served struct {
	*Service
	*access.Controller
	address string
}

// serve has gRPC's own codec at the client's end, as one in another language would.
func serve(t *testing.T, b backend.Backend) (served, pb.KeelhaulClient) {
	g, broker := access.New(access.Config{}), watch.NewBroker(b)
	service := New(b, broker)
	port, ended := listener.New(listener.Config{Backend: b, Access: g, APIs: []listener.API{service}}), make(chan error)
	socket := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { ended <- port.Serve(socket) }()
	channel := must(grpc.NewClient(socket.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10)))
	t.Cleanup(func() {
		// The test's context has ended, and its calls with it. The connection is still open.
		eventually(t, "all that was held is released", func() bool { return g.Held().Passing == 0 })
		channel.Close()
		port.Close()
		<-ended
		broker.Close()
	})
	return served{service, g, socket.Addr().String()}, pb.NewKeelhaulClient(channel)
}

func newBackend(t *testing.T) *backendtest.Backend {
	b := backendtest.New(kv.Limits{})
	t.Cleanup(b.Close)
	return b
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

var add = pb.WrapRequest(&pb.Request{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("n"), Delta: 1}}})

func open(t *testing.T, api pb.KeelhaulClient, calls int, seals ...[]byte) pb.Keelhaul_StreamClient {
	stream, message := must(api.Stream(t.Context())), &pb.Calls{Seals: seals}
	for id := range calls {
		message.Calls = append(message.Calls, &pb.Call{Id: uint64(id), Wrapped: add})
	}
	must(0, stream.Send(message))
	return stream
}

func TestDoAnswersOrRejects(t *testing.T) {
	_, api := serve(t, newBackend(t))
	votes := pb.WrapRequest(&pb.Request{Op: &pb.Request_ExpiryVotes{ExpiryVotes: &pb.ExpiryVotes{Epoch: 1}}})
	for wrapped, want := range map[string]pb.Error{
		string(add):                           pb.Error_ERROR_NONE,
		string(add[1:]):                       pb.Error_ERROR_CHECKSUM,
		"":                                    pb.Error_ERROR_CHECKSUM,
		string(votes):                         pb.Error_ERROR_MALFORMED,
		string(pb.WrapRequest(&pb.Request{})): pb.Error_ERROR_MALFORMED,
		string(make([]byte, 2<<20-16)):        pb.Error_ERROR_REQUEST_TOO_LARGE,
	} {
		reply := must(api.Do(t.Context(), &pb.Call{Id: 7, Wrapped: []byte(wrapped)})).Replies[0]
		if got := must(pb.UnwrapResponse(reply.Wrapped, []byte(wrapped))).Error; got != want || reply.Id != 7 {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	if members := must(api.Members(t.Context(), &pb.MembersRequest{})); members.Members[0].Name != "r1" {
		t.Error(members)
	}
}

func TestAHalfClosedStreamAnswersEveryCall(t *testing.T) {
	_, api := serve(t, newBackend(t))
	stream := open(t, api, 5000)
	must(0, stream.CloseSend())
	var seal []byte
	answered := make(map[uint64]bool)
	for message, err := stream.Recv(); err != io.EOF; message, err = stream.Recv() {
		for _, reply := range must(message, err).Replies {
			answered[reply.Id] = true
			must(0, must(pb.UnwrapResponse(reply.Wrapped, add)).Err())
		}
		if message.Seal != nil {
			seal = message.Seal
		}
	}
	if len(answered) != 5000 || string(seal) != "seal 1 5001" {
		t.Fatalf("%d answers, and %q", len(answered), seal)
	}
}

func TestCallsBeyondTheLimitAreRefusedAtOnce(t *testing.T) {
	b := &parking{Backend: newBackend(t)}
	_, api := serve(t, b)
	reply := must(open(t, api, maxInFlight+1).Recv()).Replies[0]
	if reply.Id != maxInFlight || reply.Failure != pb.Failure_FAILURE_REFUSED || !reply.Busy {
		t.Fatal(reply)
	}
	b.answer(t, maxInFlight, backend.Reply{Wrapped: []byte("x")})
}

func TestAClientThatDoesNotReadHoldsLittle(t *testing.T) {
	b := &parking{Backend: newBackend(t)}
	service, api := serve(t, b)
	stream := open(t, api, 1000)
	b.answer(t, 1000, backend.Reply{Wrapped: make([]byte, 1<<20)})
	if held := service.Held().Passing; held > maxStreamBytes+2<<20 {
		t.Fatalf("holds %d bytes", held)
	}
	// Every call still gets a reply, and none of those that ran is called refused.
	for replies := 0; replies < 1000; {
		for _, reply := range must(stream.Recv()).Replies {
			if replies++; reply.Failure == pb.Failure_FAILURE_REFUSED {
				t.Fatal(reply)
			}
		}
	}
}

func TestASealWaitsUntilTheReplicaCanJudgeIt(t *testing.T) {
	b := newBackend(t)
	_, api := serve(t, b)
	b.SetReady(errors.New("loading"))
	stream := open(t, api, 1, make([]byte, maxSealBytes+1), []byte("proof"))
	if reply := must(stream.Recv()).Replies[0]; reply.Failure != pb.Failure_FAILURE_REFUSED || reply.Busy || len(b.Presented()) > 0 {
		t.Fatal(reply, b.Presented())
	}
	b.SetReady(nil)
	must(0, stream.Send(&pb.Calls{Calls: []*pb.Call{{Wrapped: add}}}))
	must(stream.Recv())
	if seals := b.Presented(); len(seals) != 1 || !bytes.Equal(seals[0], []byte("proof")) {
		t.Fatalf("%q", seals)
	}
}

func TestAReplicaThatStaysUnreadyEndsItsStreams(t *testing.T) {
	b := newBackend(t)
	_, api := serve(t, b)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	history := pb.WrapRequest(&pb.Request{Op: &pb.Request_History{History: &pb.HistoryRequest{Key: []byte("k")}}})
	calls, changes := must(api.Stream(ctx)), must(api.Watch(ctx, &pb.Call{Wrapped: history}))
	must(changes.Recv())
	b.SetReady(errors.New("cut off"))

	_, callsErr := calls.Recv()
	var watchErr error
	for watchErr == nil {
		_, watchErr = changes.Recv()
	}
	late := must(api.Stream(ctx))
	headers, _ := late.Header()
	_, lateErr := late.Recv()
	for _, err := range []error{callsErr, watchErr, lateErr} {
		if status.Code(err) != codes.Unavailable || headers != nil {
			t.Error(err, headers)
		}
	}
}
