package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// link is one lane to one peer. Frames flow one way, on a connection that the sender dials. But see control.go
// for the control lane, which has no queue here.
type link struct {
	to   int
	lane Lane

	queued chan struct{} // there may be frames to write
	redial chan struct{} // the peer was just heard from
	idle   atomic.Uint32 // checks since it last dialled or heard an echo

	inflow inflow // of what the peer sends on this lane

	mutex   sync.Mutex
	queue   []summed
	bytes   int
	taken   []summed                // the frames that were last taken, until the kernel has them
	writing int                     // their bytes
	hangUp  context.CancelCauseFunc // ends our connection; nil while there is none
	inbound context.CancelFunc      // ends the peer's connection to us
}

func newLink(to int, lane Lane) *link {
	return &link{to: to, lane: lane, queued: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *link) enqueue(frame []byte) bool {
	const overhead = 64
	item := withSum(frame)
	l.mutex.Lock()
	// A fetch that is repeated over a slow link must not put a second copy of its reply behind the first.
	if l.lane == Repair && len(frame) > pieceBytes && (slices.ContainsFunc(l.queue, item.same) || slices.ContainsFunc(l.taken, item.same)) {
		l.mutex.Unlock()
		return true
	}
	first := len(l.queue) == 0
	accepted := l.hangUp != nil && (first || l.bytes+len(frame) <= queueLimits[l.lane])
	if accepted {
		l.queue, l.bytes = append(l.queue, item), l.bytes+len(frame)+overhead
	}
	l.mutex.Unlock()
	if accepted && first {
		signal(l.queued)
	}
	return accepted
}

// take returns the queued frames, and reuses spent's memory for the new, empty queue.
func (l *link) take(spent []summed) []summed {
	clear(spent)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.taken, l.queue, l.bytes, l.writing = l.queue, spent[:0], 0, l.bytes
	return l.taken
}

func (l *link) written() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.taken, l.writing = nil, 0
}

// setConnection also drops the queue: what waited for a dead connection is stale.
func (l *link) setConnection(hangUp context.CancelCauseFunc) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hangUp, l.queue, l.taken, l.bytes, l.writing = hangUp, nil, nil, 0, 0
}

func (l *link) isUp() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hangUp != nil
}

func (l *link) disconnect(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hangUp != nil {
		l.hangUp(cause)
	}
}

// replaceInbound keeps one connection from the peer on this lane: the newest.
func (l *link) replaceInbound(end context.CancelFunc) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inbound != nil {
		l.inbound()
	}
	l.inbound = end
}
