package etcdapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/credentials"
)

const (
	maxConnections = 1 << 16
	// spareDescriptors are kept from clients, for the log and for peers.
	spareDescriptors = 512
)

// connections limits how many are open. gRPC shares read buffers only among bare
// TCP connections, so we cannot wrap one to hear it close, and look instead.
type connections struct {
	list    []net.Conn
	limit   int
	sweptAt time.Time
}

func newConnections() *connections {
	c := &connections{limit: maxConnections}
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		allowed := int(min(descriptors.Cur, maxConnections+spareDescriptors))
		c.limit = max(allowed-spareDescriptors, allowed/2)
	}
	return c
}

func (c *connections) admit(conn net.Conn) bool {
	if since := time.Since(c.sweptAt); since > time.Second || len(c.list) >= c.limit && since > 50*time.Millisecond {
		c.list, c.sweptAt = slices.DeleteFunc(c.list, closed), time.Now()
	}
	if len(c.list) >= c.limit {
		return false
	}
	c.list = append(c.list, conn)
	return true
}

func (c *connections) closeAll() {
	for _, conn := range c.list {
		conn.Close()
	}
}

func socket(conn net.Conn) (syscall.RawConn, error) {
	if conn, ok := conn.(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.New("the client port needs a listener of bare sockets")
}

func closed(conn net.Conn) bool {
	raw, err := socket(conn)
	return err != nil || raw.Control(func(uintptr) {}) != nil
}

// route finds out what a new connection speaks, and hands it to that server.
func (p *Port) route(conn net.Conn, toGRPC, toHTTP *handoff) {
	var isGRPC bool
	err := conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if err == nil && p.tls != nil {
		secure := tls.Server(conn, p.tls)
		err = secure.Handshake()
		conn, isGRPC = secure, secure.ConnectionState().NegotiatedProtocol == "h2"
	} else if err == nil {
		isGRPC, err = startsHTTP2(conn)
	}
	switch {
	case err != nil || conn.SetDeadline(time.Time{}) != nil:
		conn.Close()
	case isGRPC:
		toGRPC.give(conn)
	default:
		toHTTP.give(conn)
	}
}

// startsHTTP2 peeks, and so leaves the connection as it was.
func startsHTTP2(conn net.Conn) (bool, error) {
	const preface = "PRI"
	raw, err := socket(conn)
	if err != nil {
		return false, err
	}
	var start [len(preface)]byte
	var size int
	var peekErr error
	err = raw.Read(func(descriptor uintptr) bool {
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
	return conn, tlsInfo(conn.(*tls.Conn).ConnectionState()), nil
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
