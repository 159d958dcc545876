package etcdapi

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// eachField returns a message for each of its fields, which has that field set, and the key.
func eachField[M proto.Message](base M) (samples []M) {
	fields := base.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		sample, field := proto.CloneOf(base), fields.Get(i)
		sample.ProtoReflect().Set(field, map[protoreflect.Kind]protoreflect.Value{
			protoreflect.BoolKind: protoreflect.ValueOf(true), protoreflect.BytesKind: protoreflect.ValueOf([]byte("b")),
			protoreflect.Int64Kind: protoreflect.ValueOf(int64(1)), protoreflect.EnumKind: protoreflect.ValueOf(protoreflect.EnumNumber(1)),
		}[field.Kind()])
		samples = append(samples, sample)
	}
	return samples
}

func slowly[Request any](translate func(*Request) *v1.Request) func([]byte) *v1.Request {
	return func(encoded []byte) *v1.Request {
		if request := new(Request); proto.Unmarshal(encoded, any(request).(proto.Message)) == nil {
			return translate(request)
		}
		return nil
	}
}

// Whatever the loop takes, it makes the same request of as a goroutine would, and then the same reply.
func FuzzQuickAgreesWithTranslate(f *testing.F) {
	methods := []struct {
		quick quickMethod
		slow  func([]byte) *v1.Request
	}{
		{(*workbench).decodeRange, slowly(wholeRange)}, {(*workbench).decodePut, slowly(wholePut)},
		{(*workbench).decodeDelete, slowly(wholeDelete)}, {(*workbench).decodeTxn, slowly(wholeTxn)},
	}
	w, a := new(workbench), []byte("a")
	seed := func(method uint8, request proto.Message) {
		encoded := must(proto.Marshal(request))
		if w.used = 0; methods[method].quick(w, encoded) == nil {
			f.Errorf("%v is left to a goroutine", request)
		}
		f.Add(method, encoded)
	}
	both := func(method uint8, request proto.Message, op *pb.RequestOp) {
		seed(method, request)
		read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: a, RangeEnd: []byte{0}}}}
		seed(3, &pb.TxnRequest{Success: []*pb.RequestOp{op, read}, Failure: []*pb.RequestOp{read}})
		seed(3, &pb.TxnRequest{Compare: []*pb.Compare{{Key: a}}, Failure: []*pb.RequestOp{op}})
	}
	for _, r := range eachField(&pb.RangeRequest{Key: a}) {
		both(0, r, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}})
	}
	for _, r := range eachField(&pb.PutRequest{Key: a}) {
		both(1, r, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}})
	}
	for _, r := range eachField(&pb.DeleteRangeRequest{Key: a}) {
		both(2, r, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}})
	}
	for target := range pb.Compare_CompareTarget(6) {
		for _, c := range eachField(&pb.Compare{Key: a, Target: target}) {
			if txn := (&pb.TxnRequest{Compare: []*pb.Compare{c}}); c.RangeEnd == nil {
				seed(3, txn)
			} else {
				f.Add(uint8(3), must(proto.Marshal(txn)))
			}
		}
	}
	f.Fuzz(func(t *testing.T, method uint8, encoded []byte) {
		w.used = 0
		got, want := methods[method%4].quick(w, encoded), methods[method%4].slow(encoded)
		if got == nil {
			return
		} else if want == nil || !bytes.Equal(v1.WrapRequest(got), v1.WrapRequest(want)) {
			t.Fatalf("it decodes %v, not %v", got, want)
		}
		s, q, bell := fuzzService(t), new(question), access.NewBell()
		if q.prepare(want) != nil {
			return
		}
		q.Start(new(access.Caller), s.backend, bell)
		<-bell
		var r plainResponse
		if response := must(q.Open()); r.read(q.Reply()) != (response.Error == v1.Error_ERROR_NONE) {
			t.Fatalf("it is wrong about whether %v is plain", response)
		} else if response.Error == v1.Error_ERROR_NONE {
			want := s.keysResponse(response)
			got := want.ProtoReflect().New().Interface()
			if must(0, proto.Unmarshal(r.appendTo(nil, s.clusterID, s.memberID), got)); !proto.Equal(got, want) || r.failedTxn() != mayShowLoss(response) {
				t.Fatalf("it encodes %v, not %v", got, want)
			}
		}
	})
}

// A spoiler flips a bit while the loop translates: in a request that has been decoded, or in a reply that has been checked.
type spoiler struct {
	*Service
	backend.Backend
	request, reply atomic.Bool
	latest         atomic.Pointer[[]byte]
}

func (s *spoiler) Handlers() map[string]func(*rpc.Call) rpc.Handler {
	return map[string]func(*rpc.Call) rpc.Handler{pb.KV_Put_FullMethodName: func(call *rpc.Call) rpc.Handler {
		return &quickCall{service: s.Service, call: call, method: func(w *workbench, encoded []byte) *v1.Request {
			request := w.decodePut(encoded)
			if s.request.Swap(false) {
				request.GetPut().Value[0] ^= 1
			}
			return request
		}}
	}}
}

func (s *spoiler) Submit(request backend.Request, done func(backend.Reply, error)) {
	s.Backend.Submit(request, func(reply backend.Reply, err error) {
		if reply.Wrapped = slices.Clone(reply.Wrapped); !request.ReadOnly {
			s.latest.Store(&reply.Wrapped)
		}
		done(reply, err)
	})
}

// Group is asked for each header, by a service whose copy of it is damaged.
func (s *spoiler) Group() backend.Group {
	if s.reply.Swap(false) {
		wrapped := *s.latest.Load()
		wrapped[len(wrapped)-v1.ChecksumSize-1] ^= 1
	}
	return s.Backend.Group()
}

func TestMessageThatChangesOnTheLoopGoesNoFurther(t *testing.T) {
	for _, size := range []int{10, largeValue} {
		s := &spoiler{Backend: newBackend(t)}
		keys := pb.NewKVClient(dial(t, serveAs(t, s, nil, func(service *Service) listener.API {
			s.Service, service.checksum = service, 0
			return s
		}), insecure.NewCredentials()))
		must(keys.Put(t.Context(), putOf(size)))
		s.request.Store(true)
		if _, err := keys.Put(t.Context(), putOf(size)); !errors.Is(err, rpc.ErrCorruptRequest) {
			t.Error("a damaged request of", size, "bytes:", err)
		}
		s.reply.Store(true)
		if _, err := keys.Put(t.Context(), putOf(size)); status.Code(err) != codes.Unavailable || errors.Is(err, errNotExecuted) {
			t.Error("a damaged reply of", size, "bytes:", err)
		}
	}
}
