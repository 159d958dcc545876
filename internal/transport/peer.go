// Package transport carries frames between the replicas of a group over mutual TLS.
//
// The server calls [Start] with a [Handler] for incoming frames, and [Network.Send] for outgoing
// frames. The only guarantee is that a frame arrives intact and from the seat that it claims to be
// from, or does not arrive. The protocols above retransmit what they need.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// LargestFrame bounds a frame.
const LargestFrame = 16 << 20

// Lane is a class of traffic. Each has a connection of its own to each peer, so
// none waits behind another.
type Lane uint8

const (
	Control Lane = iota // small and urgent: heartbeats, votes, acknowledgements
	Data                // batches
	Repair              // bulk
	Forward             // clients' batches, forwarded by a replica that cannot serve
	lanes
)

var (
	laneNames = [lanes]string{"control", "data", "repair", "relay"}
	// queueLimits bound the bytes that wait for one peer.
	queueLimits = [lanes]int{1 << 20, 32 << 20, 8 << 20, 16 << 20}
)

func (l Lane) String() string { return laneNames[l%lanes] }

// Handler is given each frame that arrives, and may keep it. It is called from
// many goroutines. While it runs, that peer's lane waits.
type Handler func(from int, lane Lane, frame []byte)

// Config says who this replica is and where the others are. Seats count from 0.
type Config struct {
	Seat      int
	Addresses []string // what to dial for each seat; this one's is ignored
	// Moved, if set, is asked before each dial whether a seat has a new address.
	Moved       func(seat int) (address string, moved bool)
	Certificate tls.Certificate
	// Renewed, if set, gives the certificate for each new connection.
	Renewed   func() *tls.Certificate
	Authority *x509.CertPool
	// Revoked, if set, is asked about each peer's certificate for as long as it is connected. It must be quick.
	Revoked func(peer *rights.Identity) bool
	// TokenKey is shared by the replicas. It lets their handshakes go ahead of strangers'; see admit.go.
	TokenKey []byte
	Logger   *slog.Logger // nil: the default
}

// Network is one replica's links to the others.
type Network struct {
	config  Config
	handler Handler
	links   [][lanes]*link

	// Only Check uses these fields. addresses is a second copy of the configured addresses, to
	// detect corruption.
	own, addresses   string
	checks, failures uint8

	// refusals paces the log's lines about revoked peers.
	refusals rate.Sometimes

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start accepts peers on listener, which it takes over, and keeps dialling them.
func Start(listener net.Listener, config Config, handler Handler) (*Network, error) {
	if leaf := config.Certificate.Leaf; leaf == nil || seatOf(leaf, len(config.Addresses)) != config.Seat {
		listener.Close()
		return nil, fmt.Errorf("the peer certificate is not for %s", CertificateName(config.Seat))
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	ctx, stop := context.WithCancel(context.Background())
	n := &Network{config: config, handler: handler, stop: stop, links: make([][lanes]*link, len(config.Addresses))}
	n.refusals.Interval = time.Minute
	n.own, n.addresses = listener.Addr().String(), strings.Join(config.Addresses, " ")+" "
	for seat := range n.links {
		for lane := range lanes {
			if seat != config.Seat {
				n.links[seat][lane] = newLink(seat, lane)
			}
		}
	}
	for _, links := range n.links {
		for _, l := range links {
			if l != nil {
				n.running.Go(func() { n.keepUp(ctx, l) })
			}
		}
	}
	n.running.Go(func() { n.accept(ctx, listener) })
	return n, nil
}

// Send queues a frame and never waits. The frame is not copied: it may go to
// many peers, but must never change again. Send reports false if it dropped the
// frame because the lane is down or full, or the frame is empty or too large.
func (n *Network) Send(to int, lane Lane, frame []byte) bool {
	l := n.link(to, lane)
	return l != nil && len(frame) > 0 && len(frame) <= LargestFrame && l.enqueue(frame)
}

// Connected reports whether a lane to a seat is connected.
func (n *Network) Connected(to int, lane Lane) bool {
	l := n.link(to, lane)
	return l != nil && l.isUp()
}

// Close ends all connections, and waits for calls of the Handler to return.
func (n *Network) Close() {
	n.stop()
	n.running.Wait()
}

func (n *Network) link(to int, lane Lane) *link {
	if to < 0 || to >= len(n.links) || lane >= lanes {
		return nil
	}
	return n.links[to][lane]
}
