package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/lookup"
)

const (
	shortestBackoff  = 10 * time.Millisecond
	longestBackoff   = 250 * time.Millisecond
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second

	// A broken network path is detected when the peer's kernel does not acknowledge bytes on the
	// control lane. A paused peer's kernel still acknowledges them.
	unacknowledgedTimeout = 2 * time.Second
	// Failures that TCP cannot see (a stuck reader, a proxy that discards bytes) are detected by a
	// lack of echoes: while the receiver reads, it sends one byte back every echoInterval.
	pingInterval = time.Second
	echoInterval = pingInterval / 2
	echoTimeout  = 6 * time.Second
)

// keepUp keeps a link connected until ctx ends.
func (n *Network) keepUp(ctx context.Context, l *link) {
	logger := n.config.Logger.With("peer", fmt.Sprintf("r%d", l.to+1))
	var complained time.Time
	for backoff := shortestBackoff; ; backoff = min(2*max(backoff, shortestBackoff), longestBackoff) {
		began := time.Now()
		l.idle.Store(0)
		err := n.connect(ctx, l)
		if ctx.Err() != nil {
			return
		}
		if time.Since(began) > handshakeTimeout {
			backoff = shortestBackoff
		}
		// A peer that is not running is not logged here: the failure detector reports that.
		if l.lane == Control && !errors.Is(err, syscall.ECONNREFUSED) && time.Since(complained) > time.Minute {
			complained = time.Now()
			switch {
			case errors.As(err, new(x509.UnknownAuthorityError)):
				logger.Warn("the replica at this peer's address has another group's keys", "reason", err)
			case strings.Contains(err.Error(), "no application protocol"): // crypto/tls has no type for it
				logger.Warn("this peer runs a keelhaul that does not speak this one's wire format; upgrade the older", "format", format.Wire)
			default:
				logger.Info("link is down", "reason", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-l.redial:
		case <-time.After(backoff):
		}
	}
}

// connect dials, and writes the link's frames until the connection fails.
func (n *Network) connect(ctx context.Context, l *link) error {
	var dialer net.Dialer
	if l.lane == Control {
		dialer.Control = limitUnacknowledged
	}
	address := n.config.Addresses[l.to]
	if n.config.Moved != nil {
		if now, moved := n.config.Moved(l.to); moved {
			address = now
		}
	}
	dialling, cancel := lookup.ThenTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := dialer.DialContext(dialling, "tcp", address)
	if err != nil {
		return cmp.Or(context.Cause(dialling), err)
	}
	l.idle.Store(0)
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	context.AfterFunc(ctx, func() { abort(raw) })

	socket := &corkable{paced: paced{Conn: raw, measure: measurePath}}
	secure := tls.Client(socket, n.config.dialTLS(l.to, l.lane))
	// The first echo says that the peer has accepted our certificate too.
	if err := awaitEcho(secure, handshakeTimeout); err != nil {
		return err
	}
	revoked := n.watchRevocation(ctx, secure, func() { hangUp(errRevoked) })
	if revoked() {
		return errRevoked
	}
	n.running.Go(func() {
		for ctx.Err() == nil {
			if err := awaitEcho(secure, echoTimeout); err != nil {
				hangUp(err)
			}
			l.idle.Store(0)
		}
	})
	l.setConnection(hangUp)
	hangUp(l.pump(ctx, secure, socket, revoked))
	l.setConnection(nil)

	// The other lanes share the path, but their own timers are slower.
	if err = context.Cause(ctx); l.lane == Control {
		for _, other := range n.links[l.to] {
			other.disconnect(err)
		}
	}
	return err
}

func awaitEcho(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 16))
	return err
}

// abort closes a connection, and drops what the kernel has not sent yet.
func abort(connection net.Conn) {
	if tcp, ok := connection.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // if this fails, stale frames are sent
	}
	connection.Close()
}

// pump writes all that is queued at once, so that under load many frames share
// one TLS record and one system call.
func (l *link) pump(ctx context.Context, secure *tls.Conn, socket *corkable, revoked func() bool) error {
	const largestTLSRecord = 16 << 10
	plain := bufio.NewWriterSize(secure, largestTLSRecord)
	ping := time.NewTicker(pingInterval)
	defer ping.Stop()
	var batch []summed
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.queued:
			batch = l.take(batch)
		case <-ping.C:
			batch = append(l.take(batch), withSum(nil))
		}
		if revoked() {
			return errRevoked
		}
		socket.cork(l.lane == Data && slices.ContainsFunc(batch, summed.huge))
		for _, item := range batch {
			item.writeTo(plain)
		}
		if err := errors.Join(plain.Flush(), socket.uncork()); err != nil {
			return err
		}
		l.written()
	}
}

// corkable gathers TLS records, which would otherwise cost a system call each.
type corkable struct {
	paced
	mutex  sync.Mutex // TLS may also write while it reads
	corked bool
	held   []byte
}

func (c *corkable) cork(pace bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.corked, c.paced.on = true, pace
}

func (c *corkable) uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.corked = false
	return c.flush()
}

func (c *corkable) Write(p []byte) (int, error) {
	const maxHeld = 128 << 10
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.held = append(c.held, p...); c.corked && len(c.held) < maxHeld {
		return len(p), nil
	}
	return len(p), c.flush()
}

func (c *corkable) flush() error {
	if len(c.held) == 0 {
		return nil
	}
	_, err := c.paced.Write(c.held)
	c.held = c.held[:0]
	return err
}
