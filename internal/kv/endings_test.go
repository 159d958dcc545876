package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// claim applies one, as a group does as soon as it has a lease.
func (r rig) claim() {
	r.Tick(claimInterval)
	r.Apply([]Batch{{Data: r.Claim()}}, 0)
}

func (r rig) sweepOnce() { r.Apply([]Batch{{Data: r.Tick(0)}}, 0) }

// withLargeLease has 10,000 keys on the lease 1, of which a request can delete about a thousand.
func withLargeLease(t *testing.T) rig {
	r := newRig(t, Limits{Work: 100_000, ShareWork: 80_000})
	r.must(grant(1, MaxTTL), put("other", "v"))
	r.claim()
	r.fill(10_000, onLease(1, 10))
	return r
}

var countLeased = &pb.RangeRequest{Key: text("1/"), RangeEnd: text("10"), CountOnly: true}

func TestALargeLeaseEndsInOneRevision(t *testing.T) {
	r := withLargeLease(t)
	end := int64(r.Index()) + 1
	changes, err := DecodeChanges(r.Apply([]Batch{batchOf(&pb.LeaseRevokeRequest{Id: 1})}, 0).Changes)
	if err != nil || len(changes.Events) > 0 || changes.First != changes.Last+1 || r.totals().Keys < 5000 {
		t.Fatalf("watchers were given %d events, and %v is left", len(changes.Events), r.totals())
	}
	earlier := batchOf(put("1/0009999", ""))
	if got := r.open(r.applyBy(format.Unsliced, earlier).Responses[0][0], encoded(put("1/0009999", ""))); show(got) != "BUSY" {
		t.Fatal("in an earlier program's log, a put of an unswept key got", got)
	}
	r.expect(grant(1, 5), "BUSY")
	r.expect(backupOf(new(pb.BackupRequest)), "BUSY")
	for range 1000 {
		r.expect(countLeased, "of 0")
		r.expect(&pb.RangeRequest{Key: text("1/00050"), RangeEnd: text("1/00051"), CountOnly: true, Revision: end - 1}, "of 100")
		if r.totals().Leases == 0 {
			break
		}
		if r.Apply([]Batch{{Data: r.Tick(0)}}, 0).Changes != nil {
			t.Fatal("a slice gave watchers changes")
		}
	}
	if totals := r.totals(); int64(r.Index()) != end || totals.Keys != 1 || r.tx.meta.sweeping {
		t.Fatalf("after revision %d, the index is %d, and %v is left", end, r.Index(), totals)
	}
	r.must(put("1/0009999", ""), grant(1, 5), backupOf(new(pb.BackupRequest)))
}

// Only the lease's last key is audited, so the slice that deletes it is not the one that began the ending.
func TestTheTrailNamesWhoeverBeganAnEnding(t *testing.T) {
	revoke := &pb.LeaseRevokeRequest{Id: 1}
	byAnn := func(r rig) { r.by("ann", 20, revoke) }
	byBob := func(r rig) { r.by("bob", 30, &pb.LeaseRevokeRequest{Id: 1, Again: true}) }
	expire := func(r rig) {
		l, _ := r.leases.find(1)
		votes := &pb.ExpiryVotes{Epoch: 1, Votes: []*pb.ExpiryVote{{Id: 1, Renewal: uint64(l.renewal)}}}
		r.Apply([]Batch{{Data: ByTimers.Append(nil, encoded(votes))}}, 0)
	}
	inFormat6 := func(r rig) {
		r.begin()
		r.tx.meta.format7 = false
		r.tx.saveMeta()
		byAnn(r)
		r.claim()
	}
	for name, story := range map[string]struct {
		begin, slice func(rig)
		want         string
	}{
		"revoked, and swept by votes":     {byAnn, rig.sweepOnce, "revoke ann@20"},
		"revoked, and revoked by another": {byAnn, byBob, "revoke ann@20"},
		"expired, and revoked too late":   {expire, byBob, "expire @30"},
		"begun by an earlier program":     {inFormat6, rig.sweepOnce, "expire @30"},
	} {
		t.Run(name, func(t *testing.T) {
			r := withLargeLease(t)
			r.by("root", 10, enable("1/0009999"))
			if story.begin(r); !r.tx.meta.sweeping {
				t.Fatal("no ending has begun")
			}
			r = r.reload(func() bool { return false })
			r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 30} }
			for range 1000 {
				story.slice(r)
			}
			records := r.trail(auditOf("1/0009999", "", 11, 0))
			if len(records) != 1 || r.totals().Leases != 0 {
				t.Fatal(records, r.totals())
			}
			if got := fmt.Sprintf("%s %s@%d", records[0].Kind.Word(), records[0].Label.Name, records[0].Label.Millis); got != story.want {
				t.Errorf("the trail says %q, and not %q", got, story.want)
			}
		})
	}
}

