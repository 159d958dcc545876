package kv

import (
	"bytes"
	"sort"
	"sync"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// hideAKey leaves the keys under k in a range that is being swept, so that a count of those that follow visits each.
func (r rig) hideAKey() {
	r.TakeFormat7()
	r.fill(14_000, sized("k-", 1))
	r.must(del("k-", "l"))
}

func TestAFlipBetweenAChunksProofAndTheReplysChecksumChangesNoAnswer(t *testing.T) {
	slow.Test(t)
	for name, request := range map[string]any{
		"a list": get("k", "l"), "a page with a count": &pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), Limit: 100},
		"a short reply": &pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), MaxModRevision: 2},
		"a transaction": txn(get("k", "l"), &pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), CountOnly: true}),
		"history":       &pb.HistoryRequest{Key: text("k"), RangeEnd: text("l"), StartRevision: 1, MaxBytes: 16 << 20, Effort: MaxHistoryEffort},
	} {
		r := newRig(t, Limits{})
		r.must(put("k", "open"))
		r.hideAKey()
		r.fill(70_000, sized("k", 50))
		want := r.Read(encoded(request))
		r.Tick(0)
		value, flipped := r.Machine.keys.current(text("k")).Value, false
		r.Progress = func() {
			if !flipped {
				value[0], flipped = value[0]^1, true
			}
		}
		if got := r.Read(encoded(request)); !flipped || !bytes.Contains(want, text("open")) || !bytes.Equal(got, want) {
			t.Errorf("%s: the reply is wrong, or the flip (%v) did not reach it", name, flipped)
		}
	}
}

// Progress is reported amid the scan. Each flip takes a key out of the range, and is mended if it is ahead of the scan.
// So a search finds the chunk that is being counted.
func TestAFlipBetweenAChunksProofAndItsCountChangesNoAnswer(t *testing.T) {
	r := newRigWithChunks(t, Limits{}, 4096)
	r.hideAKey()
	r.fill(70_000, sized("k", 1))
	request := encoded(&pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), Limit: 1})
	want := r.Read(request)
	var keys [][]byte
	r.Machine.keys.eachCurrent(text("k"), text("l"), func(key []byte, _ Record) bool { keys = append(keys, key); return true })
	ahead := sort.Search(len(keys), func(i int) bool {
		r.Tick(0)
		r.Progress = sync.OnceFunc(func() { keys[i][0] = 'k' ^ 4 })
		if got := r.Read(request); !bytes.Equal(got, want) {
			t.Errorf("a flip in key %d has changed the reply", i)
		}
		keys[i][0] = 'k'
		return r.tx.store.TakeMended() > 0
	})
	if ahead == 0 || ahead == len(keys) {
		t.Error("no flip came amid the scan")
	}
}
