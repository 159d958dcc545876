package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// tinySlices have two small keys each, and a deletion of four is divided.
const tinySlices = 1400

func byKey(a, b *pb.Event) int { return bytes.Compare(a.Kv.Key, b.Kv.Key) }

// inKeyOrder sorts each revision's events, since a key that is swept out of turn has its event early. It leaves the order of the revisions.
func inKeyOrder(events []*pb.Event) []*pb.Event {
	events = slices.Clone(events)
	for first, end := 0, 1; end <= len(events); end++ {
		if end == len(events) || events[end].Kv.ModRevision != events[first].Kv.ModRevision {
			slices.SortStableFunc(events[first:end], byKey)
			first = end
		}
	}
	return events
}

func (r rig) sweepAll() {
	r.t.Helper()
	for range 10_000 {
		if r.sweepOnce(); !r.tx.meta.sweeping {
			return
		}
	}
	r.t.Fatal("the slices do not end")
}

// amongEndings makes many keys, and often deletes a range of them.
func (d dice) amongEndings() any {
	switch lease := d.Int64N(4); d.IntN(16) {
	case 0:
		return txn(&pb.DeleteRangeRequest{Key: d.key(), RangeEnd: fmt.Appendf(nil, "k%d", 1+d.IntN(3)), PrevKv: true})
	case 1:
		return txn(&pb.PutRequest{Key: text("j"), PrevKv: true}, txn(&pb.DeleteRangeRequest{Key: d.key(), RangeEnd: text(noEnd), PrevKv: true}))
	case 2:
		return txn(txn(&pb.DeleteRangeRequest{Key: d.key(), RangeEnd: text(noEnd), PrevKv: true}), get("k", "l"))
	case 3:
		return &pb.LeaseRevokeRequest{Id: lease}
	case 4:
		return grant(max(lease, 1), MaxTTL)
	case 5, 6, 7, 8, 9, 10:
		var puts []any
		for _, i := range d.Perm(30)[:3] {
			puts = append(puts, &pb.PutRequest{Key: fmt.Appendf(nil, "k%02d", i), Lease: lease, PrevKv: true})
		}
		return txn(puts...)
	}
	return d.txn(0)
}

