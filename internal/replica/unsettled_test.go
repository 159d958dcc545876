package replica

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// trying returns a replica that has applied a put tentatively, and its reports from before and after.
func trying(t *testing.T) (r *Replica, before, after protocol.Progress) {
	records := logged(t)
	r = New(founded(t))
	posted[any](r, protocol.RetainCheckpoints{})
	posted[any](r, protocol.Load{LoadID: 1})
	for _, record := range records[:len(records)-1] {
		before = posted[protocol.Progress](r, protocol.Apply{Record: record})[0]
	}
	after = posted[protocol.Progress](r, protocol.Apply{Record: records[len(records)-1], Attempt: 7})[0]
	if after.Attempt != 7 || after.State.Index != before.State.Index+1 {
		t.Fatalf("it reports %+v", after)
	}
	return r, before, after
}

func TestUndoIsBelievedOnlyIfItGivesTheOldRoot(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		r, before, _ := trying(t)
		if damaged {
			r.stateMachine.store.KeepSteps(0)
		}
		got := posted[protocol.Progress](r, protocol.Settle{Through: before.State.Point})[0]
		if got.Loaded == damaged || got.State != before.State || got.Before != before.Before || got.Attempt != 0 {
			t.Errorf("damaged is %v, and it reports %+v", damaged, got)
		}
	}
}

// saveSpy is a storage that only notes a save.
type saveSpy struct {
	storage
	saved bool
}

func (s *saveSpy) save(*merkle.Snapshot) { s.saved = true }

func TestTentativeStateIsNotSaved(t *testing.T) {
	r, _, after := trying(t)
	saves := func() bool {
		var disk saveSpy
		r.stateMachine.handle(protocol.Save{}, &disk, func(any) {})
		return disk.saved
	}
	if saves() {
		t.Error("it is saved")
	}
	if posted[any](r, protocol.Settle{Through: after.State.Point, Attempt: 7}); !saves() {
		t.Error("it is not saved once it is final")
	}
}

func TestVotesFromATentativeStateLeaveOnlyIfItCommits(t *testing.T) {
	for commits, want := range map[bool]int{false: 0, true: 1} {
		r, last, after := trying(t)
		r.stateMachine.submit([]byte("votes"), func(any) { t.Error("they leave at once") })
		if commits {
			last = after
		}
		if got := posted[protocol.Submit](r, protocol.Settle{Through: last.State.Point}); len(got) != want {
			t.Errorf("commits is %v, and %d batches leave", commits, len(got))
		}
	}
}
