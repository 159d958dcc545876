package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/transport"
)

func TestARevokedPeersOpenConnectionsEndBothWays(t *testing.T) {
	g := newGroup(t)
	var revoked atomic.Bool
	c := g.configs[0].PeerConfig()
	c.Address, c.Logger = at(g.addresses), slog.New(slog.DiscardHandler)
	c.Revoked = func(peer *rights.Identity) bool { return revoked.Load() && peer.Name == config.PeerName(2) }
	heard := make(chan []byte, 100)
	sound := start(g.listeners[0], c, func(_ int, _ transport.Lane, frame []byte) { heard <- frame })
	defer sound.Close()
	thief, leaked := g.collect(2)
	await(t, func() bool { return thief.Connected(0, transport.Control) && sound.Connected(2, transport.Control) })

	revoked.Store(true)
	thief.Send(0, transport.Control, []byte("forged"))
	sound.Send(2, transport.Control, []byte("secret"))
	for lane := range transport.Forward + 1 {
		await(t, func() bool { return !thief.Connected(0, lane) && !sound.Connected(2, lane) })
	}
	if len(heard)+len(leaked) > 0 {
		t.Errorf("%d frames came from the revoked peer, and %d went to it", len(heard), len(leaked))
	}

	// A refusal is not remembered, so one that corruption caused ends with the corruption.
	revoked.Store(false)
	await(t, func() bool { return thief.Connected(0, transport.Control) && sound.Connected(2, transport.Control) })
}

func TestEachCertificateThatThePeerPortRefusesIsReported(t *testing.T) {
	g, other := newGroup(t), newGroup(t)
	c := g.configs[0].PeerConfig()
	c.Address, c.Logger = func(int) string { return "" }, slog.New(slog.DiscardHandler)
	c.Revoked = func(peer *rights.Identity) bool { return peer.Name == config.PeerName(2) }
	reports := make(chan string, 1)
	c.Refused = func(_ net.Addr, shown *x509.Certificate, why error) {
		reports <- shown.Subject.CommonName + " " + why.Error()
	}
	defer start(g.listeners[0], c, func(int, transport.Lane, []byte) {}).Close()
	client := filepath.Join(config.ClientKeys(g.dir), "client")
	for why, shown := range map[string]tls.Certificate{
		rights.ErrUntrusted.Error(): other.configs[1].PeerConfig().Certificate,
		rights.ErrRevoked.Error():   g.configs[2].PeerConfig().Certificate,
		"not a replica's":           must(tls.LoadX509KeyPair(client+".crt", client+".key")),
	} {
		conn := must(tls.Dial("tcp", g.addresses[0], &tls.Config{
			RootCAs: c.Authority, ServerName: transport.CertificateName(0), NextProtos: []string{format.Link("data")},
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &shown, nil },
		}))
		select {
		case report := <-reports:
			if !strings.HasPrefix(report, shown.Leaf.Subject.CommonName) || !strings.Contains(report, why) {
				t.Errorf("%q lacks its name, or %q", report, why)
			}
		case <-time.After(timeout):
			t.Error("no report of:", why)
		}
		conn.Close()
	}
}