// Endings of ranges and of leases overlap, and their keys are written meanwhile. The model deletes each at once.
func TestEndingsAgreeWithTheModelAndTheirTrail(t *testing.T) {
	ranges, leases := 0, 0
	for seed := range uint64(12) {
		limits := Limits{SliceBytes: tinySlices, HistoryBytes: []int64{0, 0, 10_000}[seed%3]}
		r, twin := newRig(t, limits), newRig(t, limits)
		m := model{states: map[int64]state{1: {}}, index: 1, leases: map[int64]bool{}}
		d := dice{Rand: rand.New(rand.NewPCG(seed, 1))}
		for _, each := range []rig{r, twin} {
			each.TakeFormat7()
			each.by("root", 1, enable("k"))
		}
		var heard []*pb.Event
		authors, next, now := map[int64]string{}, int64(1), int64(1)
		r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: now} }
		listen := func() {
			for moved := limits.HistoryBytes == 0; moved; r.spentReading = (expense{}) {
				page := r.must(since(next)).GetHistory()
				heard, moved, next = append(heard, page.Events...), page.NextRevision > next, page.NextRevision
			}
		}
		for range 300 {
			d.oldest, d.index = max(r.totals().CompactRevision, 1), m.index
			var list []any
			var entry []Batch
			for range d.IntN(6) {
				now++
				list = append(list, d.amongEndings())
				entry = append(entry, labelled(list[len(list)-1], fmt.Sprint("name", now), now))
			}
			if d.IntN(3) == 0 {
				entry = slices.Insert(entry, d.IntN(len(entry)+1), Batch{Data: r.Tick(0)})
			}
			outcome := r.Apply(entry, 0)
			replies := slices.DeleteFunc(slices.Concat(outcome.Responses...), func(reply []byte) bool {
				return !slices.ContainsFunc(list, func(request any) bool { return pb.Answers(reply, encoded(request)) })
			})
			for i, request := range list {
				got, before := r.open(replies[i], encoded(request)), m.index
				if got.Error == pb.Error_ERROR_BUSY && wrap(request).GetTxn() == nil {
					continue // a lease's id is not free yet, or its keys are unswept
				}
				want, ok := m.do(wrap(request))
				if _, revokes := request.(*pb.LeaseRevokeRequest); revokes && got.Error != pb.Error_ERROR_LEASE_NOT_FOUND {
					got.Error, ok = 0, true // a repeat deletes a slice
				}
				if ok != (got.Err() == nil) || !proto.Equal(got.GetTxn(), want) || got.Header.Index != uint64(m.index) {
					t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, request, got, want)
				}
				if at := now - int64(len(list)-1-i); m.index > before {
					authors[m.index] = fmt.Sprintf("name%d@%d", at, at)
				}
			}
			r.spentReading = expense{}
			m.checkLeasesKeys(r)
			listen()
			for _, e := range r.endings.load() {
				ranges, leases = ranges+int(1-min(e.lease, 1)), leases+int(min(e.lease, 1))
			}
			if d.IntN(20) == 0 {
				twin = twin.reload(func() bool { return false })
			}
			if New(twin.tx.store, &limits).Apply(entry, -1); twin.tx.store.Root() != r.tx.store.Root() {
				t.Fatalf("seed %d: the twin differs", seed)
			}
		}
		r.sweepAll()
		if listen(); limits.HistoryBytes == 0 && !sameEvents(inKeyOrder(heard), inKeyOrder(m.events)) {
			t.Fatalf("seed %d: the events differ", seed)
		}
		m.checkTrail(r, authors)
		before, attached := r.totals(), r.rows(attachments)
		if r.repair(); before.Keys != int64(len(m.states[m.index])) || r.tx.meta.dataBytes != before.DataBytes || r.rows(attachments) != attached {
			t.Fatalf("seed %d: totals were %v, and are %+v", seed, before, r.tx.meta)
		}
	}
	if ranges < 1000 || leases < 100 {
		t.Errorf("its entries left only %d endings of ranges, and %d of leases", ranges, leases)
	}
}

func (m *model) checkLeasesKeys(r rig) {
	for lease := range int64(4) {
		var want [][]byte
		for _, kv := range m.states[m.index].between(nil, text(noEnd)) {
			if lease != 0 && kv.Lease == lease {
				want = append(want, kv.Key)
			}
		}
		if got := r.do(&pb.LeaseTimeToLiveRequest{Id: lease, Keys: true}).GetLeaseTimeToLive().GetKeys(); !slices.EqualFunc(got, want, bytes.Equal) {
			r.t.Fatalf("the lease %d has %s, and not %s", lease, got, want)
		}
	}
}

// checkTrail wants each key's records in the order of its events, with the name and the time of each one's request.
func (m *model) checkTrail(r rig, authors map[int64]string) {
	got, want := map[string]string{}, map[string]string{}
	for _, record := range r.trail(auditOf("k", "l", 2, 0)) {
		got[string(record.Key)] += fmt.Sprintf("%d %t %s@%d, ", record.Index, record.Kind == pb.AuditKind_AUDIT_KIND_PUT, record.Label.Name, record.Label.Millis)
	}
	for _, event := range m.events {
		want[string(event.Kv.Key)] += fmt.Sprintf("%d %t %s, ", event.Kv.ModRevision, event.Type == 0, authors[event.Kv.ModRevision])
	}
	for key := range want {
		if key != "j" && got[key] != want[key] {
			r.t.Fatalf("the trail of %s\n got %s\nwant %s", key, got[key], want[key])
		}
	}
}

