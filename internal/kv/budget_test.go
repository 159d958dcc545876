package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// pass lets time pass in ticks, and applies the replica's votes and claims.
func (r rig) pass(duration time.Duration) {
	const tick = 25 * time.Millisecond
	for range duration / tick {
		if data := slices.Concat(r.Tick(tick), r.Claim()); len(data) > 0 {
			r.Apply([]Batch{{Data: data}}, 0)
		}
	}
}

// budgetRig allows a limited name 20,000 units of work in a request and 40,000 in a second.
// The request that it returns costs a little over 10,000.
func budgetRig(t *testing.T) (r rig, costly []any) {
	r = newRig(t, Limits{Work: 320_000})
	for i := range 1000 {
		r.must(put(fmt.Sprint("k", i), ""))
	}
	return r, slices.Repeat([]any{visitAll("k", "l")}, 8)
}

func TestLimitedRequestHasASmallerLimit(t *testing.T) {
	r, costly := budgetRig(t)
	request := txn(slices.Repeat(costly, 3)...)
	if r.must(request); r.as(OwnerOf("alice"), request) != "TOO_MUCH_WORK" {
		t.Fatal("it was not refused")
	}
}

func TestALimitedNameBacksUpAsManyLeasesAsAnyOther(t *testing.T) {
	r := newRig(t, Limits{Work: 320_000})
	for id := range int64(4000) {
		r.must(grant(id+1, 60))
	}
	response := r.doAs(OwnerOf("nightly"), backupOf(new(pb.BackupRequest)))
	if got := len(response.GetBackup().GetPage().GetLeases()); got != 4000 {
		t.Fatal(got, "leases, and", response.Err())
	}
}

func TestNameInDebtWaitsAndOthersDoNot(t *testing.T) {
	for kind, last := range map[string]any{"write": put("x", ""), "read": get("x", "")} {
		r, costly := budgetRig(t)
		greedy, request := OwnerOf("greedy"), txn(append(costly, last)...)
		r.as(greedy, grant(7, 600))
		served := 0
		for range 100 {
			for ; r.doAs(greedy, request).Err() == nil; served++ {
			}
			r.pass(100 * time.Millisecond)
		}
		if served < 30 || served > 48 {
			t.Errorf("%s: %d were served in 10 s, on a budget for nearly 4 a second", kind, served)
		}
		for r.doAs(greedy, request).Err() == nil {
		}
		r.pass(25 * time.Millisecond)
		for what, response := range map[string]*pb.Response{
			"another name":      r.doAs(OwnerOf("alice"), request),
			"all rights":        r.do(request),
			"its renewal":       r.doAs(greedy, &pb.LeaseRenewRequest{Id: 7}),
			"its small request": r.doAs(greedy, last),
		} {
			if response.Err() != nil {
				t.Errorf("%s: %s: %v", kind, what, response.Err())
			}
		}
	}
}

// Sending everything at once gains nothing, and neither does a restart.
func TestDebtHoldsWithinAnEntryAndInTheState(t *testing.T) {
	r, costly := budgetRig(t)
	greedy, request := OwnerOf("greedy"), txn(append(costly, put("x", ""))...)
	var data []byte
	for range 100 {
		data = OwnerOf("alice").AppendRequest(greedy.AppendRequest(data, encoded(request)), encoded(add("n", 1)))
	}
	before := r.Index()
	if served := r.Apply([]Batch{{Data: data}}, -1).Index - before - 100; served < 3 || served > 5 {
		t.Errorf("%d were served in one entry", served)
	}
	r.expect(add("n", 0), "100")
	if r = r.reload(func() bool { return false }); r.as(greedy, request) != "BUSY" {
		t.Error("the debt was forgotten")
	}
	// With no leases, the clock runs until the debt is repaid, and then the log is quiet again.
	r.pass(3 * time.Second)
	root := r.tx.store.Root()
	if r.pass(3 * time.Second); r.tx.store.Root() != root || r.doAs(greedy, request).Err() != nil {
		t.Error("the clock still runs, or the debt is not repaid")
	}
}

