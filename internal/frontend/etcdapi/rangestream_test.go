package etcdapi

import (
	"fmt"
	"io"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// merged returns a stream's messages as one, and calls between after each.
func merged(stream pb.KV_RangeStreamClient, between func()) *pb.RangeResponse {
	whole := new(pb.RangeResponse)
	for part, err := stream.Recv(); err != io.EOF; part, err = stream.Recv() {
		proto.Merge(whole, must(part, err).RangeResponse)
		between()
	}
	return whole
}

func TestRangeStreamAddsUpToRange(t *testing.T) {
	keys := pb.NewKVClient(dial(t, serve(t, newBackend(t), nil), insecure.NewCredentials()))
	for i := range 300 {
		must(keys.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "a", i*7%200), Value: fmt.Append(nil, i)}))
	}
	for _, r := range []*pb.RangeRequest{
		{}, {Limit: 3}, {Limit: 10}, {Limit: 77}, {Limit: 200}, {Limit: -1}, {Revision: 120}, {CountOnly: true}, {CountOnly: true, Limit: 3}, {KeysOnly: true},
		{MinModRevision: 150}, {MaxCreateRevision: 90, Limit: 30}, {SortOrder: pb.RangeRequest_DESCEND, Limit: 50}, {SortTarget: pb.RangeRequest_VALUE},
	} {
		r.Key, r.RangeEnd = []byte("a"), []byte("b")
		if got, want := merged(must(keys.RangeStream(t.Context(), r)), func() {}), must(keys.Range(t.Context(), r)); !proto.Equal(got, want) {
			t.Errorf("%v: %d keys of %d, more: %t; want %d of %d, %t", r, len(got.Kvs), got.Count, got.More, len(want.Kvs), want.Count, want.More)
		}
	}
}

func TestRangeStreamReadsMoreThanAResponseHoldsAtOneRevision(t *testing.T) {
	b := backendtest.New(kv.Limits{ResponseBytes: 300_000})
	t.Cleanup(b.Close)
	keys := pb.NewKVClient(dial(t, serve(t, b, nil), insecure.NewCredentials()))
	const count, size = 400, 50_000
	for i := range count {
		must(keys.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "a", 100+i), Value: make([]byte, size)}))
	}
	last := &pb.PutRequest{Key: fmt.Append(nil, "a", 99+count)}
	got := merged(must(keys.RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")})), func() { must(keys.Put(t.Context(), last)) })
	if len(got.Kvs) != count || got.Count != count || got.More || got.Header.Revision != count+1 || len(got.Kvs[count-1].Value) != size {
		t.Errorf("%d keys of %d at %v", len(got.Kvs), got.Count, got.Header)
	}
}