// withLargeRange has 1,000 keys under 0/, and one other.
func withLargeRange(t *testing.T, limits Limits) rig {
	limits.SliceBytes = 20_000
	r := newRig(t, limits)
	r.TakeFormat7()
	r.must(put("other", "v"))
	r.fill(1000, onLease(0, 10))
	return r
}

var deleteLarge, countLarge = del("0/", "00"), &pb.RangeRequest{Key: text("0/"), RangeEnd: text("00"), CountOnly: true}

func TestNoEntryOfALargeDeletionDoesMuch(t *testing.T) {
	const keys = 50_000
	for lease, removal := range []any{del("0/", "00"), &pb.LeaseRevokeRequest{Id: 1}} {
		r := newRigWithChunks(t, Limits{}, 0)
		r.TakeFormat7()
		r.must(grant(1, MaxTTL))
		r.fill(keys, onLease(int64(lease), 100))
		revision, left := r.Index()+1, int64(keys)
		for r.do(removal); left > 0; r.sweepOnce() {
			if swept := left - r.tx.meta.keys; swept <= 0 || swept > 12_000 || r.Index() != revision {
				t.Fatalf("%v: an entry deleted %d keys, and the index is %d", removal, swept, r.Index())
			}
			left = r.tx.meta.keys
		}
	}
}

func TestOnlyAKeyThatIsWrittenAgainHasItsDeletionOutOfOrder(t *testing.T) {
	for lease, removal := range []any{deleteLarge, &pb.LeaseRevokeRequest{Id: 1}} {
		r := withLargeRange(t, Limits{})
		r.must(grant(1, MaxTTL))
		r.fill(1000, onLease(1, 10))
		revision, again := int64(r.do(removal).Header.Index), fmt.Sprint(lease, "/0000900")
		r.must(put(again, ""))
		r.sweepAll()
		others := slices.DeleteFunc(r.must(since(revision)).GetHistory().Events, func(e *pb.Event) bool { return string(e.Kv.Key) == again })
		if len(others) != 999 || !slices.IsSortedFunc(others, byKey) {
			t.Errorf("%v gave %d other events: %.300v", removal, len(others), others)
		}
	}
}

func TestALogOfAnEarlierProgramStillDeletesAtOnce(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(grant(1, MaxTTL))
	r.fill(1000, onLease(1, 10))
	batch := batchOf(deleteLarge, &pb.LeaseRevokeRequest{Id: 1})
	if changes, err := DecodeChanges(r.applyBy(format.Unsliced, batch).Changes); err != nil || len(changes.Events) != 2000 || r.totals().Keys != 1 {
		t.Error(err, r.totals())
	}
}

func TestVotesThatWereMadeTogetherSweepOneSlice(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(deleteLarge)
	vote := Batch{Data: r.Tick(0)}
	r.Apply([]Batch{vote}, 0)
	left := r.totals().Keys
	if r.Apply([]Batch{vote, vote}, 0); r.totals().Keys != left {
		t.Errorf("%d keys were left, and now %v", left, r.totals())
	}
}

func TestALargeDeletionMakesRoomInAFullQuota(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.tx.given.QuotaBytes = r.totals().DataBytes
	r.expect(put("new", ""), "NO_SPACE")
	r.must(deleteLarge, put("new", ""))
	large := put("large", strings.Repeat("v", 20_000))
	r.expect(large, "BUSY")
	r.sweepAll()
	r.must(large)
}

func TestAReadThatPassesOverTooManyUnsweptKeysMayBeRepeated(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(deleteLarge)
	r.tx.given.Work = 8000 // of which a client with prefixes gets a sixteenth
	if got := r.as(OwnerOf("alice"), get("0/", "00")); got != "BUSY" {
		t.Error(got)
	}
	if r.sweepAll(); r.as(OwnerOf("alice"), get("0/", "00")) != "of 0" {
		t.Error("the range is not empty")
	}
}

