package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// Manifests have connections of their own, since the lanes are only for members. A replica must be able to
// learn of a member from that member, and one that was removed while it was away must be able to learn that.

// Roll says who is in the group. Its methods may be called from any goroutine.
type Roll interface {
	// Admission returns a quick function, which reports whether a peer is a member at that moment.
	Admission(peer *x509.Certificate) func() bool
	// Changed reports whether the group has had any manifest since its founding.
	Changed() bool
	// Offer returns the latest manifest as a peer may see it, or nothing.
	Offer(peer *x509.Certificate) []byte
	// Adopt is given a peer's offer, unverified.
	Adopt(manifest []byte)
}

// Announce exchanges manifests with a seat soon, and dials it if it has been free until now.
func (n *Network) Announce(seat int) {
	if n.link(seat, Data) != nil {
		signal(n.announcements[seat])
		for _, l := range n.links[seat] {
			signal(l.redial)
		}
	}
}

func (n *Network) keepAnnouncing(ctx context.Context, seat int) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.announcements[seat]:
		}
		if raw, err := n.dial(ctx, seat); err == nil {
			n.exchange(ctx, tls.Client(raw, n.config.dialTLS(seat, manifests)))
		}
	}
}

// exchange has each end send its manifest, and then close its side.
func (n *Network) exchange(ctx context.Context, secure *tls.Conn) {
	ctx, end := context.WithTimeout(ctx, echoTimeout)
	defer end()
	context.AfterFunc(ctx, func() { secure.NetConn().Close() })
	if secure.Handshake() != nil {
		return
	}
	peer := secure.ConnectionState().PeerCertificates[0]
	if n.config.revokes(new(rights.Of(peer))) {
		return
	}
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		if _, err := secure.Write(n.config.Roll.Offer(peer)); err == nil {
			_ = secure.CloseWrite() // the next exchange tries again
		}
	}()
	theirs, _ := io.ReadAll(io.LimitReader(secure, manifest.MaxBytes)) // a part does not verify
	<-sent
	n.config.Roll.Adopt(theirs)
}
