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

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// watchdog lets the core vouch for the goroutines beside it. It counts the
// core's ticks, so that a pause of the whole process is held against nobody.
type watchdog struct {
	// hunger is the ticks since each actor, the client port and the front were seen at work.
	hunger [replica.Front + 1]atomic.Int64
}

const (
	// starved is how long a goroutine may be stuck.
	starved = int64(8 * time.Second / core.TickInterval)
	// clientPort takes the place of the network, whose links watch themselves.
	clientPort = replica.Network
	// A request is answered or given up well within probeTimeout.
	probeInterval, probeTimeout = 2 * time.Second, hold + deadline + time.Second
)

func (w *watchdog) fed(actor replica.Address) { w.hunger[actor].Store(0) }

func (w *watchdog) content() bool {
	content := true
	for actor := range w.hunger {
		hunger := w.hunger[actor].Add(1)
		content = content && hunger < starved && hunger > -starved
	}
	return content
}

// watch makes reading count as work. No fixed time will do for a whole log or
// checkpoint: on a slow disk the worker would be replaced again and again.
func (w *watchdog) watch(c *replica.Config) *replica.Config {
	c.Log = disk.Observed(c.Log, func() { w.fed(replica.Scribe) })
	c.Checkpoints = disk.Observed(c.Checkpoints, func() { w.fed(replica.Keeper) })
	c.Loading = func() { w.fed(replica.Machine) }
	return c
}

// applying makes each entry count as work. A mailbox full of costly ones keeps the
// machine from its ticks, and would do the same to each worker that replayed them.
func (w *watchdog) applying(post func(any)) func(any) {
	var position uint64
	return func(mail any) {
		if progress, ok := mail.(core.Progress); ok && progress.Stamp.Position != position {
			position = progress.Stamp.Position
			w.fed(replica.Machine)
		}
		post(mail)
	}
}

// errDamaged ends a worker for damage that only its successor will be free of.
var errDamaged = errors.New("the memory is damaged")

// settings sums up what was configured. The protocol trusts that, and it rots
// like any other memory. So does the flag that closes the front, which is not set
// until the server is stopping. It is for the core's goroutine.
func (s *server) settings() sum.Hash {
	c := s.config
	return sum.Of(fmt.Append(nil, s.replica.Settings(), c.Seat, c.Group, c.Replicas, c.InsecureClients, c.SecureClients, c.ServerCertificate.Certificate,
		s.front.isClosed()))
}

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
		if err := errors.Join(s.network.Check(ctx), s.hub.Check()); err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		if !silent(ctx, clients, security) && showsStatus(ctx, web) {
			s.watchdog.hunger[clientPort].Store(-starved / 2)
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
