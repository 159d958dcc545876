package kv

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestRequests(t *testing.T) {
	all := func(change func(*pb.RangeRequest)) *pb.RangeRequest {
		r := get(noEnd, noEnd)
		change(r)
		return r
	}
	when := func(c *pb.Compare) *pb.TxnRequest { return &pb.TxnRequest{Compare: []*pb.Compare{c}} }
	const (
		byValue = pb.CompareTarget_COMPARE_TARGET_VALUE
		byMod   = pb.CompareTarget_COMPARE_TARGET_MOD
	)
	// Before each: a=1@2 b=x@3 c=2@4, then a=3@5.
	for _, c := range []struct {
		name    string
		request any
		want    string
		changes bool
	}{
		{"a range excludes its end", get("a", "c"), "a=3@5 b=x@3 of 2", false},
		{"a zero byte is no end", get("b", noEnd), "b=x@3 c=2@4 of 2", false},
		{"a backward range is empty", get("c", "a"), "of 0", false},
		{"the past can be read", getAt("a", noEnd, 3), "a=1@2 b=x@3 of 2", false},
		{"the future cannot", getAt("a", "", 6), "FUTURE_REVISION", false},
		{"count ignores the limit", all(func(r *pb.RangeRequest) { r.Limit = 1 }), "a=3@5 more of 3", false},
		{"count ignores filters", all(func(r *pb.RangeRequest) { r.MinModRevision = 4 }), "a=3@5 c=2@4 of 3", false},
		{"count can be skipped", all(func(r *pb.RangeRequest) { r.Limit, r.SkipCount = 1, true }), "a=3@5 more of 0", false},
		{"count only", all(func(r *pb.RangeRequest) { r.CountOnly = true }), "of 3", false},
		{"keys only", all(func(r *pb.RangeRequest) { r.KeysOnly = true }), "a=@5 b=@3 c=@4 of 3", false},
		{"sorting comes before the limit", all(func(r *pb.RangeRequest) {
			r.Limit, r.SortTarget, r.SortOrder = 1, pb.SortTarget_SORT_TARGET_CREATE, pb.SortOrder_SORT_ORDER_DESCEND
		}), "c=2@4 more of 3", false},
		{"an unknown order is refused", all(func(r *pb.RangeRequest) { r.SortOrder = -1 }), "INVALID_SORT", false},

		{"a put can return what it replaced", &pb.PutRequest{Key: text("a"), PrevKv: true}, "a=3@5", true},
		{"a put anew returns what it deleted", &pb.PutRequest{Key: text("a"), PrevKv: true, Anew: true}, "a=3@5", true},
		{"a key is not empty", put("", "v"), "EMPTY_KEY", false},
		{"a put needs its lease", leased("a", 7), "LEASE_NOT_FOUND", false},
		{"ignore_value needs the key", &pb.PutRequest{Key: text("z"), IgnoreValue: true}, "KEY_NOT_FOUND", false},
		{"ignore_value takes no value", &pb.PutRequest{Key: text("a"), Value: text("v"), IgnoreValue: true}, "VALUE_PROVIDED", false},
		{"ignore_lease takes no lease", &pb.PutRequest{Key: text("a"), Lease: 1, IgnoreLease: true}, "LEASE_PROVIDED", false},
		{"a write has a size limit", put("a", strings.Repeat("v", MaxRequestBytes)), "REQUEST_TOO_LARGE", false},
		{"deleting many keys is one revision", del("a", noEnd), "deleted 3", true},
		{"deleting none is none", del("z", ""), "deleted 0", false},

		{"a counter is decimal text", txn(add("a", -5), get("a", "")), "true (-2) (a=-2@6 of 1)", true},
		{"a counter starts at zero", add("z", 4), "4", true},
		{"a counter is a number", add("b", 1), "NOT_A_NUMBER", false},
		{"a counter does not wrap", add("a", math.MaxInt64-2), "OVERFLOW", false},
		{"a counter reaches the top", add("a", math.MaxInt64-3), fmt.Sprint(int64(math.MaxInt64)), true},

		{"a missing key has revision 0", when(&pb.Compare{Key: text("z"), Target: byMod}), "true", false},
		{"a missing key has no value", when(&pb.Compare{Key: text("z"), Target: byValue}), "false", false},
		{"a range compares every key", when(&pb.Compare{
			Key: text("a"), RangeEnd: text("z"), Target: byMod, Relation: pb.Relation_RELATION_GREATER, Number: 3,
		}), "false", false},
		{"nested comparisons see the state before", txn(put("z", "v"), when(&pb.Compare{Key: text("z")})), "true (ok) (true)", true},
		{"a transaction can read its past", txn(del("a", ""), getAt("a", "", 5)), "true (deleted 1) (a=3@5 of 1)", true},
		{"a key is put once", txn(put("a", "1"), txn(add("a", 1))), "DUPLICATE_KEY", false},
		{"a key is not put and deleted", txn(put("b", "1"), del("a", "c")), "DUPLICATE_KEY", false},
		{"branches may overlap", txn(&pb.TxnRequest{Success: ops(put("a", "1")), Failure: ops(put("a", "2"))}), "true (true (ok))", true},
		{"lists are bounded", txn(slices.Repeat([]any{get("a", "")}, MaxTxnOps+1)...), "TOO_MANY_OPS", false},
		{"a late failure undoes the rest", txn(del("c", ""), put("z", "v"), add("b", 1)), "NOT_A_NUMBER", false},
		{"the transaction that crashes etcd", txn(del("a", noEnd), &pb.PutRequest{Key: text("b"), IgnoreLease: true}), "KEY_NOT_FOUND", false},

		{"a request asks for something", &pb.Request{}, "MALFORMED", false},
		{"a client cannot vote", &pb.ExpiryVotes{Epoch: 1}, "MALFORMED", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, Limits{})
			r.must(put("a", "1"), put("b", "x"), put("c", "2"), put("a", "3"))
			r.expect(c.request, c.want)
			if err := Validate(wrap(c.request)); err != nil && err != r.do(c.request).Err() {
				t.Fatalf("Validate says %v", err)
			}
			if !c.changes {
				r.expect(get(noEnd, noEnd), "a=3@5 b=x@3 c=2@4 of 3")
			}
			if index := r.Index(); c.changes && index != 6 || !c.changes && index != 5 {
				t.Fatalf("index is %d", index)
			}
		})
	}
}

