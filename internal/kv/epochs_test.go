package kv

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// rollCall opens the next epoch at an index, and vouches for the revisions up to kept.
func (r rig) rollCall(kept, index uint64) {
	r.Reset(Reset{Epoch: r.Epoch() + 1, Index: index, Horizon: horizon, Lossy: true, Kept: kept, RollCall: true})
}

func TestARollCallKeepsHistoryAndRefusesItsGap(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(grant(7, 60), leased("l", 7), put("a", "1"), put("a", "2"), put("a", "3"))
	r.rollCall(4, 1000)
	r.must(put("a", "4"), &pb.LeaseRenewRequest{Id: 7})
	if e := r.lastEpoch(); !e.RollCall || !e.Lossy || e.PreviousIndex != 4 || e.LastIndex != 5 || e.Index != 1000 {
		t.Fatal(e)
	}
	r.expect(getAt("a", "", 4), "a=2@4 of 1")
	r.expect(getAt("a", "", 1000), "a=3@5 of 1")
	for _, revision := range []int64{5, 6, 999} {
		for _, op := range []any{getAt("a", "", revision), txn(put("b", ""), getAt("a", "", revision)), &pb.HashRequest{Revision: revision}} {
			if got := r.do(op); got.Error != pb.Error_ERROR_COMPACTED || got.CompactRevision != 1000 {
				t.Errorf("%v: %v", op, got)
			}
		}
	}
	for _, test := range []struct {
		start  int64
		epoch  uint64
		events int // or -1 if it is refused
	}{
		{3, 0, 4}, {5, 0, 2}, {6, 0, -1}, {999, 0, -1}, {1000, 0, 1},
		{5, 1, 2}, {6, 1, -1}, {1000, 1, -1}, {1001, 1, -1}, {6, 2, 1}, {5, 3, -1},
	} {
		request := since(test.start)
		request.Epoch = test.epoch
		got := r.do(request)
		if refused := got.Error == pb.Error_ERROR_COMPACTED; refused != (test.events < 0) || !refused && len(got.GetHistory().Events) != test.events {
			t.Errorf("%+v: %v", test, got)
		}
	}
	r.must(&pb.CompactRequest{Revision: 900})
	r.expect(getAt("a", "", 4), "COMPACTED")
	r.expect(getAt("a", "", 900), "COMPACTED")
	r.expect(getAt("a", "", 1000), "a=3@5 of 1")
}

func TestAReaderFromAnEpochThatTheGroupForgotIsRefused(t *testing.T) {
	gaps := Gaps{{PreviousEpoch: 1, Epoch: 5, Kept: 10, Last: 10, Opened: 500}, {PreviousEpoch: 5, Epoch: 9, Kept: 510, Last: 512, Opened: 900}}
	for epoch, want := range map[uint64]bool{0: true, 1: true, 3: false, 5: true, 7: false, 9: true, 10: false} {
		if _, ok := gaps.Resume(8, epoch, 9); ok != want {
			t.Errorf("from epoch %d: %v", epoch, ok)
		}
	}
	for revision, want := range map[int64]bool{10: false, 11: true, 499: true, 500: false, 511: false, 512: false, 513: true, 900: false} {
		if gaps.Lost(revision) != want {
			t.Errorf("revision %d: want lost to be %v", revision, want)
		}
	}
}

func TestAnotherEpochEndsTheHistoryThatRollCallsKept(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("a", "1"))
	r.rollCall(2, 1000)
	r.Reset(Reset{Epoch: 3, Index: 2000, Horizon: horizon})
	r.rollCall(2000, 3000)
	r.expect(getAt("a", "", 2), "COMPACTED")
	r.expect(&pb.HistoryRequest{StartRevision: 2001, Epoch: 2}, "COMPACTED")
	r.must(getAt("a", "", 2000), &pb.HistoryRequest{StartRevision: 2001, Epoch: 3})
}

func TestAGapWhoseRecordIsDroppedIsCompacted(t *testing.T) {
	r := newRigWithChunks(t, Limits{}, 4096)
	r.Reset(Reset{Epoch: 2, Index: 50, Horizon: horizon, Lossy: true, Kept: 1})
	r.must(put("a", "1"))
	for i := range uint64(keptEpochs - 1) {
		r.rollCall(r.Index(), 100*(i+1))
	}
	if first := r.must(&pb.EpochsRequest{}).GetEpochs().Epochs[0]; first.Epoch != 2 {
		t.Fatalf("the record of the loss is gone: %v", first)
	}
	r.rollCall(r.Index(), r.Index()+100)
	r.expect(getAt("a", "", 51), "a=1@51 of 1")
	r.rollCall(r.Index(), r.Index()+100)
	r.expect(getAt("a", "", 52), "COMPACTED")
	r.expect(getAt("a", "", 100), "a=1@51 of 1")
	if r.rows(epochs) != keptEpochs || r.totals().CompactRevision != 100 {
		t.Fatalf("%d records, compacted at %d", r.rows(epochs), r.totals().CompactRevision)
	}
}
