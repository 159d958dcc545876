package listener

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// flip, like a cosmic ray, does not synchronize with anybody.
//
//go:norace
func flip(data []byte) { data[len(data)-1] ^= 1 }

// exposed shows the buffer that it is encoded into.
type exposed struct {
	*v1.Call
	encoded func([]byte)
}

func (e exposed) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	defer e.encoded(buffer)
	return e.Call.MarshalToSizedBufferVT(buffer)
}

// echo answers with its request, as a single call or as a stream, and lets a test at its buffers.
type echo struct {
	arrived, decoded func([]byte)
	buffers          chan []byte
	// encoded, if set, gets each copy of a reply whose source is to be checked.
	encoded func([]byte)
}

func (e echo) Screen(any) func([]byte) error {
	return func(encoded []byte) error {
		e.arrived(encoded)
		return nil
	}
}

func (e echo) Register(server grpc.ServiceRegistrar) {
	answer := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		call := new(v1.Call)
		err := decode(call)
		e.decoded(call.Wrapped)
		if e.encoded != nil {
			access.CustodyOf(ctx).Keep(access.Reply, func() bool { return true })
			return exposed{call, e.encoded}, err
		}
		return exposed{call, func(buffer []byte) { e.buffers <- buffer }}, err
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "echo", Methods: []grpc.MethodDesc{{MethodName: "call", Handler: answer}},
		Streams: []grpc.StreamDesc{{StreamName: "stream", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			reply, _ := answer(nil, stream.Context(), stream.RecvMsg, nil)
			return stream.SendMsg(reply)
		}}},
	}, nil)
}

// ask returns what comes back, which the client begins to read only after queued.
func (e echo) ask(t *testing.T, method string, size int, queued func([]byte)) (same bool, err error) {
	e.buffers = make(chan []byte, 1)
	address := serve(t, Config{Backend: newBackend(t), APIs: []API{e}})
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<16)))
	defer conn.Close()
	stream := must(conn.NewStream(t.Context(), new(grpc.StreamDesc), method))
	sent, got := &v1.Call{Wrapped: make([]byte, size)}, new(v1.Call)
	stream.SendMsg(sent)
	if header, _ := stream.Header(); header != nil && queued != nil {
		queued(<-e.buffers)
	}
	err = stream.RecvMsg(got)
	return bytes.Equal(got.Wrapped, sent.Wrapped), err
}

func leave([]byte) {}

func TestRequestThatChangesInGRPCsBuffersIsRefused(t *testing.T) {
	if same, err := (echo{arrived: flip, decoded: leave}).ask(t, "/echo/call", 4096, nil); status.Code(err) != codes.Unavailable {
		t.Error(same, err)
	}
}

func TestReplyThatChangesWhileItWaitsIsNotDelivered(t *testing.T) {
	for _, method := range []string{"/echo/call", "/echo/stream"} {
		sound := echo{arrived: leave, decoded: leave}
		if same, err := sound.ask(t, method, 1<<20, leave); !same || err != nil {
			t.Error(method, "with no damage:", same, err)
		}
		if same, err := sound.ask(t, method, 1<<20, flip); status.Code(err) != codes.Unavailable {
			t.Error(method, same, err)
		}
	}
}

func TestReplyThatChangesAsItIsEncodedIsNotDelivered(t *testing.T) {
	for _, method := range []string{"/echo/call", "/echo/stream"} {
		for damaged := range int32(3) { // neither copy, the first, or the second
			var copies atomic.Int32
			e := echo{arrived: leave, decoded: leave, encoded: func(buffer []byte) {
				if copies.Add(1) == damaged {
					flip(buffer)
				}
			}}
			same, err := e.ask(t, method, 4096, nil)
			if damaged == 0 && !same || damaged > 0 && status.Code(err) != codes.Unavailable {
				t.Error(method, damaged, same, err)
			}
		}
	}
}

func TestJSONReplyThatChangesWhileItWaitsIsNotDelivered(t *testing.T) {
	for _, flipped := range []bool{false, true} {
		reply := make([]byte, 32<<20) // more than the sockets take
		address := serve(t, Config{Backend: newBackend(t), HTTP: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(reply) })})
		response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address, nil))))
		if must(io.CopyN(io.Discard, response.Body, 64<<10)); flipped {
			flip(reply[:len(reply)-1000])
		}
		if _, err := io.Copy(io.Discard, response.Body); err != nil != flipped {
			t.Errorf("flipped is %v, and the reply ended with %v", flipped, err)
		}
		response.Body.Close()
	}
}