// events reads history from a revision on, for as far as it is ready.
func (r rig) events(next *int64) (lines []string) {
	for {
		r.Tick(0)
		page := r.must(since(*next)).GetHistory()
		if page.NextRevision == *next {
			return lines
		}
		*next = page.NextRevision
		for _, event := range inKeyOrder(page.Events) {
			lines = append(lines, fmt.Sprint(event))
		}
	}
}

func (r rig) present() []string {
	totals := r.totals()
	return []string{fmt.Sprint(r.must(get("k", "l"))), fmt.Sprint(totals.Keys, totals.Leases, totals.DataBytes)}
}

// One machine deletes a lease's keys at once, and the other in slices. No client can tell them apart.
func TestSlicesOfALeaseLookLikeOneDeletion(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole, sliced := newRig(t, Limits{}), newRig(t, Limits{})
		key := func() string { return fmt.Sprintf("k%03d", random.IntN(300)) }
		var seen []string
		next, sweeping := int64(1), 0
		for range 1500 {
			lease := 1 + random.Int64N(3)
			op := []any{
				leased(key(), lease), leased(key(), lease), leased(key(), lease), leased(key(), lease), grant(lease, MaxTTL), add(key(), 1), get(key(), ""),
				getAt("k", "l", int64(whole.Index())-random.Int64N(9)), txn(get(key(), key()), del(key(), "")),
				&pb.TxnRequest{Compare: []*pb.Compare{{Key: text(key())}}, Success: ops(del("k29", "l"))},
			}[random.IntN(10)]
			whole.claim()
			sliced.claim()
			if got := sliced.do(op); got.Error != pb.Error_ERROR_BUSY {
				if want := whole.do(op); fmt.Sprint(got) != fmt.Sprint(want) {
					t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, op, got, want)
				}
			}
			if revoke := (&pb.LeaseRevokeRequest{Id: lease, Again: random.IntN(20) > 0}); random.IntN(4) == 0 {
				sliced.tx.given.Work, sliced.tx.given.ShareWork = 400, 3200
				sliced.do(revoke)
				whole.do(revoke)
				*sliced.tx.given = Limits{}
			}
			if seen = append(seen, sliced.events(&next)...); sliced.tx.meta.sweeping {
				sweeping++
			}
		}
		for lease := range int64(4) {
			sliced.must(&pb.LeaseRevokeRequest{Id: lease, Again: true})
		}
		got, want := slices.Concat(seen, sliced.events(&next), sliced.present()), append(whole.events(new(int64(1))), whole.present()...)
		for i := range min(len(got), len(want)) {
			if got[i] != want[i] {
				t.Fatalf("seed %d:\n got %s\nwant %s", seed, got[i], want[i])
			}
		}
		if len(got) != len(want) || sweeping < 100 {
			t.Fatalf("seed %d: after %d steps with an ending, their events or keys differ", seed, sweeping)
		}
	}
}

