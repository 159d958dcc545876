package nativeapi

import (
	"bytes"
	"crypto/x509"
	"io"
	"net"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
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
		got, code := Inspect(wrapped)
		internal := request.GetExpiryVotes() != nil || request.GetRevocations() != nil || request.GetNextManifest() != nil
		if internal != (code != pb.Error_ERROR_NONE) || got.ReadOnly != (!internal && kvapi.ReadOnly(request)) {
			t.Errorf("%v: read-only %v, %v", request, got.ReadOnly, code)
		}
		if allocations := testing.AllocsPerRun(10, func() { Inspect(wrapped) }); allocations > 0 {
			t.Errorf("%v: %v allocations", request, allocations)
		}
	}
}

func TestInspectStopsAtEndlessNesting(t *testing.T) {
	txn := &pb.TxnRequest{}
	for range 2 * maxDepth {
		txn = &pb.TxnRequest{Success: []*pb.Op{{Op: &pb.Op_Txn{Txn: txn}}}}
	}
	if _, code := Inspect(pb.WrapRequest(&pb.Request{Op: &pb.Request_Txn{Txn: txn}})); code != pb.Error_ERROR_TOO_MANY_OPS {
		t.Fatal(code)
	}
}

func TestScreenRefusesWhatItCannotWalk(t *testing.T) {
	// Field 9, as a varint of ten bytes that only the decoder accepts, and then empty calls.
	message := slices.Concat([]byte{9 << 3}, bytes.Repeat([]byte{0xff}, 9), []byte{0x7f}, bytes.Repeat([]byte{0x0a, 0}, 1000))
	if calls := new(pb.Calls); calls.UnmarshalVT(message) != nil || len(calls.Calls) != 1000 {
		t.Fatal("the decoder has become stricter")
	}
	if DecodeList(message, new(pb.Calls)) == nil {
		t.Error("the screen passed it")
	}
}

func TestRestoreIsDecodedOnlyForAClientWithAllRights(t *testing.T) {
	page := &pb.Page{Kvs: slices.Repeat([]*pb.KeyValue{{}}, 1000)}
	wrapped := pb.WrapRequest(&pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Page{Page: page}}}})
	caller := access.New(access.Config{}).Enter(io.NopCloser(nil), &net.TCPAddr{}, 0)
	caller.Identify(rights.OwnCredential(new(x509.Certificate)))
	allocations := testing.AllocsPerRun(10, func() {
		request, _ := Inspect(wrapped)
		caller.Submit(nil, request, func(reply backend.Reply, _ error) {
			if code := must(pb.UnwrapResponse(reply.Wrapped, wrapped)).Error; code != pb.Error_ERROR_DENIED {
				t.Error(code)
			}
		})
		if _, code := historyRequest(wrapped); code != pb.Error_ERROR_MALFORMED {
			t.Error("as a watch:", code)
		}
	})
	if allocations >= 1000 {
		t.Error(allocations, "allocations")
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
		got, code := Inspect(wrapped)
		if code != pb.Error_ERROR_NONE {
			return
		}
		request, err := pb.UnwrapRequest(wrapped)
		if err != nil {
			return
		}
		if request.GetExpiryVotes() != nil || request.GetRevocations() != nil || request.GetNextManifest() != nil {
			t.Fatalf("let through %v", request)
		}
		// An empty step counts as a write to the machine, which rejects it on either path.
		if got.ReadOnly && !kvapi.ReadOnly(request) && kvapi.Validate(request) == nil {
			t.Fatalf("took %v for a read", request)
		}
		if got.Renewal != kvapi.Renews(request) && len(body) <= longestCheck {
			t.Fatalf("%v goes first: %v", request, got.Renewal)
		}
	})
}

func TestTheCheckOfALockGoesFirstAsARenewalDoes(t *testing.T) {
	key, read := []byte("door/1a-0123456789abcdef"), &pb.Op{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: []byte("a")}}}
	long := queue.WhileHeld(key, 7)
	long.GetTxn().Compare = slices.Repeat(long.GetTxn().Compare, 3)
	wide, beside := queue.Fenced(key, 7), queue.Fenced(key, 7)
	wide.GetTxn().Compare[0].RangeEnd = []byte("z")
	beside.GetTxn().Compare = append(beside.GetTxn().Compare, wide.GetTxn().Compare...)
	if len(queue.WhileHeld(key, 7).GetTxn().Compare) != kvapi.MostChecked {
		t.Fatal("that is no lock's key")
	}
	for request, first := range map[*pb.Request]bool{
		queue.WhileHeld(key, 7): true, queue.Fenced(key, 7): true, queue.WhileHeld(key, 7, read): false, long: false, wide: false, beside: false,
	} {
		if got, _ := Inspect(pb.WrapRequest(request)); got.Renewal != first || kvapi.Renews(request) != first || !got.ReadOnly {
			t.Errorf("%v goes first: %v", request, got.Renewal)
		}
	}
}