func TestTheSlicesOfARangeAreChargedToWhoeverDeletedIt(t *testing.T) {
	r, alice := withLargeRange(t, Limits{HistoryBytes: 100_000}), OwnerOf("alice")
	r.tx.given.SliceBytes = 200_000
	r.as(alice, deleteLarge)
	first := r.accounts.of(alice).repaidAt
	if r.sweepAll(); r.accounts.of(alice).repaidAt <= first {
		t.Error("her debt has not grown")
	}
}

func TestALargeDeletionOfAuditedKeysNeedsALabelAndHoldsItsTrail(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.by("root", 10, enable("0/00009"))
	r.expect(deleteLarge, "UNLABELLED")
	r.by("ann", 20, deleteLarge)
	r.expect(put("0/0000999", ""), "UNLABELLED")
	r.by("bob", 30, put("0/0000999", "new"))
	for _, change := range []any{disable("0/00009", false), enable("0/00008")} {
		if got := show(r.by("root", 40, change)); got != "BUSY" {
			t.Errorf("%v: %s", change, got)
		}
	}
	if trail := r.trail(auditOf("0/0000999", "", 11, 0)); len(trail) != 2 || string(trail[0].Label.Name) != "ann" || trail[0].Label.Millis != 20 {
		t.Error(trail)
	}
}

func TestNoEpochBringsBackTheUnsweptKeysOfARange(t *testing.T) {
	for name, interrupt := range map[string]func(rig){
		"a roll call": func(r rig) { r.Reset(Reset{Epoch: 2, Horizon: horizon, RollCall: true}) },
		"a reset":     func(r rig) { r.newEpoch() },
		"a repair": func(r rig) {
			r.tx.store.Delete(EpochKey())
			r.Reset(Reset{Epoch: 2, Index: 1 << 20, Horizon: horizon})
		},
		"a restore that is left": func(r rig) {
			r.must(begin(1, &pb.Summary{Epoch: 1, Index: 2}))
			r.newEpoch()
		},
		"an export": func(r rig) {
			r.DropRestore()
			r.backUp(func() {})
		},
	} {
		r := withLargeRange(t, Limits{})
		r.must(deleteLarge, put("0/0000500", "new"))
		interrupt(r)
		r.expect(countLarge, "of 1")
		if r.sweepAll(); r.totals().Keys != 2 || r.rows(records) != 2 || string(r.must(get("0/0000500", "")).GetRange().Kvs[0].Value) != "new" {
			t.Errorf("after %s, %v is left", name, r.totals())
		}
	}
}

// The restore finds most of its keys in the store, unswept, and stages no copy of them.
func TestARestoreUndoesADeletionThatIsStillUnswept(t *testing.T) {
	r := withLargeRange(t, Limits{})
	want := r.content()
	pages, summary := r.backUp(func() {})
	r.must(deleteLarge)
	late := Batch{Data: r.Tick(0)}
	r.must(begin(1, summary))
	for _, page := range pages {
		r.must(load(1, page))
		r.Apply([]Batch{late, {Data: r.Tick(0)}}, 0)
	}
	r.newEpoch()
	if r.sweepAll(); !slices.Equal(r.content(), want) {
		t.Error("it has left", r.totals())
	}
}

func TestASalvageThatLosesAnEndingSaysThatAnyKeyMayBeWrong(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(del("0/", "00"+strings.Repeat("x", 600))) // so that its row has a chunk of its own
	r = r.reloadWithout(func(chunk []byte) bool { return bytes.Contains(chunk, text("0xxx")) })
	r.Reset(Reset{Epoch: 2, Horizon: horizon})
	if e := r.lastEpoch(); !e.Lossy || !slices.ContainsFunc(e.LostKeys, func(k *pb.KeyRange) bool { return len(k.Start)+len(k.End) == 0 }) {
		t.Error(e)
	}
}