// The same, with many requests and slices in each entry, so that they share pages of history.
func TestWritesBesideASliceKeepTheirPlaceInHistory(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		whole, sliced := newRig(t, Limits{}), newRig(t, Limits{})
		key := func() string { return fmt.Sprintf("k%03d", random.IntN(300)) }
		var seen []string
		next, sweeping := int64(1), 0
		for range 300 {
			var list []any
			for range random.IntN(16) {
				lease := 1 + random.Int64N(3)
				list = append(list, []any{
					leased(key(), lease), leased(key(), lease), txn(leased("k"+key(), lease), leased(key(), lease), leased(key()+"k", lease)), grant(lease, MaxTTL),
					put(key(), fmt.Sprint(random.Int())), del(key(), ""), &pb.LeaseRevokeRequest{Id: lease, Again: random.IntN(12) > 0},
				}[random.IntN(7)])
			}
			sliced.claim()
			cut, votes := random.IntN(len(list)+1), Batch{Data: sliced.Tick(0)}
			sliced.tx.given.ResponseBytes = 150 // which is room for four deletions
			replies := sliced.Apply([]Batch{batchOf(list[:cut]...), votes, batchOf(list[cut:]...)}, 0).Responses
			*sliced.tx.given = Limits{}
			for i, reply := range slices.Concat(replies[0], replies[2]) {
				if code := sliced.open(reply, encoded(list[i])).Error; code != pb.Error_ERROR_BUSY && code != pb.Error_ERROR_TOO_MUCH_WORK {
					whole.do(list[i])
				}
			}
			whole.Tick(0)
			past := getAt("k", "l", max(int64(whole.Index())-random.Int64N(30), 1))
			if got, want := show(sliced.do(past)), show(whole.do(past)); got != want {
				t.Fatalf("seed %d: %v\n got %s\nwant %s", seed, past, got, want)
			}
			if seen = append(seen, sliced.events(&next)...); sliced.tx.meta.sweeping {
				sweeping++
			}
		}
		for lease := range int64(4) {
			sliced.must(&pb.LeaseRevokeRequest{Id: lease, Again: true})
		}
		want := whole.events(new(int64(1)))
		if !slices.Equal(append(seen, sliced.events(&next)...), want) || !slices.Equal(sliced.events(new(int64(1))), want) || sweeping < 100 {
			t.Fatalf("seed %d: after %d entries with an ending, their events differ", seed, sweeping)
		}
	}
}

func TestNoEpochBringsBackTheUnsweptKeysOfALease(t *testing.T) {
	for name, interrupt := range map[string]func(rig){
		"a roll call": func(r rig) { r.Reset(Reset{Epoch: 2, Horizon: horizon, RollCall: true}) },
		"a reset":     func(r rig) { r.newEpoch() },
		"a repair": func(r rig) {
			r.tx.store.Delete(EpochKey())
			r.Reset(Reset{Epoch: 2, Index: 1 << 20, Horizon: horizon})
		},
		"a restore": func(r rig) {
			from := newRig(t, Limits{})
			from.must(grant(1, MaxTTL), leased("other", 1))
			pages, summary := from.backUp(func() {})
			r.must(begin(1, summary), load(1, pages[0]))
			r.newEpoch()
		},
		"an export": func(r rig) {
			r.DropRestore()
			r.backUp(func() {})
		},
	} {
		r := withLargeLease(t)
		r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
		interrupt(r)
		r.expect(countLeased, "of 0")
		for range 200 {
			r.sweepOnce()
		}
		if r.totals().Keys != 1 || r.rows(records) != 1 || r.tx.meta.sweeping || r.must(get("other", "")).GetRange().Count != 1 {
			t.Errorf("after %s, %v is left", name, r.totals())
		}
	}
}

func TestALogOfAnEarlierFormatStillEndsALargeLeaseInSeveralRevisions(t *testing.T) {
	r := newRig(t, Limits{Work: 100_000, ShareWork: 80_000})
	r.must(grant(1, MaxTTL))
	r.Apply([]Batch{claimOf(1)}, 0)
	r.fill(10_000, onLease(1, 10))
	first := r.do(&pb.LeaseRevokeRequest{Id: 1}).Header.Index
	if r.sweepOnce(); r.Index() != first+1 {
		t.Error("its second slice took no revision")
	}
}

