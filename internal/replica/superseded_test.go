package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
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

// setterAside returns three records, and a function that stores those that it is given and sets a history of some aside.
func setterAside(t *testing.T) (config *Config, records []protocol.Record, setAside func(stored, named []protocol.Record)) {
	config = founded(t)
	config.Superseded = disk.NewMemory(0)
	r, mark := New(config), protocol.FirstMark(config.Secret, 1, 0)
	for head := mark.Head; len(records) < 3; {
		head.Position, head.Prev = head.Position+1, head.Hash
		config.Signer().SignEntry(&head)
		records = append(records, protocol.Record{Entry: head})
	}
	return config, records, func(stored, named []protocol.Record) {
		history := protocol.History{Epoch: 1, Position: named[len(named)-1].Position}
		for i := range named {
			history.Records = append(history.Records, named[i].Point())
		}
		posted[protocol.Written](r, protocol.Write{Records: stored, Mark: mark})
		posted[protocol.Written](r, protocol.Write{SetAside: []protocol.History{history}, Mark: mark})
	}
}

// A crash came between the history's file and the first record of the new epoch, and then a hole was filled.
func TestAHistoryThatIsSetAsideAgainGainsTheRecordsOfItsHole(t *testing.T) {
	for name, unreadable := range map[string]bool{"the hole is known": false, "the record cannot be read": true} {
		config, records, setAside := setterAside(t)
		holed := []protocol.Record{records[0], records[2]}
		named := holed
		if unreadable {
			named = records
		}
		setAside(holed, named)
		setAside(holed, named)
		setAside(records, records)
		var counts []int
		for _, h := range must(Histories(config.Superseded)) {
			counts = append(counts, len(must(h.Records(config))))
		}
		if names := must(config.Superseded.List()); !slices.Equal(counts, []int{2, 3}) || len(names) != 2 {
			t.Errorf("%s: the files %q have %v records", name, names, counts)
		}
	}
}

func TestAHistoryOfFormat2IsFoundAndRead(t *testing.T) {
	config, records, setAside := setterAside(t)
	setAside(records, records)
	old := fmt.Sprintf("epoch-1-position-%d-%032x", records[2].Position, 0)
	if err := config.Superseded.Rename(old+"-records-3", old); err != nil {
		t.Fatal(err)
	}
	h := must(Histories(config.Superseded))[0]
	if kept := must(h.Records(config)); h.Name != old || len(kept) != len(records) {
		t.Errorf("%s has %d records", h.Name, len(kept))
	}
}

func TestCopiesOfAHistoryTakeOnePlace(t *testing.T) {
	directory, config := disk.NewMemory(0), founded(t)
	config.Superseded = directory
	k := checkpointer{config: config, checkpoints: must(checkpoint.Open(disk.NewMemory(0), config.CheckpointStore))}
	defer k.checkpoints.Close()
	keeps := func(h History, size, want int) {
		t.Helper()
		directory.Overwrite(h.fileName(), make([]byte, size))
		if must(k.supersededRoots(func(any) {})); len(must(directory.List())) != want {
			t.Fatalf("after %s there are %q", h.fileName(), must(directory.List()))
		}
	}
	for count := range maxHistories + 1 {
		keeps(History{Epoch: 1, Position: 9, count: uint64(count)}, 1, count+1)
	}
	for later := 1; later < maxHistories; later++ {
		keeps(History{Epoch: uint64(1 + later), Position: 9, count: 1}, 10, maxHistories+1+later)
	}
	keeps(History{Epoch: 9, Position: 9, count: 1}, 10, maxHistories)
}
