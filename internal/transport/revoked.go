package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

var errRevoked = errors.New("its certificate has been revoked, or it is no member")

func (c *Config) revokes(peer *rights.Identity) bool { return c.Revoked != nil && c.Revoked(peer) }

// watchRevocation returns a function that reports whether a connection's peer is revoked, or no member. It is
// asked before any frame is passed on, either way. In case no frame moves, hangUp is also called
// within a second of a revocation.
func (n *Network) watchRevocation(ctx context.Context, secure *tls.Conn, hangUp func()) (revoked func() bool) {
	certificate := secure.ConnectionState().PeerCertificates[0]
	peer, isMember := rights.Of(certificate), n.config.Roll.Admission(certificate)
	revoked = func() bool { return n.config.revokes(&peer) || !isMember() }
	n.running.Go(func() {
		for tick := time.Tick(time.Second); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-tick:
				if revoked() {
					hangUp()
				}
			}
		}
	})
	return revoked
}
