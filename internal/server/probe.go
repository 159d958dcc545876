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

	"github.com/keelhaul/keelhaul/internal/front"
)

const probeInterval, probeTimeout = 2 * time.Second, front.LongestWait + time.Second

// probe keeps calling at the replica's own three ports, as a newcomer would. Any
// reply will do, even a refusal, and so will a failure to connect: only silence
// shows a hang. One silence is forgiven, since a replica that is merely swamped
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
		if !silent(ctx, clients, security) && showsStatus(ctx, web) {
			s.watchdog.idle[clientPort].Store(-mostIdle / 2)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(probeInterval):
		}
	}
}

// showsStatus is stricter, since the page depends on nobody else.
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

func silent(ctx context.Context, address net.Addr, security credentials.TransportCredentials) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	dial, reached := dialer()
	connection, err := grpc.NewClient("passthrough:///"+address.String(), grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return dial(ctx, "tcp", address) }))
	if err != nil {
		return false
	}
	defer connection.Close()
	began := time.Now()
	// This passes the barrier like any read, and is all that a peer's certificate may ask.
	_, err = etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
	return err != nil && reached.Load() && time.Since(began) > probeTimeout*9/10
}

// dialer notes whether it got through. If not, a firewall or the kernel is to blame.
func dialer() (dial func(ctx context.Context, network, address string) (net.Conn, error), reached *atomic.Bool) {
	reached = new(atomic.Bool)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		reached.Store(err == nil)
		return connection, err
	}, reached
}
