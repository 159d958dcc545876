package client

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

func TestASessionIsResumedUntilTheCertificateIsRenewed(t *testing.T) {
	root, dir := rightstest.NewRoot("group"), t.TempDir()
	replica := root.Issue("r1", func(c *x509.Certificate) { c.DNSNames = []string{"r1"} })
	port := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{replica.Chain[0].Raw}, PrivateKey: replica.Key}},
		ClientAuth:   tls.RequireAnyClientCert, NextProtos: []string{"h2"},
	}
	save := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	issue := func(name string) (certificate, key string) {
		device := root.Issue(name)
		return save("crt", device.ChainPEM()), save("key", rightstest.KeyPEM(device.Key))
	}
	certificate, key := issue("old")
	config, err := LoadTLS(save("ca", root.ChainPEM()), certificate, key)
	if err != nil {
		t.Fatal(err)
	}
	sessions := tls.NewLRUClientSessionCache(keptSessions)
	expect := func(endpoint, name string, resumed bool) {
		t.Helper()
		listener, accepted := memnet.Listen(64<<10), make(chan net.Conn)
		go func() {
			far, _ := listener.Accept()
			accepted <- far
		}()
		near, _ := listener.Dial(t.Context())
		defer near.Close()
		served := tls.Server(<-accepted, port)
		go served.Write([]byte{0})
		conn, _, err := secureWith(config, sessions).ClientHandshake(t.Context(), endpoint, near)
		if err != nil {
			t.Fatal(err)
		}
		conn.Read(make([]byte, 1))
		if state := served.ConnectionState(); state.DidResume != resumed || state.PeerCertificates[0].Subject.CommonName != name {
			t.Error("resumed:", state.DidResume, "as", state.PeerCertificates[0].Subject)
		}
	}
	expect("r1:1", "old", false)
	expect("r1:2", "old", false)
	expect("r1:1", "old", true)
	issue("new")
	expect("r1:1", "new", false)
	expect("r1:1", "new", true)
}