func TestASalvageDoesNotTakeAKeyOfADeletedRangeForALiveOne(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(deleteLarge)
	r.replaysTruly("0/0000900", &pb.TxnRequest{Compare: []*pb.Compare{{Key: text("0/0000900")}}, Success: ops(put("other", ""))})
	r.replaysTruly("0/0000900", del("0/0000900", ""))
	r.replaysTruly("0/0000900", &pb.PutRequest{Key: text("0/0000900"), IgnoreValue: true})
}

func TestASalvageAmongEndingsKeepsATrueState(t *testing.T) {
	passed := 0
	for seed := range uint64(300) {
		random, whole := rand.New(rand.NewPCG(seed, 2)), newRig(t, Limits{SliceBytes: tinySlices})
		name := func() string { return fmt.Sprintf("key%02d", random.IntN(100)) }
		entry := func() []Batch {
			first, lease := name(), 1+random.Int64N(3)
			op := []any{del(first, first[:4]+"9"), &pb.LeaseRevokeRequest{Id: lease}, grant(lease, MaxTTL), add(first, 1), leased(first, lease), leased(first, lease)}
			op = append(op, slices.Repeat([]any{put(first, strings.Repeat("v", random.IntN(200)))}, 12)...)
			return []Batch{batchOf(op[random.IntN(len(op))]), {Data: whole.Tick(0)}}[:1+random.IntN(4)/3]
		}
		whole.TakeFormat7()
		for range 300 {
			whole.Apply(entry(), -1)
		}
		r := whole.reload(func() bool { return random.IntN(40) == 0 })
		for range 100 {
			next := entry()
			first, again := whole.Apply(next, -1), r.Apply(next, -1)
			if again.NeedsReset {
				break
			}
			if first.Index != again.Index {
				t.Fatalf("seed %d: the entry up to index %d went another way", seed, first.Index)
			} else if r.tx.store.Incomplete() && r.tx.meta.sweeping {
				passed++
			}
		}
		r.Reset(Reset{Epoch: 5, Index: 10_000, Horizon: horizon})
		e := r.lastEpoch()
		for i := 0; i < 100 && e.PreviousIndex != 0 && !e.LostLeases; i++ {
			key := fmt.Sprintf("key%02d", i)
			lost := slices.ContainsFunc(e.LostKeys, func(k *pb.KeyRange) bool { return string(k.Start) <= key && (len(k.End) == 0 || key < string(k.End)) })
			if kept, was := show(r.do(get(key, ""))), show(whole.do(getAt(key, "", int64(e.PreviousIndex)))); kept != was && !lost {
				t.Fatalf("seed %d: %s is kept of %s, after %v", seed, kept, was, e)
			}
		}
	}
	if passed < 100 {
		t.Errorf("only %d entries were replayed beside an ending", passed)
	}
}

func TestASalvageThatHasLostTheTotalsAndAnEndingNamesAllKeys(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(deleteLarge, put("later", "v"))
	r = r.reloadWithout(func(chunk []byte) bool {
		return bytes.Contains(chunk, []byte("ending")) || bytes.Contains(chunk, r.tx.meta.results[:])
	})
	r.Reset(Reset{Epoch: 2, Index: 5000, Horizon: horizon, Lossy: true, Rules: format.Current})
	back, lost := r.must(countLarge).GetRange().Count, r.lastEpoch().LostKeys
	if back == 0 || !slices.ContainsFunc(lost, func(k *pb.KeyRange) bool { return len(k.Start)+len(k.End) == 0 }) {
		t.Errorf("%d deleted keys are back, and the epoch names %v", back, lost)
	}
}

func TestAtAFullQuotaAllThatADeletionInSlicesFreesCounts(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.tx.given.QuotaBytes = r.totals().DataBytes
	r.expect(txn(put("summary", strings.Repeat("v", int(r.totals().DataBytes))), deleteLarge), "NO_SPACE")
	r.expect(txn(put("summary", strings.Repeat("v", 20_000)), deleteLarge), "true (ok) (deleted 1000)")
	if r.totals().Keys < 900 {
		t.Error("the deletion was not in slices")
	}
}
