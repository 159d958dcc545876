// Package transport carries frames between the replicas of a group over mutual TLS.
//
// The server calls [Start] with a [Handler] for incoming frames, and [Network.Send] for outgoing
// frames. It calls [Network.Poll] for those of the control lanes. The only guarantee is that a frame arrives intact and from the seat that it claims to be
// from, or does not arrive. The protocols above retransmit what they need.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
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
	// manifests is no lane, but is negotiated like one.
	manifests = lanes
)

const seats = protocol.MaxSeats

var (
	laneNames = [...]string{"control", "data", "repair", "relay", "manifests"}
	// queueLimits bound the bytes that wait for one peer.
	queueLimits = [lanes]int{1 << 20, 32 << 20, 8 << 20, 16 << 20}
)

func (l Lane) String() string { return laneNames[min(l, manifests)] }

// Handler is given each frame that arrives, and may keep it. It is called from many goroutines. While it runs, that
// peer's lane waits. For the control lanes it is called by [Network.Poll], and must not call the Network.
type Handler func(from int, lane Lane, frame []byte)

// Config says who this replica is and where the others are. Seats count from 0.
type Config struct {
	Seat int
	// Address is asked before each dial where a seat's member is. It is empty for a free seat.
	Address     func(seat int) string
	Roll        Roll
	Certificate tls.Certificate
	// Renewed, if set, gives the certificate for each new connection.
	Renewed   func() *tls.Certificate
	Authority *x509.CertPool
	// Revoked, if set, is asked about each peer's certificate for as long as it is connected. It must be quick.
	Revoked func(peer *rights.Identity) bool
	// Refused, if set, is told of each connection that is refused for its certificate.
	Refused func(from net.Addr, shown *x509.Certificate, why error)
	// TokenKey is shared by the replicas. It lets their handshakes go ahead of strangers'; see admit.go.
	TokenKey func() []byte
	// Wake is called from any goroutine when [Network.Poll] is due, and must not block.
	Wake   func()
	Logger *slog.Logger // nil: the default
}

// Network is one replica's links to the others.
type Network struct {
	// Resetting says that the group serves nobody until its repairs are done. Any goroutine may set it.
	Resetting atomic.Bool

	config  Config
	handler Handler
	links   [][lanes]*link
	control control

	// announcements asks for an exchange of manifests with each seat.
	announcements [seats]chan struct{}

	// Only Check uses these fields.
	own              string
	checks, failures uint8

	stop    context.CancelFunc
	running sync.WaitGroup
	closing sync.Once
}

// Start accepts peers on listener, which it takes over, and keeps dialling them.
// Without a handler it has no lanes, and only answers those who offer a manifest.
func Start(listener net.Listener, config Config, handler Handler) (*Network, error) {
	if leaf := config.Certificate.Leaf; leaf == nil || seatOf(leaf) != config.Seat {
		listener.Close()
		return nil, fmt.Errorf("the peer certificate is not for %s", CertificateName(config.Seat))
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	ctx, stop := context.WithCancel(context.Background())
	n := &Network{config: config, handler: handler, stop: stop, links: make([][lanes]*link, seats)}
	n.control.set, n.control.with = poll.NewSet(config.Wake), make([]*conversation, seats)
	n.own = listener.Addr().String()
	for seat := range n.links {
		n.announcements[seat] = make(chan struct{}, 1)
		n.running.Go(func() { n.keepAnnouncing(ctx, seat) })
		for lane := range lanes {
			if seat != config.Seat {
				n.links[seat][lane] = newLink(seat, lane)
			}
		}
	}
	for _, links := range n.links {
		for _, l := range links {
			if l != nil && n.dials(l) && handler != nil {
				n.running.Go(func() { n.keepUp(ctx, l) })
			}
		}
	}
	n.running.Go(func() { n.accept(ctx, listener) })
	return n, nil
}

// Send sends or queues a frame, and never waits. On other lanes than Control the frame is not copied: it may go to
// many peers, but must never change again. Send reports false if it dropped the
// frame because the lane is down or full, or the frame is empty or too large.
func (n *Network) Send(to int, lane Lane, frame []byte) bool {
	l := n.link(to, lane)
	switch {
	case l == nil || len(frame) == 0 || len(frame) > LargestFrame:
		return false
	case lane == Control:
		return n.reaches(to) && n.control.send(to, frame)
	}
	return l.enqueue(frame)
}

// Connected reports whether a lane to a seat is connected.
func (n *Network) Connected(to int, lane Lane) bool {
	l := n.link(to, lane)
	if l != nil && lane == Control {
		return n.reaches(to) && n.control.isUp(to)
	}
	return l != nil && l.isUp()
}

// Close ends all connections, and waits for calls of the Handler to return.
func (n *Network) Close() {
	n.stop()
	n.running.Wait()
	n.closing.Do(n.control.set.Close)
}

func (n *Network) link(to int, lane Lane) *link {
	if to < 0 || to >= len(n.links) || lane >= lanes {
		return nil
	}
	return n.links[to][lane]
}