// replaysTruly checks that a state which has lost a key stops at a request, or gives it its true outcome.
func (r rig) replaysTruly(lost string, op any) {
	r.t.Helper()
	salvaged := r.reloadWithout(func(chunk []byte) bool { return bytes.Contains(chunk, text("k"+lost)) })
	if !salvaged.tx.store.Incomplete() {
		r.t.Fatal("nothing is lost")
	}
	if got, want := salvaged.Apply([]Batch{batchOf(op)}, -1), r.Apply([]Batch{batchOf(op)}, -1); !got.NeedsReset && got.Index != want.Index {
		r.t.Errorf("%v left the index at %d, and not %d", op, got.Index, want.Index)
	}
}

func TestASalvageDoesNotTakeAnUnsweptKeyForALiveOne(t *testing.T) {
	r := withLargeLease(t)
	r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
	*r.tx.given = Limits{}
	r.replaysTruly("1/0009000", put("1/0009000", ""))
	r.replaysTruly("1/0009000", &pb.TxnRequest{Compare: []*pb.Compare{{Key: text("1/0009000")}}, Success: ops(put("other", ""))})
}

// A repair forgets the log's format, and a new group has yet to hear a claim. The entry that opens the epoch names it.
func TestTheTrailNamesWhoeverRevokesALargeLeaseInAStateThatHasHadNoClaim(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) rig{
		"after a repair": func(t *testing.T) rig {
			r := withLargeLease(t)
			r.tx.store.Delete(EpochKey())
			r.Reset(Reset{Epoch: 2, Index: 1 << 20, Horizon: horizon})
			return r
		},
		"after a restore into a new group": func(t *testing.T) rig {
			pages, summary := withLargeLease(t).backUp(func() {})
			r := newRig(t, Limits{})
			r.must(begin(1, summary))
			for _, page := range pages {
				r.must(load(1, page))
			}
			r.newEpoch()
			*r.tx.given = Limits{Work: 100_000, ShareWork: 80_000}
			return r
		},
	} {
		r := prepare(t)
		r.TakeFormat7()
		if err := r.revokeBeforeAClaim(); err != nil {
			t.Errorf("%s, %v", name, err)
		}
	}
}

func TestTheTrailNamesWhoeverRevokesALargeLeaseJustAfterAnEpoch(t *testing.T) {
	for name, interrupt := range map[string]func(rig){
		"a roll call": func(r rig) { r.Reset(Reset{Epoch: 2, Horizon: horizon, RollCall: true}) },
		"a reset":     func(r rig) { r.newEpoch() },
		"a restore": func(r rig) {
			given := *r.tx.given
			*r.tx.given = Limits{}
			pages, summary := r.backUp(func() {})
			r.must(begin(1, summary))
			for _, page := range pages {
				r.must(load(1, page))
			}
			r.newEpoch()
			*r.tx.given = given
		},
	} {
		r := withLargeLease(t)
		interrupt(r)
		if err := r.revokeBeforeAClaim(); err != nil {
			t.Errorf("after %s, %v", name, err)
		}
	}
}

// revokeBeforeAClaim revokes the large lease, and returns what is wrong with the trail of its last key.
func (r rig) revokeBeforeAClaim() error {
	r.by("root", 10, enable("1/0009999"))
	r.by("ann", 20, &pb.LeaseRevokeRequest{Id: 1})
	r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 30} }
	for range 1000 {
		r.sweepOnce()
	}
	records := r.trail(auditOf("1/0009999", "", 11, 0))
	if len(records) != 1 {
		r.t.Fatal(records)
	}
	if records[0].Kind != pb.AuditKind_AUDIT_KIND_REVOKE || string(records[0].Label.Name) != "ann" {
		return fmt.Errorf("ann revoked the lease, and the trail says %v", records[0])
	}
	return nil
}

func TestASecondRevocationOfALeaseThatIsEndingFindsNone(t *testing.T) {
	r := withLargeLease(t)
	r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_ENDING")
	r.expect(&pb.LeaseRevokeRequest{Id: 1}, "LEASE_NOT_FOUND")
	r.expect(&pb.LeaseRevokeRequest{Id: 1, Again: true}, "LEASE_ENDING")
}
