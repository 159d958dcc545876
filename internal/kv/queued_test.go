package kv

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestANoteOnAPlaceTakesNoRevisionAndOutlivesARestore(t *testing.T) {
	r := newRig(t, Limits{})
	noted := func() int64 {
		return r.must(&pb.RangeRequest{Key: text("x/1f"), QueuedAt: true}).GetRange().Kvs[0].QueuedAt
	}
	r.must(grant(31, 60), leased("x/1f", 31), &pb.PutRequest{Key: text("x/1f"), IgnoreValue: true, IgnoreLease: true, QueuedAt: 7}, leased("x/1f", 31))
	pages, summary := r.backUp(func() {})
	if r.must(del("x/1f", ""), leased("x/1f", 31)); summary.Index != 3 || noted() != 0 {
		t.Fatal("it took a revision, or outlived its key")
	}
	r.must(begin(1, summary), load(1, pages[0]))
	if r.newEpoch(); noted() != 7 {
		t.Error("the restore lost it")
	}
}

func TestAPutAnewJumpsNoQueue(t *testing.T) {
	for asked, want := range map[int64]int64{-1: 3, 2: 3, 4: 4, 9: 5} {
		r := newRig(t, Limits{})
		got := r.must(put("a", ""), put("b", ""), put("c", ""), &pb.PutRequest{Key: text("b"), Anew: true, CreateRevision: asked}, get("b", ""))
		if created := got.GetRange().Kvs[0].CreateRevision; created != want {
			t.Errorf("for revision %d it got %d", asked, created)
		}
	}
}

func TestASalvageDoesNotGuessWhenAKeyWasCreatedAnew(t *testing.T) {
	r := newRig(t, Limits{})
	r.fill(300, sized("x/", 10))
	key := text("x/0000100")
	r.must(&pb.PutRequest{Key: key, Anew: true, CreateRevision: 102})
	r.replaysTruly(string(key), &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Target: pb.CompareTarget_COMPARE_TARGET_CREATE, Number: 102}}, Success: ops(put("x/0000250", ""))})
}

func TestANoteIsNoWriteToExport(t *testing.T) {
	for r := range Writes(batchOf(&pb.PutRequest{Key: text("x/1f"), IgnoreValue: true, IgnoreLease: true, QueuedAt: 7}).Data) {
		t.Error(r)
	}
}
