package shelf

import (
	"cmp"
	"math/bits"
	"slices"
)

// shares divides the chunks among those who lack them. Each fetches its own share first, and
// asks a peer that lacks things too for that peer's. So when many are refilled
// from a few, they soon fetch from each other.
type shares struct {
	// again goes before the rest of its share.
	wants, again [9][]want
	needy        uint16 // the seats that have at some time lacked more than they had given
	given        [maxSeats]int
	divided      bool
}

// note counts a reply. A little rot must not make the only source pass for one that
// is being refilled, or all would ask it for the same share, and have nothing for each other.
func (h *shares) note(peer, given, lacked int) {
	if h.given[peer] += given - lacked; h.given[peer] < 0 && h.needy>>peer&1 == 0 {
		h.needy, h.divided = h.needy|1<<peer, false
	}
}

// shareRun is how many slots in a row go to one share, so that they are read together.
const shareRun = 1 << 10

// owner returns the seat whose share a chunk is. Sources have none, or all would ask them for it.
// Fellows that disagree on who is needy only fetch less from each other.
func (h *shares) owner(w want, self int) int {
	seats := h.needy | 1<<self
	for range int(w.number/shareRun) % bits.OnesCount16(seats) {
		seats &= seats - 1
	}
	return bits.TrailingZeros16(seats) % len(h.wants)
}

func (h *shares) add(w want, self int) {
	i := h.owner(w, self)
	h.wants[i], h.divided = append(h.wants[i], w), false
}

func (h *shares) putBack(w want, self int) {
	i := h.owner(w, self)
	h.again[i] = append(h.again[i], w)
}

// divide makes the shares afresh, as every fellow does: among all who are now known to be
// needy, and in order. Nodes reach each seat in another order, and to wait for a fellow's
// last chunks first is to get none.
func (h *shares) divide(self int) {
	all := slices.Concat(append(h.wants[:], h.again[:]...)...)
	slices.SortFunc(all, func(a, b want) int { return cmp.Compare(a.number, b.number) })
	clear(h.wants[:])
	clear(h.again[:])
	for _, w := range all {
		h.add(w, self)
	}
	h.divided = true
}

// left counts what is left of a seat's share.
func (h *shares) left(seat int) int {
	return len(h.wants[seat%len(h.wants)]) + len(h.again[seat%len(h.wants)])
}

func (h *shares) count() (n int) {
	for seat := range h.wants {
		n += h.left(seat)
	}
	return n
}

// of returns the share to ask of a peer, or else the longest.
func (h *shares) of(peer, self int) *[]want {
	if peer < 0 || h.needy>>peer&1 == 0 {
		peer = self
	}
	best := peer % len(h.wants)
	if h.left(best) == 0 {
		for i := range h.wants {
			if h.left(i) > h.left(best) {
				best = i
			}
		}
	}
	if len(h.again[best]) > 0 {
		return &h.again[best]
	}
	return &h.wants[best]
}

// sourceTicks is how long the only source may stall before its silence is believed.
const sourceTicks = 120

// sharing reports whether fellows are still fetching their shares. That needs a source,
// and ends when nothing has come for a while.
func (s *Shelf) sharing(c *checkpoint) bool {
	return s.asks.reachable&^c.shares.needy != 0 && c.changed && c.quiet < sourceTicks
}

// early returns the fellows that have just had nothing to give, and will have soon.
func (s *Shelf) early(c *checkpoint) (seats uint16) {
	if !s.sharing(c) {
		return 0
	}
	for seat, penalty := range s.asks.penalty {
		if penalty > refusalPenalty-retryTicks {
			seats |= 1 << seat
		}
	}
	return seats & c.shares.needy
}
