package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// laneRate is the most that one pacing goroutine is asked to start in a second.
	laneRate = 50_000
	// spareWorkers are kept free in each lane, and so as many can be hired at once.
	spareWorkers = 4
	burstLength  = 100 * time.Millisecond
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
	for now := r.tally.now(); now < r.Duration && ctx.Err() == nil; now = r.tally.now() {
		w.perform(now, now)
	}
}

// openLoop releases each operation when it falls due, whatever became of the earlier ones.
func (r *region) openLoop(ctx context.Context, rate float64, limit int) {
	l := &lane{region: r, due: make(chan time.Duration, limit)}
	for range spareWorkers {
		l.hire()
	}
	defer l.workers.Wait()
	defer close(l.due)
	arrivals := arrivals{rate: rate, burst: r.Burst, seconds: -r.WarmUp.Seconds()}
	for due := arrivals.next(); due < r.Duration && ctx.Err() == nil; due = arrivals.next() {
		if r.Ramp > 0 && due+r.WarmUp < rand.N(r.Ramp) {
			continue
		}
		time.Sleep(due - r.tally.now())
		if l.outstanding.Load() >= int64(limit) {
			r.tally.failed(r.mix.draw(), due, "not sent: too many outstanding")
			continue
		}
		l.outstanding.Add(1)
		l.due <- due
	}
}

// lane is a queue of operations that are due, and the workers that make them.
// A spare worker that gets work hires its successor, so a slow group soon has a
// worker for every request, but a generator that is short of CPU does not bury
// itself in goroutines.
type lane struct {
	*region
	due               chan time.Duration
	outstanding, free atomic.Int64
	workers           sync.WaitGroup
}

func (l *lane) hire() {
	l.free.Add(1)
	l.workers.Go(func() {
		w := worker{region: l.region}
		for due := range l.due {
			if l.free.Add(-1) < spareWorkers {
				l.hire()
			}
			now := l.tally.now()
			l.tally.began(due, now)
			w.perform(due, now)
			l.free.Add(1)
			l.outstanding.Add(-1)
		}
	})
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
// one times out, so that a deadline costs no allocation. The context does not
// hang from the run's, whose lock all workers would then share.
type worker struct {
	*region
	ctx   context.Context
	timer *time.Timer
}

func (w *worker) perform(due, now time.Duration) {
	patience := due + w.GiveUpAfter - now
	if patience <= 0 {
		w.tally.failed(w.mix.draw(), due, "not sent: the generator was too late")
		return
	}
	if w.timer == nil {
		ctx, cancel := context.WithCancel(context.Background())
		w.ctx, w.timer = ctx, time.AfterFunc(patience, cancel)
	} else {
		w.timer.Reset(patience)
	}
	w.region.perform(w.ctx, w.mix.draw(), due)
	if !w.timer.Stop() {
		w.timer = nil
	}
}
