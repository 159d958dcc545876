package lane

import (
	"cmp"
	"time"
)

const (
	// A window begins at what the link was found to carry, and at most at firstWindow, which is half of TCP's.
	leastWindow, firstWindow = Long, 8 * Long
	// A message has an eighth of the window, up to longestSlice. It costs messageBytes more on the link.
	longestSlice, messageBytes = 64 << 10, 128
	// Slices may queue on the link for leastQueue, and an eighth of its round trip.
	leastQueue, longestRoundTrip = 50 * time.Millisecond, 2 * time.Second
	// A window that has grown, and has not been used for so long, begins anew, since the link may have changed.
	forgetAfter = 10 * time.Second
	// Two clocks drift apart by less than one part in so many.
	drift = 5000
)

// A window says how many bytes may be on their way. TCP and HTTP/2 would fill every buffer on the path, which on a thin link
// holds minutes. So it goes by time: it doubles in each round trip until slices begin to queue, and then keeps that queue short.
//
// Invariant: flying is the bytes of the flights, which the other end will acknowledge.
// Restored: each use bounds the size and the round trip, and a flight that is alone replaces the way.
// Flights are forgotten if none is acknowledged for stalledAfter.
type window struct {
	// first is zero, or the size at which it begins.
	size, first int
	// roundTrip and way are what a flight takes with no queue: there and back, and only there. The way includes the difference
	// of the two clocks. It shows this direction's queue alone, so that neither direction starves the other.
	roundTrip, way time.Duration
	origin, timed  time.Time

	flights []flight
	flying  int
	// number is that of the latest flight.
	number uint64
	// used is when a quarter of it was last in use, and landed when a flight last ended or the first began.
	used, landed time.Time
	// queuedAt is when the link was last found full.
	queuedAt time.Time
}

// A flight is the slices of one message.
type flight struct {
	number uint64
	bytes  int
	left   time.Time
	// alone is set if it is short and no other was ahead of it, so that it met no queue of the lane's making.
	// It gauges the link's width if it is only padding.
	alone, gauges bool
}

// free is how many more bytes may leave.
func (w *window) free(now time.Time) int {
	if len(w.flights) == 0 || now.Sub(w.landed).Abs() > stalledAfter {
		w.flights, w.flying, w.landed = nil, 0, now
	}
	if first := cmp.Or(min(w.first, firstWindow), firstWindow); w.size == 0 || w.size > first && now.Sub(w.used).Abs() > forgetAfter {
		w.size = first
	}
	w.size = min(max(w.size, leastWindow), WidestWindow)
	return w.size - w.flying
}

// slice is about how many bytes the next message may have, if some others are about to leave.
func (w *window) slice(others int, now time.Time) int {
	if free := w.free(now); free <= 0 || others > 2*Long && free <= others {
		return 0
	}
	return min(max(w.size/8, Long), longestSlice)
}

// send returns the number of a new flight.
func (w *window) send(bytes int, gauges bool, now time.Time) uint64 {
	w.number++
	w.flights = append(w.flights, flight{w.number, bytes + messageBytes, now, len(w.flights) == 0 && bytes <= 2*Long, gauges})
	if w.flying += bytes + messageBytes; w.flying > w.size/4 {
		w.used = now
	}
	return w.number
}

// full reports whether the link has lately had a queue. To double the window would then overfill it.
func (w *window) full(now time.Time) bool {
	return now.Sub(w.queuedAt).Abs() < 2*(w.roundTrip+leastQueue)
}

// clock counts from its first use.
func (w *window) clock(now time.Time) time.Duration {
	if w.origin.IsZero() {
		w.origin = now
	}
	return now.Sub(w.origin)
}

// acknowledge ends the flights up to one that arrived at some time, by the other end's clock. The two processes may have held it up for late.
// The window grows only if more is waiting, since otherwise nothing has tried it.
func (w *window) acknowledge(number uint64, arrived, late time.Duration, waiting bool, now time.Time) {
	var last flight
	bytes := 0
	for ; len(w.flights) > 0 && w.flights[0].number <= number; w.flights = w.flights[1:] {
		last, bytes = w.flights[0], bytes+w.flights[0].bytes
	}
	if bytes == 0 {
		return
	}
	took, way := max(now.Sub(last.left), time.Microsecond), arrived-w.clock(last.left)
	if last.gauges {
		carried := float64(last.bytes) * float64(w.roundTrip+leastQueue) / float64(max(way-w.way-late, time.Microsecond))
		w.first = int(min(carried, firstWindow))
		w.size = min(w.size, w.first)
	} else if w.first > 0 { // other traffic may have held the padding up
		w.first = max(w.first, w.size/4)
	}
	if w.way, w.timed = min(way, w.way+now.Sub(w.timed).Abs()/drift), now; last.alone {
		w.way = way
	}
	if w.roundTrip <= 0 || took < w.roundTrip {
		w.roundTrip = took
	} else if last.alone {
		w.roundTrip += (took - w.roundTrip) / 4
	}
	w.roundTrip, w.flying, w.landed = min(w.roundTrip, longestRoundTrip), w.flying-bytes, now
	queued, allowed, change := max(way-w.way-late, 0), leastQueue+w.roundTrip/8, bytes
	if queued > allowed || queued > allowed/2 && w.full(now) {
		w.queuedAt = now
	}
	if queued > allowed/2 || w.full(now) {
		change = int(float64(bytes) * min(max(float64(allowed-queued)/float64(took), -1), 1) * 3 / 4) // less than all, or it would swing
	}
	if waiting || change < 0 {
		w.size = max(w.size+change, leastWindow)
	}
}
