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
// another by one turn. A handshake that has begun goes before the others of its address and, if there are
// none, before other addresses: a wave must not take all its first steps before any last one. New ones of an address are
// served newest first: when more arrive than can be served, some then finish at once, where
// in order of arrival all would time out.
//
// The three reputes take turns likewise, so a flood from many addresses delays only others of their repute.
//
// Invariant: a turn is free only while no handshake waits.
// Restored: if damage loses every turn, the watchdog's probe hangs and the worker is replaced.
type turns struct {
	mutex sync.Mutex
	free  int
	// rings hold each *source that has waiters, the next to be served in front. served counts their turns.
	rings   [reputes]list.List
	served  uint
	record  record
	sources map[netip.Prefix]*source
}

// A source is the waiting handshakes of one address.
type source struct {
	address netip.Prefix
	ring    *list.List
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
		t.sources[address] = s
		if t.enlist(s); begun {
			s.ring.MoveToFront(s.place)
		}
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

// enlist puts a source at the back of the ring for its present repute.
func (t *turns) enlist(s *source) {
	s.ring = &t.rings[t.record.of(s.address)]
	s.place = s.ring.PushBack(s)
}

// note is told what a handshake that had a turn has shown.
func (t *turns) note(address netip.Prefix, shown repute) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.record.note(address, shown)
}

func (t *turns) reputeOf(address netip.Prefix) repute {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.record.of(address)
}

// next returns the source whose turn it is, or nil if none waits.
func (t *turns) next() *source {
	if own := t.sources[ownSource]; own != nil {
		return own
	}
	// One stranger that keeps failing must not take half of the turns from a fleet that connects at once.
	rota := [...]repute{proven, untried, proven, untried, proven, untried, proven, untried, failed}
	for range rota {
		t.served++
		if first := t.rings[rota[t.served%uint(len(rota))]].Front(); first != nil {
			return first.Value.(*source)
		}
	}
	return nil
}

func (t *turns) release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.passOn()
}

// passOn gives a turn to the next waiter, if there is one. It needs the mutex.
func (t *turns) passOn() {
	s := t.next()
	if s == nil {
		t.free++
		return
	}
	s.ring.Remove(s.place)
	t.enlist(s)
	queue, waiter := &s.begun, s.begun.Front()
	if waiter == nil {
		queue, waiter = &s.fresh, s.fresh.Back()
	}
	close(waiter.Value.(chan struct{}))
	t.remove(s, queue, waiter)
}

func (t *turns) remove(s *source, queue *list.List, waiter *list.Element) {
	if queue.Remove(waiter); s.begun.Len()+s.fresh.Len() == 0 {
		s.ring.Remove(s.place)
		delete(t.sources, s.address)
	}
}
