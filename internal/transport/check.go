package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
)

const (
	// maxFailures is how many handshakes with itself a network may fail in a row.
	maxFailures = 3
	// maxIdleChecks is how many checks a link may let pass with no sign of life.
	maxIdleChecks = 8
)

// Check looks for corruption of the Network's own memory, which only a restart can repair. An
// established link keeps working with a corrupt key or authority, and fails only when the peer next
// restarts. So Check makes a TLS handshake with this replica's own port. One goroutine should call
// Check about every two seconds.
func (n *Network) Check(ctx context.Context) error {
	for seat, links := range n.links {
		for lane, l := range links {
			if l != nil && (l.to != seat || int(l.lane) != lane || n.dials(l) && n.config.Address(seat) != "" && l.idle.Add(1) > maxIdleChecks) {
				return fmt.Errorf("the %v link to r%d is stuck", Lane(lane), seat+1)
			}
		}
	}
	n.checks++
	err := n.greetSelf(ctx, Lane(n.checks)%lanes)
	if n.failures++; err == nil {
		n.failures = 0
	}
	if n.failures >= maxFailures {
		return fmt.Errorf("no handshake with its own peer port: %w", err)
	}
	return nil
}

// greetSelf makes a TLS handshake with this replica's own port. It ignores the failures that other
// clients or a lack of descriptors could cause.
func (n *Network) greetSelf(ctx context.Context, lane Lane) error {
	dialer := net.Dialer{Timeout: dialTimeout}
	raw, err := dialer.DialContext(ctx, "tcp", n.own)
	if err != nil {
		return nil
	}
	defer abort(raw)
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	err = awaitEcho(tls.Client(raw, n.config.dialTLS(n.config.Seat, lane)), handshakeTimeout)
	// The port hangs up on its own seat, but only after it has accepted the certificate.
	if ctx.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}
