package listener

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/url"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// An issuer makes the certificates of a port and of its clients.
type issuer struct {
	rightstest.Holder
	pool   *x509.CertPool
	server tls.Certificate
}

func newIssuer() *issuer {
	i := &issuer{Holder: rightstest.NewRoot("group"), pool: x509.NewCertPool()}
	i.pool.AddCert(i.Chain[0])
	i.server = i.pair("r1", func(c *x509.Certificate) { c.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)} })
	return i
}

func (i *issuer) pair(name string, edit func(*x509.Certificate)) tls.Certificate {
	holder := i.Issue(name, edit)
	return tls.Certificate{Certificate: [][]byte{holder.Chain[0].Raw}, PrivateKey: holder.Key, Leaf: holder.Chain[0]}
}

func (i *issuer) client(name string, all bool) *tls.Config {
	id := rights.Identity{Generation: 1, Read: []string{"a"}, Write: []string{"a"}, All: all}
	own := i.pair(name, func(c *x509.Certificate) { c.URIs = []*url.URL{id.URI()} })
	return &tls.Config{RootCAs: i.pool, Certificates: []tls.Certificate{own}, ServerName: "127.0.0.1", NextProtos: []string{"h2"}}
}

func (i *issuer) port(t testing.TB, control access.Config) Config {
	control.Authority = i.Key.Public().(*ecdsa.PublicKey)
	return Config{Backend: newBackend(t), Access: access.New(control), TLS: &tls.Config{
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: i.pool,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &i.server, nil },
	}}
}

// start returns a port that serves, and its address.
func start(t testing.TB, config Config) (*Listener, string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	port, served := New(withEtcd(t, config)), make(chan error)
	go func() { served <- port.Serve(listener) }()
	t.Cleanup(func() {
		port.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return port, listener.Addr().String()
}
