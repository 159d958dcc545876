package replica

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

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

func TestHistoriesOfEarlierFormatsAreFoundAndRead(t *testing.T) {
	for _, suffix := range []string{"", "-records-3"} {
		config, records, setAside := setterAside(t)
		setAside(records, records)
		old := fmt.Sprintf("epoch-1-position-%d-%032x%s", records[2].Position, 0, suffix)
		must(0, config.Superseded.Rename(must(config.Superseded.List())[0], old))
		h := must(Histories(config.Superseded))[0]
		if kept := must(h.Records(config)); h.Name != old || len(kept) != len(records) {
			t.Errorf("%s has %d records", h.Name, len(kept))
		}
	}
}

func TestCopiesOfAHistoryThatLackDifferentRecordsAreBothKept(t *testing.T) {
	config, records, setAside := setterAside(t)
	setAside(records, []protocol.Record{records[0], records[2]})
	setAside(records, records[1:])
	kept := map[uint64]bool{}
	for _, h := range must(Histories(config.Superseded)) {
		for _, record := range must(h.Records(config)) {
			kept[record.Position] = true
		}
	}
	if len(kept) != len(records) {
		t.Errorf("the histories have only the positions %v", kept)
	}
}

// If the log is gone too, no other actor meets the error.
func TestAStateThatCannotBeSetAsideIsReportedAndItsDirectoryRescued(t *testing.T) {
	config, link := founded(t), t.TempDir()+"/superseded"
	must(0, os.Symlink(link+".volume/superseded", link))
	config.Superseded = disk.OS(link)
	k, troubles := checkpointer{config: config}, 0
	if k.setStateAside(nil, protocol.AppliedState{}, func(any) { troubles++ }) || troubles != 1 || len(k.rescuer.name) == 0 {
		t.Errorf("%d troubles, and the rescuer watches %q", troubles, k.rescuer.name)
	}
}
