package access

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// The accounts bound what open connections hold. They do not cover the garbage that requests leave,
// even refused requests, or the goroutines of an evicted connection that have yet to end. How fast
// those go depends on the machine, so the replica stops reading until they have gone.
const (
	// checkBytes is how much a principal may be charged between two checks of the heap.
	checkBytes = 4 << 20
	// After an eviction, reading waits until at most maxRunnable goroutines wait for a processor.
	maxRunnable = 128
	// maxCatchUp ends a wait that other clients prolong, before the connection would seem hung.
	maxCatchUp = 5 * time.Second
)

// Paused reports whether Pace may wait. It does not wait itself.
func (c *Caller) Paused() bool {
	p := c.principal.Load()
	if p.checkDue() && !p.evicted.Load() && !collectorBehind() {
		p.charged.Store(0)
	}
	return p.listening.wait() > 0 || p.checkDue()
}

func (p *principal) checkDue() bool { return p.evicted.Load() || p.charged.Load() >= checkBytes }

// Pace waits while the caller's principal is paused, and then while the runtime is behind. A
// transport calls it when bytes have arrived. It returns as soon as the caller is closed, so that the
// connection's buffers can be freed.
func (c *Caller) Pace() {
	p := c.principal.Load()
	if wait := p.listening.wait(); wait > 0 {
		select {
		case <-time.After(wait):
		case <-c.done:
			return
		}
	}
	if !p.checkDue() {
		return
	}
	if p.evicted.Load() || collectorBehind() {
		select {
		case <-c.controller.catchingUp.DoChan(p.name, p.catchUp):
		case <-time.After(maxCatchUp):
			p.evicted.Store(false)
		case <-c.done:
			return
		}
	}
	p.charged.Store(0)
}

func (p *principal) catchUp() (any, error) {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for ; p.evicted.Load(); time.Sleep(time.Millisecond) {
		if metrics.Read(runnable); runnable[0].Value.Uint64() <= maxRunnable {
			p.evicted.Store(false)
		}
	}
	if collectorBehind() {
		runtime.GC()
	}
	return nil, nil
}

// collectorBehind reports whether the heap has passed the garbage collector's goal by more than the
// usual tenth. Once collecting takes half of the processor time, the runtime lets goroutines allocate
// without helping, so on a starved machine clients can fill the heap faster than it is collected.
func collectorBehind() bool {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(heap)
	return heap[0].Value.Uint64()/11 > heap[1].Value.Uint64()/10
}
