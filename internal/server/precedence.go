package server

import (
	"sync/atomic"
	"time"
)

const (
	// longestDeference is how long the checkpointer waits for the state machine before each step, which takes a few milliseconds.
	longestDeference = 20 * time.Millisecond
	// A process is starved if the node gets its ticks later than starvedLateness, on average. A cheap machine that is only busy has 5 to 10 ms.
	starvedLateness = 20 * time.Millisecond
	// After each shortestSpell of work a starved state machine rests restRatio times as long, but for longestRest at most.
	shortestSpell, restRatio, longestRest = 2 * time.Millisecond, 4, 200 * time.Millisecond
)

// precedence says who works first when the cores are too few for all, since Go's scheduler knows no priorities.
// Requests wait for the state machine, so it comes before the checkpointer. But once a starved replica passes its
// requests to its peers, they wait only for the clients' loop, which then comes first. See journal/speed/who-works-first.md.
//
// Invariant: none is needed, since every wait is bounded.
// Restored: the state machine sets applying at each turn, and each tick bounds the lateness.
type precedence struct {
	applying atomic.Bool
	// idle gets a token whenever the state machine has run out of work.
	idle     chan struct{}
	lateness atomic.Int64
}

func newPrecedence() *precedence { return &precedence{idle: make(chan struct{}, 1)} }

// setApplying is for the state machine's goroutine.
func (p *precedence) setApplying(applying bool) {
	if p.applying.Store(applying); !applying {
		select {
		case p.idle <- struct{}{}:
		default:
		}
	}
}

// awaitIdle is for the checkpointer's goroutine, which must hold no lock that the state machine takes.
func (p *precedence) awaitIdle() {
	if !p.applying.Load() {
		return
	}
	for limit := time.After(longestDeference); p.applying.Load(); {
		select {
		case <-p.idle:
		case <-limit:
			return
		}
	}
}

// noteTick is told how long a tick waited for the node's goroutine.
func (p *precedence) noteTick(late time.Duration) {
	bound := func(d time.Duration) time.Duration { return min(max(d, 0), 8*starvedLateness) }
	before := bound(time.Duration(p.lateness.Load()))
	p.lateness.Store(int64(before + (bound(late)-before)/16))
}

// resting wraps the state machine, so that it rests while the process is starved and its requests bypass the machine.
func (p *precedence) resting(bypassed func() bool, machine func([]any)) func([]any) {
	var worked time.Duration
	return func(mail []any) {
		began := time.Now()
		machine(mail)
		if worked = max(worked, 0) + time.Since(began); worked < shortestSpell {
			return
		}
		if time.Duration(p.lateness.Load()) >= starvedLateness && bypassed() {
			time.Sleep(restRatio * min(worked, longestRest/restRatio))
		}
		worked = 0
	}
}
