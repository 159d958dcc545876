package replica

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/disk"
)

// An operator who replays an export must not put older writes over newer ones.
func TestUnappliedWritesAreReadBeforeTheDroppedOnes(t *testing.T) {
	directory := disk.NewMemory(0)
	for epoch := range 3 {
		for _, suffix := range []string{"", unappliedSuffix, unappliedSuffix} { // a replay may be repeated
			if _, err := createSuperseded(directory, fmt.Sprintf(supersededName+suffix, epoch)); err != nil {
				t.Fatal(err)
			}
		}
	}
	all, err := ReadSuperseded(directory)
	var got string
	for _, history := range all {
		got += fmt.Sprintln(history.By, history.Unapplied)
	}
	if want := "1 true\n1 false\n2 true\n2 false\n"; err != nil || got != want {
		t.Errorf("read\n%s%v", got, err)
	}
}
