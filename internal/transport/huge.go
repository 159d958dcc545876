package transport

import (
	"sync/atomic"
	"time"
)

// A huge frame takes so long on a slow link that both ends treat it specially. The sender paces the
// frame so that it does not delay the control lane, and the receiver tracks its progress so that it
// is not presumed lost.

const (
	// hugeFrame is more than any batch of small requests.
	hugeFrame = 288 << 10
	// pieceBytes is how much of a huge frame is sent or received at a time.
	pieceBytes = 16 << 10
	// longestGap is how long one piece may take before its frame counts as stalled.
	longestGap = 250 * time.Millisecond
)

func (s summed) huge() bool { return len(s.frame) > hugeFrame }

// inflow is when a piece of a huge frame last came, or nil between such frames.
type inflow struct{ last atomic.Pointer[time.Time] }

// Arriving reports whether a huge frame from a seat has begun, and has not stalled.
func (n *Network) Arriving(from int, lane Lane) bool {
	l := n.link(from, lane)
	if l == nil {
		return false
	}
	last := l.inflow.last.Load()
	return last != nil && time.Since(*last).Abs() < longestGap
}

// Backlogged reports whether more than hugeFrame bytes are waiting to be sent to a seat, or on the control lane more than unsentBytes.
func (n *Network) Backlogged(to int, lane Lane) bool {
	l := n.link(to, lane)
	if l == nil {
		return false
	}
	if lane == Control {
		return n.control.backlogged(to)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytes+l.writing > hugeFrame
}
