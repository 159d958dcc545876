package replica

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
)

// An operator who replays an export must not put older writes over newer ones.
func TestUnappliedAndDroppedRecordsAreReadInOneOrder(t *testing.T) {
	directory := disk.NewMemory(0)
	s, notary := scribe{config: &Config{Superseded: directory}}, core.NewNotary([]byte("secret"), 1, 0)
	keep := func(name string, positions ...uint64) {
		err := s.setAside(name, func(yield func([]byte) bool) {
			for _, position := range positions {
				record := core.Record{Entry: core.Entry{Position: position}}
				notary.SignEntry(&record.Entry)
				yield(core.Encode(nil, &record))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for epoch := range 3 {
		keep(fmt.Sprintf(supersededName, epoch), 9, 5, 1)
		keep(fmt.Sprintf(unappliedName, epoch, 4), 5, 4)
		keep(fmt.Sprintf(unappliedName, epoch, 4), 5, 4) // a replay may be repeated
	}
	all, err := ReadSuperseded(directory)
	var got string
	for _, history := range all {
		got += fmt.Sprintf("epoch %d lacks %d to %d:", history.By, history.UnappliedFrom, history.UnappliedTo)
		for _, record := range history.Records {
			got += fmt.Sprint(" ", record.Position)
		}
		got += "\n"
	}
	if want := "epoch 1 lacks 4 to 5: 1 4 5 9\nepoch 2 lacks 4 to 5: 1 4 5 9\n"; err != nil || got != want {
		t.Errorf("read\n%s%v", got, err)
	}
}

func TestUnappliedRecordsThatDoNotFitStillCountAsLost(t *testing.T) {
	directory := disk.NewMemory(0)
	s, notary := scribe{config: &Config{Superseded: directory}}, core.NewNotary([]byte("secret"), 1, 0)
	huge, small := core.Record{Entry: core.Entry{Position: 4}}, core.Record{Entry: core.Entry{Position: 5}}
	huge.Bodies = []core.Batch{{Data: make([]byte, supersededBytes+1)}}
	notary.SignEntry(&small.Entry)
	u := unapplied{from: 1 << 20} // rot
	u.add(&huge)
	u.add(&small)
	if err := s.setAsideUnapplied(u); err != nil {
		t.Fatal(err)
	}
	if all, err := ReadSuperseded(directory); err != nil || all[0].UnappliedFrom != 4 || all[0].UnappliedTo != 5 || !all[0].Cut {
		t.Errorf("read %+v, %v", all, err)
	}
}
