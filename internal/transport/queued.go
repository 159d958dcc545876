package transport

import (
	"slices"
	"time"
)

// Queued is how much longer than their least the round trips on the control lanes take, to the nearer half of the peers.
// That is the wait in the buffers on the way. It is zero where the kernel does not tell.
func (n *Network) Queued() time.Duration {
	var sockets []*conversation
	n.control.mutex.Lock()
	sockets = append(sockets, n.control.with...)
	n.control.mutex.Unlock()
	var waits []time.Duration
	for _, c := range sockets {
		if c == nil {
			continue
		}
		if p, known := measurePath(c.socket.Conn); known {
			waits = append(waits, p.queue)
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return max(waits[(len(waits)-1)/2], 0)
}
