package server

import (
	"runtime"
	"time"
)

const (
	// lowerBy is the steps of niceness that leave a thread a sixth of what another gets of a full core.
	lowerBy = 8
	// That pays if over the last usageSpan the process took busyShare of a core, and is safe
	// if other programs took less than crowdedShare of its cores.
	usageSpan, busyShare, crowdedShare = 250 * time.Millisecond, 0.4, 0.5
)

// background runs work that no request waits for on a thread of low priority, while the process is busy and
// other programs are not. They would starve that thread, and each collection of garbage stops the world
// until it runs. See journal/speed/background-work-gives-way.md.
//
// Invariant: none is needed.
// Restored: the usage is read again within usageSpan.
type background struct {
	work chan func() bool
	done chan bool
	// read gave last at the uptime readAt.
	read   func() usage
	last   usage
	readAt time.Duration
	low    bool
}

// usage is the seconds of the process's cores that it has taken, and that no program has.
type usage struct {
	own, unused float64
	cores       int // or zero, if nothing is known
}

// since reports whether the process was busy in the seconds since an earlier reading, and what share of its cores others took.
func (u usage) since(last usage, seconds float64) (busy bool, others float64) {
	own := u.own - last.own
	return min(u.cores, last.cores) > 0 && own >= busyShare*seconds, 1 - (own+u.unused-last.unused)/(float64(u.cores)*seconds)
}

func startBackground() *background {
	b := &background{work: make(chan func() bool), done: make(chan bool), read: readUsage}
	go func() {
		runtime.LockOSThread() // so the thread ends with the goroutine: it takes a privilege to raise a priority again
		lowerThread(lowerBy)
		for work := range b.work {
			b.done <- work()
		}
	}()
	return b
}

func (b *background) stop() { close(b.work) }

// run waits for the work, and returns its result.
func (b *background) run(now time.Duration, work func() bool) bool {
	if span := (now - b.readAt).Abs(); span >= usageSpan {
		u := b.read()
		busy, others := u.since(b.last, span.Seconds())
		b.last, b.readAt, b.low = u, now, busy && others < crowdedShare
	}
	if !b.low {
		return work()
	}
	b.work <- work
	return <-b.done
}
