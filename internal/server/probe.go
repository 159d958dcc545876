package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

const probeInterval, probeTimeout = 2 * time.Second, batcher.LongestWait + time.Second

// probe repeatedly connects to the replica's own three ports, as a new client or peer would, to
// detect a hang. Any reply counts as healthy, even a refusal, and so does a failure to connect: only
// silence shows a hang. One silent probe is tolerated, because a replica that is merely overloaded
// must not restart.
func (s *server) probe(ctx context.Context, clients, web net.Addr) error {
	security := insecure.NewCredentials()
	if s.config.ClientsNeedTLS() {
		security = credentials.NewTLS(&tls.Config{
			Certificates: []tls.Certificate{s.config.PeerCertificate}, RootCAs: s.config.Authority, ServerName: "localhost",
		})
	}
	for {
		if err := errors.Join(s.network.Check(ctx), s.broker.Check()); err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		if !silent(ctx, clients, security, s.listener.ExpectProbe) && showsStatus(ctx, web) {
			s.watchdog.idle[clientPort].Store(-maxIdle / 2)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(probeInterval):
		}
	}
}

// showsStatus probes the HTTP port. It demands a valid status and not just any reply, because that
// page depends on no other replica.
func showsStatus(ctx context.Context, address net.Addr) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	dial, reached := dialer()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address.String()+"/status", nil)
	if err != nil {
		return true
	}
	response, err := (&http.Transport{DisableKeepAlives: true, DialContext: dial}).RoundTrip(request)
	if err != nil {
		return !reached.Load()
	}
	defer response.Body.Close()
	var status Status
	return json.NewDecoder(response.Body).Decode(&status) == nil && status.State != ""
}

func silent(ctx context.Context, address net.Addr, security credentials.TransportCredentials, announce func(from net.Addr)) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	dial, reached := dialer()
	connection, err := grpc.NewClient("passthrough:///"+address.String(), grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, "tcp", address)
			if err == nil {
				announce(conn.LocalAddr())
			}
			return conn, err
		}))
	if err != nil {
		return false
	}
	defer connection.Close()
	began := time.Now()
	// Status goes through the read index like any read, and is the only call that a peer's
	// certificate permits.
	_, err = etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
	return err != nil && reached.Load() && time.Since(began) > probeTimeout*9/10
}

// dialer returns a dial function that records whether it connected. A failure to connect is the
// fault of a firewall or the kernel, which a restart would not cure.
func dialer() (dial func(ctx context.Context, network, address string) (net.Conn, error), reached *atomic.Bool) {
	reached = new(atomic.Bool)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		reached.Store(err == nil)
		return connection, err
	}, reached
}
