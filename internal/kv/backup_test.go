package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func backupOf(r *pb.BackupRequest) *pb.Request { return &pb.Request{Op: &pb.Request_Backup{Backup: r}} }

func begin(id uint32, summary *pb.Summary) *pb.Request {
	return &pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: id, Step: &pb.RestoreRequest_Begin{Begin: summary}}}}
}

func load(id uint32, page *pb.Page) *pb.Request {
	return &pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: id, Step: &pb.RestoreRequest_Page{Page: page}}}}
}

func (r rig) backUp(betweenPages func()) (pages []*pb.Page, summary *pb.Summary) {
	for next := new(pb.BackupRequest); next != nil; {
		betweenPages()
		r.Tick(0)
		response := r.must(backupOf(next)).GetBackup()
		pages, summary, next = append(pages, response.Page), response.Page.Summary, response.Next
	}
	return pages, summary
}

func (r rig) spent() bool { return r.Apply(nil, 0).NeedsReset }

func (r rig) newEpoch() *pb.Epoch {
	r.Reset(Reset{Epoch: r.Epoch() + 1, Index: 2, Horizon: 1 << 53})
	epochs := r.must(&pb.EpochsRequest{}).GetEpochs().Epochs
	return epochs[len(epochs)-1]
}

// content is all that a client can learn of the present.
func (r rig) content() (lines []string) {
	for _, key := range r.collect(records, func(_, _ []byte) bool { return true }) {
		lines = append(lines, fmt.Sprint(r.must(get(string(key[1:]), "")).GetRange().Kvs))
	}
	for _, id := range r.must(&pb.LeaseListRequest{}).GetLeaseList().Ids {
		lines = append(lines, fmt.Sprint(r.must(&pb.LeaseTimeToLiveRequest{Id: id, Keys: true}).GetLeaseTimeToLive()))
	}
	totals := r.totals()
	return append(lines, fmt.Sprint(totals.Keys, totals.Leases, totals.DataBytes))
}

func (r rig) churn(random *rand.Rand, requests int) {
	for range requests {
		n, lease := random.IntN(300), 1+random.Int64N(8)
		key := fmt.Sprintf("k%03d", n)
		r.do([]any{
			put(key, strings.Repeat("v", random.IntN(100))), put(key, "1"), add(key, 7), leased(key, lease), grant(lease, 60+lease),
			txn(put(key, "both"), put("a"+key, "both"), put("z"+key, "both")),
			del(key, fmt.Sprintf("k%03d", n+random.IntN(4))), &pb.LeaseRevokeRequest{Id: lease * random.Int64N(4)},
		}[random.IntN(8)])
	}
}

func TestBackupUnderWritesIsTheStateAtItsEnd(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		from, to := newRig(t, Limits{ResponseBytes: 32 << 10}), newRig(t, Limits{})
		from.churn(random, 2000)
		to.churn(random, int(seed)*20)
		pages, summary := from.backUp(func() { from.churn(random, random.IntN(1+int(seed))) })
		if summary.Index != from.Index() || len(pages) < 10 {
			t.Fatal(len(pages), "pages, and", summary)
		}

		for to.must(begin(1, summary)).GetRestore().More {
		}
		for _, page := range pages {
			if to.expect(get("k", ""), "BUSY"); to.spent() {
				t.Fatal("it asks for a reset too soon")
			}
			to.must(load(1, page))
		}
		to.expect(put("k", ""), "BUSY")
		if !to.spent() {
			t.Fatal("it asks for no reset")
		}
		if epoch := to.newEpoch(); !epoch.Restore.Complete || !epoch.Lossy || epoch.Index <= summary.Index || to.spent() {
			t.Fatal(epoch, "after", summary)
		}
		if got, want := to.content(), from.content(); !slices.Equal(got, want) {
			t.Fatalf("seed %d\n got %v\nwant %v", seed, got, want)
		}
	}
}

func TestBackupThatHistoryLeavesBehindFails(t *testing.T) {
	for _, leave := range []func(rig){
		func(r rig) {
			r.history.overtaken = overtaken{} // as on a replica that has served no page
			r.must(put("a", "1"), put("b", "1"), &pb.CompactRequest{Revision: int64(r.Index()) + 2})
		},
		func(r rig) { r.newEpoch() },
	} {
		r := newRig(t, Limits{ResponseBytes: 32 << 10})
		r.churn(rand.New(rand.NewPCG(1, 1)), 500)
		next := r.must(backupOf(new(pb.BackupRequest))).GetBackup().Next
		leave(r)
		r.expect(backupOf(next), "COMPACTED")
	}
}

func TestRestoreThatGoesWrongSaysSoAndCostsNothing(t *testing.T) {
	summary := &pb.Summary{Epoch: 1, Index: 900, Keys: 1}
	key := func(lease int64) []*pb.KeyValue {
		return []*pb.KeyValue{{Key: text("k"), CreateRevision: 5, ModRevision: 900, Version: 2, Lease: lease}}
	}
	for name, spoil := range map[string]func(rig){
		"a page is missing":   func(r rig) { r.must(load(1, &pb.Page{Summary: summary})) },
		"a lease is missing":  func(r rig) { r.must(load(1, &pb.Page{Kvs: key(7), Summary: summary})) },
		"its lease is forged": func(r rig) { r.leases.save(RestoreLease, lease{ttl: MaxTTL}) },
		"it is taken over, and left": func(r rig) {
			r.must(load(1, &pb.Page{Kvs: key(0)}), begin(2, summary))
			r.expect(load(1, &pb.Page{Summary: summary}), "RESTORE_ENDED")
			for range restoreTTL + 2 {
				r.Apply([]Batch{{Data: r.elapse(time.Second)}}, 0)
			}
		},
	} {
		r := newRig(t, Limits{})
		r.must(grant(7, 5), put("k", "old"), leased("old", 7))
		before := r.content()
		r.must(begin(1, summary))
		if spoil(r); !r.spent() {
			t.Fatal(name, "and no reset is asked for")
		}
		if epoch := r.newEpoch(); epoch.Restore.Complete || epoch.Lossy || epoch.Index <= 900 {
			t.Error(name, epoch)
		}
		if after := r.content(); !slices.Equal(after, before) || len(r.collect(stagedRecords, func(_, _ []byte) bool { return true })) > 0 {
			t.Errorf("%s\n got %v\nwant %v", name, after, before)
		}
		r.must(put("k", "again"))
	}
}

