package port

import (
	"net"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/gate"
)

// What a connection costs while idle, in heap and stacks, as measured.
const connectionBytes, tlsBytes = 20 << 10, 16 << 10

// socket is a connection that has a caller, and tells it when it is closed.
type socket struct {
	net.Conn
	raw     syscall.RawConn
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

// CloseWrite lets HTTP finish an error before the rest of a request resets it.
func (s *socket) CloseWrite() error {
	if conn, ok := s.Conn.(*net.TCPConn); ok {
		return conn.CloseWrite()
	}
	return nil
}
