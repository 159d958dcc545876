package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func (r rig) applyBy(rules format.Rules, batches ...Batch) Outcome {
	outcome, claims := r.ApplyTentatively(Entry{Rules: rules, Batches: batches}, 0)
	r.Credit(claims)
	return outcome
}

// The sums are of each entry's work and root in the program of b2c32617. Work decides where a slice ends, and what a client owes.
func TestAnEarlierProgramsLogOfEndingsReplaysToItsRoots(t *testing.T) {
	for seed, want := range []uint64{0xee4900f90f929a7e, 0xa535687d8b605dec, 0xb5378ea138a416c4, 0x1608df4360262485} {
		r, sum, sweeping := newRig(t, Limits{Work: 100_000, ShareWork: 80_000}), xxh3.New(), 0
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		key := func() string { return fmt.Sprintf("k%04d", random.IntN(10_000)) }
		label := &pb.AuditLabel{Name: text("ann")}
		apply := func(as Owner, list ...any) {
			var batch Batch
			for _, op := range list {
				label.Millis++
				if request := WithLabel(encoded(op), label); wrap(op).GetExpiryVotes() != nil {
					batch.Data = ByTimers.Append(batch.Data, request)
				} else {
					batch.Data = as.AppendRequest(batch.Data, request)
				}
			}
			r.applyBy(format.Unsliced, batch)
			fmt.Fprint(sum, r.tx.store.Work(), r.tx.store.Root())
		}
		r.TakeFormat7()
		apply(0, grant(1, 3600), grant(2, 3600), enable([]string{"k9", "other"}[seed%2]))
		for range 10_000 {
			apply(0, leased(key(), []int64{0, 1, 1, 2}[random.IntN(4)]))
		}
		for range 200 {
			k, lease := key(), 1+random.Int64N(2)
			l, _ := r.leases.find(lease)
			choices := []any{
				&pb.LeaseRevokeRequest{Id: lease}, &pb.ExpiryVotes{Epoch: 1, Votes: []*pb.ExpiryVote{{Id: lease, Renewal: uint64(l.renewal)}}},
				put(k, "v"), add(k+"n", 1), del(k, ""), del(k, k[:4]+"9"), leased(k, lease), grant(lease, 3600),
				txn(get(k, k[:3]+"99"), put("x", "")), txn(getAt(k, k[:4]+"9", int64(r.Index())-5), put("y", "")),
				&pb.TxnRequest{Compare: []*pb.Compare{{Key: text(k)}}, Success: ops(put("z", ""))},
			}
			random.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
			if apply([]Owner{0, 0, OwnerOf("alice")}[random.IntN(3)], choices[:2]...); r.tx.meta.sweeping {
				sweeping++
			}
		}
		if got := sum.Sum64(); got != want || sweeping < 10 {
			t.Errorf("seed %d: the sum is %#x, and %d entries left an ending", seed, got, sweeping)
		}
	}
}

// That can come only of a group in which both programs ran.
func TestAnEarlierProgramsEntrySeesNoKeyOfADeletedRange(t *testing.T) {
	r := withLargeRange(t, Limits{})
	r.must(deleteLarge)
	request := txn(countLarge, put("other", ""))
	if got := show(r.open(r.applyBy(format.Unsliced, batchOf(request)).Responses[0][0], encoded(request))); got != "true (of 0) (ok)" {
		t.Error(got)
	}
}
