package watch

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// One corrupt revision number here would skip or repeat events, and no majority checks this state.
// So the revisions that outlast a call have checksums, which are verified before they are replaced
// and before anything is delivered. A stream that fails the check is ended, and its client resumes
// from the last event that it received.

// checksumOf is zero for zeros, so that a new broker and a dropped page pass the check.
func checksumOf(a, b int64) uint64 {
	return checksum.OfNumbers(uint64(a), uint64(b)) ^ checksum.OfNumbers(0, 0)
}

// verify reports whether the broker's epoch and index match their checksum. If not, it ends all
// streams and starts over.
func (b *Broker) verify() bool {
	sound := b.checksum == checksumOf(int64(b.epoch), b.index)
	if !sound {
		b.startOver()
	}
	return sound
}

func (b *Broker) startOver() {
	for s := range b.streams {
		s.cancel(ErrDamaged)
	}
	b.moveTo(0, 0)
}

func (b *Broker) moveTo(epoch uint64, index int64) {
	b.epoch, b.index, b.checksum = epoch, index, checksumOf(int64(epoch), index)
	if b.advanced != nil {
		close(b.advanced)
		b.advanced = nil
	}
}

// verify ends the watcher's stream if its revisions, or its first page's, do not match their
// checksum.
func (w *watcher) verify() {
	if w.checksum != checksumOf(w.next, w.live) || len(w.pages) > 0 && w.pages[0].checksum != checksumOf(w.pages[0].first, w.pages[0].next) {
		w.stream.cancel(ErrDamaged)
	}
}

func (w *watcher) owe(next, live int64) {
	w.verify()
	w.next, w.live, w.checksum = next, live, checksumOf(next, live)
}
