package worker

import "sync/atomic"

const (
	// Spare is the promised 512 MiB, less what may leak before the supervisor acts.
	Spare = 384 << 20
	// Figures beyond MaxState and MaxHeap can only come from corruption.
	MaxState, MaxHeap = 1 << 40, 8 << 30
)

// Peak is the highest plausible value so far.
type Peak struct{ atomic.Uint64 }

// Raise returns the peak, which it forgets if that is not sane.
func (p *Peak) Raise(to, sane uint64) uint64 {
	was := p.Load()
	if to > sane {
		to = 0
	}
	if to <= was && was <= sane {
		return was
	}
	p.CompareAndSwap(was, to)
	return to
}
