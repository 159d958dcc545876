package server

import "time"

// With the least window, nine replicas put 80 ms of writes on a link of 100 Mbit/s.
const leastWindow, mostWindow = 128 << 10, inFlight * batchBytes

// window is how many bytes of writes may be on their way. Each goes to every peer,
// and cannot be called back. More than the links carry in a moment would delay the
// pulses, and arrive after its clients had given up and sent it again.
type window struct{ extra int }

func (w *window) bytes() int { return min(max(leastWindow+w.extra, leastWindow), mostWindow) }

// observe doubles a full window in a round trip while writes are quick. It halves
// one that has a queue behind it, or that is not used and so proves nothing.
func (w *window) observe(size, flying int, wait time.Duration) {
	bytes := w.bytes()
	switch {
	case wait > standing || flying < bytes/4:
		bytes -= size / 2
	case wait < standing/2 && flying > bytes/2:
		bytes += size
	}
	w.extra = bytes - leastWindow
}
