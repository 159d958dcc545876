package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A few bytes of a packed batch can stand for many requests.
func TestPackedBatchesFillAnEntryByWhatTheyStandFor(t *testing.T) {
	r := newRig(testSecret, 0)
	for sequence := range uint64(3) {
		batch := Batch{Sequence: sequence + 1, Data: AppendPackedHeader(nil, r.env.EntryBytes/2)}
		batch.SetHash()
		r.onBatch(&batch)
	}
	var e Entry
	if bodies := r.inbox.order(&r.env, &e); len(bodies) != 2 || e.Weight != uint64(r.env.EntryBytes) {
		t.Errorf("it takes %d batches, and weighs %d", len(bodies), e.Weight)
	}
}
