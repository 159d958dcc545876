package queue

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

const maxWarnings = 1 << 14

// Warnings remembers the places that this replica has told that they are contested. The zero value is ready for use.
// A place that it forgets, or whose client turns to another replica, is only refused once more.
type Warnings struct {
	mutex sync.Mutex
	given map[uint64]bool
}

func (p *Place) identity(loss int64) uint64 {
	return checksum.OfNumbers(checksum.OfBytes(p.key()), uint64(p.revision), uint64(loss))
}

func (w *Warnings) has(p *Place, loss int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.given[p.identity(loss)]
}

func (w *Warnings) add(p *Place, loss int64) {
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
	w.given[p.identity(loss)] = true
}

func (w *Warnings) drop(p *Place, loss int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.given, p.identity(loss))
}
