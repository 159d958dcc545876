package server

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

func TestAllowanceIsTheBoundOrWhatIsAccountedFor(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name                      string
		state                     consensus.State
		size, mapped, heap, wants uint64
	}{
		{"loading", consensus.StateRepairing, 0, 2000, 100, 2100},
		{"serving", consensus.StateServing, 2400, 2500, 500, 3600},
		{"saving to a slow disk", consensus.StateServing, 2400, 4000, 500, 4500},
		{"many clients", consensus.StateServing, 10, 20, 3000, 3020},
		{"chunks that leak", consensus.StateServing, 2400, 9000, 500, 5400 + 384 + 500},
		{"a corrupt figure for the heap", consensus.StateServing, 2400, 2500, 1 << 30, 3600},
	} {
		var a allowance
		a.state.Store(math.MaxUint64)
		a.heap.Raise(c.heap*mib, worker.MaxHeap)
		if got := a.bytes(&consensus.View{State: c.state, Size: c.size * mib}, c.mapped*mib); got != c.wants*mib+worker.Spare {
			t.Errorf("%s: %d MiB", c.name, got/mib)
		}
		if got := a.bytes(&consensus.View{State: consensus.StateServing}, 0); got != c.wants*mib+worker.Spare {
			t.Errorf("%s, and then deleting everything: %d MiB", c.name, got/mib)
		}
	}
}

func TestACorruptLengthOfAFileReservesNoMemory(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "pieces-00000001")
	must(t, os.WriteFile(path, []byte("blobs"), 0o600))
	must(t, os.Truncate(path, 1<<36))
	if size := checkpointBytes(directory); size > 18<<20 {
		t.Fatalf("it expects %d MiB", size>>20)
	}
}
