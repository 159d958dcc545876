package peer

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// mostHandshakes bounds what strangers can make a replica hold.
const mostHandshakes = 256

func (n *Network) accept(ctx context.Context, listener net.Listener) {
	n.running.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	config := n.config.acceptTLS()
	// Each arrival ends the handshake that began mostHandshakes arrivals ago, so
	// idle strangers cannot keep a peer out.
	var handshakes [mostHandshakes]context.CancelFunc
	for turn := uint(0); ctx.Err() == nil; turn++ {
		raw, err := listener.Accept()
		if err != nil {
			time.Sleep(shortestBackoff) // out of descriptors, most likely
			continue
		}
		if evict := handshakes[turn%mostHandshakes]; evict != nil {
			evict()
		}
		handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
		handshakes[turn%mostHandshakes] = cancel
		n.running.Go(func() {
			defer raw.Close()
			secure := tls.Server(raw, config)
			err := secure.HandshakeContext(handshake)
			if cancel(); err == nil {
				n.receive(ctx, secure)
			}
		})
	}
}

func (n *Network) receive(ctx context.Context, secure *tls.Conn) {
	from, lane, ok := n.config.identify(secure.ConnectionState())
	if !ok {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { secure.NetConn().Close() })
	l := n.links[from][lane]
	l.replaceInbound(end)
	signal(l.redial)
	// The sender learns of any failure from the close, and reports it.
	_ = readFrames(&echoing{Conn: secure}, &l.inflow, func(frame []byte) { n.handler(from, lane, frame) })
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
