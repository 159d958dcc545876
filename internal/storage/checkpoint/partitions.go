package checkpoint

import (
	"cmp"
	"math/bits"
	"slices"
)

// partitions divides the missing chunks among the replicas that are fetching them. Each replica
// fetches its own partition first, and asks a peer that is also fetching for that peer's partition.
// So when many replicas are refilled from a few, they soon fetch from each other.
type partitions struct {
	// again goes before the rest of its partition.
	wants, again [maxSeats][]want
	fetchers     uint16 // the seats that have at some time lacked more than they had given
	supplied     [maxSeats]int
	divided      bool
}

// record counts a reply. A peer counts as also fetching only once it has lacked more chunks than it
// has sent. If one missing chunk were enough, a source with slight damage would be taken for a
// fetcher. Every replica would ask it for the same partition, and have nothing to exchange.
func (h *partitions) record(peer, supplied, lacked int) {
	if h.supplied[peer] += supplied - lacked; h.supplied[peer] < 0 && h.fetchers>>peer&1 == 0 {
		h.fetchers, h.divided = h.fetchers|1<<peer, false
	}
}

// partitionRun is how many slots in a row go to one partition, so that they are read together.
const partitionRun = 1 << 10

// owner returns the seat whose partition a chunk is. Sources have none, or all would ask them for it.
// Fetchers that disagree on who is fetching only fetch less from each other.
func (h *partitions) owner(w want, self int) int {
	seats := h.fetchers | 1<<self
	for range int(w.number/partitionRun) % bits.OnesCount16(seats) {
		seats &= seats - 1
	}
	return bits.TrailingZeros16(seats) % len(h.wants)
}

func (h *partitions) add(w want, self int) {
	i := h.owner(w, self)
	h.wants[i], h.divided = append(h.wants[i], w), false
}

func (h *partitions) putBack(w want, self int) {
	i := h.owner(w, self)
	h.again[i] = append(h.again[i], w)
}

// divide makes the partitions afresh, as every fetcher does: among all who are now known to be
// fetching, and in order. Nodes reach each seat in another order, and to wait for a fetcher's
// last chunks first is to get none.
func (h *partitions) divide(self int) {
	all := slices.Concat(append(h.wants[:], h.again[:]...)...)
	slices.SortFunc(all, func(a, b want) int { return cmp.Compare(a.number, b.number) })
	clear(h.wants[:])
	clear(h.again[:])
	for _, w := range all {
		h.add(w, self)
	}
	h.divided = true
}

// left counts what is left of a seat's partition.
func (h *partitions) left(seat int) int {
	return len(h.wants[seat%len(h.wants)]) + len(h.again[seat%len(h.wants)])
}

func (h *partitions) count() (n int) {
	for seat := range h.wants {
		n += h.left(seat)
	}
	return n
}

// of returns the partition to ask of a peer, or else the longest.
func (h *partitions) of(peer, self int) *[]want {
	if peer < 0 || h.fetchers>>peer&1 == 0 {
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

// sharing reports whether fetchers are still fetching their partitions. That needs a source,
// and ends when nothing has come for a while.
func (s *Store) sharing(c *checkpoint) bool {
	return s.requests.reachable&^c.partitions.fetchers != 0 && c.changed && c.quiet < sourceTicks
}

// early returns the fetchers that have just had nothing to give, and will have soon.
func (s *Store) early(c *checkpoint) (seats uint16) {
	if !s.sharing(c) {
		return 0
	}
	for seat, penalty := range s.requests.penalty {
		if penalty > refusalPenalty-retryTicks {
			seats |= 1 << seat
		}
	}
	return seats & c.partitions.fetchers
}
