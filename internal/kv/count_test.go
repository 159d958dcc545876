package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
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

// visitAll is a read that costs a visit to each key of its range, and returns only their number.
func visitAll(key, end string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: text(key), RangeEnd: text(end), MinModRevision: 1 << 60}
}

var smallReads = []*pb.RangeRequest{
	{Key: text("k"), RangeEnd: text("l"), Limit: 1},
	{Key: text("k"), RangeEnd: text("l"), Limit: 1, SortOrder: pb.SortOrder_SORT_ORDER_DESCEND},
	{Key: text("k"), RangeEnd: text("l"), CountOnly: true},
}

// withTooManyToVisit has 20,000 keys under k, which is more than a limited name's read may visit.
func withTooManyToVisit(t *testing.T) rig {
	r := newRig(t, Limits{Work: 640_000, SliceBytes: 20_000})
	r.TakeFormat7()
	r.fill(20_000, sized("k", 100))
	return r
}

func (r rig) expectCheapSmallReads() {
	r.t.Helper()
	for _, read := range smallReads {
		r.Tick(maxDebt)
		if got := r.doAs(OwnerOf("alice"), read); got.GetRange().GetCount() != 20_000 || r.spentReading.work > 1000 {
			r.t.Errorf("%v gives %.80s for %d units of work", read, show(got), r.spentReading.work)
		}
	}
}

func TestALeaseThatIsEndingMakesOnlyItsOwnRangesCostly(t *testing.T) {
	r := withTooManyToVisit(t)
	r.must(grant(1, 60), grant(2, 60), leased("z", 1), leased("k0000005+", 2))
	r.fill(500, onLease(1, 1))
	r.fill(500, onLease(2, 1))
	r.must(del("k0000005+", ""))
	r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
	r.expectCheapSmallReads()

	r.must(leased("k9", 2))
	r.expect(&pb.LeaseRevokeRequest{Id: 2}, "LEASE_ENDING")
	for _, read := range smallReads {
		r.Tick(maxDebt)
		if got, all := r.as(OwnerOf("alice"), read), r.must(read).GetRange(); got != "BUSY" || all.Count != 20_000 {
			t.Errorf("with an unswept key at its end, %v gives %.80s, and counts %d", read, got, all.Count)
		}
	}
}

func TestSmallReadsCountALoadedStoreOnceAndAreNeverTooLarge(t *testing.T) {
	r := withTooManyToVisit(t).reload(func() bool { return false })
	for tries := 0; ; tries++ {
		r.Tick(maxDebt)
		got := r.doAs(OwnerOf("alice"), smallReads[0])
		if got.Err() == nil && tries > 0 {
			break
		} else if got.Error != pb.Error_ERROR_BUSY || tries > 20 {
			t.Fatalf("try %d gives %.80s", tries, show(got))
		}
	}
	r.expectCheapSmallReads()
}

func TestKnownBugOneUnsweptKeyMakesACountVisitItsWholeRange(t *testing.T) {
	r := withTooManyToVisit(t)
	r.must(grant(1, 60), leased("kz", 1))
	r.fill(500, onLease(1, 1))
	r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
	r.Tick(0)
	var wrong error
	if r.expect(smallReads[2], "of 20000"); r.spentReading.work > 10_000 {
		wrong = fmt.Errorf("it took %d units of work", r.spentReading.work)
	}
	knownbug.Shows(t, wrong)
}
