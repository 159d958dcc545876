package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
)

// crowdedRig has a share that two wide ranges use up.
func crowdedRig(t *testing.T, limits Limits) rig {
	r := newRig(t, limits)
	for i := range 100 {
		r.must(put(fmt.Sprint("wide/", i), strings.Repeat("x", 100)))
	}
	return r
}

var shares = map[string]Limits{"bytes": {ShareBytes: 20_000}, "work": {ShareWork: 3000}}

func (r rig) errorsOf(list ...any) (codes []pb.Error) {
	for i, wrapped := range r.Apply([]Batch{batchOf(list...)}, 0).Responses[0] {
		codes = append(codes, r.open(wrapped, encoded(list[i])).Error)
	}
	return codes
}

func TestEntryRationsWhatComesAfterItsShare(t *testing.T) {
	const none, busy = pb.Error_ERROR_NONE, pb.Error_ERROR_BUSY
	for name, limits := range shares {
		r := crowdedRig(t, limits)
		id := r.must(&pb.SessionOpenRequest{}).GetSessionOpen().Id
		wide := func(sequence uint64) *pb.Request {
			request := wrap(txn(add("count", 1), get("wide/", "wide0")))
			request.Session = &pb.Session{Id: id, Epoch: 1, Sequence: sequence}
			return request
		}
		got := r.errorsOf(wide(1), wide(2), wide(3), put("small", "v"), wide(1), since(1))
		if want := []pb.Error{none, none, busy, none, busy, busy}; !slices.Equal(got, want) {
			t.Fatalf("%s: got %d, want %d", name, got, want)
		}
		r.expect(add("count", 0), "2")
		r.must(wide(3), wide(3), wide(1))
		r.expect(add("count", 0), "3")
	}
}

func TestReadsShareATick(t *testing.T) {
	for _, limits := range shares {
		r := crowdedRig(t, limits)
		wide := get("wide/", "wide0")
		r.must(wide, wide)
		r.expect(wide, "BUSY")
		r.must(get("wide/7", ""), txn(put("k", "v"), wide))
		r.Tick(0)
		r.must(wide)
	}
}

func TestLoneRequestMayExceedTheShare(t *testing.T) {
	r := crowdedRig(t, Limits{ShareBytes: 1, ShareWork: 1})
	r.must(get("wide/", "wide0"), del("wide/", "wide0"))
}

func TestOrdinaryTransactionPassesBehindACostlyEntry(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("large", strings.Repeat("x", 1400_000)))
	counts := txn(slices.Repeat([]any{&pb.RangeRequest{Key: []byte("large"), CountOnly: true}}, 60)...)
	costly := txn(append(slices.Repeat([]any{counts}, 60), put("k", "v"))...)
	var puts []any
	for i := range 100 {
		puts = append(puts, put(fmt.Sprint("k", i), strings.Repeat("x", 100)))
	}
	queued := func(request any) pb.Error {
		outcome, _ := r.ApplyTentatively(Entry{Rules: format.Current, Batches: []Batch{batchOf(request)}, Queued: true}, 0)
		return r.open(outcome.Responses[0][0], encoded(request)).Error
	}
	for range 10 {
		queued(costly)
	}
	spent := r.tx.meta.runWork
	for range 20 {
		if large, small := queued(costly), queued(txn(puts...)); large != pb.Error_ERROR_BUSY || small != pb.Error_ERROR_NONE {
			t.Fatalf("the costly one got %v, and the ordinary one %v", large, small)
		}
	}
	if r.tx.meta.runWork != spent {
		t.Errorf("refusals took the run from %d to %d, towards its ceiling", spent, r.tx.meta.runWork)
	}
}
