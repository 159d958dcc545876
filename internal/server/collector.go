package server

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	gometrics "runtime/metrics"
	"time"

	"github.com/keelhaul/keelhaul/internal/store"
)

// headroom is how far the heap may grow between collections. The state is not on
// the heap, so the usual doubling is too little for a small replica, which would
// collect all the time, and too much for the bound on a large one's memory.
const headroom = 160 << 20

// heapBeyondState is the part of the bound's 512 MiB that garbage may fill. The
// rest is for the program, and for a burst that outruns the collector.
const heapBeyondState = 240 << 20

// UsualHeap is about the most that the heap takes under load.
const UsualHeap = 2 * headroom

// heapFigures are the runtime's, in bytes.
type heapFigures struct {
	// marked and scanned are what the last collection found in the heap and on
	// stacks. From them it set the goal, at which the next is due.
	marked, scanned, goal uint64
	stacks, total         uint64
}

func readHeap() heapFigures {
	samples := []gometrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/total:bytes"},
	}
	gometrics.Read(samples)
	at := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heapFigures{at(0), at(1), at(2), at(3), at(4)}
}

// check finds the rot that turns the collector off. It adds up sizes from all
// over its tables, and one absurd size sets a goal that the heap never reaches.
func (h heapFigures) check() error {
	if max(h.marked, h.scanned) > h.total {
		return fmt.Errorf("%w: the collector found %d bytes in the heap and %d on stacks, of %d", errDamaged, h.marked, h.scanned, h.total)
	}
	return nil
}

// paceCollector also tells the allowance what the heap needs. If rot stops it,
// the collector keeps a pace that suited a smaller heap; but then the allowance
// stops growing too.
func (s *server) paceCollector(ctx context.Context) error {
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	operatorPaces, percent, limit := os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "", uint64(100), int64(0)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		heap := readHeap()
		if err := heap.check(); err != nil {
			return err
		}
		live := heap.marked + heap.scanned
		s.allowance.heap.raise(live+max(live, headroom)+heap.stacks, mostHeap)
		if operatorPaces {
			s.allowance.heap.raise(min(min(heap.goal, mostHeap)*9/8+heap.stacks, mostHeap), mostHeap)
			continue
		}
		// The percentage suits the heap as it was. If a burst makes that ten times larger,
		// the limit keeps the garbage from being so too. What clients hold leaves less room for it.
		held := min(max(s.gate.Held().Passing, 0), headroom*3/4)
		usual := int64(live+heap.stacks+max(live/2, headroom)+headroom/2) - held
		// Beside a small state, the bound on memory leaves less than that.
		room := usual
		if state := min(s.View().Size, mostState); state > 0 {
			room = int64(state*3/2) + heapBeyondState - int64(store.Mapped())
		}
		if want := min(usual, max(room, int64(live+heap.stacks+live/4)+headroom/4)); want > limit || want < limit-headroom/4 {
			limit = want + headroom/8
			debug.SetMemoryLimit(limit)
		}
		// A change stops the world for a moment, so small ones are not made.
		want := min(max(100*headroom/(live+1), 40), 1000)
		if 5*want < 4*percent || 4*want > 5*percent {
			percent = want
			debug.SetGCPercent(int(percent))
		}
	}
}
