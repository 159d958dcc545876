package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// mostlyPuts returns a request, which now and then depends on something that a blind put makes inexact.
func mostlyPuts(random *rand.Rand, name func() string, index int64) any {
	value := strings.Repeat("v", random.IntN(40)<<(4*random.IntN(2)))
	switch lease := 1 + random.Int64N(5); random.IntN(150) {
	case 0:
		return grant(0, 60)
	case 1:
		return &pb.LeaseRevokeRequest{Id: lease}
	case 2:
		return grant(lease, 60)
	case 3:
		return txn(getAt("other", "", index-random.Int64N(100)), put("other", value))
	case 4:
		return &pb.PutRequest{Key: text(name()), PrevKv: true}
	case 5:
		return &pb.PutRequest{Key: text(name()), IgnoreLease: true}
	case 6, 7:
		return del(name(), "")
	case 8, 9, 10:
		swap := txn(put(name(), value))
		swap.Compare = []*pb.Compare{{Key: text(name()), Target: pb.CompareTarget_COMPARE_TARGET_VERSION, Number: 1}}
		return swap
	case 11, 12, 13, 14, 15:
		return leased(name(), lease)
	case 16, 17, 18:
		return txn(put(name(), value), put("other", value))
	}
	return put(name(), value)
}

func (r rig) leaseIDs() (ids []int64) {
	r.leases.each(0, func(id int64, _ lease) bool {
		ids = append(ids, id)
		return true
	})
	return ids
}

func TestReplayThatPassesBlindPutsGivesEveryRequestItsTrueOutcome(t *testing.T) {
	slow.Test(t)
	const keys = 300
	passed := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		name := func() string { return fmt.Sprint("key", random.IntN(keys)) }
		limits := []Limits{{}, {QuotaBytes: 70_000}, {HistoryBytes: 20_000}, {ShareBytes: 3000}}[seed%4]
		whole, truth := newRig(t, limits), map[string]*pb.KeyValue{}
		whole.must(grant(1, 60), grant(2, 60), grant(3, 60), put("other", ""))
		for range keys {
			whole.do(put(name(), strings.Repeat("v", random.IntN(400))))
			whole.do(leased(name(), random.Int64N(40)))
		}
		for i := range keys { // a range may be too large for the share
			for _, kv := range whole.must(get(fmt.Sprint("key", i), "")).GetRange().Kvs {
				truth[string(kv.Key)] = kv
			}
			whole.Tick(0)
		}
		r, stopped := whole.reload(func() bool { return random.IntN(60) == 0 }), false
		var events []*pb.Event
		for !stopped && len(events) < 500 {
			var batch Batch
			for range 1 + random.IntN(5) {
				owner := []Owner{0, 0, OwnerOf("alice")}[random.IntN(3)]
				batch.Data = owner.AppendRequest(batch.Data, encoded(mostlyPuts(random, name, int64(whole.Index()))))
			}
			first, again := whole.Apply([]Batch{batch}, 0), r.Apply([]Batch{batch}, 0)
			if changes, err := DecodeChanges(first.Changes); err == nil {
				events = append(events, changes.Events...)
			}
			if stopped = again.NeedsReset; stopped {
				break
			}
			if again.Responses == nil && again.Changes == nil {
				passed++
			} else if !slices.EqualFunc(first.Responses[0], again.Responses[0], bytes.Equal) || !bytes.Equal(first.Changes, again.Changes) {
				t.Fatalf("seed %d: the entry up to index %d got other answers", seed, first.Index)
			}
			if first.Index != again.Index || !slices.Equal(whole.leaseIDs(), r.leaseIDs()) && len(r.leaseIDs()) > 0 {
				t.Fatalf("seed %d: the entry up to index %d went another way", seed, first.Index)
			}
		}
		r.Reset(Reset{Epoch: 5, Index: 10_000, Horizon: horizon})
		e := r.lastEpoch()
		if e.PreviousIndex == 0 || e.LostLeases {
			continue
		}
		for _, event := range events {
			if uint64(event.Kv.ModRevision) <= e.PreviousIndex {
				truth[string(event.Kv.Key)] = event.Kv
			}
		}
		for i := range keys {
			key := fmt.Sprint("key", i)
			found := r.Machine.keys.current(text(key))
			kept, was := found.KeyValue(text(key)), truth[key]
			if was.GetVersion() == 0 {
				was = nil
			}
			lost := slices.ContainsFunc(e.LostKeys, func(r *pb.KeyRange) bool {
				return string(r.Start) <= key && (len(r.End) == 0 || key < string(r.End))
			})
			if lost && kept != nil && was != nil {
				kept.CreateRevision, kept.Version = was.CreateRevision, was.Version
			}
			if !proto.Equal(kept, was) && (!lost || kept != nil) {
				t.Fatalf("seed %d: %v is kept of %v, after %v", seed, kept, was, e)
			}
		}
	}
	if passed < 250 {
		t.Errorf("only %d entries were replayed from a blind put into a gap on", passed)
	}
}

