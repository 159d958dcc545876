package transport

import (
	"slices"
	"time"
)

// Queued is how much longer than their least the round trips on the control lanes take, to the nearer half of the peers.
// That is the wait in the buffers on the way. It is zero where the kernel does not tell.
func (n *Network) Queued() time.Duration {
	waits := n.control.queued()
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return max(waits[(len(waits)-1)/2], 0)
}

func (all *control) queued() (waits []time.Duration) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	for _, c := range all.with {
		if c == nil {
			continue
		}
		_ = c.socket.Control(func(fd uintptr) { // which does nothing once it is closed
			if wait, known := queuedOn(fd); known {
				waits = append(waits, wait)
			}
		})
	}
	return waits
}