func TestOvershootingTheAllowanceIsBoundedToo(t *testing.T) {
	r, greedy := newRig(t, Limits{Work: 320_000}), OwnerOf("greedy")
	r.must(put("x", strings.Repeat("v", 1<<20)))
	for range 1000 {
		r.as(greedy, add("x", 1)) // hashes the value, and fails
	}
	if got := r.as(greedy, add("x", 1)); got != "BUSY" {
		t.Error(got)
	}
}

func TestNameNeedsHalfAMinuteToTurnTheHistoryOver(t *testing.T) {
	r, greedy := newRig(t, Limits{HistoryBytes: 4 << 20}), OwnerOf("greedy")
	r.as(greedy, put("x", strings.Repeat("v", 20_000)))
	seconds := 0
	for ; r.totals().CompactRevision == 0; seconds++ {
		for r.as(greedy, &pb.PutRequest{Key: text("x"), IgnoreValue: true}) == "ok" {
		}
		r.pass(time.Second)
	}
	if seconds < 25 || seconds > 35 {
		t.Errorf("it took %d s", seconds)
	}
}

func TestExpiryIsChargedToTheLeasesOwner(t *testing.T) {
	r, greedy := newRig(t, Limits{HistoryBytes: 1 << 20}), OwnerOf("greedy")
	r.as(greedy, grant(7, 2))
	r.as(greedy, &pb.PutRequest{Key: text("x"), Value: make([]byte, 500_000), Lease: 7})
	r.pass(3 * time.Second)
	if got := r.as(greedy, put("y", strings.Repeat("v", 10_000))); r.totals().Leases != 0 || got != "BUSY" {
		t.Error(got, r.totals())
	}
}

func TestNonsenseDebtsEnd(t *testing.T) {
	for _, nonsense := range []int64{-1 << 63, -1, int64(maxDebt), 1<<63 - 1} {
		r, alice := newRig(t, Limits{}), OwnerOf("alice")
		r.begin()
		r.tx.meta.allRepaidAt = nonsense
		r.tx.store.Put(accounts.append(nil, int64(alice)), AppendNumbers(nil, 1, 0, nonsense))
		r.tx.saveMeta()
		r.budget.readDebts[alice] = readDebt{time.Duration(nonsense), nonsense, nonsense}
		r.pass(maxDebt + time.Second)
		value := strings.Repeat("v", 10_000)
		if r.doAs(alice, put("x", value)).Err() != nil || r.doAs(alice, get("x", "")).Err() != nil {
			t.Errorf("%d: still refused", nonsense)
		}
	}
}

// The twin is made anew for each entry, serves no reads and is reloaded now and then, so
// its root differs if accounts or debts depend on anything outside the store.
func TestReplicasAgreeOnAccountsAndDebts(t *testing.T) {
	limits := Limits{Work: 64_000, QuotaBytes: 3000, HistoryBytes: 50_000, Sessions: 16}
	r, twin := newRig(t, limits), newRig(t, limits)
	d, refused := dice{Rand: rand.New(rand.NewPCG(1, 0))}, 0
	for range 300 {
		d.oldest, d.index = max(r.totals().CompactRevision, 1), int64(r.Index())
		data := slices.Concat(r.Tick(25*time.Millisecond), r.Claim())
		for range 60 {
			owner := OwnerOf(fmt.Sprint(d.IntN(1 + d.IntN(6))))
			request := wrap([]any{d.request(), d.request(), &pb.SessionOpenRequest{}}[d.IntN(3)])
			if d.IntN(3) == 0 {
				request.Session = &pb.Session{Id: uint64(r.tx.meta.serial - d.Int64N(20)), Epoch: 1, Sequence: d.Uint64N(100)}
			}
			data = owner.AppendRequest(data, encoded(request))
			r.doAs(owner, get("k", "l"))
		}
		r.Apply([]Batch{{Data: data}}, 0)
		if r.tx.debtUntil(r.tx.meta.allRepaidAt) > maxBurst {
			refused++
		}
		if d.IntN(10) == 0 {
			twin = twin.reload(func() bool { return false })
		}
		if New(twin.tx.store, &limits).Apply([]Batch{{Data: data}}, -1); twin.tx.store.Root() != r.tx.store.Root() {
			t.Fatal("the twin differs")
		}
		r.checkAccounts()
	}
	if refused == 0 {
		t.Error("no name was ever over its budget")
	}
}

