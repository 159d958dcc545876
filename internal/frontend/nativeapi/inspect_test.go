package nativeapi

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// everyRequest has one request of each kind in the schema, and a transaction
// with each kind of step, so a new kind cannot be forgotten.
func everyRequest() (requests []*pb.Request) {
	each := func(message protoreflect.ProtoMessage, use func(protoreflect.ProtoMessage)) {
		fields := message.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
		for i := range fields.Len() {
			one := message.ProtoReflect().New()
			one.Mutable(fields.Get(i))
			use(one.Interface())
		}
	}
	each(&pb.Request{}, func(m protoreflect.ProtoMessage) { requests = append(requests, m.(*pb.Request)) })
	each(&pb.Op{}, func(m protoreflect.ProtoMessage) {
		nested := &pb.Op{Op: &pb.Op_Txn{Txn: &pb.TxnRequest{Failure: []*pb.Op{m.(*pb.Op)}}}}
		requests = append(requests, &pb.Request{Session: &pb.Session{Id: 1}, Op: &pb.Request_Txn{Txn: &pb.TxnRequest{Success: []*pb.Op{nested}}}})
	})
	return requests
}

func TestInspectAgreesWithTheStateMachine(t *testing.T) {
	for _, request := range everyRequest() {
		wrapped := pb.WrapRequest(request)
		got, code := inspect(wrapped)
		internal := request.GetExpiryVotes() != nil || request.GetRevocations() != nil
		if internal != (code != pb.Error_ERROR_NONE) || got.ReadOnly != (!internal && kv.ReadOnly(request)) {
			t.Errorf("%v: read-only %v, %v", request, got.ReadOnly, code)
		}
		if allocations := testing.AllocsPerRun(10, func() { inspect(wrapped) }); allocations > 0 {
			t.Errorf("%v: %v allocations", request, allocations)
		}
	}
}

func TestInspectStopsAtEndlessNesting(t *testing.T) {
	txn := &pb.TxnRequest{}
	for range 2 * maxDepth {
		txn = &pb.TxnRequest{Success: []*pb.Op{{Op: &pb.Op_Txn{Txn: txn}}}}
	}
	if _, code := inspect(pb.WrapRequest(&pb.Request{Op: &pb.Request_Txn{Txn: txn}})); code != pb.Error_ERROR_TOO_MANY_OPS {
		t.Fatal(code)
	}
}

func FuzzInspect(f *testing.F) {
	for _, request := range everyRequest() {
		body, _ := request.MarshalVT()
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		checksum := checksum.Of(body)
		wrapped := append(body[:len(body):len(body)], checksum[:]...)
		got, code := inspect(wrapped)
		if code != pb.Error_ERROR_NONE {
			return
		}
		request, err := pb.UnwrapRequest(wrapped)
		if err != nil {
			return
		}
		if request.GetExpiryVotes() != nil || request.GetRevocations() != nil {
			t.Fatalf("let through %v", request)
		}
		// An empty step counts as a write to the machine, which rejects it on either path.
		if got.ReadOnly && !kv.ReadOnly(request) && kv.Validate(request) == nil {
			t.Fatalf("took %v for a read", request)
		}
	})
}
