package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
)

const (
	// A cheap disk reads about firstAllowance chunks in a tick, and twice the usual peak asks for no more than maxAllowance.
	firstAllowance, maxAllowance = 64, 1024
	// maxBreadth lets a write go through about a thousand cold chunks, which a cheap disk reads in under a second.
	maxBreadth = 2
	// period is for how long waits are added up. A throttled disk makes all of them at once, ten times in a second.
	period = 100 * time.Millisecond
)

// gate rations the requests that need cold chunks. Each of them holds up the state machine of every
// cold replica, and all requests behind it. So if more came than a disk can read for, none would be
// answered in time, not even those whose chunks are in memory.
//
// Invariant: none is needed, since a refusal is always safe. It is open unless the last tick found the store cold.
type gate struct {
	closed atomic.Bool

	mu    sync.Mutex
	start *checkpoint.Start
	// allowance is how many reads of a disk a tick admits, and left how many of those have not been asked for. A write
	// has every replica read, and a read only one. So reads may overdraw it, at the cost of the next ticks' writes.
	allowance, left int
	// waited is for how much of the period so far, which has lasted for elapsed, the state machine has waited for the disk.
	waited, elapsed time.Duration
}

// tick allows less than was admitted if the state machine has spent half of a period waiting for the disk, and
// else a little more if more was wanted. Start is nil once the store is warm.
func (g *gate) tick(start *checkpoint.Start, waited, elapsed time.Duration) {
	g.closed.Store(start != nil)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waited, g.elapsed = g.waited+waited, g.elapsed+elapsed
	switch g.allowance = min(max(g.allowance, 0), maxAllowance); {
	case start == nil:
		g.allowance = firstAllowance
	case 2*g.waited > max(g.elapsed, period):
		g.allowance, g.elapsed = max(min(g.allowance, g.allowance-g.left), 0)*3/4, period
	case g.left <= 0 && 2*waited <= elapsed:
		g.allowance += 1 + g.allowance/64
	}
	if g.elapsed.Abs() >= period {
		g.waited, g.elapsed = 0, 0
	}
	g.start, g.left = start, max(g.allowance, 1)+min(max(g.left, -4*maxAllowance), 0)
}

// Admits reports whether a client's wrapped request may be submitted now. A request that is not admitted
// should be refused as in an overload. It names a key that has not been read from disk yet, and too
// many such have come; or it would write to a wide range. Renewals are always admitted. Any goroutine may call Admits.
func (r *Replica) Admits(wrapped []byte) bool {
	g := &r.stateMachine.gate
	if !g.closed.Load() || r.checkpointer.cold.relieved.Load() {
		return true
	}
	reach := kv.ReachOf(wrapped)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.start == nil {
		return true
	}
	wide := func(bounds [2][]byte) bool { return g.start.Breadth(bounds[0], bounds[1]) > maxBreadth }
	cold := g.start.CountCold(reach.Keys)
	floor := -g.allowance / 2
	if reach.Writes {
		cold, floor = cold*r.stateMachine.config.Signer().Members().Size(), 0
	}
	if cold > 0 && g.left <= floor || slices.ContainsFunc(reach.Ranges, wide) {
		return false
	}
	g.left -= cold
	g.start.NoteWarm(reach.Keys)
	return true
}
