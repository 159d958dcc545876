package listener

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/mtls"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// maxHandshakeBytes has room for a certificate with hundreds of prefixes.
const maxHandshakeBytes = 32 << 10

// shakeHands makes the TLS handshake, and gives the socket's caller the rights in its certificate.
func (l *Listener) shakeHands(s *socket) (_ *tls.Conn, isGRPC bool, err error) {
	secure := tls.Server(s, l.tls)
	h := &handshake{listener: l, closed: s.open.Done(), expired: time.After(handshakeTimeout), allowance: maxHandshakeBytes}
	s.handshake = h
	err = secure.Handshake()
	h.yield()
	s.handshake, s.buffered = nil, maxHandshakeBytes-h.allowance
	s.address.Caller.Occupy(tlsBytes + handshakeCopies*s.buffered - handshakeBytes)
	plain, isPlain := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case isPlain && plain.Conn != nil:
		h.refusal = fmt.Errorf("%w: it speaks plain text", rights.ErrMissing)
		_, _ = io.WriteString(s, "HTTP/1.0 400 Bad Request\r\n\r\nkeelhaul: this port needs TLS, and a client's certificate\n") // it is closed either way
	case err == nil && h.credential != nil:
		h.refusal = s.address.Caller.Identify(h.credential)
	case err == nil || h.refusal != nil:
	// Package tls has no types for what it refuses by itself.
	case strings.Contains(err.Error(), "didn't provide a certificate"):
		h.refusal = fmt.Errorf("%w, or has none from a trusted authority", rights.ErrMissing)
	case strings.Contains(err.Error(), "client certificate"):
		h.refusal = err
	}
	if source := access.SourceOf(s.RemoteAddr()); err == nil && h.refusal == nil {
		if l.turns.note(source, proven); h.waited > longWait {
			s.address.Caller.NoteNeglected()
		}
		if s.address.Caller.Operator() {
			l.doorman.noteOperator(source)
		}
	} else if h.steps > 0 && !errors.Is(err, errGivenUp) {
		l.turns.note(source, failed)
	}
	if h.refusal != nil && l.config.Refused != nil {
		l.config.Refused(s.RemoteAddr(), h.shown, h.refusal)
	}
	if err != nil && h.refusal != nil && !isPlain {
		// In TLS 1.3 a client sends its request before it reads the alert, and a closed socket would reset it.
		// The slowest has what is left of the handshake's time.
		s.awaitHangUp()
	}
	return secure, secure.ConnectionState().NegotiatedProtocol == "h2", err
}

// configFor gives a handshake the authorities that are trusted at present. A session that is resumed is verified again.
func (l *Listener) configFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	s, config := hello.Conn.(*socket), l.tls.Clone()
	mtls.RequireAnyCertificate(config)
	config.ClientCAs = l.controller.Revocations().Issuers(l.tls.ClientCAs)
	config.VerifyConnection = func(state tls.ConnectionState) error { return s.handshake.verify(state) }
	keyed := l.tls
	if key, found := lastingTicketKey(config, hello); found {
		keyed = config
		keyed.SetSessionTicketKeys([][32]byte{key})
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return s.handshake.ticket(keyed, state, session)
	}
	return config, nil
}

// ExpectProbe gives a seat and the next turn to the connection from a local address, so that the watchdog
// takes no crowd for a fault. Call it before sending on that connection. Only the last few calls count.
func (l *Listener) ExpectProbe(from net.Addr) {
	if tcp, ok := from.(*net.TCPAddr); ok {
		l.probes[l.probed.Add(1)%uint32(len(l.probes))].Store(tcp)
	}
}

func (l *Listener) sourceOf(from net.Addr) netip.Prefix {
	if tcp, ok := from.(*net.TCPAddr); ok {
		for i := range l.probes {
			if probe := l.probes[i].Load(); probe != nil && tcp.Port == probe.Port && tcp.IP.Equal(probe.IP) {
				return ownSource
			}
		}
	}
	return access.SourceOf(from)
}

// A handshake computes only while it holds one of the listener's turns, and gives the turn
// up whenever it waits for its client.
type handshake struct {
	listener *Listener
	closed   <-chan struct{}
	expired  <-chan time.Time
	inTurn   bool
	// steps counts its turns, and waited is its time in the queue for them.
	steps  int
	waited time.Duration
	// allowance is what may yet be read.
	allowance int
	// shown is the client's certificate, which yields a credential or a refusal. The client
	// has proved that it has the key only once the handshake has succeeded.
	shown      *x509.Certificate
	credential *rights.Credential
	refusal    error
}

// verify does its work once. A session that is resumed needs the verdict for its next ticket, before package tls asks for it.
func (h *handshake) verify(state tls.ConnectionState) error {
	if h.shown == nil {
		if len(state.PeerCertificates) > 0 {
			h.shown = state.PeerCertificates[0]
		}
		h.credential, h.refusal = h.listener.controller.Verify(state.PeerCertificates, h.listener.tls.ClientCAs)
	}
	return h.refusal
}

func (h *handshake) read(s *socket, buffer []byte) (int, error) {
	if h.yield(); h.allowance <= 0 {
		return 0, errors.New("the handshake is too long")
	}
	n, err := s.Conn.Read(buffer)
	if h.allowance -= n; err != nil {
		return n, err
	}
	s.queued.Store(true)
	defer s.queued.Store(false)
	l, queued := h.listener, time.Now()
	if !l.turns.acquire(l.sourceOf(s.RemoteAddr()), 0 < h.steps && h.steps < usualSteps, h.closed, h.expired) {
		return 0, errors.New("the handshake ended while it waited for a turn")
	}
	h.inTurn = true
	h.steps++
	l.idleness.await()
	if h.waited += time.Since(queued); time.Since(queued) > shortWait && s.Presence() == backend.Gone {
		return 0, errGivenUp
	}
	return n, nil
}

const (
	// A handshake that takes more than usualSteps is no longer hurried to its end.
	usualSteps = 8
	// A client that has hung up within shortWait has not tired of waiting, and may have left a refusal to report.
	shortWait = 100 * time.Millisecond
	// One that has waited for longWait shows that others may be waiting for longer than their leases last.
	longWait = time.Second
)

var errGivenUp = errors.New("the client left while its handshake waited for a turn")

func (h *handshake) yield() {
	if h.inTurn {
		h.inTurn = false
		h.listener.turns.release()
	}
}
