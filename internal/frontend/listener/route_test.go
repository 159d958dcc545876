package listener

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"
)

// In its handshake such a client looks like curl.
func TestAGRPCClientThatAlsoOffersHTTP1IsServed(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	address := serve(t, Config{Backend: newBackend(t), TLS: donor.TLS})
	put := func(offers ...string) error {
		conn := dial(t, address, credentials.NewTLS(&tls.Config{RootCAs: roots, NextProtos: offers}))
		_, err := pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte("a")})
		return err
	}
	must(0, put("h2"))
	must(0, put("h2", "http/1.1"))
}
