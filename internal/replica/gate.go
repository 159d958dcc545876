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
	// A write is parked only while the disk's backlog is under writeBacklog, and a read under readBacklog. So reads go
	// first: a write has every disk read, and a read only one. A chunk in old files takes three times as long as is counted.
	writeBacklog, readBacklog = 35 * time.Millisecond, 70 * time.Millisecond
	// These bound the requests that are parked, their bytes, and the ticks for which each is.
	maxParked, maxParkedBytes, maxParkedTicks = 2048, 16 << 20, 80
	// maxBreadth lets a write go through about a thousand cold chunks, which a cheap disk reads in under a second.
	maxBreadth = 2
	// A scan is cut short if it waits for the disk, and its retry goes on from there. Beyond maxScanBreadth the retries would hold up other reads for too long.
	maxScanBreadth = 16
)

// gate parks the requests that need cold chunks, until those have been read in the background. Otherwise each would hold up
// the state machine, and all requests behind it. Every replica applies a write, so the peers are told of its chunks first.
//
// Invariant: none is needed, since to refuse a request or to let it pass is always safe. It is open unless the last tick found the store cold.
type gate struct {
	closed atomic.Bool
	// stopping refuses what would be parked.
	stopping atomic.Bool

	mu     sync.Mutex
	start  *checkpoint.Start
	parked []parked
	bytes  int // in those, and in any that have left since the last tick
}

type parked struct {
	reach       kv.Reach
	size, ticks int
	resume      func(Passage)
}

// Passage is what becomes of a request at a replica that is cold.
type Passage uint8

// The passages.
const (
	// Ready may be submitted now.
	Ready Passage = iota
	// DiskIsFull is refused, since more requests have come than the disk can read for.
	DiskIsFull
	// TooWide is refused until the replica is warm, since it would write to a wide range, or scan one.
	TooWide
)

// closedBy returns nil if the gate is open.
func (g *gate) closedBy() *checkpoint.Start {
	if !g.closed.Load() {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.start
}

// waitsFor returns the parts that keep a request from being submitted now.
func waitsFor(start *checkpoint.Start, reach *kv.Reach) []checkpoint.Part {
	return slices.DeleteFunc(start.PartsOf(reach.Keys), func(part checkpoint.Part) bool {
		return !start.Lacks(part) && (!reach.Writes || start.Foreseen(part))
	})
}

func tooWide(start *checkpoint.Start, reach *kv.Reach) bool {
	return slices.ContainsFunc(reach.Ranges, func(bounds [2][]byte) bool {
		breadth := start.Breadth(bounds[0], bounds[1])
		return reach.Writes && breadth > maxBreadth || reach.Scans && breadth > maxScanBreadth
	})
}

// Admits reports whether a client's wrapped request may be submitted now. If not, it should be given to Park.
// Any goroutine may call Admits.
func (r *Replica) Admits(wrapped []byte) bool {
	start := r.stateMachine.gate.closedBy()
	if start == nil || r.checkpointer.cold.relieved.Load() {
		return true
	}
	reach := kv.ReachOf(wrapped)
	return len(waitsFor(start, &reach)) == 0 && !tooWide(start, &reach)
}

// Park calls resume once, within about two seconds, on a goroutine that it must not block. Any goroutine may call Park.
func (r *Replica) Park(wrapped []byte, resume func(Passage)) {
	if passage, parked := r.stateMachine.gate.park(parked{reach: kv.ReachOf(wrapped), size: len(wrapped), resume: resume}); !parked {
		resume(passage)
	}
}

// StopParking begins an orderly stop. It refuses what is parked, now and from now on, since a client that is only
// cut off cannot know that its write was never submitted. Any goroutine may call StopParking.
func (r *Replica) StopParking() {
	r.stateMachine.gate.stopping.Store(true)
	r.stateMachine.gate.expire()
}

func (g *gate) park(p parked) (_ Passage, parked bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	start := g.start
	if start == nil {
		return Ready, false
	} else if tooWide(start, &p.reach) {
		return TooWide, false
	}
	parts := waitsFor(start, &p.reach)
	writes, all := start.Backlog()
	need, full := checkpoint.ForRead, all >= readBacklog
	if p.reach.Writes {
		// A chunk that is here is probably at the peers too, so it is refused only if even the writes do not get through.
		need, full = checkpoint.ForWrite, writes >= writeBacklog || all >= writeBacklog && slices.ContainsFunc(parts, start.Lacks)
	}
	if len(parts) == 0 {
		return Ready, false
	} else if full || g.stopping.Load() || len(g.parked) >= maxParked || g.bytes > maxParkedBytes {
		return DiskIsFull, false
	}
	start.Ask(need, parts)
	g.parked, g.bytes = append(g.parked, p), g.bytes+p.size
	return Ready, true
}

// tick ends the waits that are over, and returns a message for the peers, or nil. Start is nil once the store is warm.
// A write stays for a tick after the peers have been told of it.
func (g *gate) tick(start *checkpoint.Start) (message []byte) {
	g.mu.Lock()
	g.start = start
	g.closed.Store(start != nil)
	waiting := g.parked
	g.parked = nil
	g.mu.Unlock()

	var foreseen []checkpoint.Part
	waiting = slices.DeleteFunc(waiting, func(p parked) bool {
		var parts []checkpoint.Part
		if start != nil {
			parts = waitsFor(start, &p.reach)
		}
		switch {
		case len(parts) == 0:
			p.resume(Ready)
		case p.reach.Writes:
			foreseen = append(foreseen, parts...)
			return false
		default:
			start.Ask(checkpoint.ForRead, parts)
			return false
		}
		return true
	})
	if len(foreseen) > 0 {
		message = start.Foresee(foreseen)
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.parked = append(waiting, g.parked...)
	return message
}

// expire refuses what has been parked for too long, and counts the bytes anew. It goes by the node's ticks, since
// a disk that hangs may hold up the state machine's.
func (g *gate) expire() {
	var late []parked
	g.mu.Lock()
	g.bytes = 0
	for i := range g.parked {
		g.parked[i].ticks++
		g.bytes += g.parked[i].size
	}
	for len(g.parked) > 0 && (uint(g.parked[0].ticks) > maxParkedTicks || g.stopping.Load()) {
		late, g.parked = append(late, g.parked[0]), g.parked[1:]
	}
	g.mu.Unlock()
	for _, p := range late {
		p.resume(DiskIsFull)
	}
}

// tickGate is the state machine's part.
func (m *stateMachine) tickGate(post func(any)) {
	if message := m.gate.tick(m.start); message != nil {
		for seat := range m.config.Signer().Members().Seats().Each() {
			if seat != m.config.Seat {
				post(Blobs{seat, message})
			}
		}
	}
}

// Foresee takes a message of [Blobs] if it names the chunks that a peer's writes will need, and reports whether it did.
// That cannot wait for the checkpointer. Any goroutine may call Foresee.
func (r *Replica) Foresee(message []byte) bool {
	is := checkpoint.Foretells(message)
	if start := r.stateMachine.gate.closedBy(); is && start != nil {
		start.Foresee(checkpoint.Foretold(message))
	}
	return is
}
