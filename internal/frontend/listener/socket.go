package listener

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// What a connection takes while idle, in heap and stacks. See journal/clients/charge-a-connection-what-it-uses.md.
const (
	// routineBytes is for one that has a goroutine, and polledBytes for one in the loop.
	routineBytes, polledBytes = 20 << 10, 3 << 10
	// After its handshake TLS keeps tlsBytes, and so many copies of what the client sent: in two buffers, and as parsed.
	handshakeBytes, tlsBytes, handshakeCopies = 16 << 10, 5 << 10, 3
)

// socket is a connection that has a caller, and tells it when it is closed.
type socket struct {
	*poll.Conn
	raw     syscall.RawConn
	address access.Address
	// handshake is nil unless one is under way.
	handshake *handshake
	// open ends with the connection, whoever closes that.
	open context.Context
	// polled is set once package rpc has the connection, and does the pacing and counting.
	polled bool
	// guest is set if it has no seat, and stays only for a visit.
	guest bool
	// buffered is as much of TLS's buffer for records as has been charged, or 0 in plain text. That never shrinks.
	buffered int
	// reading is set while Read runs, and queued while a handshake waits for a turn.
	reading, queued atomic.Bool
}

// line is what the access controller has of a connection.
type line struct {
	conn *poll.Conn
	// notify lets a handshake that waits for a turn notice that it has been evicted.
	notify context.CancelFunc
}

func (l *line) Close() error {
	l.notify()
	return l.conn.Close()
}

func (l *Listener) enter(conn net.Conn) *socket {
	cost := routineBytes
	if l.tls != nil {
		cost += handshakeBytes
	}
	polled := poll.Wrap(conn)
	open, notify := context.WithCancel(context.Background())
	caller := l.controller.Arrive(&line{conn: polled, notify: notify}, conn.RemoteAddr(), cost)
	s := &socket{Conn: polled, open: open}
	s.address.Addr, s.address.Caller = conn.LocalAddr(), caller
	return s
}

func (s *socket) LocalAddr() net.Addr { return &s.address }
func (s *socket) Close() error        { return s.address.Caller.Close() }

func (s *socket) descriptor() int { return descriptorOf(s.Conn.Conn) }

// descriptorOf returns 0 for what is closed, or is no socket.
func descriptorOf(conn net.Conn) (descriptor int) {
	if bare, ok := conn.(syscall.Conn); ok {
		if raw, err := bare.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { descriptor = int(fd) })
		}
	}
	return descriptor
}

// Presence implements [backend.Sender] for HTTP/1.1, where a client gives up by closing its connection.
// It asks the kernel, since package http learns of that only when it has read so far.
func (s *socket) Presence() backend.Presence {
	presence := backend.Gone
	_ = s.raw.Control(func(descriptor uintptr) { // it fails only if the socket is closed
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: hangUp}}, 0); err != nil {
			presence = backend.Unheard
		} else if n == 0 {
			presence = backend.Waiting
		}
	})
	return presence
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.read(s, buffer)
	}
	if s.buffered > 0 && len(buffer) > s.buffered {
		s.address.Caller.Occupy(len(buffer) - s.buffered)
		s.buffered = len(buffer)
	}
	if s.polled {
		return s.Conn.Read(buffer)
	}
	s.reading.Store(true)
	defer s.reading.Store(false)
	n, err := s.Conn.Read(buffer)
	sum := checksum.OfBytes(buffer[:n])
	if s.address.Caller.Pace(); checksum.OfBytes(buffer[:n]) != sum {
		s.Close()
		return 0, errCorruptRequest
	}
	return n, err
}

// Write goes a piece at a time, so that a long reply shows its progress.
func (s *socket) Write(data []byte) (written int, err error) {
	switch {
	case s.handshake != nil:
		s.handshake.yield()
	case s.polled:
		return s.Conn.Write(data)
	case len(data) < guardedBytes:
		return s.writeSmall(data)
	}
	for written < len(data) && err == nil {
		var n int
		n, err = s.Conn.Write(data[written:min(len(data), written+1<<20)])
		s.address.Caller.Sent(n)
		written += n
	}
	return written, err
}

// writeSmall checks its bytes again after each wait for room in the socket.
func (s *socket) writeSmall(data []byte) (written int, err error) {
	sum := checksum.OfBytes(data)
	waitErr := s.raw.Write(func(descriptor uintptr) (done bool) {
		for err = nil; written < len(data) && (err == nil || err == unix.EINTR); {
			n := 0
			if err = errCorruptReply; checksum.OfBytes(data) == sum {
				n, err = unix.Write(int(descriptor), data[written:])
			}
			written += max(n, 0)
		}
		return err != unix.EAGAIN
	})
	s.address.Caller.Sent(written)
	return written, cmp.Or(waitErr, err)
}

// CloseWrite lets HTTP finish an error before the rest of a request resets it.
func (s *socket) CloseWrite() error {
	if conn, ok := s.Conn.Conn.(*net.TCPConn); ok {
		return conn.CloseWrite()
	}
	return nil
}