func TestGroupTakesItsOwnBackupWithLittleMemory(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(20) {
		r, random := newRig(t, Limits{ResponseBytes: 32 << 10}), rand.New(rand.NewPCG(seed, 0))
		r.churn(random, 2000)
		for i := range 500 {
			r.must(put(fmt.Sprint("resting", i), strings.Repeat("v", 1000)))
		}
		pages, summary := r.backUp(func() { r.churn(random, 5) })
		want := r.content()
		r.churn(random, 100)

		size := r.tx.store.Size()
		r.must(begin(1, summary))
		for _, page := range pages {
			r.must(load(1, page))
		}
		if grown := r.tx.store.Size() - size; grown > 1<<16 {
			t.Fatal("the store grew by", grown)
		}
		if r.newEpoch(); !slices.Equal(r.content(), want) {
			t.Fatal("seed", seed, "differs from its backup")
		}
	}
}

func TestGroupWithAFullQuotaTakesItsOwnBackup(t *testing.T) {
	r := newRig(t, Limits{QuotaBytes: 2*KeyOverhead + 1})
	r.must(grant(7, 60), &pb.PutRequest{Key: text("k"), Lease: 7})
	pages, summary := r.backUp(func() {})
	r.must(begin(1, summary), load(1, &pb.Page{Kvs: pages[0].Kvs, Leases: pages[0].Leases}), load(1, &pb.Page{Summary: summary}))
	if epoch := r.newEpoch(); !epoch.Restore.Complete {
		t.Fatal(epoch)
	}
}

func TestLeaseThatWasEndingInABackupDoesNotComeBack(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(grant(7, 60), leased("left", 7))
	r.leases.save(7, lease{renewal: 1})
	pages, summary := r.backUp(func() {})
	r.must(begin(1, summary), load(1, pages[0]))
	r.newEpoch()
	r.expect(&pb.LeaseRenewRequest{Id: 7}, "LEASE_NOT_FOUND")
	for range 3 {
		r.Apply([]Batch{{Data: r.elapse(time.Second)}}, 0)
	}
	r.expect(get(noEnd, noEnd), "of 0")
}

// FuzzRestore wants a state that serves after any two steps, and the reset.
func FuzzRestore(f *testing.F) {
	encode := func(r *pb.Request) []byte { body, _ := r.MarshalVT(); return body }
	summary := &pb.Summary{Epoch: 1, Index: 9, Keys: 1, Leases: 1}
	page := &pb.Page{
		Kvs:    []*pb.KeyValue{{Key: text("k"), CreateRevision: 5, ModRevision: 9, Version: 2, Lease: 7}},
		Leases: []*pb.SavedLease{{Id: 7, Ttl: 60}}, Summary: summary,
	}
	f.Add(encode(load(1, page)), encode(backupOf(&pb.BackupRequest{Epoch: 1, Key: text("k"), Revision: 1})))
	f.Add(encode(begin(2, summary)), encode(load(2, page)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newRig(t, Limits{})
		r.must(grant(7, 60), leased("old", 7), begin(1, summary))
		for _, body := range [][]byte{first, second} {
			checksum := checksum.Of(body)
			r.Apply([]Batch{{Data: AppendRequest(nil, slices.Concat(body, checksum[:]))}}, 0)
		}
		r.newEpoch()
		all := r.must(get(noEnd, noEnd))
		if _, backup := r.backUp(func() {}); backup.Keys != all.GetRange().Count {
			t.Fatal(backup, "counts", all)
		}
		for _, kv := range all.GetRange().Kvs {
			if _, found := r.leases.find(kv.Lease); found != (kv.Lease != 0) || uint64(kv.ModRevision) > all.Header.Index {
				t.Fatal(kv, "at", all.Header)
			}
		}
	})
}

func TestARestoreForAnEmptyGroupClosesNoOther(t *testing.T) {
	careful := func(id uint32) *pb.Request {
		request := begin(id, &pb.Summary{Epoch: 1, Index: 900})
		request.GetRestore().OnlyIfEmpty = true
		return request
	}
	for name, write := range map[string]any{
		"a key": put("k", "v"), "a lease": grant(7, 60),
		"a producer": &pb.Request{Producer: &pb.Producer{Name: text("p"), Sequence: 1}, Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: text("k")}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Limits{})
			r.must(write)
			r.expect(careful(1), "NOT_EMPTY")
			r.must(get("k", ""), begin(2, new(pb.Summary)))
			r.expect(careful(3), "NOT_EMPTY")
			r.must(load(2, new(pb.Page)))
		})
	}
	// A restore's own lease does not count, when it begins again or is taken over.
	newRig(t, Limits{}).must(careful(1), careful(1), careful(2))
}
