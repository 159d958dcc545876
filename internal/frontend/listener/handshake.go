package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// maxHandshakeBytes has room for a certificate with hundreds of prefixes.
const maxHandshakeBytes = 32 << 10

// shakeHands makes the TLS handshake, and gives the socket's caller the rights in its certificate.
func (l *Listener) shakeHands(s *socket) (_ net.Conn, isGRPC bool, err error) {
	secure := tls.Server(s, l.tls)
	s.handshake = &handshake{listener: l, closed: s.open.Done(), expired: time.After(handshakeTimeout), allowance: maxHandshakeBytes}
	err = secure.Handshake()
	s.handshake.yield()
	s.handshake = nil
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(s, "HTTP/1.0 400 Bad Request\r\n\r\nkeelhaul: this port needs TLS, and a client's certificate\n") // it is closed either way
	}
	state := secure.ConnectionState()
	if err == nil && len(state.PeerCertificates) > 0 {
		s.address.Caller.Identify(state.PeerCertificates[0])
	}
	return secure, state.NegotiatedProtocol == "h2", err
}

// ExpectProbe gives priority to the TLS handshake of the connection from a local address,
// so that a flood of handshakes does not look like a hang to the watchdog. Call it before
// sending on that connection. Each call replaces the last.
func (l *Listener) ExpectProbe(from net.Addr) {
	if tcp, ok := from.(*net.TCPAddr); ok {
		l.probe.Store(tcp)
	}
}

func (l *Listener) sourceOf(from net.Addr) netip.Prefix {
	probe := l.probe.Load()
	if tcp, ok := from.(*net.TCPAddr); ok && probe != nil && tcp.Port == probe.Port && tcp.IP.Equal(probe.IP) {
		return ownSource
	}
	return access.SourceOf(from)
}

// A handshake computes only while it holds one of the listener's turns, and gives the turn
// up whenever it waits for its client.
type handshake struct {
	listener *Listener
	closed   <-chan struct{}
	expired  <-chan time.Time
	// begun is whether it has ever had a turn.
	inTurn, begun bool
	// allowance is what may yet be read.
	allowance int
}

func (h *handshake) read(conn net.Conn, buffer []byte) (int, error) {
	if h.yield(); h.allowance <= 0 {
		return 0, errors.New("the handshake is too long")
	}
	n, err := conn.Read(buffer)
	if h.allowance -= n; err != nil {
		return n, err
	}
	if !h.listener.turns.acquire(h.listener.sourceOf(conn.RemoteAddr()), h.begun, h.closed, h.expired) {
		return 0, errors.New("the handshake ended while it waited for a turn")
	}
	h.inTurn, h.begun = true, true
	return n, nil
}

func (h *handshake) yield() {
	if h.inTurn {
		h.inTurn = false
		h.listener.turns.release()
	}
}

// handshaken tells gRPC of the TLS handshake that the listener has already made, so
// that handlers find the client's certificate where they expect it.
type handshaken struct{}

func (handshaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, credentials.TLSInfo{
		State:          conn.(*meter).Conn.(*tls.Conn).ConnectionState(),
		CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity},
	}, nil
}

func (handshaken) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (handshaken) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (h handshaken) Clone() credentials.TransportCredentials { return h }
func (handshaken) OverrideServerName(string) error           { return nil }
