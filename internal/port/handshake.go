package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"

	"google.golang.org/grpc/credentials"
)

// maxHandshakeBytes has room for a certificate with hundreds of prefixes.
const maxHandshakeBytes = 32 << 10

// shakeHands also gives the socket's caller the rights in its certificate.
func (p *Port) shakeHands(s *socket) (_ net.Conn, isGRPC bool, err error) {
	secure := tls.Server(s, p.tls)
	s.handshake = &handshake{turns: p.turns, allowance: maxHandshakeBytes}
	err = secure.Handshake()
	s.handshake.yield()
	s.handshake = nil
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(s, "HTTP/1.0 400 Bad Request\r\n\r\nkeelhaul: this port needs TLS, and a client's certificate\n") // it is closed either way
	}
	state := secure.ConnectionState()
	if err == nil && len(state.VerifiedChains) > 0 {
		s.address.Caller.Identify(state.VerifiedChains[0][0])
	}
	return secure, state.NegotiatedProtocol == "h2", err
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

// handshaken tells gRPC of the TLS handshake that the port has already made, so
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
