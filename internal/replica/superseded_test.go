package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestWhichHistoriesAreDeleted(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		sizes   []int64
		deleted []int
	}{
		"a small one stays beside a large one":     {[]int64{2 * gib, mib}, nil},
		"a smaller one does not push out a large":  {[]int64{2 * gib, gib - 1}, []int{1}},
		"many empty ones do not either":            {[]int64{2 * gib, 9, 7, 8, 6}, []int{4}},
		"nor do they push out the largest of them": {[]int64{99, 9, 7, 8, 6}, []int{4}},
		"a comparable one replaces it":             {[]int64{2 * gib, 2*gib - mib}, []int{0}},
		"the lesser ones share their room":         {[]int64{100 * mib, 2 * gib, 200 * mib, mib}, []int{0}},
	} {
		if deleted := surplus(c.sizes); !slices.Equal(deleted, c.deleted) {
			t.Errorf("%s: deleted %v, want %v", name, deleted, c.deleted)
		}
	}
}

func TestTwoLargeCheckpointsOfOneEpochDoNotPushEachOtherOut(t *testing.T) {
	all := []History{{Epoch: 1}, {Epoch: 2}, {Epoch: 2}}
	if deleted := surplus(countSharedOnce(all, []int64{2 << 30, 2 << 30, 1 << 30})); !slices.Equal(deleted, []int{0}) {
		t.Errorf("it deletes %v", deleted)
	}
}

// A crash came between the history's file and the first record of the new epoch, and then a hole was filled.
func TestKnownBugAHistoryThatIsSetAsideAgainKeepsItsHole(t *testing.T) {
	config := founded(t)
	config.Superseded = disk.NewMemory(0)
	r, mark := New(config), protocol.FirstMark(config.Secret, 1, 0)
	var records []protocol.Record
	for head := mark.Head; len(records) < 3; {
		head.Position, head.Prev = head.Position+1, head.Hash
		config.signer.SignEntry(&head)
		records = append(records, protocol.Record{Entry: head})
	}
	storeAndSetAside := func(records ...protocol.Record) {
		history := protocol.History{Epoch: 1, Position: records[len(records)-1].Position}
		for i := range records {
			history.Records = append(history.Records, records[i].Point())
		}
		posted[protocol.Written](r, protocol.Write{Records: records, Mark: mark})
		posted[protocol.Written](r, protocol.Write{SetAside: []protocol.History{history}, Mark: mark})
	}
	storeAndSetAside(records[0], records[2])
	storeAndSetAside(records...)
	var wrong error
	if kept := must(must(Histories(config.Superseded))[0].Records(config)); len(kept) < len(records) {
		wrong = fmt.Errorf("the history has %d of %d records", len(kept), len(records))
	}
	knownbug.Shows(t, wrong)
}
