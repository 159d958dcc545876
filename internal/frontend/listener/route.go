package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// route finds out who a new connection is and what it speaks, and hands it to that server.
func (l *Listener) route(s *socket, toHTTP *handoff) {
	conn, isGRPC, err := l.greet(s)
	if err == nil {
		err = l.seat(s, conn, isGRPC)
	}
	switch {
	case err != nil:
		conn.Close()
	case !isGRPC:
		descriptor := s.descriptor()
		l.json.Store(descriptor, s)
		context.AfterFunc(s.open, func() { l.json.CompareAndDelete(descriptor, s) })
		s.address.Sender, s.address.Age = s, s.age
		toHTTP.give(guard(conn, s))
	default:
		s.polled = true
		s.address.Caller.Occupy(polledBytes - routineBytes)
		if goAway := l.grpc.Adopt(s.Conn, conn, &s.address); s.guest {
			l.host(s, goAway)
		}
	}
}

// mayLieUnread reports whether a socket waits for a turn to shake hands, which has its own time limit, or speaks HTTP/1.1 and is not
// being read. That protocol reads what follows a request only once it has answered, and a watch or a lock may take for ever.
func (l *Listener) mayLieUnread(descriptor int) bool {
	if s, found := l.shaking.Load(descriptor); found && s.(*socket).queued.Load() {
		return true
	}
	s, found := l.json.Load(descriptor)
	return found && !s.(*socket).reading.Load()
}

// greet returns the socket, or TLS on top of it.
func (l *Listener) greet(s *socket) (conn net.Conn, isGRPC bool, err error) {
	bare, ok := s.Conn.Conn.(syscall.Conn)
	if !ok {
		return s, false, errors.New("the client port needs a listener of bare sockets")
	}
	if s.raw, err = bare.SyscallConn(); err != nil {
		return s, false, err
	}
	if l.tls == nil {
		isGRPC, err = startsHTTP2(s.raw)
		return s, isGRPC, err
	}
	descriptor := s.descriptor()
	l.shaking.Store(descriptor, s)
	defer l.shaking.CompareAndDelete(descriptor, s)
	if err := l.refuseEarly(s); err != nil {
		return s, false, err
	}
	if err := s.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return s, false, err
	}
	secure, isGRPC, err := l.shakeHands(s)
	if err = errors.Join(err, s.SetDeadline(time.Time{})); err != nil || isGRPC {
		return secure, isGRPC, err
	}
	// gRPC speaks HTTP/2 even if it has also offered HTTP/1.1, and been given that.
	peeked := &peekedTLS{secure, make([]byte, len(preface))}
	_, err = io.ReadFull(secure, peeked.start)
	return peeked, string(peeked.start) == preface, err
}

// preface is how HTTP/2 begins, and no request of HTTP/1.1.
const preface = "PRI"

// peekedTLS gives back the first bytes, which have been read from it.
type peekedTLS struct {
	*tls.Conn
	start []byte
}

func (p *peekedTLS) Read(buffer []byte) (int, error) {
	if len(p.start) == 0 {
		return p.Conn.Read(buffer)
	}
	n := copy(buffer, p.start)
	p.start = p.start[n:]
	return n, nil
}

// startsHTTP2 peeks, and so leaves the connection as it was.
func startsHTTP2(raw syscall.RawConn) (bool, error) {
	var start [len(preface)]byte
	var size int
	var peekErr error
	err := raw.Read(func(descriptor uintptr) bool {
		size, _, peekErr = syscall.Recvfrom(int(descriptor), start[:], syscall.MSG_PEEK)
		if peekErr != nil {
			return !errors.Is(peekErr, syscall.EAGAIN)
		}
		return size == 0 || size == len(start)
	})
	if err == nil && size <= 0 {
		err = errors.Join(io.EOF, peekErr)
	}
	return string(start[:]) == preface, err
}

// A handoff is a listener of connections that were accepted elsewhere.
type handoff struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func newHandoff(address net.Addr) *handoff {
	return &handoff{address: address, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handoff) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		conn.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handoff) Addr() net.Addr { return h.address }
