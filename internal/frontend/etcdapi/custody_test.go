package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A flipper flips a bit of a value once, on its way between gRPC's codec and the service.
type flipper struct {
	*Service
	at atomic.Value // the name of a moment
}

// pass, like a cosmic ray, does not synchronize with those who share the value.
//
//go:norace
func (f *flipper) pass(moment string, value []byte) {
	if len(value) > 0 && f.at.CompareAndSwap(moment, "") {
		value[len(value)-1] ^= 1
	}
}

func (f *flipper) Register(server grpc.ServiceRegistrar) {
	pb.RegisterKVServer(server, f)
	pb.RegisterWatchServer(server, f)
}

// Handlers leaves every call to a goroutine.
func (*flipper) Handlers() map[string]func(*rpc.Call) rpc.Handler { return nil }

func (f *flipper) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	f.pass("request", r.Value)
	response, err := f.Service.Put(ctx, r)
	f.pass("reply", response.GetPrevKv().GetValue())
	return response, err
}

func (f *flipper) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	f.pass("request", r.Success[0].GetRequestPut().GetValue())
	response, err := f.Service.Txn(ctx, r)
	if err == nil {
		f.pass("reply", response.Responses[0].GetResponsePut().GetPrevKv().GetValue())
	}
	return response, err
}

func (f *flipper) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := f.Service.Range(ctx, r)
	for _, pair := range response.GetKvs() {
		f.pass("reply", pair.Value)
	}
	return response, err
}

func (f *flipper) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := f.Service.DeleteRange(ctx, r)
	for _, pair := range response.GetPrevKvs() {
		f.pass("reply", pair.Value)
	}
	return response, err
}

func (f *flipper) Watch(stream pb.Watch_WatchServer) error {
	return f.Service.Watch(flippedEvents{stream, f})
}

type flippedEvents struct {
	pb.Watch_WatchServer
	*flipper
}

func (e flippedEvents) Send(response *pb.WatchResponse) error {
	for _, event := range response.Events {
		e.pass("reply", event.Kv.Value)
	}
	return e.Watch_WatchServer.Send(response)
}

// flipping returns a connection to a new port, whose service has stored a request and will flip a bit at a moment.
func flipping(t *testing.T, stored *pb.PutRequest, moment string) (*Service, *grpc.ClientConn) {
	f := new(flipper)
	address := serveAs(t, newBackend(t), nil, func(s *Service) listener.API {
		f.Service = s
		return f
	})
	must(f.Service.Put(t.Context(), stored))
	f.at.Store(moment)
	return f.Service, dial(t, address, insecure.NewCredentials())
}

const largeValue = 4 << 10

func putOf(size int) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte("a"), Value: make([]byte, size), PrevKv: true}
}

func txnOf(put *pb.PutRequest) *pb.TxnRequest {
	return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
}

func TestRequestThatChangesAfterItIsDecodedIsRefused(t *testing.T) {
	put := putOf(largeValue)
	for method, request := range map[string]proto.Message{pb.KV_Put_FullMethodName: put, pb.KV_Txn_FullMethodName: txnOf(put)} {
		s, conn := flipping(t, putOf(0), "request")
		if err := conn.Invoke(t.Context(), method, request, new(emptypb.Empty)); !errors.Is(err, errNotExecuted) {
			t.Error(method, err)
		}
		if err := conn.Invoke(t.Context(), method, request, new(emptypb.Empty)); err != nil {
			t.Error(method, "with no damage:", err)
		}
		if got := must(s.Range(t.Context(), &pb.RangeRequest{Key: put.Key})).Kvs[0]; got.Version != 2 || !bytes.Equal(got.Value, put.Value) {
			t.Error(method, "left version", got.Version)
		}
	}
}