// Work and history each take about two thirds of their budget here.
func TestNameHasBothBudgetsInFull(t *testing.T) {
	r, fleet := newRigWithChunks(t, Limits{}, 4096), OwnerOf("fleet")
	for tick := range 240 {
		var data []byte
		for i := range 500 {
			data = fleet.AppendRequest(data, encoded(put(fmt.Sprint("k", (tick*500+i)*7919%2000), strings.Repeat("v", 256))))
		}
		if before := r.Index(); r.Apply([]Batch{{Data: data}}, -1).Index != before+500 {
			t.Fatalf("20,000 writes a second were refused after %d ms", 25*tick)
		}
		r.pass(25 * time.Millisecond)
	}
}

func TestOneNamesLeasesDoNotDelayTheEndOfAnothers(t *testing.T) {
	r, greedy := newRig(t, Limits{}), OwnerOf("greedy")
	for range 20 {
		r.Apply([]Batch{{Data: slices.Repeat(greedy.AppendRequest(nil, encoded(grant(0, 2))), 500)}}, -1)
	}
	r.as(OwnerOf("alice"), grant(7, 2))
	r.pass(2*time.Second + 50*time.Millisecond)
	if r.expect(&pb.LeaseTimeToLiveRequest{Id: 7}, "LEASE_NOT_FOUND"); r.totals().Leases < 5000 {
		t.Error("there was no backlog")
	}
}

func TestOneNamesLargeLeasesDoNotDelayTheEndOfASmallOne(t *testing.T) {
	for _, greedy := range []Owner{OwnerOf("greedy"), 0} {
		r, alice := newRig(t, Limits{ShareWork: 80_000}), OwnerOf("alice")
		for id := range int64(10) {
			r.as(greedy, grant(id+1, 2))
			for i := range 1000 {
				r.as(greedy, leased(fmt.Sprint(id, "/", i), id+1))
			}
		}
		r.as(alice, grant(77, 2))
		r.as(alice, leased("lock", 77))
		r.Timers.nextDue = 10 // so that the small one is voted on last
		r.pass(2*time.Second + 50*time.Millisecond)
		if r.expect(get("lock", ""), "of 0"); r.totals().Leases < 5 {
			t.Error("there was no backlog")
		}
	}
}

func TestPaddedRenewalIsNotExemptFromTheBudget(t *testing.T) {
	r, greedy := newRig(t, Limits{Work: 320_000}), OwnerOf("greedy")
	r.as(greedy, grant(7, 600))
	padded := wrap(&pb.LeaseRenewRequest{Id: 7})
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 1<<20)))
	r.as(greedy, padded) // takes more than a second's budget
	if large, plain := r.as(greedy, padded), r.as(greedy, &pb.LeaseRenewRequest{Id: 7}); large != "BUSY" || plain != "ok" {
		t.Errorf("in debt, a padded renewal gets %s, and a plain one %s", large, plain)
	}
}

func TestANameInDebtForReadsCanCheckAFewFences(t *testing.T) {
	r, costly := budgetRig(t)
	greedy, fence := OwnerOf("greedy"), &pb.TxnRequest{Compare: []*pb.Compare{{Key: text("k1"), Target: pb.CompareTarget_COMPARE_TARGET_CREATE}}}
	for range 3 {
		for r.doAs(greedy, txn(costly...)).Err() == nil || r.doAs(greedy, get("x", "")).Err() == nil {
		}
		checked := 0
		for ; checked < 10_000 && r.doAs(greedy, fence).Err() == nil; checked++ {
		}
		if r.pass(25 * time.Millisecond); checked < 2 || checked > allowanceWork {
			t.Errorf("%d were checked in a tick", checked)
		}
	}
}
