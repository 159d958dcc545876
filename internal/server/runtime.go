package server

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	gometrics "runtime/metrics"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

// shareCores takes fewer processors when several replicas are on one machine.
// Each idle one spins in search of work, and nine replicas spin a great deal.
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
	if neighbours > 1 && os.Getenv("GOMAXPROCS") == "" {
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(min(cores, max(3, cores/neighbours)))
	}
}

// headroom is how far the heap may grow between collections. The state is not on
// the heap, so the usual doubling is too little for a small replica, which would
// collect all the time, and too much for the bound on a large one's memory.
const headroom = 160 << 20

// UsualHeap is about the most that the heap takes under load.
const UsualHeap = 2 * headroom

// paceCollector also watches the collector, whose own memory may rot. If it does
// not start when it should it is pushed, and if that does not help the worker ends.
func (s *server) paceCollector(ctx context.Context, stop context.CancelCauseFunc) {
	if os.Getenv("GOGC") != "" {
		return
	}
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	live, percent := []gometrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}, uint64(100)
	heap, overdue := []gometrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}, 0
	var bloat bloat
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		gometrics.Read(live)
		// A change stops the world for a moment, so small ones are not made.
		want := min(max(100*headroom/(live[0].Value.Uint64()+live[1].Value.Uint64()+1), 40), 1000)
		if 5*want < 4*percent || 4*want > 5*percent {
			percent = want
			debug.SetGCPercent(int(percent))
		}

		gometrics.Read(heap)
		const mostOverdue = 20
		needed := live[0].Value.Uint64() + live[1].Value.Uint64()
		if err := bloat.check(time.Now(), s.view.Load(), needed, resident()); err != nil {
			stop(err)
		}
		switch overdue++; {
		case heap[0].Value.Uint64() < needed+max(needed, 3*headroom/2):
			overdue = 0
		case overdue == 1:
			go runtime.GC()
		case overdue > mostOverdue:
			stop(fmt.Errorf("%w: garbage is not collected", errDamaged))
		}
	}
}
