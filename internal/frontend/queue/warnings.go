package queue

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

const maxWarnings = 1 << 14

// Warnings remembers the places that this replica has refused with [ErrContested]. The zero value is ready for use.
// A place that it forgets, or whose client turns to another replica, is only refused once more.
type Warnings struct {
	mutex sync.Mutex
	given map[uint64]bool
}

func (p *Place) identity() uint64 {
	return checksum.OfNumbers(checksum.OfBytes(p.key()), uint64(p.revision))
}

func (w *Warnings) has(p *Place) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.given[p.identity()]
}

func (w *Warnings) add(p *Place) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.given == nil {
		w.given = map[uint64]bool{}
	}
	for other := range w.given {
		if len(w.given) < maxWarnings {
			break
		}
		delete(w.given, other)
	}
	w.given[p.identity()] = true
}
