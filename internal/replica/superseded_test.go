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
		name := fmt.Sprintf(supersededName, epoch)
		keep(name, 9, 5, 1)
		keep(name+unappliedSuffix, 5, 4)
		keep(name+unappliedSuffix, 5, 4) // a replay may be repeated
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
