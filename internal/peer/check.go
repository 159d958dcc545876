package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
)

const (
	// mostFailures is how many handshakes with itself a network may fail in a row.
	mostFailures = 3
	// mostIdleChecks is how many checks a link may let pass with no sign of life.
	mostIdleChecks = 8
)

// Check looks for damage to the network's own memory, which only a restart can
// cure. A link that is up hides a rotten key or authority until the peer next
// restarts, and then strands it; so the network shakes hands with itself.
// Check is for one goroutine, to be called every two seconds or so.
func (n *Network) Check(ctx context.Context) error {
	if strings.Join(n.config.Addresses, " ")+" " != n.addresses {
		return errors.New("the peers' addresses have changed")
	}
	for seat, links := range n.links {
		for lane, l := range links {
			if l != nil && (l.to != seat || int(l.lane) != lane || l.idle.Add(1) > mostIdleChecks) {
				return fmt.Errorf("the %v link to r%d is stuck", Lane(lane), seat+1)
			}
		}
	}
	n.checks++
	err := n.greetSelf(ctx, Lane(n.checks)%lanes)
	if n.failures++; err == nil {
		n.failures = 0
	}
	if n.failures >= mostFailures {
		return fmt.Errorf("no handshake with its own peer port: %w", err)
	}
	return nil
}

// greetSelf overlooks what strangers or a lack of descriptors could bring about.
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
