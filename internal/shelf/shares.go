package shelf

// shares divides the chunks among the seats. Each fetches its own share first, and
// asks a peer that lacks things too for that peer's. So when many are refilled
// from a few, they soon fetch from each other.
type shares struct {
	// again goes before the rest of its share.
	wants, again [9][]want
	needy        uint16 // the seats that have at some time lacked more than they had given
	given        [maxSeats]int
}

// note counts a reply. A little rot must not make the only source pass for one that
// is being refilled, or all would ask it for the same share, and have nothing for each other.
func (h *shares) note(peer, given, lacked int) {
	if h.given[peer] += given - lacked; h.given[peer] < 0 {
		h.needy |= 1 << peer
	}
}

// shareRun is how many slots in a row go to one share, so that they are read together.
const shareRun = 1 << 10

func (h *shares) index(w want) int { return int(w.number/shareRun) % len(h.wants) }
func (h *shares) add(w want)       { h.wants[h.index(w)] = append(h.wants[h.index(w)], w) }
func (h *shares) putBack(w want)   { h.again[h.index(w)] = append(h.again[h.index(w)], w) }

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

// fetchesOwnShare reports whether this shelf is still at its share, and so are its fellows.
// That needs a source, and ends when nothing has come for a while.
func (s *Shelf) fetchesOwnShare(c *checkpoint) bool {
	return c.shares.left(s.seat) > 0 && s.asks.reachable&^c.shares.needy != 0 && c.changed && c.quiet < sourceTicks
}

// early returns the fellows that have just had nothing to give, and will have soon.
func (s *Shelf) early(c *checkpoint) (seats uint16) {
	if !s.fetchesOwnShare(c) {
		return 0
	}
	for seat, penalty := range s.asks.penalty {
		if penalty > refusalPenalty-retryTicks {
			seats |= 1 << seat
		}
	}
	return seats & c.shares.needy
}
