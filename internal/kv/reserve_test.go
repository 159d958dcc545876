package kv

import (
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

const oldGroup = 77

func forReserve(op any) *pb.Request {
	r := wrap(op)
	r.ForReserve = new(pb.ForReserve)
	return r
}

// oldSite returns the backup of a group whose stamp is far ahead of any clock.
func oldSite(t *testing.T) (old rig, pages []*pb.Page, summary *pb.Summary) {
	old = newRig(t, Limits{})
	old.Reset(Reset{Epoch: timeline.Epoch(3e9, 7), Index: 9e13, Horizon: 1 << 53})
	old.must(grant(5, 60), leased("online/7", 5), put("setpoints/7", "50"))
	pages, summary = old.backUp(func() {})
	summary.Group = oldGroup
	return old, pages, summary
}

// takeIn sends a backup, and returns the epoch above which the reset must open.
func (r rig) takeIn(pages []*pb.Page, summary *pb.Summary, drill bool) uint64 {
	first := forReserve(begin(1, summary))
	first.GetRestore().Drill = drill
	r.must(first)
	for _, page := range pages {
		r.must(forReserve(load(1, page)))
	}
	return r.Apply(nil, 0).BackupEpoch
}

func (r rig) resetAbove(epoch uint64) {
	r.Reset(Reset{Epoch: max(r.Epoch(), epoch) + 1, Index: 2, Horizon: 1 << 53})
}

func (r rig) servesNobody(when string) {
	r.t.Helper()
	for _, op := range []any{
		get("setpoints/7", ""), put("k", "v"), grant(6, 60), since(1), &pb.LeaseRenewRequest{Id: 5}, &pb.StatusRequest{}, &pb.EpochsRequest{},
		&pb.SessionOpenRequest{}, &pb.SessionCloseRequest{Id: 1}, backupOf(new(pb.BackupRequest)), forReserve(put("k", "v")), forReserve(get("k", "")),
	} {
		if response := r.do(op); response.Error != pb.Error_ERROR_RESERVE || response.Header != nil || response.Result != nil {
			r.t.Fatalf("%s, a reserve answers %v with %v", when, op, response)
		}
	}
	if !r.must(forReserve(&pb.StatusRequest{})).GetStatus().Reserve {
		r.t.Fatalf("%s, it does not say that it is a reserve", when)
	}
}

func TestReserveServesNobodyUntilAWholeRestore(t *testing.T) {
	old, pages, summary := oldSite(t)
	r := newRig(t, Limits{Succeeds: oldGroup, Succession: 1})
	r.servesNobody("at first")
	r.resetAbove(0)
	r.servesNobody("after a reset")

	floor := r.takeIn([]*pb.Page{{Kvs: pages[0].Kvs}}, summary, false)
	r.servesNobody("during a restore")
	r.resetAbove(floor)
	r.servesNobody("after half a restore")

	r.resetAbove(r.takeIn(pages, summary, true))
	r.servesNobody("after a drill")
	epochs := r.must(forReserve(&pb.EpochsRequest{})).GetEpochs().Epochs
	if drill := epochs[len(epochs)-1].Restore; !drill.Complete || !drill.Drill || !r.IsEmpty() || r.rows(stagedRecords) > 0 {
		t.Fatalf("the drill's record is %v, or it has left data", drill)
	}

	r.resetAbove(r.takeIn(pages, summary, false))
	if !slices.Equal(r.content(), old.content()) {
		t.Fatalf("it holds %v", r.content())
	}
	again := forReserve(begin(2, summary))
	again.GetRestore().Drill = true
	r.must(del("\x00", noEnd), &pb.LeaseRevokeRequest{Id: 5})
	if r.resetAbove(0); r.do(again).Error != pb.Error_ERROR_NOT_EMPTY {
		t.Fatal("a drill closes a group that serves")
	}
	r.must(put("k", "though it was empty at a reset"))
}

func TestReserveOpensAMonthAboveItsBackupAndVouchesForIt(t *testing.T) {
	for _, group := range []uint64{oldGroup, oldGroup + 1} {
		_, pages, summary := oldSite(t)
		summary.Group = group
		r := newRig(t, Limits{Succeeds: oldGroup, Succession: 1})
		r.resetAbove(0)
		r.resetAbove(r.takeIn(pages, summary, false))
		epochs := r.must(&pb.EpochsRequest{}).GetEpochs()
		record := epochs.Epochs[0]
		if timeline.Era(record.Epoch) < timeline.Era(summary.Epoch)+timeline.Lead || record.Index < summary.Index+100_000*timeline.Lead {
			t.Fatalf("the old site would overtake %v within a month", record)
		}
		if len(epochs.Epochs) != 1 || !record.Lossy || epochs.IntactMillis != 0 {
			t.Fatalf("its clients are told %v", epochs)
		}
		vouches := record.PreviousEpoch == summary.Epoch && record.PreviousIndex == summary.Index && len(record.LostKeys) == 0
		if vouches != (group == oldGroup) {
			t.Fatalf("for a backup of group %d, the record is %v", group, record)
		}
	}
}

func TestFilledReserveThatLosesOnlyItsMetaServesAgain(t *testing.T) {
	_, pages, summary := oldSite(t)
	r := newRig(t, Limits{Succeeds: oldGroup, Succession: 1})
	r.resetAbove(r.takeIn(pages, summary, false))
	epoch := r.Epoch()
	r.tx.store.Delete(EpochKey())
	r.resetAbove(epoch)
	if kvs := r.must(get("setpoints/7", "")).GetRange().Kvs; len(kvs) != 1 {
		t.Fatal("it holds", kvs)
	}
}

// Whichever site a backup is of, each site that is filled with it opens a month above the one before.
func TestSitesKeepTheirOrderWhicheverBackupFillsThem(t *testing.T) {
	fill := func(succession uint8, pages []*pb.Page, summary *pb.Summary) rig {
		r := newRig(t, Limits{Succeeds: oldGroup, Succession: succession})
		r.resetAbove(r.takeIn(pages, summary, false))
		return r
	}
	_, pages, summary := oldSite(t)
	first := timeline.Era(summary.Epoch)
	for _, source := range []string{"the old site", "the first reserve"} {
		for _, succession := range []uint8{1, 2} {
			r, lead := fill(succession, pages, summary), uint64(succession)*timeline.Lead
			index := r.must(&pb.EpochsRequest{}).GetEpochs().Epochs[0].Index
			if era, seconds := timeline.Era(r.Epoch())-first, (index-9e13)/100_000; era != lead || seconds != lead {
				t.Errorf("filled from %s, site %d leads by %d s and its index by %d, want %d", source, succession, era, seconds, lead)
			}
		}
		pages, summary = fill(1, pages, summary).backUp(func() {})
		summary.Group = oldGroup
	}
}

func TestReservesTrailHasTheTrueTimeOfABlackout(t *testing.T) {
	_, pages, summary := oldSite(t)
	r := newRig(t, Limits{Succeeds: oldGroup, Succession: 1})
	r.resetAbove(r.takeIn(pages, summary, false))
	r.by("root", 10, enable("s/"))
	const now = 3e9 + 60
	r.Reset(Reset{Epoch: timeline.Epoch(now+timeline.Lead, 0), Horizon: 1 << 53, Lossy: true, RollCall: true})
	r.expectTrail(auditOf("s/7", "", 11, 0), "roll_call 10-3000000063000")
}
