package checkpoint

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A throttled disk is quick until its budget for a tenth of a second is spent, and then stops everybody. So whatever can
// wait reads evenly, and no faster than the disk has shown that it can: the sweep by its bytes, and the chunks that are
// asked for by their operations. See journal/storage/a-cold-key-holds-up-only-its-own-request.md.

const (
	// leastBytes and leastReads are a little under what the slowest recommended disk reads in a second.
	leastBytes, leastReads = 38 << 20, 2800
	// A pace is set anew after each pacePeriod. It makes up for paceBurst of unused time at most, or one stop would bring on the next.
	pacePeriod, paceBurst = 200 * time.Millisecond, 8 * time.Millisecond
	// idleRest is how soon a reader that had nothing to do looks again.
	idleRest = 25 * time.Millisecond
)

// pace is a rate that rises for as long as it is met, and otherwise falls to what was done.
//
// Invariant: none is needed. The rate is set anew from a count, and each time is clamped to near the present.
type pace struct {
	rate, done  int64
	since, free time.Duration
	// held is the time that is set aside for the present step.
	held time.Duration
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
	p.free = min(max(p.free, now-paceBurst), now+pacePeriod) + p.timeOf(amount)
}

func (p *pace) timeOf(amount int) time.Duration {
	return time.Duration(amount) * time.Second / time.Duration(max(p.rate, 1))
}

// begin returns the size of a step. A reader that has to wait for a core, or for the disk's other budget, keeps
// its pace only by asking for more at once. It asks for less than it has missed, so that stops of its own making die away.
func (p *pace) begin(now, lost time.Duration, smallest, largest int) (amount int) {
	amount = min(max(int(min(max(lost, 0), pacePeriod).Seconds()*float64(min(max(p.rate, 0), 1<<30))*3/4), smallest), largest)
	p.held = min(p.timeOf(amount), pacePeriod/2)
	p.free = max(p.free, now-paceBurst) + p.held
	return amount
}

// end returns how long to rest after a step, whose cost has been spent.
func (p *pace) end(now time.Duration) time.Duration {
	p.free -= p.held
	return min(max(p.free-now, 0), pacePeriod)
}

// spend counts reads, whoever has made them.
func (t *Start) spend(cost blobs.Cost) {
	now := t.clock()
	t.share(func(h *shared) {
		h.reads.spend(now, cost.Reads, leastReads)
		h.bytes.spend(now, cost.Bytes, leastBytes)
		h.counted += int64(cost.Bytes)
	})
}

// readers are a Start's two goroutines, so that neither the sweep nor a request waits for the owner's writes. The
// zero value stands for none. Begin may be called again, and so may stop.
type readers struct{ begin, wake, stop func() }

func (t *Start) newReaders() readers {
	var running sync.WaitGroup
	asked, stopped := make(chan struct{}, 1), make(chan struct{})
	return readers{
		begin: sync.OnceFunc(func() {
			t.share(func(h *shared) { h.counted = disk.BytesRead() })
			running.Go(func() { t.repeat(t.fetchInTime, asked, stopped) })
			running.Go(func() { t.repeat(t.sweepInTime, nil, stopped) })
		}),
		wake: func() {
			select {
			case asked <- struct{}{}:
			default:
			}
		},
		stop: sync.OnceFunc(func() {
			close(stopped)
			running.Wait()
		}),
	}
}

// repeat makes steps until it is stopped. After one that did nothing, it waits for a while or until it is woken.
// A step is told how much time the last one and the wait for a core have taken.
func (t *Start) repeat(step func(lost time.Duration) (rest time.Duration, more bool), woken, stopped <-chan struct{}) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for early, began, rest := woken, t.clock(), time.Duration(0); ; timer.Reset(rest) {
		select {
		case <-stopped:
			return
		case <-timer.C:
		case <-early:
		}
		lost := t.clock() - began - rest
		began, early = t.clock(), nil
		var more bool
		if rest, more = step(lost); !more {
			rest, early = idleRest, woken
		}
	}
}

func (t *Start) fetchInTime(lost time.Duration) (rest time.Duration, more bool) {
	var parts int
	t.share(func(h *shared) { parts = h.reads.begin(t.clock(), lost, fetchedAbreast, 4*fetchedAbreast) })
	more = t.fetch(parts)
	t.share(func(h *shared) { rest = h.reads.end(t.clock()) })
	return rest, more
}

// sweepInTime also counts the bytes that the rest of the process has read, as for the opening or the log.
func (t *Start) sweepInTime(lost time.Duration) (rest time.Duration, more bool) {
	var bytes int
	t.share(func(h *shared) { bytes = h.bytes.begin(t.clock(), lost, t.slice/4, 2*t.slice) })
	more = t.sweep(bytes)
	read := disk.BytesRead()
	t.share(func(h *shared) {
		h.bytes.spend(t.clock(), int(min(max(read-h.counted, 0), leastBytes/4)), leastBytes)
		h.counted = min(max(h.counted, read), read+int64(t.slice))
		if rest = h.bytes.end(t.clock()); h.duty == NoDuty {
			rest = 0
		}
	})
	return rest, more
}
