package kv

import (
	"errors"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func TestKnownBugAKeyThatIsWrittenAgainComesEarlyInALargeDeletionsEvents(t *testing.T) {
	r := withLargeRange(t, Limits{})
	deleted := int64(r.must(deleteLarge).Header.Index)
	r.must(put("0/0000999", "again"))
	r.sweepAll()
	events := r.must(since(deleted)).GetHistory().Events
	if len(events) < 1000 || events[999].Kv.ModRevision != deleted {
		t.Fatal("history has", len(events), "events")
	}
	var wrong error
	if !slices.IsSortedFunc(events[:1000], byKey) {
		wrong = errors.New("the deletion's events are not in key order")
	}
	knownbug.Shows(t, wrong)
}
