package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var testKey = checksum.NewKey([32]byte{1})

// rig is a machine that takes one request at a time.
type rig struct {
	*Machine
	t testing.TB
}

func newRig(t testing.TB, limits Limits) rig { return newRigWithChunks(t, limits, 512) }

func newRigWithChunks(t testing.TB, limits Limits, chunkSize int) rig {
	return rig{New(merkle.New(merkle.Options{Key: testKey, ChunkSize: chunkSize}), &limits), t}
}

// wrap makes a Request of any of the messages that one can hold.
func wrap(op any) *pb.Request {
	r := new(pb.Request)
	switch op := op.(type) {
	case *pb.Request:
		return op
	case *pb.RangeRequest:
		r.Op = &pb.Request_Range{Range: op}
	case *pb.PutRequest:
		r.Op = &pb.Request_Put{Put: op}
	case *pb.DeleteRangeRequest:
		r.Op = &pb.Request_DeleteRange{DeleteRange: op}
	case *pb.AddRequest:
		r.Op = &pb.Request_Add{Add: op}
	case *pb.TxnRequest:
		r.Op = &pb.Request_Txn{Txn: op}
	case *pb.LeaseGrantRequest:
		r.Op = &pb.Request_LeaseGrant{LeaseGrant: op}
	case *pb.LeaseRenewRequest:
		r.Op = &pb.Request_LeaseRenew{LeaseRenew: op}
	case *pb.LeaseRevokeRequest:
		r.Op = &pb.Request_LeaseRevoke{LeaseRevoke: op}
	case *pb.LeaseTimeToLiveRequest:
		r.Op = &pb.Request_LeaseTimeToLive{LeaseTimeToLive: op}
	case *pb.LeaseListRequest:
		r.Op = &pb.Request_LeaseList{LeaseList: op}
	case *pb.HistoryRequest:
		r.Op = &pb.Request_History{History: op}
	case *pb.CompactRequest:
		r.Op = &pb.Request_Compact{Compact: op}
	case *pb.SessionOpenRequest:
		r.Op = &pb.Request_SessionOpen{SessionOpen: op}
	case *pb.SessionCloseRequest:
		r.Op = &pb.Request_SessionClose{SessionClose: op}
	case *pb.StatusRequest:
		r.Op = &pb.Request_Status{Status: op}
	case *pb.HashRequest:
		r.Op = &pb.Request_Hash{Hash: op}
	case *pb.EpochsRequest:
		r.Op = &pb.Request_Epochs{Epochs: op}
	case *pb.AcquireRequest:
		r.Op = &pb.Request_Acquire{Acquire: op}
	case *pb.ReleaseRequest:
		r.Op = &pb.Request_Release{Release: op}
	case *pb.LeaderRequest:
		r.Op = &pb.Request_Leader{Leader: op}
	case *pb.ExpiryVotes:
		r.Op = &pb.Request_ExpiryVotes{ExpiryVotes: op}
	}
	return r
}

func ops(list ...any) (wrapped []*pb.Op) {
	for _, item := range list {
		op := new(pb.Op)
		switch item := item.(type) {
		case *pb.RangeRequest:
			op.Op = &pb.Op_Range{Range: item}
		case *pb.PutRequest:
			op.Op = &pb.Op_Put{Put: item}
		case *pb.DeleteRangeRequest:
			op.Op = &pb.Op_DeleteRange{DeleteRange: item}
		case *pb.AddRequest:
			op.Op = &pb.Op_Add{Add: item}
		case *pb.TxnRequest:
			op.Op = &pb.Op_Txn{Txn: item}
		}
		wrapped = append(wrapped, op)
	}
	return wrapped
}

type text = []byte

const noEnd = "\x00"

