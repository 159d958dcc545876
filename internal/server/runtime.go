package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	gometrics "runtime/metrics"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/store"
)

// shareCores takes fewer processors when several replicas are on one machine.
// Each idle one spins in search of work, and nine replicas spin a great deal. But
// the scribe and the keeper each hold one for a while as they wait for the disk.
func shareCores(c *config.Config) {
	host := func(address string) string {
		host, _, _ := net.SplitHostPort(address)
		return host
	}
	neighbours := 0
	for _, other := range c.Replicas {
		if host(other.Peer) == host(c.Replicas[c.Seat].Peer) {
			neighbours++
		}
	}
	cores := runtime.GOMAXPROCS(0)
	if share := max(3, cores/max(neighbours, 1)); share != cores && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(share)
	}
}

// reserveMemory gets memory ready for the store. While there is no state, that
// is as much as the others have, or else half of what the checkpoints take.
func (s *server) reserveMemory(ctx context.Context) {
	var onDisk uint64
	files, _ := os.ReadDir(filepath.Join(s.config.DataDir, CheckpointDirectory))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			onDisk += uint64(info.Size())
		}
	}
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		var expected uint64
		if view := s.view.Load(); view.Size == 0 {
			expected = min(cmp.Or(view.OthersSize, onDisk/2), uint64(s.config.Quota))
		}
		if !store.Reserve(expected) {
			<-ticker.C
		}
	}
}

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
		if state := min(s.view.Load().Size, mostState); state > 0 {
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
