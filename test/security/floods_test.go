package security

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/format"
)

// costlyChain is 28 KB of certificates that no authority signed. A server that looks for
// a chain in them checks a P-521 signature against each.
func costlyChain() *tls.Certificate {
	issue := func(subject, issuer string, key, signer *ecdsa.PrivateKey) []byte {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: subject}, NotAfter: time.Now().AddDate(1, 0, 0),
			IsCA: subject != "leaf", BasicConstraintsValid: true, SubjectKeyId: []byte{1},
		}
		return must(x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), signer))
	}
	key := func(curve elliptic.Curve) *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(curve, rand.Reader)) }
	small, large := key(elliptic.P256()), key(elliptic.P521())
	chain := &tls.Certificate{PrivateKey: small, Certificate: [][]byte{issue("leaf", "a", small, key(elliptic.P521()))}}
	for size := 0; size < 28<<10; {
		next := issue("a", "b", large, small)
		chain.Certificate, size = append(chain.Certificate, next), size+len(next)+5
	}
	return chain
}

// flood keeps a number of strangers' handshakes going until the test ends. Each stranger
// rests between tries, so that the test itself leaves the replicas some processor time.
func flood(t *testing.T, address, protocol string, strangers int, chain *tls.Certificate) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	security := &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{protocol},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return chain, nil },
	}
	for range strangers {
		running.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				if raw, err := net.Dial("tcp", address); err == nil {
					stop := context.AfterFunc(t.Context(), func() { raw.Close() })
					tls.Client(raw, security).Read(make([]byte, 1))
					stop()
					raw.Close()
				}
			}
		})
	}
}

func (g *group) workers() (pids []int) {
	for seat := range g.Endpoints() {
		_, worker := g.Replica(seat).Processes()
		pids = append(pids, worker)
	}
	return pids
}

func TestStrangersStopNeitherPort(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	chain := costlyChain()
	for _, port := range []string{"client", "peer"} {
		t.Run(port, func(t *testing.T) {
			g := startGroup(t, 3, true)
			honest, workers := g.issue("honest", "--write", "honest/"), g.workers()
			for seat := range 3 {
				if listen := g.Replica(seat).Listen; port == "client" {
					flood(t, listen.Client, "h2", 150, chain)
				} else {
					flood(t, listen.Peer, format.Link("control"), 150, chain)
				}
			}
			writes := 20
			if *full {
				writes = 200 // for longer than the watchdog waits
			}
			for i := range writes {
				time.Sleep(200 * time.Millisecond)
				eventually(t, func(ctx context.Context) error {
					conn := g.dial(i%3, honest.tls)
					defer conn.Close()
					return errorOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("honest/a")}))
				})
			}
			if now := g.workers(); !slices.Equal(now, workers) {
				t.Errorf("the workers were %v, and are %v", workers, now)
			}
			// A peer must also be able to connect anew.
			g.Kill(2)()
			eventually(t, func(ctx context.Context) error {
				return errorOf(pb.NewKVClient(g.dial(2, honest.tls)).Put(ctx, &pb.PutRequest{Key: []byte("honest/a")}))
			})
		})
	}
}

// OpenSSL's clients send the authority's certificate after their own.
func TestClientMaySendItsWholeChain(t *testing.T) {
	g := startGroup(t, 1, true)
	security := g.identity("client").tls.Clone()
	own, authority := security.Certificates[0], must(tls.LoadX509KeyPair(g.Dir()+"/authority/ca.crt", g.Dir()+"/authority/ca.key"))
	security.Certificates = []tls.Certificate{{Certificate: [][]byte{own.Certificate[0], authority.Certificate[0]}, PrivateKey: own.PrivateKey}}
	put := func(ctx context.Context) error {
		return errorOf(pb.NewKVClient(g.dial(0, security)).Put(ctx, &pb.PutRequest{Key: []byte("a")}))
	}
	eventually(t, put)

	// A real certificate after a forged one lends it nothing.
	forged := costlyChain()
	forged.Certificate = [][]byte{forged.Certificate[0], own.Certificate[0], authority.Certificate[0]}
	security.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return forged, nil }
	if put(t.Context()) == nil {
		t.Error("a forged certificate was accepted")
	}
}

// The watches filter out puts, so they cost their client nothing to read.
func TestOneClientsWatchesHoldUpNobodyElse(t *testing.T) {
	const streams, watchesInStream, transactions = 60, 500, 60
	for name, rights := range map[string][]string{"limited": {"--read", "noisy/"}, "all rights": {"--all"}} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 1, true)
			admin, greedy, workers := g.identity("client"), g.issue("greedy", rights...), g.workers()
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			eventually(t, func(ctx context.Context) error { return errorOf(greedy.etcd.Get(ctx, "noisy/")) })
			conn := g.dial(0, greedy.tls)
			request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
				Key: []byte("noisy/"), RangeEnd: []byte("noisy0"), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
			}}}
			var creating errgroup.Group
			for range streams {
				creating.Go(func() error {
					stream := must(pb.NewWatchClient(conn).Watch(ctx))
					for range watchesInStream {
						stream.Send(request)
						if response, err := stream.Recv(); err != nil || response.Canceled {
							return fmt.Errorf("creating a watch: %v, %w", response, err)
						}
					}
					return nil
				})
			}
			if err := creating.Wait(); err != nil {
				t.Fatal(err)
			}
			honest := must(pb.NewWatchClient(g.dial(0, g.issue("honest", "--read", "honest/").tls)).Watch(ctx))
			honest.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("honest/trip")}}})
			must(honest.Recv())

			var lists []clientv3.Op
			for i := range 60 {
				var puts []clientv3.Op
				for j := range 64 {
					puts = append(puts, clientv3.OpPut(fmt.Sprint("noisy/", i, "/", j), ""))
				}
				lists = append(lists, clientv3.OpTxn(nil, puts, nil))
			}
			for range transactions {
				eventually(t, func(ctx context.Context) error { return errorOf(admin.etcd.Txn(ctx).Then(lists...).Commit()) })
			}
			eventually(t, func(ctx context.Context) error { return errorOf(admin.etcd.Put(ctx, "honest/trip", "now")) })
			defer time.AfterFunc(patience, cancel).Stop()
			if response, err := honest.Recv(); len(response.GetEvents()) == 0 {
				t.Errorf("the honest watch got %v, %v", response, err)
			}
			if now := g.workers(); !slices.Equal(now, workers) {
				t.Errorf("the worker was %v, and is %v", workers, now)
			}
		})
	}
}