func TestReplyThatChangesBeforeItIsEncodedIsNotDelivered(t *testing.T) {
	put := putOf(largeValue)
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName:       &pb.RangeRequest{Key: put.Key},
		pb.KV_Put_FullMethodName:         put,
		pb.KV_DeleteRange_FullMethodName: &pb.DeleteRangeRequest{Key: put.Key, PrevKv: true},
		pb.KV_Txn_FullMethodName:         txnOf(put),
	} {
		for moment, want := range map[string]codes.Code{"never": codes.OK, "reply": codes.Unavailable} {
			_, conn := flipping(t, put, moment)
			// After errNotExecuted clientv3 would repeat a write that has taken effect.
			if err := conn.Invoke(t.Context(), method, request, new(emptypb.Empty)); status.Code(err) != want || errors.Is(err, errNotExecuted) {
				t.Error(method, moment, err)
			}
		}
	}
}

func TestEventThatChangesBeforeItIsEncodedIsNotDelivered(t *testing.T) {
	put := putOf(largeValue)
	for moment, want := range map[string]codes.Code{"never": codes.OK, "reply": codes.Unavailable} {
		_, conn := flipping(t, put, moment)
		stream := must(pb.NewWatchClient(conn).Watch(t.Context()))
		create := &pb.WatchCreateRequest{Key: put.Key, StartRevision: 1}
		err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		for response := new(pb.WatchResponse); err == nil && len(response.Events) == 0; {
			response, err = stream.Recv()
		}
		if status.Code(err) != want {
			t.Error(moment, err)
		}
	}
}

func TestLongReplyIsWhatTheServiceWouldGive(t *testing.T) {
	put := putOf(2 * quickBytes)
	s, _ := flipping(t, put, "never")
	request := &pb.RangeRequest{Key: put.Key}
	if got := must(pb.NewKVClient(dial(t, serve(t, s.backend, nil), insecure.NewCredentials())).Range(t.Context(), request)); !proto.Equal(got, must(s.Range(t.Context(), request))) {
		t.Error("the replies differ; the header is", got.Header)
	}
}

func TestASmallValueThatChangesAfterItIsDecodedIsNotStored(t *testing.T) {
	put := putOf(100)
	s, conn := flipping(t, put, "request")
	_, _ = pb.NewKVClient(conn).Put(t.Context(), put) // to refuse it would be right
	if !bytes.Equal(must(s.Range(t.Context(), &pb.RangeRequest{Key: put.Key})).Kvs[0].Value, put.Value) {
		t.Error("a small value that changed just after a goroutine had decoded it was stored")
	}
}

// A mirror keeps nothing. It answers a put or a transaction with the wrapped request, as a previous value.
type mirror struct{ backend.Backend }

func (m mirror) Submit(request backend.Request, done func(backend.Reply, error)) {
	put := &v1.PutResponse{PrevKv: &v1.KeyValue{Value: request.Wrapped}}
	response := &v1.Response{Header: new(v1.Header)}
	switch r, _ := v1.UnwrapRequest(request.Wrapped); {
	case r.GetPut() != nil:
		response.Result = &v1.Response_Put{Put: put}
	case r.GetTxn() != nil:
		response.Result = &v1.Response_Txn{Txn: &v1.TxnResponse{Succeeded: true, Results: []*v1.Result{{Result: &v1.Result_Put{Put: put}}}}}
	default:
		m.Backend.Submit(request, done)
		return
	}
	done(backend.Reply{Wrapped: v1.WrapResponse(response, request.Wrapped)}, nil)
}

// verbatim is a message that is encoded as just these bytes.
func verbatim(encoded []byte) proto.Message {
	message := new(emptypb.Empty)
	message.ProtoReflect().SetUnknown(encoded)
	return message
}

