package replica

import (
	"slices"
	"testing"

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

// A crash came between the history's file and the first record of the new epoch.
func TestAHistoryThatIsSetAsideAgainIsKeptOnceWithAllItsRecords(t *testing.T) {
	config := founded(t)
	config.Superseded = disk.NewMemory(0)
	r, mark := New(config), protocol.FirstMark(config.Secret, 1, 0)
	var records []protocol.Record
	var points []protocol.Point
	for head := mark.Head; len(records) < 4; {
		head.Position, head.Prev = head.Position+1, head.Hash
		config.signer.SignEntry(&head)
		records, points = append(records, protocol.Record{Entry: head}), append(points, head.Point())
	}
	setAside := func(name protocol.Point, points ...protocol.Point) {
		history := protocol.History{Records: points, Epoch: 1, Position: name.Position}
		posted[protocol.Written](r, protocol.Write{SetAside: []protocol.History{history}, Mark: mark})
	}
	has := func(when string, want ...protocol.Point) {
		t.Helper()
		if names := must(config.Superseded.List()); len(names) != 1 {
			t.Errorf("%s, the files are %v", when, names)
		}
		got := must(must(Histories(config.Superseded))[0].Records(config))
		if !slices.EqualFunc(got, want, func(r protocol.Record, p protocol.Point) bool { return r.Point() == p }) {
			t.Errorf("%s, the history has %d records, and not %v", when, len(got), want)
		}
	}
	posted[protocol.Written](r, protocol.Write{Records: []protocol.Record{records[0], records[2], records[3]}, Mark: mark})
	setAside(points[3], points[0], points[2], points[3])

	posted[protocol.Written](r, protocol.Write{Records: records[1:2], Mark: mark})
	r.logWriter.log.Drop(points[2].Hash)
	setAside(points[3], points[0], points[1], points[3])
	has("after one hole was filled and another opened", points...)

	setAside(points[1], points[0], points[1], points[3])
	has("after it got another name", points...)
}
