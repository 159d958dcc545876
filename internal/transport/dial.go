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
	"github.com/keelhaul/keelhaul/internal/base/poll"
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
	// lack of echoes: while the receiver reads, it sends one byte back every echoInterval. On the control lane
	// the frames that come back serve for that.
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
		if err == errFree {
			select {
			case <-ctx.Done():
			case <-l.redial:
			}
			continue
		}
		if time.Since(began) > handshakeTimeout {
			backoff = shortestBackoff
		}
		// A peer that is not running is not logged here: the failure detector reports that.
		if l.lane == Data && !errors.Is(err, syscall.ECONNREFUSED) && time.Since(complained) > time.Minute {
			complained = time.Now()
			switch {
			case errors.As(err, new(x509.UnknownAuthorityError)):
				logger.Warn("the replica at this peer's address has another group's keys", "reason", err)
			case strings.Contains(err.Error(), "no application protocol"): // crypto/tls has no type for it
				logger.Warn("this peer runs a keelhaul that does not speak this one's wire format; upgrade the older", "format", format.Wire, "fingerprint", format.Fingerprint)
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

var errFree = errors.New("the seat is free")

func (n *Network) dial(ctx context.Context, seat int) (net.Conn, error) {
	address := n.config.Address(seat)
	if address == "" {
		return nil, errFree
	}
	dialling, cancel := lookup.ThenTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(dialling, "tcp", address)
	if err != nil {
		return nil, cmp.Or(context.Cause(dialling), err)
	}
	return raw, nil
}

// connect dials, and carries the link's frames until the connection fails.
func (n *Network) connect(ctx context.Context, l *link) error {
	raw, err := n.dial(ctx, l.to)
	if err != nil {
		return err
	}
	if l.lane == Data && n.config.Roll.Changed() { // the peer may have started on an earlier manifest
		signal(n.announcements[l.to])
	}
	l.idle.Store(0)
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	context.AfterFunc(ctx, func() { abort(raw) })

	var socket net.Conn = &corkable{paced: paced{Conn: raw, measure: measurePath}}
	if l.lane == Control {
		socket = poll.Wrap(raw)
	}
	secure := tls.Client(socket, n.config.dialTLS(l.to, l.lane))
	// The first echo says that the peer has accepted our certificate too.
	if err := awaitEcho(secure, handshakeTimeout); err != nil {
		return err
	}
	revoked := n.watchRevocation(ctx, secure, func() { hangUp(errRevoked) })
	if revoked() {
		return errRevoked
	}
	if polled, ok := socket.(*poll.Conn); ok {
		return n.converse(ctx, l, polled, secure, revoked)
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
	hangUp(n.pump(ctx, l, secure, socket.(*corkable), revoked))
	l.setConnection(nil)
	return context.Cause(ctx)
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
func (n *Network) pump(ctx context.Context, l *link, secure *tls.Conn, socket *corkable, revoked func() bool) error {
	const largestTLSRecord = 16 << 10
	plain := bufio.NewWriterSize(secure, largestTLSRecord)
	ping := time.NewTicker(2 * pingInterval) // three such lanes to each peer would be a fifth of an idle link's bytes
	defer ping.Stop()
	kernel, err := socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	losses := lossWatch{socket: &tuned{control: kernel.Control}}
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
		socket.cork(n.paceFor(l, batch))
		for _, item := range batch {
			item.writeTo(plain)
		}
		if err := errors.Join(plain.Flush(), socket.uncork()); err != nil {
			return err
		}
		l.written()
		losses.wrote()
	}
}

func (n *Network) paceFor(l *link, frames []summed) pace {
	switch {
	case l.lane == Repair && n.Resetting.Load():
		return resetPace()
	case l.lane == Repair:
		peers := 0
		for seat := range n.links {
			if n.Backlogged(seat, Repair) {
				peers++
			}
		}
		return repairPace(peers)
	case l.lane == Data && slices.ContainsFunc(frames, summed.huge):
		return hugePace()
	}
	return pace{}
}

// corkable gathers TLS records, which would otherwise cost a system call each.
type corkable struct {
	paced
	mutex  sync.Mutex // TLS may also write while it reads
	corked bool
	held   []byte
}

func (c *corkable) cork(at pace) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.corked, c.pace = true, at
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
