package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

var errRevoked = errors.New("its certificate has been revoked")

// watchRevocation returns a function that reports whether a connection's peer is revoked. It is
// asked before any frame is passed on, either way. In case no frame moves, hangUp is also called
// within a second of a revocation.
func (n *Network) watchRevocation(ctx context.Context, secure *tls.Conn, hangUp func()) (revoked func() bool) {
	peer := rights.Of(secure.ConnectionState().PeerCertificates[0])
	revoked = func() bool { return n.config.Revoked != nil && n.config.Revoked(&peer) }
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
