package transport_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/transport"
)

type complaint struct{ atomic.Bool }

func (c *complaint) Write(line []byte) (int, error) {
	c.CompareAndSwap(false, strings.Contains(string(line), "wire format") && strings.Contains(string(line), "peer=r2"))
	return len(line), nil
}

func TestPeerOfALaterFormatIsNamedAndNotSpokenTo(t *testing.T) {
	g := newGroup(t)
	later := tls.NewListener(g.listeners[1], &tls.Config{
		Certificates: []tls.Certificate{g.configs[1].PeerCertificate}, NextProtos: []string{fmt.Sprintf("keelhaul/%d/control", format.Wire+1)},
	})
	go func() {
		for connection, err := later.Accept(); err == nil; connection, err = later.Accept() {
			_, _ = connection.Write([]byte{0})
			connection.Close()
		}
	}()
	var said complaint
	c := g.configs[0].PeerConfig()
	c.Address, c.Logger = at(g.addresses), slog.New(slog.NewTextHandler(&said, nil))
	network := start(g.listeners[0], c, func(int, transport.Lane, []byte) {})
	defer network.Close()
	if await(t, said.Load); network.Connected(1, transport.Control) {
		t.Fatal("it is connected")
	}
}
