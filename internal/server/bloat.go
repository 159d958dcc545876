package server

import (
	"fmt"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// bloat is the last bound on memory. Rot in the runtime or in the store's
// allocator can leak where neither's own figures show it, so this asks the kernel.
// It leaves a wide margin, since the cure is a restart.
type bloat struct {
	// state and heap are the most that each has been; neither is given back at once.
	state, heap uint64
	// since is when the process was last seen within its bound.
	since time.Time
}

const bloatPatience = 3 * time.Second

// check reports an error once a serving replica has been too large for a while.
// One that is loading does not know yet how large its state is.
func (b *bloat) check(now time.Time, view *core.View, heap, resident uint64) error {
	b.state, b.heap = max(b.state, min(view.Size, 1<<40)), max(b.heap, min(heap, 2<<30))
	limit := b.state*3/2 + 2*b.heap + 1<<30
	if resident <= limit || view.State != core.StateServing || b.since.IsZero() {
		b.since = now
	}
	if now.Sub(b.since) > bloatPatience {
		return fmt.Errorf("%w: it holds %d MiB, and needs at most %d", errDamaged, resident>>20, limit>>20)
	}
	return nil
}

// resident returns the memory that the process holds, or zero if the system does not say.
func resident() uint64 {
	var size, pages uint64
	statm, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statm), &size, &pages)
	return pages * uint64(os.Getpagesize())
}