// withALostKey returns a machine in which key150 has a large value, and its salvage without that key's chunk.
func withALostKey(t *testing.T, limits Limits) (whole, salvaged rig) {
	whole = newRig(t, limits)
	for i := range 300 {
		whole.must(put(fmt.Sprint("key", i), "1"))
	}
	whole.must(put("key150", strings.Repeat("0", 10_000)))
	for lose := 1; ; lose++ {
		chunks := 0
		salvaged = whole.reload(func() bool { chunks++; return chunks == lose })
		if found := salvaged.Machine.keys.current(text("key150")); !found.Live() {
			return whole, salvaged
		}
	}
}

func TestApproximateReplayStopsAtWhatDependsOnTheLostValue(t *testing.T) {
	large := strings.Repeat("1", 10_000)
	remembered := wrap(&pb.PutRequest{Key: text("key150"), PrevKv: true})
	remembered.Session = &pb.Session{Id: 1, Epoch: 1, Sequence: 1}
	for name, c := range map[string]struct {
		limits Limits
		next   any
		stops  bool
	}{
		"a put":       {Limits{}, put("other", large), false},
		"the quota":   {Limits{QuotaBytes: 25_000}, put("other", large), true},
		"the history": {Limits{HistoryBytes: 9000}, txn(getAt("other", "", 300), put("other", "")), true},
		"the share":   {Limits{ShareBytes: 5000}, put("other", large), true},
		"a lease id":  {Limits{}, grant(0, 60), true},
		"a session":   {Limits{SessionBytes: 1000}, remembered, true},
	} {
		_, r := withALostKey(t, c.limits)
		if r.Apply([]Batch{batchOf(&pb.SessionOpenRequest{}, put("key150", ""))}, -1).NeedsReset {
			t.Fatalf("%s: the replay stopped at a blind put", name)
		}
		if r.Apply([]Batch{batchOf(put("key150", large[:2000]), put("key150", ""), c.next)}, -1).NeedsReset != c.stops {
			t.Errorf("%s: whether the replay stops is not %v", name, c.stops)
		}
	}
}

// Both branches take a revision, so the sealed index does not tell which ran.
func TestKnownBugAChoiceOfWritesByALostValueCostsLaterWritesToOtherKeys(t *testing.T) {
	w := withLostCounters(t, true)
	w.log(0, batchOf(swapValue("key150", "1", put("key1", "open"), put("key1", "shut")), put("elsewhere", "v")))
	var wrong error
	if !w.reset(t, "the choice") {
		wrong = errors.New("a put that is whole in the log went with a chunk that it never touched")
	}
	knownbug.Shows(t, wrong)
}

func TestKnownBugAPutOverALostKeyLooksLikeItsCreation(t *testing.T) {
	w := withLostCounters(t, false)
	if w.log(0, batchOf(put("key150", "v"))); !w.reset(t, "the put") {
		t.Fatal("the put is lost")
	}
	var wrong error
	if now, was := w.salvaged.keys()["key150"], w.whole.keys()["key150"]; now.CreateRevision != was.CreateRevision || now.Version != was.Version {
		wrong = fmt.Errorf("the key is %v, and was %v", now, was)
	}
	knownbug.Shows(t, wrong)
}

func TestKnownBugTheEntryThatSalvagesAStateIsUnbounded(t *testing.T) {
	work := func(keys int) int64 {
		whole, chunks := newRig(t, Limits{}), 0
		for i := range keys {
			whole.must(put(fmt.Sprint("key", i), "1"))
		}
		r := whole.reload(func() bool { chunks++; return chunks == 2 })
		r.Reset(Reset{Epoch: 5, Index: 100_000, Horizon: horizon})
		return r.tx.store.Work()
	}
	var wrong error
	if small, large := work(300), work(3000); large > 5*small {
		wrong = fmt.Errorf("one entry does %d units of work for 300 keys, and %d for 3,000", small, large)
	}
	knownbug.Shows(t, wrong)
}
