package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
)

const (
	maxSeats = 16

	minWindow  = 4 // requests in flight, each of which counts once for every requestHashes
	maxWindow  = 128
	minTimeout = 8 // ticks before a request is made again, beyond twice the age of recent replies

	refusalPenalty = maxWindow / 4

	// usualAge is the most that the age of a reply counts for. An older one more likely
	// waited for a pause than for the link, unless it has a huge blob.
	usualAge = 50
	// maxAge is how many ticks a reply is welcome for. If every one came later, the
	// link would be full for ever and nothing would be fetched.
	maxAge = 2400
)

// requests is what has been asked of the peers. It decides whom to ask next, and how much.
//
// The window follows delay. A queue on a slow link delays every reply, and the
// clients' traffic with them, while a busy peer delays only its own; so the
// window shrinks in a tick when even the quickest reply was slow.
type requests struct {
	reachable uint16
	ticked    bool // reachable is known
	nonce     uint64
	reminded  uint8 // ticks since peers were asked to renew their pins
	open      []request

	window   int
	quick    bool // some reply in this tick came at once
	slowest  int  // the age of recent replies
	huge     hugeAge
	refusing uint16        // the seats whose last reply gave nothing
	penalty  [maxSeats]int // for silence or refusal; counts like requests in flight
}

// hugeAge is the age of recent replies with a blob of over a quarter slice, which
// cannot be split to suit a slow link. It has a checksum because it can make a
// replica wait half a minute for a request that was lost. It lasts while any is in flight.
type hugeAge struct {
	ticks    int
	checksum uint64
}

func (h hugeAge) read() int {
	if h.checksum != checksum.OfNumbers(uint64(h.ticks)) {
		return 0
	}
	return h.ticks
}

// record counts an age for up to usualAge more for each quarter slice.
func (h *hugeAge) record(age, quarters int) {
	ticks := max(h.read()-1, min(age, usualAge*(1+quarters), maxAge/4))
	*h = hugeAge{ticks, checksum.OfNumbers(uint64(ticks))}
}

type request struct {
	nonce    uint64
	seat     int
	root     checksum.Hash
	wants    []want
	checksum checksum.Hash
	age      int
	late     bool // its wants have been taken back, but its blobs are still welcome
}

// send opens a request, and returns its message.
func (r *requests) send(a request) Message {
	r.nonce++
	data := encodeRequest(r.nonce, a.root, a.wants)
	a.nonce, a.checksum = r.nonce, checksum.Of(data)
	if len(a.wants) > 0 { // else no reply is waited for
		r.open = append(r.open, a)
	}
	return Message{a.seat, data}
}

// answered closes the request that a response is for, if it is open.
func (r *requests) answered(from int, response message, slice int) (a request, ok bool) {
	i := slices.IndexFunc(r.open, func(a request) bool { return a.nonce == response.nonce && a.seat == from })
	if i < 0 {
		return request{}, false
	}
	a = r.open[i]
	r.open = slices.Delete(r.open, i, i+1)
	r.quick, r.slowest = r.quick || a.age <= 1, max(r.slowest-1, a.age)
	for _, blob := range response.blobs {
		if quarters := 4 * len(blob) / slice; quarters > 0 {
			r.huge.record(a.age, quarters)
		}
	}
	if len(response.blobs) == 0 {
		r.penalty[from], r.refusing = refusalPenalty, r.refusing|1<<from
	} else {
		// A peer that was taken for silent has only been slow, and may be the only source.
		r.penalty[from], r.refusing = min(r.penalty[from], a.age), r.refusing&^(1<<from)
	}
	return a, true
}

// tick moves the window, and returns the requests that have just become late.
func (r *requests) tick() (late []request) {
	if r.quick {
		r.window += r.window / 2
	} else {
		r.window -= r.window / 4
	}
	r.window, r.quick = min(max(r.window, minWindow), maxWindow), false
	r.slowest = min(max(r.slowest, 0), usualAge)
	if r.inFlight() == 0 {
		r.huge = hugeAge{}
	}
	timeout := minTimeout + 2*max(r.slowest, r.huge.read())
	for seat, penalty := range r.penalty {
		r.penalty[seat] = min(max(penalty, 1), maxWindow) - 1
	}
	for i := range r.open {
		a := &r.open[i]
		a.age = min(max(a.age, 0), maxAge) + 1
		if !a.late && (a.age > timeout || r.reachable&(1<<uint(a.seat)) == 0) {
			a.late, r.penalty[a.seat] = true, maxWindow
			late = append(late, *a)
		}
	}
	excess := len(r.open) - 4*maxWindow
	r.open = slices.DeleteFunc(r.open, func(a request) bool {
		excess--
		return a.late && (a.age > maxAge || excess >= 0)
	})
	return late
}

// disown makes the requests of a round that is over late, without taking their wants back.
func (r *requests) disown(root checksum.Hash) {
	for i := range r.open {
		r.open[i].late = r.open[i].late || r.open[i].root == root
	}
}

// choose returns the least busy of these seats, and takes equals in turn. It is -1 if there is none.
func (r *requests) choose(seats uint16) int {
	load, best := r.penalty, -1
	for _, a := range r.open {
		if !a.late {
			load[a.seat]++
		}
	}
	for i := range uint64(maxSeats) {
		if seat := int((r.nonce + i) % maxSeats); seats&(1<<seat) != 0 && (best < 0 || load[seat] < load[best]) {
			best = seat
		}
	}
	return best
}

// swamped reports whether a peer is slow to answer what it has been asked already.
// The window does not show it while others answer quickly.
func (r *requests) swamped(seat int) bool {
	count, oldest := 0, 0
	for _, a := range r.open {
		if a.seat == seat && !a.late {
			count, oldest = count+1, max(oldest, a.age)
		}
	}
	return count >= 2 && oldest > 0 || count >= 4
}

// length is how many hashes to put in a request. A peer reads neighbors together, so
// on a fast link requests are long rather than many.
func (r *requests) length() int { return requestHashes * min(max(r.window/8, 1), 8) }

func (r *requests) inFlight() (n int) {
	for _, a := range r.open {
		if !a.late {
			n += min((len(a.wants)+requestHashes-1)/requestHashes, max(r.window/8, 1))
		}
	}
	return n
}

func (r *requests) inflow() blobs.Inflow {
	switch n := r.inFlight(); {
	case n == 0:
		return blobs.Dry
	case n < minWindow:
		return blobs.Trickle
	}
	return blobs.Flood
}

// waiting reports whether a root's round waits for a reply.
func (r *requests) waiting(root checksum.Hash) bool {
	return slices.ContainsFunc(r.open, func(a request) bool { return !a.late && a.root == root })
}

func (r *requests) waitingForNodes(root checksum.Hash) bool {
	return slices.ContainsFunc(r.open, func(a request) bool { return !a.late && a.root == root && a.wants[0].isNode() })
}
