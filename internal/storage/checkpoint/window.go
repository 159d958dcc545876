package checkpoint

import (
	"math/bits"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
)

const (
	maxSeats = 16

	// The window counts the blobs that are being asked for. Fewer than minWindow will do if they come to minWindowBytes.
	minWindow, maxWindow = 256, 16 * maxLength
	minWindowBytes       = 1 << 20
	maxRequests          = 128
	minTimeout           = 8 // ticks before a request is made again, beyond twice the age of recent replies

	silencePenalty = 128
	refusalPenalty = silencePenalty / 4

	// usualAge is the most that the age of a reply counts for. An older one more likely
	// waited for a pause than for the link, unless it has a huge blob.
	usualAge = 50
	// maxAge is how many ticks a reply is welcome for. If every one came later, the
	// link would be full for ever and nothing would be fetched.
	maxAge = 2400
)

// requests is what has been asked of the peers. It decides whom to ask next, and how much.
//
// The window is what arrives in a little more than the quickest round trip. That keeps the slowest link
// or disk busy, and its queue short. It is cut into two requests for each peer, so that none of them falls idle.
type requests struct {
	reachable uint16
	ticked    bool // reachable is known
	nonce     uint64
	reminded  uint8 // ticks since peers were asked to renew their pins
	open      []request

	window   int
	arrived  int // what has been answered in this tick
	blobSize int // of recent chunks
	quickest int // the least age of a reply since nothing was open
	slowest  int // the age of recent replies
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
	r.arrived, r.quickest, r.slowest = r.arrived+r.weight(&a), min(r.quickest, a.age), max(r.slowest-1, a.age)
	for _, blob := range response.blobs {
		if !a.wants[0].isNode() {
			r.blobSize += (len(blob) - r.blobSize) / 32
		}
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
	r.quickest = min(max(r.quickest, 0), usualAge)
	r.window += (r.arrived*(r.quickest+1)*9/8 - r.window) / 4
	r.window, r.arrived = min(max(r.window, r.least()), maxWindow), 0
	r.slowest = min(max(r.slowest, 0), usualAge)
	if r.inFlight() == 0 {
		r.huge, r.quickest, r.blobSize = hugeAge{}, usualAge, 0
	}
	timeout := minTimeout + 2*max(r.slowest, r.huge.read())
	for seat, penalty := range r.penalty {
		r.penalty[seat] = min(max(penalty, 1), silencePenalty) - 1
	}
	for i := range r.open {
		a := &r.open[i]
		a.age = min(max(a.age, 0), maxAge) + 1
		if !a.late && (a.age > timeout || r.reachable&(1<<uint(a.seat)) == 0) {
			a.late, r.penalty[a.seat] = true, silencePenalty
			late = append(late, *a)
		}
	}
	excess := len(r.open) - 4*maxRequests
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
func (r *requests) length() int {
	peers := 2 // while each request may bring a huge blob
	if huge := r.huge.read(); huge > usualAge {
		peers = 1
	} else if huge == 0 && r.blobSize > 0 {
		peers = max(bits.OnesCount16(r.reachable), peers)
	}
	return min(max(r.window-1, 0)/(2*peers)+1, maxLength)
}

// least is the smallest window. It shrinks when replies are slow, or on a thin link all of them would be late.
func (r *requests) least() int {
	count := minWindow / 4 // until a chunk has come
	if r.blobSize > 0 {
		count = min(minWindowBytes/r.blobSize, minWindow)
	}
	return max(count*minTimeout/max(r.slowest, minTimeout), 4)
}

// weight is what a request counts for in the window. A longer one than usual is likely to be refused.
func (r *requests) weight(a *request) int {
	return min(max(len(a.wants), maxWindow/maxRequests), r.length())
}

func (r *requests) inFlight() (n int) {
	for _, a := range r.open {
		if !a.late {
			n += r.weight(&a)
		}
	}
	return n
}

func (r *requests) inflow() blobs.Inflow {
	switch n := r.inFlight(); {
	case n == 0:
		return blobs.Dry
	case n < r.least()/2:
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
