package worker

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	gometrics "runtime/metrics"
	"time"

	pages "github.com/keelhaul/keelhaul/internal/base/heap"
)

// headroom is how far the heap may grow between garbage collections. The state is not on the heap,
// so Go's usual doubling does not fit: a small replica would collect all the time, and a large one
// would exceed the bound on memory.
const headroom = 160 << 20

// headroomWith gives a large state more: its bound has the room, and its indexes make each collection longer.
func headroomWith(state uint64) uint64 { return min(max(state/5, headroom), 3*headroom) }

// heapBeyondState is the part of the memory bound's fixed 512 MiB that garbage may fill. The rest is
// for the program, and for a burst of allocation that outruns the collector.
const heapBeyondState = 240 << 20

// UsualHeap is roughly the heap's largest size under load.
const UsualHeap = 2 * headroom

// heapFigures are the Go runtime's statistics, in bytes.
type heapFigures struct {
	// marked and scanned are the live bytes that the last collection found in the heap and on
	// stacks. From them the runtime set goal, the heap size at which the next collection is due.
	marked, scanned, goal uint64
	stacks, total         uint64
	// pointers is the part of the heap that a collection has to scan, and gaps is the room between
	// objects. Gaps count against the runtime's limit, and no collection gives them back.
	pointers, gaps uint64
}

func readHeap() heapFigures {
	samples := []gometrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/gc/scan/heap:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
	}
	gometrics.Read(samples)
	at := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heapFigures{at(0), at(1), at(2), at(3), at(4), at(5), at(6)}
}

// check detects corruption that would turn the garbage collector off. The collector adds up sizes
// from all over its tables, and one absurd size sets a goal that the heap never reaches.
func (h heapFigures) check() error {
	if max(h.marked, h.scanned) > h.total {
		return fmt.Errorf("%w: the collector found %d bytes in the heap and %d on stacks, of %d", ErrDamaged, h.marked, h.scanned, h.total)
	}
	return nil
}

// taken is what counts against the runtime's limit just after a collection. A limit below it makes collections
// follow each other without pause. The gaps can be most of it, once many clients have left.
func (h heapFigures) taken() uint64 { return h.marked + h.scanned + h.stacks + min(h.gaps, h.total) }

// leastLimit leaves just enough room for garbage that collections do not follow each other without pause.
// They cost by what they scan. So the bytes of requests and replies, which are most of the heap when clients
// take it near the bound, earn no such room.
func (h heapFigures) leastLimit() int64 {
	return int64(h.taken()+min(h.marked+h.scanned, h.pointers+h.scanned)/4) + headroom/4
}

// limit is for the runtime. The percentage suits the heap as it was last measured. If a burst makes the live heap ten
// times larger, the limit keeps the garbage from growing tenfold too. Memory that clients hold leaves less room for garbage.
func (h heapFigures) limit(other Memory) int64 {
	live, state, held := h.marked+h.scanned, min(other.State, MaxState), min(max(other.Held, 0), headroom*3/4)
	usual := int64(h.taken()+max(live/2, other.garbage())+headroom/2) - held
	if state == 0 {
		return usual
	}
	// With a small state, the bound on memory leaves less room than that.
	return min(usual, max(int64(state*3/2+other.standing()+other.earned())+heapBeyondState-int64(other.Mapped), h.leastLimit()))
}

// Memory is what a process holds besides its heap's usual contents.
type Memory struct {
	// State is the size of a replica's state, and Mapped the memory that its store has mapped.
	State, Mapped uint64
	// Held is the bytes of clients' requests and replies.
	Held int64
	// Standing is what their connections are charged, of the MostStanding that the bound on memory has for those.
	Standing, MostStanding int64
}

func (m Memory) standing() uint64 { return uint64(max(min(m.Standing, m.MostStanding, MaxHeap/2), 0)) }

// earned is the room for garbage that connections earn: as much as they take, while their part of the bound has it.
// Each collection scans them all, and their handshakes make much garbage. Without it, a wave collects without pause.
func (m Memory) earned() uint64 {
	return min(m.standing(), uint64(max(m.MostStanding, 0))-m.standing())
}

// garbage is how far the heap may grow between collections.
func (m Memory) garbage() uint64 { return headroomWith(min(m.State, MaxState)) + m.earned() }

// PaceCollector keeps adjusting the garbage collector's percentage and limit, and tells the
// allowance what the heap needs. If corruption stops this goroutine, the collector keeps settings
// that suited a smaller heap. But the allowance then stops growing too, so the supervisor notices.
func PaceCollector(ctx context.Context, memory func() Memory, needs *Peak) error {
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	// GOGC or GOMEMLIMIT turns this pacing off. No gain from that was measured: with GOGC=off an operation
	// cost a fifth more. They are unset because the bound on memory rests on the pacing, and are only for
	// experiments. See journal/speed/cut-cache-misses-and-packets.md.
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
		other := memory()
		live, state := heap.marked+heap.scanned, min(other.State, MaxState)
		garbage := other.garbage()
		needs.Raise(live+max(live, garbage)+heap.stacks, MaxHeap)
		if heap.goal > UsualHeap { // the indexes of a large state, which are read at random
			pages.ExtendHugePages(int(min(heap.goal*9/8, headroom+garbage+state/8)))
		}
		if operatorPaces {
			needs.Raise(min(min(heap.goal, MaxHeap)*9/8+heap.stacks, MaxHeap), MaxHeap)
			continue
		}
		if want := heap.limit(other); want > limit || want < limit-headroom/4 {
			limit = want + headroom/8
			debug.SetMemoryLimit(limit)
		}
		// Changing the percentage briefly stops the world, so small changes are skipped.
		want := min(max(100*garbage/(live+1), 40), 1000)
		if 5*want < 4*percent || 4*want > 5*percent {
			percent = want
			debug.SetGCPercent(int(percent))
		}
	}
}