func TestDamagedRequestChangesNothing(t *testing.T) {
	r := newRig(t, Limits{})
	wrapped := encoded(put("a", "1"))
	wrapped[3] ^= 1
	outcome := r.Apply([]Batch{{Data: AppendRequest(nil, wrapped)}}, 0)
	if got := show(r.open(outcome.Responses[0][0], wrapped)); got != "CHECKSUM" || outcome.Index != 1 || outcome.Changes != nil {
		t.Fatal(got, outcome)
	}
}

func TestReadRefusesWrites(t *testing.T) {
	r := newRig(t, Limits{})
	root, wrapped := r.tx.store.Root(), encoded(txn(txn(put("a", "1"))))
	if got := show(r.open(r.Read(wrapped), wrapped)); got != "CHECKSUM" || r.tx.store.Root() != root {
		t.Fatal(got)
	}
}

func TestRootCoversResults(t *testing.T) {
	a, b := newRig(t, Limits{}), newRig(t, Limits{})
	a.Apply([]Batch{batchOf(del("x", ""))}, -1)
	b.Apply([]Batch{batchOf(del("y", ""))}, -1)
	root := a.tx.store.Root()
	if root == b.tx.store.Root() {
		t.Fatal("different responses left one root")
	}
	if a.Apply(nil, -1); a.tx.store.Root() == root {
		t.Fatal("an empty entry left the root as it was")
	}
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	r := newRig(t, Limits{QuotaBytes: 1000})
	large := strings.Repeat("v", 950)
	r.must(put("a", large))
	r.expect(put("b", "v"), "NO_SPACE")
	r.expect(grant(1, 5), "NO_SPACE")
	r.must(put("a", large), txn(put("b", large), del("a", "")), del("b", ""), put("c", "v"))
}

