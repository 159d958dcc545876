package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// maxHandshakes bounds the connections that strangers can make a replica hold.
const maxHandshakes = 256

func (n *Network) accept(ctx context.Context, listener net.Listener) {
	n.running.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	config := n.config.acceptTLS()
	// Each arrival ends the handshake that began maxHandshakes arrivals ago, unless that one
	// has shown a token. A peer's token is in its first packet, so neither idle connections
	// nor a flood of them can keep the peer out, however long its round trip.
	var evictions [maxHandshakes]context.CancelFunc
	for turn := uint(0); ctx.Err() == nil; turn++ {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(shortestBackoff) // out of descriptors, most likely
			continue
		}
		if evict := evictions[turn%maxHandshakes]; evict != nil {
			evict()
		}
		evicted, evict := context.WithCancel(context.Background())
		evictions[turn%maxHandshakes] = evict
		conn := &inbound{Conn: poll.Wrap(raw), protect: context.AfterFunc(evicted, func() { raw.Close() })}
		n.running.Go(func() {
			defer raw.Close()
			defer conn.protect()
			secure := tls.Server(conn, config)
			handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
			err := secure.HandshakeContext(handshake)
			if cancel(); err == nil {
				conn.protect()
				conn.authenticated = true
				n.receive(ctx, conn.Conn, secure)
			} else if failed, ok := errors.AsType[refusal](err); ok {
				n.refuse(raw.RemoteAddr(), failed.shown, failed.error)
			}
		})
	}
}

func (n *Network) refuse(from net.Addr, shown *x509.Certificate, why error) {
	if n.config.Refused != nil {
		n.config.Refused(from, shown, fmt.Errorf("on the peer port: %w", why))
	}
}

func (n *Network) receive(ctx context.Context, socket *poll.Conn, secure *tls.Conn) {
	from, lane, ok := n.config.identify(secure.ConnectionState())
	if !ok || lane != manifests && n.handler == nil {
		return
	}
	if lane == manifests {
		n.exchange(ctx, secure)
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { socket.Close() })
	// This comes first, or a thief could displace the connection of the seat's new replica.
	revoked := n.watchRevocation(ctx, secure, end)
	if revoked() {
		n.refuse(secure.RemoteAddr(), secure.ConnectionState().PeerCertificates[0], fmt.Errorf("%w, or r%d is no member", rights.ErrRevoked, from+1))
		return
	}
	l := n.links[from][lane]
	if lane == Control {
		if _, err := secure.Write([]byte{0}); err == nil {
			_ = n.converse(ctx, l, socket, secure, revoked) // the other lanes report why it ended
		}
		return
	}
	l.replaceInbound(end)
	signal(l.redial)
	signal(n.links[from][Control].redial)
	// The sender learns of any failure from the close, and reports it.
	frames := frameReader{inflow: &l.inflow}
	_ = frames.read(&echoing{Conn: secure}, func(frame []byte) {
		if !revoked() {
			n.handler(from, lane, frame)
		}
	})
}

// echoing tells the sender that its bytes are being read, even in the middle
// of a large frame on a slow link.
type echoing struct {
	net.Conn
	last time.Time
}

func (e *echoing) Read(p []byte) (int, error) {
	if time.Since(e.last).Abs() >= echoInterval {
		e.last = time.Now()
		if _, err := e.Write([]byte{0}); err != nil {
			return 0, err
		}
	}
	return e.Conn.Read(p)
}
