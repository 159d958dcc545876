package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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

func (r rig) expectCheapSmallReads() { r.expectSmallReadsWithin(1000) }

func (r rig) expectSmallReadsWithin(work int64) {
	r.t.Helper()
	for _, read := range smallReads {
		r.Tick(maxDebt)
		if got := r.doAs(OwnerOf("alice"), read); got.GetRange().GetCount() != 20_000 || r.spentReading.work > work {
			r.t.Errorf("%v gives %.80s for %d units of work", read, show(got), r.spentReading.work)
		}
	}
}

func TestALeaseThatIsEndingMakesNoCountCostly(t *testing.T) {
	r := withTooManyToVisit(t)
	r.must(grant(1, 60), grant(2, 60), leased("z", 1), leased("k0000005+", 2))
	r.fill(500, onLease(1, 1))
	r.fill(500, onLease(2, 1))
	r.must(del("k0000005+", ""))
	r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
	r.expectCheapSmallReads()

	r.must(leased("k9", 2))
	r.expect(&pb.LeaseRevokeRequest{Id: 2}, "LEASE_ENDING")
	r.expectCheapSmallReads()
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

func TestACountVisitsOnlyWhatIsLeftOfARangeThatIsEnding(t *testing.T) {
	r := withTooManyToVisit(t)
	r.fill(200, sized("k0010000/", 1))
	r.must(del("k0010000/", "k00100000"))
	if len(r.Machine.endings.ranges()) != 1 {
		t.Fatal("no range is ending")
	}
	r.expectSmallReadsWithin(8000)
}

func TestACountIsRightWhileLeasesAndRangesEnd(t *testing.T) {
	random, quick := rand.New(rand.NewPCG(1, 2)), 0
	key := func() string { return fmt.Sprintf("k%03d", random.IntN(400)) }
	for range 20 {
		r := newRig(t, Limits{SliceBytes: 2000})
		r.TakeFormat7()
		r.must(grant(1, 60), grant(2, 60), grant(3, 60))
		for range 400 {
			r.must(leased(key(), random.Int64N(4)))
		}
		for range 30 {
			switch a := random.IntN(370); random.IntN(6) {
			case 0:
				r.do(&pb.LeaseRevokeRequest{Id: 1 + random.Int64N(3), Again: random.IntN(2) == 0})
			case 1:
				r.must(del(fmt.Sprintf("k%03d", a), fmt.Sprintf("k%03d", a+30)))
			default:
				r.must(put(key(), "v"))
			}
			r.Tick(0)
			whole := getAt(key(), []string{key(), noEnd}[random.IntN(2)], int64(r.Index())-random.Int64N(8)*random.Int64N(2))
			want := r.must(whole).GetRange().Kvs
			slices.Reverse(want)
			last := proto.CloneOf(whole)
			last.Limit, last.SortOrder = 1+random.Int64N(40), pb.SortOrder_SORT_ORDER_DESCEND
			if got := r.must(last).GetRange(); !proto.Equal(got, &pb.RangeResponse{Kvs: want[:min(len(want), int(last.Limit))], More: len(want) > int(last.Limit), Count: int64(len(want))}) {
				t.Fatalf("%v: %d of %d keys, want %d", last, len(got.Kvs), got.Count, len(want))
			}
			if hidden, known := r.Machine.keys.countUnswept(records.between(last.Key, last.RangeEnd), last.Revision); known && hidden > 0 {
				quick++
			}
		}
	}
	if quick < 100 {
		t.Errorf("only %d counts left out unswept keys", quick)
	}
}
