package transport_test

import (
	"log/slog"
	"sync/atomic"
	"testing"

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
