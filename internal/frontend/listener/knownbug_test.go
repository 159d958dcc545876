package listener

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// Until its handshake is over, a client looks like any stranger.
func TestKnownBugAFloodOfHandshakesSlowsNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers = 3000
		turns := newTurns(1)
		shakeHands := func(host int) {
			turns.acquire(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), 32), false, nil, nil)
			time.Sleep(time.Millisecond)
			turns.release()
		}
		for host := range strangers {
			go shakeHands(host)
		}
		synctest.Wait()
		began := time.Now()
		var wrong error
		if shakeHands(strangers); time.Since(began) > time.Second {
			wrong = fmt.Errorf("a client's handshake waited %v behind strangers at %d addresses", time.Since(began), strangers)
		}
		knownbug.Shows(t, wrong)
		time.Sleep(strangers * time.Millisecond)
	})
}

// In its handshake such a client looks like curl.
func TestKnownBugAGRPCClientThatAlsoOffersHTTP1IsNotServed(t *testing.T) {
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
	knownbug.Shows(t, knownbug.Only(t, put("h2", "http/1.1"), "error reading server preface"))
}
