package worker

import (
	"errors"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestCollectorsFiguresMustAddUp(t *testing.T) {
	runtime.GC()
	heap := readHeap()
	if err := heap.check(); err != nil || heap.marked == 0 || heap.scanned == 0 {
		t.Fatalf("%+v: %v", heap, err)
	}
	if heap.scanned += 1 << 40; !errors.Is(heap.check(), ErrDamaged) {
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

// Those who stay are scattered among those who left, so the heap cannot shrink.
func TestCollectionsStayRareAfterMostClientsHaveLeft(t *testing.T) {
	clients := make([]*[1 << 10]byte, 400<<10)
	for i := range clients {
		clients[i] = new([1 << 10]byte)
	}
	for i := range clients {
		if i%8 != 0 {
			clients[i] = nil
		}
	}
	debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(readHeap().limit(Memory{})))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range headroom / 2 >> 12 {
		clients[1] = (*[1 << 10]byte)(make([]byte, 1<<12))
	}
	if runtime.ReadMemStats(&after); after.NumGC != before.NumGC {
		t.Errorf("half the headroom of garbage took %d collections", after.NumGC-before.NumGC)
	}
	runtime.KeepAlive(clients)
}

// The figures are those of a replica with 18,000 controllers and a small state, whose bound leaves the heap next to nothing.
func TestConnectionsEarnRoomForGarbageWithinTheirPartOfTheBound(t *testing.T) {
	const state, most = 200 << 20, 2 << 30
	room := func(standing, most int64) int64 {
		live := uint64(standing) * 4 / 5
		heap := heapFigures{marked: live, pointers: live, total: 1 << 40}
		memory := Memory{State: state, Mapped: state * 3 / 2, Standing: standing, MostStanding: most}
		limit := heap.limit(memory)
		if bound := int64(heapBeyondState) + most; limit > max(bound, heap.leastLimit()) {
			t.Errorf("with %d MiB of connections the heap may have %d, of %d", standing>>20, limit>>20, bound>>20)
		}
		return min(limit-int64(live), int64(memory.garbage()))
	}
	if got := room(490<<20, most); got < 490<<20 {
		t.Errorf("they have %d MiB", got>>20)
	}
	for _, standing := range []int64{0, most / 2, most * 3 / 4, most, 2 * most} {
		room(standing, most)
	}
	for _, wrong := range []int64{math.MinInt64, -1, math.MaxInt64} {
		if got := (Memory{Standing: wrong, MostStanding: most}).garbage(); got != headroom {
			t.Errorf("a charge of %d earns %d", wrong, got)
		}
	}
}
