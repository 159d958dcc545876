package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// watchdog lets the core vouch for the goroutines beside it. It counts the
// core's ticks, so that a pause of the whole process is held against nobody.
type watchdog struct {
	// hunger is the ticks since each actor, the client port and the front were seen at work.
	hunger [replica.Front + 1]atomic.Int64
	// loading is set while the machine waits for a checkpoint to be read.
	loading atomic.Bool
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
	c.Checkpoints = disk.Observed(c.Checkpoints, func() {
		if w.fed(replica.Keeper); w.loading.Load() {
			w.fed(replica.Machine)
		}
	})
	return c
}

// probePort keeps reading a key as a new client would. Any reply will do, even
// a refusal, and so will a failure to connect: only silence shows a hang. One
// silence is forgiven, since a replica that is merely swamped must not restart.
func (s *server) probePort(ctx context.Context, address net.Addr) {
	security := insecure.NewCredentials()
	if s.config.ClientsNeedTLS() {
		security = credentials.NewTLS(&tls.Config{
			Certificates: []tls.Certificate{s.config.PeerCertificate}, RootCAs: s.config.Authority, ServerName: "localhost",
		})
	}
	for {
		if !silent(ctx, address, security) {
			s.watchdog.hunger[clientPort].Store(-starved / 2)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeInterval):
		}
	}
}

func silent(ctx context.Context, address net.Addr, security credentials.TransportCredentials) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := grpc.NewClient("passthrough:///"+address.String(), grpc.WithTransportCredentials(security), grpc.WithNoProxy())
	if err != nil {
		return false
	}
	defer connection.Close()
	began := time.Now()
	_, err = etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("watchdog"), CountOnly: true})
	return err != nil && time.Since(began) > probeTimeout*9/10
}