// However a sound request is encoded, the checks must let it and its reply pass. A large part goes
// between two that are fuzzed, so that it may be merged with them, or overridden.
func FuzzLargeRequestRaisesNoFalseAlarm(f *testing.F) {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	key, other := field(1, []byte("b")), field(2, []byte("another value"))
	for _, odd := range [][]byte{
		nil,
		key,
		other,
		field(2),                                 // an empty value, or an empty operation
		field(99, other),                         // an unknown field
		{0x10, 1},                                // a known field of the wrong type
		{0x18, 0x80, 0x80, 0},                    // a number that is longer than it need be
		{0x8a, 0, 0x81, 0, 'c'},                  // and so a tag and a length
		{0x9b, 0x06, 0x08, 1, 0x9c, 0x06},        // a group
		field(1, field(3, key), field(7)),        // a comparison with an operand of the wrong kind
		field(3, field(2, key), field(2, other)), // an operation in two halves
		field(3, field(2, key), field(1, key)),   // and of two kinds
		field(3, field(4, field(2, field(4)))),   // nested transactions
	} {
		for _, isTxn := range []bool{false, true} {
			f.Add(isTxn, odd, uint16(largeValue), []byte(nil))
			f.Add(isTxn, odd, uint16(40<<10), odd)
		}
	}
	conn := dial(f, serve(f, mirror{newBackend(f)}, nil), insecure.NewCredentials())
	f.Fuzz(func(t *testing.T, isTxn bool, before []byte, size uint16, after []byte) {
		var want *v1.Request
		var got []byte
		var err error
		if put := putOf(int(size)); isTxn {
			encoded, r, response := slices.Concat(before, must(proto.Marshal(txnOf(put))), after), new(pb.TxnRequest), new(pb.TxnResponse)
			if proto.Unmarshal(encoded, r) != nil || countParts(encoded, 0, maxParts) > maxParts {
				return
			}
			if want, err = wholeTxn(r), conn.Invoke(t.Context(), pb.KV_Txn_FullMethodName, verbatim(encoded), response); err == nil {
				got = response.Responses[0].GetResponsePut().PrevKv.Value
			}
		} else {
			encoded, r, response := slices.Concat(before, must(proto.Marshal(put)), after), new(pb.PutRequest), new(pb.PutResponse)
			if proto.Unmarshal(encoded, r) != nil {
				return
			}
			want, err = wholePut(r), conn.Invoke(t.Context(), pb.KV_Put_FullMethodName, verbatim(encoded), response)
			got = response.GetPrevKv().GetValue()
		}
		wrapped := v1.WrapRequest(want)
		if _, tooDeep := v1.UnwrapRequest(wrapped); tooDeep == nil && kvapi.Validate(want) == nil && !bytes.Equal(got, wrapped) {
			t.Fatal("a sound request was not served as it was sent:", err)
		}
	})
}

// A steady backend has some pairs, and keeps no write.
type steady struct {
	backend.Backend
	pairs []*v1.KeyValue
}

func (s steady) Submit(request backend.Request, done func(backend.Reply, error)) {
	response := &v1.Response{Result: &v1.Response_Put{Put: new(v1.PutResponse)}}
	if request.ReadOnly {
		response.Result = &v1.Response_Range{Range: &v1.RangeResponse{Kvs: s.pairs}}
	}
	done(backend.Reply{Wrapped: v1.WrapResponse(response, request.Wrapped)}, nil)
}

// The times are of a client and a port together, with no replica behind it.
func BenchmarkPort(b *testing.B) {
	for _, size := range []int{100, 4 << 10, 64 << 10, 1 << 20} {
		put := putOf(size)
		client := pb.NewKVClient(dial(b, serve(b, steady{newBackend(b), []*v1.KeyValue{{Value: put.Value}}}, nil), insecure.NewCredentials()))
		b.Run(fmt.Sprint("put/", size), func(b *testing.B) {
			for b.Loop() {
				must(client.Put(b.Context(), put))
			}
		})
		b.Run(fmt.Sprint("get/", size), func(b *testing.B) {
			for b.Loop() {
				must(client.Range(b.Context(), &pb.RangeRequest{Key: put.Key}))
			}
		})
	}
}

func BenchmarkScan(b *testing.B) {
	pairs := slices.Repeat([]*v1.KeyValue{{Key: make([]byte, 32), Value: make([]byte, 224), CreateRevision: 9, ModRevision: 9, Version: 1}}, 5000)
	client := pb.NewKVClient(dial(b, serve(b, steady{newBackend(b), pairs}, nil), insecure.NewCredentials()))
	for b.Loop() {
		must(client.Range(b.Context(), &pb.RangeRequest{Key: []byte("a")}))
	}
}
