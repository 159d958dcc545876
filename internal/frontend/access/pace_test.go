package access

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestClosedCallerKeepsNoBuffersThroughAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, began := enter(New(Config{}), 1), time.Now()
		v.principal.Load().listening.extend(1<<30, pausePerFreedMiB)
		time.AfterFunc(time.Millisecond, func() { v.Close() })
		if v.Pace(); time.Since(began) != time.Millisecond {
			t.Error("it waited for ", time.Since(began))
		}
	})
}

func TestEvictedPrincipalWaitsForRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctl := New(Config{Limits: Limits{Passing: 1 << 10}})
	evicted, sibling, other := enter(ctl, 1), enter(ctl, 1), enter(ctl, 2)
	if evicted.Hold(2 << 10); !evicted.out || !sibling.Paused() || other.Paused() {
		t.Fatal("only the principal that held too much should be paused")
	}
	var stop atomic.Bool
	var backlog sync.WaitGroup
	defer backlog.Wait()
	for range 2 * maxRunnable {
		backlog.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	time.AfterFunc(100*time.Millisecond, func() { stop.Store(true) })
	if sibling.Pace(); !stop.Load() || sibling.Paused() {
		t.Error("reading did not wait for the goroutines, or goes on waiting")
	}
}
