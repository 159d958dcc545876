package listener

import (
	"container/list"
	"net/netip"
	"sync"
	"time"
)

// turns limits how many TLS handshakes compute at once. Go has no priorities, so the consensus node
// would otherwise wait behind a whole wave of handshakes at each of its steps.
//
// Source addresses are served round-robin, so a flood from one address delays a client at
// another by one turn. Within an address, handshakes that have begun go first. New ones are
// served newest first: when more arrive than can be served, some then finish at once, where
// in order of arrival all would time out.
//
// Invariant: a turn is free only while no handshake waits.
// Restored: if damage loses every turn, the watchdog's probe hangs and the worker is replaced.
type turns struct {
	mutex sync.Mutex
	free  int
	// ring holds each *source that has waiters, the next to be served in front.
	ring    list.List
	sources map[netip.Prefix]*source
}

// A source is the waiting handshakes of one address.
type source struct {
	address netip.Prefix
	place   *list.Element // in the ring
	// begun and fresh hold a channel for each waiter, which is closed to give it the turn.
	begun, fresh list.List
}

// ownSource stands for the replica's own probe, which is served before all others.
var ownSource = netip.Prefix{}

func newTurns(count int) *turns { return &turns{free: count, sources: map[netip.Prefix]*source{}} }

// acquire waits for a turn. It reports false if closed or expired came first.
func (t *turns) acquire(address netip.Prefix, begun bool, closed <-chan struct{}, expired <-chan time.Time) bool {
	t.mutex.Lock()
	if t.free > 0 {
		t.free--
		t.mutex.Unlock()
		return true
	}
	s := t.sources[address]
	if s == nil {
		s = &source{address: address}
		t.sources[address], s.place = s, t.ring.PushBack(s)
	}
	if address == ownSource {
		t.ring.MoveToFront(s.place)
	}
	granted, queue := make(chan struct{}), &s.fresh
	if begun {
		queue = &s.begun
	}
	waiter := queue.PushBack(granted)
	t.mutex.Unlock()

	select {
	case <-granted:
		return true
	case <-closed:
	case <-expired:
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case <-granted:
		t.passOn()
	default:
		t.remove(s, queue, waiter)
	}
	return false
}

func (t *turns) release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.passOn()
}

// passOn gives a turn to the next waiter, if there is one. It needs the mutex.
func (t *turns) passOn() {
	if t.ring.Len() == 0 {
		t.free++
		return
	}
	s := t.ring.Front().Value.(*source)
	t.ring.MoveToBack(s.place)
	queue, waiter := &s.begun, s.begun.Front()
	if waiter == nil {
		queue, waiter = &s.fresh, s.fresh.Back()
	}
	close(waiter.Value.(chan struct{}))
	t.remove(s, queue, waiter)
}

func (t *turns) remove(s *source, queue *list.List, waiter *list.Element) {
	if queue.Remove(waiter); s.begun.Len()+s.fresh.Len() == 0 {
		t.ring.Remove(s.place)
		delete(t.sources, s.address)
	}
}
