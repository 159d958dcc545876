package etcdapi

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

func fuzzService(t *testing.T) *Service {
	b := newBackend(t)
	broker := watch.NewBroker(b)
	t.Cleanup(broker.Close)
	s := New(b, broker)
	must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 600}))
	must(s.Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: []byte("1"), Lease: 1}))
	must(s.Put(t.Context(), &pb.PutRequest{Key: []byte("b"), Value: []byte("2")}))
	return s
}

// A transaction holds every other kind of KV request.
func FuzzTxn(f *testing.F) {
	a := []byte("a")
	operations := []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: a, RangeEnd: []byte{0}}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: a, IgnoreLease: true}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: a, Revision: 2, SortOrder: 2}}},
		{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{}}},
	}
	compare := []*pb.Compare{{Key: a, TargetUnion: &pb.Compare_Version{Version: 1}}}
	// The first of these crashes etcd 3.7.4.
	for i := range operations {
		f.Add(must(proto.Marshal(&pb.TxnRequest{Compare: compare, Success: operations[i:], Failure: operations[:i]})))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := new(pb.TxnRequest)
		if proto.Unmarshal(encoded, request) != nil {
			return
		}
		s := fuzzService(t)
		before := must(s.Status(t.Context(), nil)).Header
		response, err := s.Txn(t.Context(), request)
		after := must(s.Status(t.Context(), nil)).Header
		switch code := status.Code(err); {
		case code == codes.Internal || code == codes.Unknown || code == codes.Unavailable:
			t.Fatal(err)
		case err != nil && after.Revision != before.Revision:
			t.Fatalf("%v, yet the revision moved", err)
		case err == nil && (response.Header.Revision != after.Revision || after.Revision > before.Revision+1):
			t.Fatalf("revision %v between %v and %v", response.Header, before, after)
		case err == nil:
			mirrors(t, request, response)
		}
	})
}

// mirrors checks that each operation of the branch that ran has a result of its kind.
func mirrors(t *testing.T, request *pb.TxnRequest, response *pb.TxnResponse) {
	branch := request.Failure
	if response.Succeeded {
		branch = request.Success
	}
	if len(branch) != len(response.Responses) {
		t.Fatalf("%v answers %v", response, request)
	}
	kind := func(m proto.Message) int {
		return int(m.ProtoReflect().WhichOneof(m.ProtoReflect().Descriptor().Oneofs().Get(0)).Number())
	}
	for i, result := range response.Responses {
		if kind(result) != kind(branch[i]) {
			t.Fatalf("%v answers %v", result, branch[i])
		}
		if nested := result.GetResponseTxn(); nested != nil {
			mirrors(t, branch[i].GetRequestTxn(), nested)
		}
	}
}

func FuzzGateway(f *testing.F) {
	paths := []string{"kv/range", "kv/put", "kv/deleterange", "kv/txn", "kv/compaction", "watch",
		"lease/grant", "lease/keepalive", "lease/timetolive", "lease/revoke", "maintenance/hashkv", "maintenance/alarm",
		"lock/lock", "lock/unlock", "election/campaign", "election/proclaim", "election/leader", "election/observe", "election/resign"}
	for i := range paths {
		f.Add(uint8(i), []byte(`{"key":"YQ==","range_end":"AA==","revision":2,"ID":1,"TTL":5,"success":[{"request_txn":{}},{}]}`))
	}
	f.Add(uint8(5), []byte(`{"create_request":{"start_revision":1,"range_end":"AA==","filters":[1]}}{"progress_request":{}}{"cancel_request":null}`))
	f.Fuzz(func(t *testing.T, path uint8, body []byte) {
		// A watch ends only when its client goes.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, &access.Address{Caller: new(access.Caller)})
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v3/"+paths[int(path)%len(paths)], bytes.NewReader(body))
		recorder := httptest.NewRecorder()
		fuzzService(t).JSON().ServeHTTP(recorder, request)
		// etcd's own code for a failed election is Unknown, which is also a 500.
		if recorder.Code == http.StatusInternalServerError && !strings.HasPrefix(request.URL.Path, "/v3/election") {
			t.Fatal(recorder.Body)
		}
	})
}
