package bench

import (
	"sync"
	"sync/atomic"
	"time"
)

// tally counts what happens in the measured window. Times are from the window's
// start, so those of the warm-up are negative.
type tally struct {
	start  time.Time
	length time.Duration

	operations [operationCount]histogram
	lateness   histogram
	failing    histogram
	seconds    []secondTally
	// written has a bit for each millisecond in which a write was acknowledged.
	written []atomic.Uint32

	changedBytes                         atomic.Int64
	swapsLost, addsRetried, repeated     atomic.Int64
	events, watchesRestarted, leasesLost atomic.Int64

	mutex    sync.Mutex
	failures map[string]int64
}

type secondTally struct {
	completed atomic.Int64
	waits     histogram
}

func newTally(length time.Duration) *tally {
	t := &tally{length: length, failures: map[string]int64{}}
	t.seconds = make([]secondTally, (length+time.Second-1)/time.Second)
	t.written = make([]atomic.Uint32, length/time.Millisecond/32+1)
	return t
}

func (t *tally) now() time.Duration { return time.Since(t.start) }

func (t *tally) covers(at time.Duration) bool { return 0 <= at && at < t.length }

// count adds one on behalf of an operation, if that is measured.
func (t *tally) count(due time.Duration, counter *atomic.Int64) {
	if t.covers(due) {
		counter.Add(1)
	}
}

// changed counts a write that has just been acknowledged.
func (t *tally) changed(bytes int) {
	if t.covers(t.now()) {
		t.changedBytes.Add(int64(bytes))
	}
}

// answered files a wait under the time it fell due, but throughput under the
// time it ended: a backlog worked off after the window is no throughput.
func (t *tally) answered(op operation, due, now time.Duration, wrote bool) {
	if t.covers(due) {
		t.operations[op].add(now - due)
		t.seconds[due/time.Second].waits.add(now - due)
	}
	if t.covers(now) {
		t.seconds[now/time.Second].completed.Add(1)
		if milli := now / time.Millisecond; wrote {
			t.written[milli/32].Or(1 << (milli % 32))
		}
	}
}

// began notes how late the load itself was.
func (t *tally) began(due, now time.Duration) {
	if t.covers(due) {
		t.lateness.add(now - due)
	}
}

func (t *tally) failed(op operation, due time.Duration, kind string) {
	t.failedAfter(op, due, t.now()-due, kind)
}

func (t *tally) failedAfter(op operation, due, wait time.Duration, kind string) {
	if !t.covers(due) {
		return
	}
	t.operations[op].failed.Add(1)
	t.failing.add(wait)
	t.seconds[due/time.Second].waits.failed.Add(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failures[kind]++
}

func (t *tally) report() Report {
	r := Report{
		Start: t.start, Seconds: t.length.Seconds(),
		Operations: map[string]Waits{}, Failures: t.failures, Failing: t.failing.waits(),
		SwapsLost: t.swapsLost.Load(), AddsRetried: t.addsRetried.Load(), Repeated: t.repeated.Load(),
		WatchEvents: t.events.Load(), WatchesRestarted: t.watchesRestarted.Load(), LeasesLost: t.leasesLost.Load(),
		ChangedBytes: t.changedBytes.Load(), Generator: Generator{Lateness: t.lateness.waits()},
	}
	for op, name := range operationNames {
		if waits := t.operations[op].waits(); waits.Failed != 0 || len(waits.Buckets) != 0 {
			r.Operations[name] = waits
		}
	}
	for i := range t.seconds {
		r.Series = append(r.Series, Second{t.seconds[i].completed.Load(), t.seconds[i].waits.waits()})
	}
	for i := range t.written {
		word := t.written[i].Load()
		r.Written = append(r.Written, byte(word), byte(word>>8), byte(word>>16), byte(word>>24))
	}
	return r
}
