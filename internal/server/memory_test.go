package server

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus"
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
		a.heap.raise(c.heap*mib, maxHeap)
		if got := a.bytes(&consensus.View{State: c.state, Size: c.size * mib}, c.mapped*mib); got != c.wants*mib+spare {
			t.Errorf("%s: %d MiB", c.name, got/mib)
		}
		if got := a.bytes(&consensus.View{State: consensus.StateServing}, 0); got != c.wants*mib+spare {
			t.Errorf("%s, and then deleting everything: %d MiB", c.name, got/mib)
		}
	}
}

func TestCollectorsFiguresMustAddUp(t *testing.T) {
	runtime.GC()
	heap := readHeap()
	if err := heap.check(); err != nil || heap.marked == 0 || heap.scanned == 0 {
		t.Fatalf("%+v: %v", heap, err)
	}
	if heap.scanned += 1 << 40; !errors.Is(heap.check(), errDamaged) {
		t.Fatal("a terabyte of stacks was believed")
	}
}

func TestRepliesEarnNoRoomForGarbage(t *testing.T) {
	const size = 256 << 20
	replies := make([]byte, size)
	runtime.GC()
	heap := readHeap()
	runtime.KeepAlive(replies)
	others := heap.marked + heap.scanned - size
	if room := heap.leastLimit() - int64(size+others+heap.stacks+heap.gaps); room < headroom/4 || room > int64(others/4)+headroom/4+size/16 {
		t.Errorf("%+v leaves %d MiB for garbage", heap, room>>20)
	}
	if heap.pointers += size; heap.leastLimit() < size*5/4+headroom/4 {
		t.Errorf("%+v is collected too often", heap)
	}
}

// Connections that close leave gaps between the objects of those that stay.
func TestGapsInTheHeapLeaveRoomForGarbage(t *testing.T) {
	const size, each = 256 << 20, 1 << 10
	objects := make([][]byte, size/each)
	for i := range objects {
		objects[i] = make([]byte, each)
	}
	for i := range objects {
		if i%4 != 0 {
			objects[i] = nil
		}
	}
	runtime.GC()
	heap := readHeap()
	runtime.KeepAlive(objects)
	if heap.leastLimit() < size {
		t.Errorf("%+v is collected without pause", heap)
	}
	if heap.marked+heap.gaps > heap.total || heap.leastLimit() > int64(heap.marked+heap.scanned+heap.stacks+heap.gaps)+size/4+headroom/4 {
		t.Errorf("%+v leaves too much room for garbage", heap)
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
