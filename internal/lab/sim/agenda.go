package sim

import (
	"math/bits"
	"time"
)

// action is something that will happen: a call, or the arrival of an envelope.
type action interface{ happen(*Group) }

type call func()

func (c call) happen(*Group) { c() }

// appointment is when an action is due. The serial number breaks ties.
type appointment struct {
	at     time.Duration
	serial uint64
	action
}

// before returns 1 if a is due before b, and 0 otherwise. It avoids branches, which the processor
// could not predict.
func (a *appointment) before(b *appointment) int {
	_, borrow := bits.Sub64(a.serial, b.serial, 0)
	_, borrow = bits.Sub64(uint64(a.at), uint64(b.at), borrow)
	return int(borrow)
}

// agenda is the queue of future events, as a binary heap. With container/heap it took a tenth of a
// run's time.
type agenda []appointment

func (a *agenda) push(next appointment) {
	*a = append(*a, next)
	heap, i := *a, len(*a)-1
	for ; i > 0 && next.before(&heap[(i-1)/2]) == 1; i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = next
}

func (a *agenda) pop() appointment {
	heap, size := *a, len(*a)-1
	first, last, i := heap[0], heap[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size {
			child += heap[child+1].before(&heap[child])
		}
		if heap[child].before(&last) == 0 {
			break
		}
		heap[i] = heap[child]
	}
	heap[i], *a = last, heap[:size]
	return first
}

func (g *Group) schedule(delay time.Duration, a action) {
	g.serial++
	g.agenda.push(appointment{g.now + delay, g.serial, a})
}

func (g *Group) after(delay time.Duration, do func()) { g.schedule(delay, call(do)) }
