package etcdapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/keelhaul/keelhaul/internal/gate"
)

// What a connection and a call cost while idle, in heap and stacks, as measured.
const (
	connectionBytes = 20 << 10
	tlsBytes        = 16 << 10
	callBytes       = 20 << 10
	// maxHandshakeBytes has room for a certificate with hundreds of prefixes.
	maxHandshakeBytes = 32 << 10
)

// socket is a connection that has a caller, and tells it when it is closed.
type socket struct {
	net.Conn
	address gate.Address
	// handshake is nil unless one is under way.
	handshake *handshake
}

func (p *Port) enter(conn net.Conn) *socket {
	cost := connectionBytes
	if p.tls != nil {
		cost += tlsBytes
	}
	caller := p.gate.Enter(conn, conn.RemoteAddr(), cost)
	return &socket{Conn: conn, address: gate.Address{Addr: conn.LocalAddr(), Caller: caller}}
}

func (s *socket) LocalAddr() net.Addr { return &s.address }
func (s *socket) Close() error        { return s.address.Caller.Close() }

func (s *socket) Read(buffer []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.read(s.Conn, buffer)
	}
	defer s.address.Caller.Pace()
	return s.Conn.Read(buffer)
}

// Write goes a piece at a time, so that a long reply shows its progress.
func (s *socket) Write(data []byte) (written int, err error) {
	if s.handshake != nil {
		s.handshake.yield()
	}
	for written < len(data) && err == nil {
		var n int
		n, err = s.Conn.Write(data[written:min(len(data), written+1<<20)])
		s.address.Caller.Sent(n)
		written += n
	}
	return written, err
}

// A handshake computes only in its turn. Go has no priorities, so the core would
// otherwise wait behind all of a wave of them, at each step. It never waits for
// its client in its turn.
type handshake struct {
	turns  chan struct{}
	inTurn bool
	// allowance is what may yet be read.
	allowance int
}

func (h *handshake) read(conn net.Conn, buffer []byte) (int, error) {
	if h.yield(); h.allowance <= 0 {
		return 0, errors.New("the handshake is too long")
	}
	n, err := conn.Read(buffer)
	if h.allowance -= n; err == nil {
		h.turns <- struct{}{}
		h.inTurn = true
	}
	return n, err
}

func (h *handshake) yield() {
	if h.inTurn {
		h.inTurn = false
		<-h.turns
	}
}

// CloseWrite lets HTTP finish an error before the rest of a request resets it.
func (s *socket) CloseWrite() error {
	if conn, ok := s.Conn.(*net.TCPConn); ok {
		return conn.CloseWrite()
	}
	return nil
}

func rawConn(conn net.Conn) (syscall.RawConn, error) {
	if conn, ok := conn.(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.New("the client port needs a listener of bare sockets")
}

// route finds out who a new connection is and what it speaks, and hands it to that server.
func (p *Port) route(s *socket, toGRPC, toHTTP *handoff) {
	var conn net.Conn = s
	var isGRPC bool
	raw, err := rawConn(s.Conn)
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	}
	if err == nil && p.tls != nil {
		secure := tls.Server(s, p.tls)
		s.handshake = &handshake{turns: p.turns, allowance: maxHandshakeBytes}
		err = secure.Handshake()
		s.handshake.yield()
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(s, "HTTP/1.0 400 Bad Request\r\n\r\nkeelhaul: this port needs TLS, and a client's certificate\n") // it is closed either way
		}
		state := secure.ConnectionState()
		if conn, isGRPC, s.handshake = secure, state.NegotiatedProtocol == "h2", nil; err == nil && len(state.VerifiedChains) > 0 {
			s.address.Caller.Identify(state.VerifiedChains[0][0])
		}
	} else if err == nil {
		isGRPC, err = startsHTTP2(raw)
	}
	switch {
	case err != nil || conn.SetDeadline(time.Time{}) != nil:
		conn.Close()
	case isGRPC && p.tls != nil:
		toGRPC.give(p.newMeter(conn, s, raw))
	case isGRPC:
		toGRPC.give(newBareMeter(p.newMeter(conn, s, raw)))
	default:
		toHTTP.give(conn)
	}
}

// startsHTTP2 peeks, and so leaves the connection as it was.
func startsHTTP2(raw syscall.RawConn) (bool, error) {
	const preface = "PRI"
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

// handshaken tells gRPC of the TLS handshake that route has already made, so
// that handlers find the client's certificate where they expect it.
type handshaken struct{}

func (handshaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, tlsInfo(conn.(*meter).Conn.(*tls.Conn).ConnectionState()), nil
}

func tlsInfo(state tls.ConnectionState) credentials.TLSInfo {
	return credentials.TLSInfo{State: state, CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}}
}

func (handshaken) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (handshaken) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (h handshaken) Clone() credentials.TransportCredentials { return h }
func (handshaken) OverrideServerName(string) error           { return nil }