func put(key, value string) *pb.PutRequest { return &pb.PutRequest{Key: text(key), Value: text(value)} }
func get(key, end string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: text(key), RangeEnd: text(end)}
}
func getAt(key, end string, revision int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: text(key), RangeEnd: text(end), Revision: revision}
}
func del(key, end string) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: text(key), RangeEnd: text(end)}
}
func add(key string, delta int64) *pb.AddRequest { return &pb.AddRequest{Key: text(key), Delta: delta} }
func txn(list ...any) *pb.TxnRequest             { return &pb.TxnRequest{Success: ops(list...)} }
func grant(id, ttl int64) *pb.LeaseGrantRequest  { return &pb.LeaseGrantRequest{Id: id, Ttl: ttl} }
func leased(key string, lease int64) *pb.PutRequest {
	return &pb.PutRequest{Key: text(key), Value: text("held"), Lease: lease}
}
func since(revision int64) *pb.HistoryRequest {
	return &pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: revision, PrevKv: true}
}

func encoded(op any) []byte { return pb.WrapRequest(wrap(op)) }

// batchOf wraps each request.
func batchOf(list ...any) Batch {
	var batch Batch
	for _, op := range list {
		batch.Data = AppendRequest(batch.Data, encoded(op))
	}
	return batch
}

func (r rig) open(wrapped, request []byte) *pb.Response {
	r.t.Helper()
	response, err := pb.UnwrapResponse(wrapped, request)
	if err != nil || r.tx.store.Err() != nil {
		r.t.Fatal(err, r.tx.store.Err())
	}
	return response
}

func (r rig) do(op any) *pb.Response {
	r.t.Helper()
	if ReadOnly(wrap(op)) {
		return r.open(r.Read(encoded(op)), encoded(op))
	}
	return r.open(r.Apply([]Batch{batchOf(op)}, 0).Responses[0][0], encoded(op))
}

// must returns the response to the last request.
func (r rig) must(list ...any) (response *pb.Response) {
	r.t.Helper()
	for _, op := range list {
		if response = r.do(op); response.Err() != nil {
			r.t.Fatalf("%v: %v", op, response.Err())
		}
	}
	return response
}

func (r rig) expect(op any, want string) {
	r.t.Helper()
	if got := show(r.do(op)); got != want {
		r.t.Fatalf("%.200v\n got %s\nwant %s", op, got, want)
	}
}

func (r rig) totals() *pb.StatusResponse { return r.must(&pb.StatusRequest{}).GetStatus() }

func (m *Machine) collect(t table, wanted func(key, value []byte) bool) [][]byte {
	return slices.Collect(m.tx.keysOf(t.all(), wanted))
}

func (r rig) rows(t table) int { return len(r.collect(t, func(_, _ []byte) bool { return true })) }

// show puts a response in a few words. A key is key=value@mod_revision.
func show(r *pb.Response) string {
	if r.Err() != nil {
		return strings.TrimPrefix(r.Error.String(), "ERROR_")
	}
	return showResult(r)
}

func showResult(r interface {
	GetRange() *pb.RangeResponse
	GetPut() *pb.PutResponse
	GetDeleteRange() *pb.DeleteRangeResponse
	GetAdd() *pb.AddResponse
	GetTxn() *pb.TxnResponse
}) string {
	var words []string
	kvs := append(append(r.GetRange().GetKvs(), r.GetDeleteRange().GetPrevKvs()...), r.GetPut().GetPrevKv())
	for _, kv := range kvs {
		if kv != nil {
			words = append(words, fmt.Sprintf("%s=%s@%d", kv.Key, kv.Value, kv.ModRevision))
		}
	}
	switch {
	case r.GetRange().GetMore():
		words = append(words, fmt.Sprint("more of ", r.GetRange().Count))
	case r.GetRange() != nil:
		words = append(words, fmt.Sprint("of ", r.GetRange().Count))
	case r.GetDeleteRange() != nil:
		words = append(words, fmt.Sprint("deleted ", r.GetDeleteRange().Deleted))
	case r.GetAdd() != nil:
		words = append(words, fmt.Sprint(r.GetAdd().Value))
	case r.GetTxn() != nil:
		words = append(words, fmt.Sprint(r.GetTxn().Succeeded))
		for _, result := range r.GetTxn().Results {
			words = append(words, "("+showResult(result)+")")
		}
	case len(words) == 0:
		return "ok"
	}
	return strings.Join(words, " ")
}

// Read answers a wrapped request, with all rights.
func (r rig) Read(wrapped []byte) []byte { return r.ReadBatch(AppendRequest(nil, wrapped))[0] }
