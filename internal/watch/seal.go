package watch

import "github.com/keelhaul/keelhaul/internal/sum"

// One wrong number here would skip or repeat events, with no majority to notice. So
// the revisions that outlast a call are sealed, and checked before they are replaced
// and before anything is delivered. A stream that fails is ended, and its client
// goes on from where it has really got to.

// sealOf is zero for zeros, so that a new hub and a dropped page are in order.
func sealOf(a, b int64) uint64 {
	return sum.OfNumbers(uint64(a), uint64(b)) ^ sum.OfNumbers(0, 0)
}

// verify reports whether the hub knows where it is, and if not starts it over.
func (h *Hub) verify() bool {
	sound := h.seal == sealOf(int64(h.epoch), h.index)
	if !sound {
		h.startOver()
	}
	return sound
}

func (h *Hub) startOver() {
	for s := range h.streams {
		s.cancel(ErrDamaged)
	}
	h.moveTo(0, 0)
}

func (h *Hub) moveTo(epoch uint64, index int64) {
	h.epoch, h.index, h.seal = epoch, index, sealOf(int64(epoch), index)
	if h.advanced != nil {
		close(h.advanced)
		h.advanced = nil
	}
}

// verify ends a watcher's stream unless it knows what it is owed.
func (w *watcher) verify() {
	if w.seal != sealOf(w.next, w.live) || len(w.pages) > 0 && w.pages[0].seal != sealOf(w.pages[0].first, w.pages[0].next) {
		w.stream.cancel(ErrDamaged)
	}
}

func (w *watcher) owe(next, live int64) {
	w.verify()
	w.next, w.live, w.seal = next, live, sealOf(next, live)
}
