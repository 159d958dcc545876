package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// startUnderItsOwnAuthority returns a group of three, and the roots that trust it.
func startUnderItsOwnAuthority(t *testing.T) (*nativetest.Group, *x509.CertPool) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"memory"}, NotAfter: time.Now().Add(24 * time.Hour)}
	signed, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	certificate, err := x509.ParseCertificate(signed)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	identity := tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: private}
	g := nativetest.StartInMemory(3, &tls.Config{Certificates: []tls.Certificate{identity}})
	t.Cleanup(g.Close)
	return g, roots
}

func TestAWatchEndsAtAGroupOfAnotherAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, roots := startUnderItsOwnAuthority(t)
		theirs, _ := startUnderItsOwnAuthority(t) // at the same addresses
		var there atomic.Pointer[nativetest.Group]
		there.Store(ours)
		c := connect(t, ours, func(config *Config) {
			config.TLS = &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) { return there.Load().Dial(ctx, address) }
		})
		changes, ended := follow(t.Context(), c, Key("k"), do(t, c, Get("k")).Stamp)
		do(t, c, Put("k", nil))
		await(t, changes)
		there.Store(theirs)
		for _, replica := range ours.Replicas {
			replica.Disconnect()
		}
		if err := await(t, ended); err != ErrOtherGroup {
			t.Fatal(err)
		}
	})
}
