package kv

import (
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
)

// withHugeLease has more on the lease 1 than history and one entry can hold together.
func withHugeLease(t *testing.T, keys, size int) rig {
	r := newRig(t, Limits{HistoryBytes: 200_000, ResponseBytes: 100_000, ShareBytes: 200_000, SliceBytes: 100_000})
	r.TakeFormat7()
	r.must(grant(1, 3600))
	r.fill(keys, onLease(1, size))
	return r
}

// tickBy applies the votes and claims of a replica whose entries have some rules.
func (r rig) tickBy(rules format.Rules, ticks int) {
	for range ticks {
		if data := append(r.Tick(tick), r.Claim()...); len(data) > 0 {
			r.applyBy(rules, Batch{Data: data})
		}
	}
}

func (r rig) expectLargeWritesAndNoKeyLeft() {
	r.t.Helper()
	if keys := r.totals().Keys; keys > 0 {
		r.t.Fatal(keys, "keys are unswept")
	}
	r.must(backupOf(new(pb.BackupRequest)))
	large := put("other", strings.Repeat("v", 100_000))
	r.must(large) // which makes the lease's revision one that history may drop
	r.tickBy(format.Current, 20)
	r.must(large)
	if r.tickBy(format.Current, 1); r.Tick(tick) != nil {
		r.t.Error("it still votes")
	}
}

func TestTheEndOfALeaseThatOutgrowsHistoryGoesOn(t *testing.T) {
	for size, keys := range map[int]int{100_000: 30, 1000: 3000} {
		r := withHugeLease(t, keys, size)
		r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
		r.tickBy(format.Current, 150)
		r.expectLargeWritesAndNoKeyLeft()
	}
}

func TestAnEndingThatEarlierRulesLeftStuckGoesOn(t *testing.T) {
	r := withHugeLease(t, 30, 100_000)
	r.applyBy(format.Rules7, batchOf(&pb.LeaseRevokeRequest{Id: 1}))
	if r.tickBy(format.Rules7, 300); r.totals().Keys < 10 {
		t.Fatal("the earlier rules no longer do what they did:", r.totals())
	}
	r.tickBy(format.Current, 150)
	r.expectLargeWritesAndNoKeyLeft()
}

func TestARationedSliceTakesOneKeyOfAnySize(t *testing.T) {
	for _, ending := range []any{&pb.LeaseRevokeRequest{Id: 1}, del("1/", "10")} {
		r := newRig(t, Limits{ShareBytes: 50_000, SliceBytes: 100_000})
		r.TakeFormat7()
		r.must(grant(1, 3600))
		r.fill(8, onLease(1, 100_000))
		r.do(ending)
		spendsShare := batchOf(put("other", strings.Repeat("v", 60_000)))
		r.Apply([]Batch{spendsShare, batchOf(put("1/0000007", "again"))}, 0)
		for range 100 {
			r.Apply([]Batch{spendsShare, {Data: append(r.Tick(tick), r.Claim()...)}}, 0)
		}
		if r.expect(&pb.RangeRequest{Key: text("1/"), RangeEnd: text("10"), CountOnly: true}, "of 1"); r.totals().Keys != 2 {
			t.Errorf("after %v there are %v", ending, r.totals())
		}
	}
}
