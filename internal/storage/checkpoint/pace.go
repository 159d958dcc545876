package checkpoint

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
)

// A throttled disk is quick until its budget for a tenth of a second is spent, and then stops everybody. So whatever can
// wait reads evenly, and no faster than the disk has shown that it can: the sweep by its bytes, and the chunks that are
// asked for by their operations. See journal/storage/a-cold-key-holds-up-only-its-own-request.md.

const (
	// leastBytes and leastReads are a little under what the slowest recommended disk reads in a second.
	leastBytes, leastReads = 38 << 20, 2800
	// A pace is set anew after each pacePeriod. It may make up for paceBurst of unused time at once.
	pacePeriod, paceBurst = 200 * time.Millisecond, 12 * time.Millisecond
	// openingRest follows each step of the sweep while the store is being opened, which leaves that most of a cheap disk.
	openingRest = 50 * time.Millisecond
	// idleRest is how soon a reader that had nothing to do looks again.
	idleRest = 25 * time.Millisecond
)

// pace is a rate that rises for as long as it is met, and otherwise falls to what was done.
//
// Invariant: none is needed. The rate is set anew from a count, and each time is clamped to near the present.
type pace struct {
	rate, done  int64
	since, free time.Duration
}

func (p *pace) spend(now time.Duration, amount int, least int64) {
	if elapsed := now - p.since; elapsed.Abs() >= pacePeriod {
		achieved := int64(float64(p.done) / elapsed.Seconds())
		if p.since, p.done = now, 0; achieved >= p.rate-p.rate/32 {
			p.rate = achieved + achieved/8
		} else {
			p.rate = achieved - achieved/32
		}
	}
	p.rate, p.done = max(p.rate, least), p.done+int64(amount)
	p.free = min(max(p.free, now-paceBurst), now+pacePeriod/2) + time.Duration(amount)*time.Second/time.Duration(p.rate)
}

// rest returns how long to wait before spending more.
func (p *pace) rest(now time.Duration) time.Duration { return min(max(p.free-now, 0), pacePeriod) }

// spend counts reads, whoever has made them.
func (t *Start) spend(cost blobs.Cost) {
	now := t.clock()
	t.share(func(h *shared) {
		h.reads.spend(now, cost.Reads, leastReads)
		h.bytes.spend(now, cost.Bytes, leastBytes)
	})
}

// readers are a Start's two goroutines, so that neither the sweep nor a request waits for the owner's writes. Nil
// stands for none.
type readers struct {
	asked, stopped chan struct{}
	running        sync.WaitGroup
	began, ended   sync.Once
}

func newReaders() *readers {
	return &readers{asked: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// begin starts them the first time, and reports whether there are any.
func (r *readers) begin(t *Start) bool {
	if r == nil {
		return false
	}
	r.began.Do(func() {
		r.running.Go(func() { r.run(t.fetch, t.restOfFetching, r.asked) })
		r.running.Go(func() { r.run(t.sweep, t.restOfSweeping, nil) })
	})
	return true
}

// run repeats a step until it is stopped. After one that did nothing, it waits for a while or until it is woken.
func (r *readers) run(step func() bool, rest func() time.Duration, woken <-chan struct{}) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for early := woken; ; {
		select {
		case <-r.stopped:
			return
		case <-timer.C:
		case <-early:
		}
		if early = nil; step() {
			timer.Reset(rest())
		} else {
			early = woken
			timer.Reset(idleRest)
		}
	}
}

func (t *Start) restOfFetching() (rest time.Duration) {
	t.share(func(h *shared) { rest = h.reads.rest(t.clock()) })
	return rest
}

func (t *Start) restOfSweeping() (rest time.Duration) {
	t.share(func(h *shared) {
		if h.duty == Opens && uint(h.mapRead) >= uint(t.mapParts()) {
			rest = openingRest
		} else if h.duty != NoDuty {
			rest = h.bytes.rest(t.clock())
		}
	})
	return rest
}

func (r *readers) wake() {
	if r == nil {
		return
	}
	select {
	case r.asked <- struct{}{}:
	default:
	}
}

func (r *readers) stop() {
	if r != nil {
		r.ended.Do(func() { close(r.stopped) })
		r.running.Wait()
	}
}
