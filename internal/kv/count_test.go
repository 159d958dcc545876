package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestAPageCostsWhatItReturnsWithItsCount(t *testing.T) {
	const keys = 20_000
	r := newRig(t, Limits{})
	r.fill(keys, sized("k", 1))
	then := int64(r.Index())
	r.must(put("k+", "new"), put("k++", "new"), del("k+", ""), put("other", ""))
	for _, c := range []struct {
		request *pb.RangeRequest
		count   int64
	}{
		{&pb.RangeRequest{Limit: 10}, keys + 1},
		{&pb.RangeRequest{CountOnly: true}, keys + 1},
		{&pb.RangeRequest{Limit: 10, SortOrder: pb.SortOrder_SORT_ORDER_DESCEND}, keys + 1},
		{&pb.RangeRequest{Limit: 10, MinModRevision: 1}, keys + 1},
		{&pb.RangeRequest{Limit: 10, Revision: then}, keys},
		{&pb.RangeRequest{CountOnly: true, Revision: then + 2}, keys + 2},
	} {
		c.request.Key, c.request.RangeEnd = text("k"), text("l")
		r.Tick(0)
		got := r.must(c.request).GetRange()
		if got.Count != c.count || int64(len(got.Kvs)) != c.request.Limit || got.More == c.request.CountOnly || r.spentReading.work > 1000 {
			t.Errorf("%v: %d of %d keys, for %d units of work", c.request, len(got.Kvs), got.Count, r.spentReading.work)
		}
	}
}

func TestACountIsTheLengthOfTheWholeList(t *testing.T) {
	r, random := newRig(t, Limits{}), rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprintf("k%04d", random.IntN(3000)) }
	for range 2000 {
		r.must(put(key(), "v"))
	}
	quick := 0
	for i := range int64(400) {
		a := key()
		r.must(put(key(), "v"), del(key(), ""), txn(del(a[:4], a[:4]+"5"), put(a[:4]+"7", "v")), grant(i+1, 10), leased(key(), i+1), leased(key(), i+1))
		if random.IntN(2) == 0 {
			r.must(&pb.LeaseRevokeRequest{Id: 1 + i})
		}
		r.Tick(0)
		request := getAt(key(), []string{key(), noEnd}[i%2], int64(r.Index())-random.Int64N(50))
		want := len(r.must(request).GetRange().Kvs)
		request.Limit = 1
		if got := r.must(request).GetRange().Count; got != int64(want) {
			t.Fatalf("%v: %d keys, want %d", request, got, want)
		}
		all := r.must(&pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd}).GetRange().Kvs
		slices.Reverse(all)
		last := &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, Limit: 1 << random.IntN(12), SortOrder: pb.SortOrder_SORT_ORDER_DESCEND}
		if got := r.must(last).GetRange(); !proto.Equal(got, &pb.RangeResponse{Kvs: all[:min(len(all), int(last.Limit))], More: len(all) > int(last.Limit), Count: int64(len(all))}) {
			t.Fatalf("%v: %.200v", last, got)
		}
		if _, known := r.Machine.keys.count(request); known {
			quick++
		}
	}
	if quick < 100 {
		t.Errorf("only %d counts came from the index", quick)
	}
}

// uncounted returns a rig whose store has just been loaded, so that a count visits every key.
func (r rig) uncounted() rig { return r.reload(func() bool { return false }) }
