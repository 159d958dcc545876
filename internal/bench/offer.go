package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// laneRate is the most that one pacing goroutine is asked to start in a second.
	laneRate    = 50_000
	burstLength = 100 * time.Millisecond
)

// offer loads the group from the start of the warm-up to the end of the window,
// and returns when nothing is outstanding.
func (r *region) offer(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if r.Peak {
		for range r.share(r.Concurrency) {
			group.Go(func() { r.closedLoop(ctx) })
		}
		return
	}
	lanes := int(math.Ceil(r.rate() / laneRate))
	for range lanes {
		group.Go(func() { r.openLoop(ctx, r.rate()/float64(lanes), max(r.Outstanding/lanes, 1)) })
	}
}

func (r *region) closedLoop(ctx context.Context) {
	w := worker{region: r}
	defer w.close()
	for now := r.tally.now(); now < r.Duration && ctx.Err() == nil; now = r.tally.now() {
		w.perform(ctx, now, now)
	}
}

// openLoop starts each operation when it falls due, whatever became of the
// earlier ones. Workers are kept, since a new goroutine would have to grow its
// stack through the whole of gRPC again.
func (r *region) openLoop(ctx context.Context, rate float64, limit int) {
	var group sync.WaitGroup
	defer group.Wait()
	idle := make(chan time.Duration)
	defer close(idle)
	work := func(due time.Duration) {
		w := worker{region: r}
		defer w.close()
		for more := true; more; due, more = <-idle {
			now := r.tally.now()
			if r.tally.covers(due) {
				r.tally.lateness.add(now - due)
			}
			w.perform(ctx, due, now)
		}
	}

	arrivals := arrivals{rate: rate, burst: r.Burst, seconds: -r.WarmUp.Seconds()}
	for due, workers := arrivals.next(), 0; due < r.Duration && ctx.Err() == nil; due = arrivals.next() {
		time.Sleep(due - r.tally.now())
		select {
		case idle <- due:
		default:
			if workers == limit {
				r.tally.failed(r.mix.draw(), due, "not sent: too many outstanding")
				continue
			}
			workers++
			group.Go(func() { work(due) })
		}
	}
}

// arrivals is a Poisson process. With a burst above 1, the first tenth of each
// second runs at that multiple of the mean, and the rest makes up for it.
type arrivals struct {
	rate, burst float64
	// seconds is when the last arrival would have come without bursts.
	seconds float64
}

func (a *arrivals) next() time.Duration {
	a.seconds += rand.ExpFloat64() / a.rate
	whole := math.Floor(a.seconds)
	part, length := a.seconds-whole, burstLength.Seconds()
	if inBurst := a.burst * length; part < inBurst {
		part /= a.burst
	} else {
		part = length + (part-inBurst)*(1-length)/(1-inBurst)
	}
	return time.Duration((whole + part) * float64(time.Second))
}

// worker makes one operation at a time. It keeps its context and timer until
// one times out, so that a deadline costs no allocation.
type worker struct {
	*region
	ctx    context.Context
	cancel context.CancelFunc
	timer  *time.Timer
}

func (w *worker) perform(run context.Context, due, now time.Duration) {
	patience := due + w.GiveUpAfter - now
	if w.timer == nil {
		w.ctx, w.cancel = context.WithCancel(run)
		w.timer = time.AfterFunc(patience, w.cancel)
	} else {
		w.timer.Reset(patience)
	}
	w.region.perform(w.ctx, w.mix.draw(), due)
	if !w.timer.Stop() {
		w.timer = nil
	}
}

func (w *worker) close() {
	if w.cancel != nil {
		w.cancel()
	}
}
