package listener

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// HTTP/1.1 has no ping, and TCP's probes show nothing, since a socket that its program has closed still answers them. But it
// answers data with a reset. Every response begins with the same bytes, so those can be sent early, one for each echo.

const responseStart, interimStart = "HTTP/1.", "HTTP/1.1 100 "

// A headStart is what a connection has sent of its next response.
type headStart struct {
	mutex sync.Mutex
	// expected is set while the next write will begin a response, of which early bytes have been sent.
	expected bool
	early    uint8
}

func (h *headStart) expect() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.expected = true
}

// give sends one more byte, unless there is none.
func (h *headStart) give(conn net.Conn) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.expected || int(h.early) >= len(responseStart) {
		return errors.ErrUnsupported
	}
	h.early++
	_, err := conn.Write([]byte{responseStart[h.early-1]})
	return err
}

// write leaves out what has been sent.
func (h *headStart) write(conn net.Conn, data []byte) (int, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	early := int(h.early)
	if early > len(responseStart) || !bytes.HasPrefix(data, []byte(responseStart[:early])) {
		conn.Close()
		return 0, errCorruptReply
	}
	h.expected, h.early = h.expected && bytes.HasPrefix(data, []byte(interimStart)), 0
	n, err := conn.Write(data[early:])
	return early + n, err
}

// echo is [backend.Line.Echo] for HTTP/1.1.
func (s *socket) echo(ctx context.Context, conn *guardedConn) error {
	if _, err := s.unacknowledged(); err != nil {
		return err
	} else if err := conn.start.give(conn.Conn); err != nil {
		return err
	}
	for pause := time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 16*time.Millisecond) {
		time.Sleep(pause)
		if bytes, err := s.unacknowledged(); err != nil || bytes == 0 {
			return err
		} else if s.Presence() == backend.Gone {
			return net.ErrClosed
		}
	}
	return ctx.Err()
}