func TestOneRequestIsBounded(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 1000, Work: 3000})
	for i := range 100 {
		r.must(put(fmt.Sprint(100+i), "value"))
	}
	r.expect(get(noEnd, noEnd), "TOO_MUCH_WORK")
	r.expect(del(noEnd, noEnd), "TOO_MUCH_WORK")
	r.expect(&pb.RangeRequest{Key: text(noEnd), RangeEnd: text(noEnd), Limit: 1, SortOrder: pb.SortOrder_SORT_ORDER_DESCEND},
		"199=value@101 more of 100")
}

func TestCompact(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("a", "1"), put("a", "2"), put("a", "3"))
	hash := r.must(&pb.HashRequest{}).GetHash().Hash
	r.must(put("a", "4"), &pb.CompactRequest{Revision: 3})
	r.expect(getAt("a", "", 3), "a=2@3 of 1")
	r.expect(getAt("a", "", 2), "COMPACTED")
	r.expect(&pb.CompactRequest{Revision: 3}, "COMPACTED")
	r.expect(&pb.CompactRequest{Revision: 6}, "FUTURE_REVISION")
	if got := r.do(since(2)); show(got) != "COMPACTED" || got.CompactRevision != 3 {
		t.Fatal(got)
	}
	if r.must(&pb.HashRequest{Revision: 4}).GetHash().Hash != hash || r.must(&pb.HashRequest{}).GetHash().Hash == hash {
		t.Fatal("the hash does not name its revision")
	}
}

func TestHistoryTrimsItself(t *testing.T) {
	r := newRig(t, Limits{HistoryBytes: 10_000})
	for i := range 2000 {
		r.must(put(fmt.Sprint(i), "value"), del(fmt.Sprint(i), ""))
	}
	if size := r.tx.store.Size(); size > 20_000 {
		t.Fatalf("no keys take %d bytes", size)
	}
	r.must(since(int64(r.Index()) - 100))
	r.expect(since(2), "COMPACTED")
}

func TestBusyKeysPastIsFewStepsAway(t *testing.T) {
	const writes = 140_000                // crosses a block of every size
	r := newRig(t, Limits{Work: 64 * 90}) // 64 steps, at what a step costs on average
	thousand := Batch{Data: bytes.Repeat(batchOf(add("n", 1)).Data, 1000)}
	for range writes / 1000 {
		r.Apply([]Batch{thousand}, -1)
	}
	for revision := int64(2); revision <= writes; revision += 61 {
		r.expect(getAt("n", "", revision), fmt.Sprintf("n=%d@%d of 1", revision-1, revision))
	}
}

func TestLargeRemovalIsBoundedAndCopiedOnce(t *testing.T) {
	const size = 64 << 10
	r := newRig(t, Limits{ResponseBytes: 1 << 20})
	r.must(grant(1, 60))
	for i := range 200 {
		r.must(&pb.PutRequest{Key: text(fmt.Sprint(i)), Value: make([]byte, size), Lease: 1})
	}
	r.expect(del(noEnd, noEnd), "TOO_MUCH_WORK")
	var rewrites []any
	for i := range 20 {
		rewrites = append(rewrites, &pb.PutRequest{Key: text(fmt.Sprint(i)), IgnoreValue: true})
	}
	for i, request := range []struct {
		run     func()
		changes int
	}{
		{func() { r.operations.conditional(txn(rewrites...)) }, 20},
		{func() { r.operations.deleteRange(del("1", "14")) }, 45},
		{func() { r.reaper.revoke(1) }, 63}, // the first slice of the lease's keys
	} {
		r.tx.changes = nil
		r.tx.startRequest()
		request.run()
		if pending := r.tx.request.pending; len(pending) != request.changes || &pending[0].Key[0] != &r.tx.changes[r.tx.request.changesBefore+1] {
			t.Errorf("the %d changes of request %d did not go into one buffer", len(pending), i)
		}
	}
}
