package listener

import (
	"net"
	"time"
)

// gRPC for Go, and so etcd's client, sizes its window with a ping after each reply, unless its last
// ping is still unanswered. For a client with one call at a time, that doubles the packets and the
// system calls at both ends, for no benefit. The client waits for the ping's answer indefinitely,
// so the listener withholds the answer until the replies grow large. Keepalive pings have another
// payload, and are not affected.
const (
	windowPingAnswer = "\x00\x00\x08\x06\x01\x00\x00\x00\x00" + "\x02\x04\x10\x10\x09\x0e\x07\x07"
	// The answer goes before a write of this size, or the first after this long.
	largeWrite, longestHold = 4 << 10, time.Second
)

// heldPing is when the answer that is held back was due, or zero.
type heldPing struct{ since time.Time }

// write is for data that begins with a frame.
func (h *heldPing) write(conn net.Conn, data []byte) (int, error) {
	switch holding := !h.since.IsZero(); {
	case !holding && string(data) == windowPingAnswer:
		h.since = time.Now()
		return len(data), nil
	case holding && (len(data) >= largeWrite || time.Since(h.since).Abs() > longestHold):
		h.since = time.Time{}
		if _, err := conn.Write([]byte(windowPingAnswer)); err != nil {
			return 0, err
		}
	}
	return conn.Write(data)
}
