package transport_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// A peerPort is seat 1's port, in memory and in simulated time. So its allowance does not
// refill, and its handshakes do not time out, while a slow machine computes.
type peerPort struct {
	*memnet.Listener
	peer transport.Config
}

func withPeerPort(t *testing.T, g *group, test func(*testing.T, peerPort)) {
	synctest.Test(t, func(t *testing.T) {
		port, c := peerPort{memnet.Listen(64 << 10), g.configs[0].PeerConfig()}, g.configs[1].PeerConfig()
		c.Address, c.Logger = at([]string{"nowhere", "nowhere", "nowhere"}), slog.New(slog.DiscardHandler)
		defer start(port, c, func(int, transport.Lane, []byte) {}).Close()
		test(t, port)
	})
}

// connect shakes hands as seat 0, in one attempt, and waits for the first echo. It calls
// meanwhile between the server's first answer and the client's seeing it.
func (p peerPort) connect(meanwhile func()) error {
	conn := tls.Client(&delayed{must(p.Dial(context.Background())), meanwhile}, p.peer.DialTLS(1, transport.Control))
	defer conn.Close()
	_, err := conn.Read(make([]byte, 16))
	return err
}

type delayed struct {
	net.Conn
	meanwhile func()
}

func (d *delayed) Read(buffer []byte) (int, error) {
	n, err := d.Conn.Read(buffer)
	d.meanwhile()
	d.meanwhile = func() {}
	return n, err
}

// answers sends a ClientHello a hundred times, and counts how often the server goes on with the handshake.
func (p peerPort) answers(hello []byte) (count int) {
	const handshakeRecord = 22
	for range 100 {
		conn, first := must(p.Dial(context.Background())), make([]byte, 1)
		conn.Write(hello)
		if conn.Read(first); first[0] == handshakeRecord {
			count++
		}
		conn.Close()
	}
	return count
}

func TestEmptyConnectionsDoNotKeepASlowPeerOut(t *testing.T) {
	withPeerPort(t, newGroup(t), func(t *testing.T, port peerPort) {
		err := port.connect(func() {
			for range 300 {
				must(port.Dial(t.Context())).Close()
			}
			synctest.Wait()
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

// overhear returns a ClientHello that the running seat 0 sends to seat 1.
func overhear(g *group) []byte {
	defer g.start(0, func(int, transport.Lane, []byte) {}).Close()
	for {
		conn := must(g.listeners[1].Accept())
		header := make([]byte, 5)
		_, _ = io.ReadFull(conn, header)
		body := make([]byte, int(header[3])<<8|int(header[4]))
		_, err := io.ReadFull(conn, body)
		if conn.Close(); err == nil && len(body) > 0 {
			return slices.Concat(header, body)
		}
	}
}

func TestReplayedTokenGivesNoPriority(t *testing.T) {
	g := newGroup(t)
	hello := overhear(g)
	withPeerPort(t, g, func(t *testing.T, port peerPort) {
		if count := port.answers(hello); count != 1+64 {
			t.Errorf("%d were answered, want one for the token and the strangers' allowance", count)
		}
		if err := port.connect(func() {}); err != nil {
			t.Error("a peer needed the allowance: ", err)
		}
		time.Sleep(time.Second)
		if count := port.answers(hello); count != 20 {
			t.Errorf("%d were answered a second later", count)
		}
	})
}

func TestPeerWithAnotherTokenKeyStillConnects(t *testing.T) {
	g := newGroup(t)
	g.collect(1)
	c := g.configs[0].PeerConfig()
	c.Address, c.Logger, c.TokenKey = at(g.addresses), slog.New(slog.DiscardHandler), func() []byte { return []byte("outdated") }
	network := start(g.listeners[0], c, func(int, transport.Lane, []byte) {})
	defer network.Close()
	await(t, func() bool { return network.Connected(1, transport.Control) })
}
