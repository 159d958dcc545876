// Package server runs one replica on real sockets, disks and clocks. It decides nothing
// that bears on safety: it gives each of the replica's actors a goroutine, carries their
// mail, and plugs the ports in.
//
//	server.go                    what is made, started and stopped
//	actors.go, mail.go           the goroutines, and the mail between them
//	network.go                   mail to and from the peers
//	pace.go, savepace.go         how often the core speaks, and how fast the keeper saves
//	view.go, status.go, http.go  what the replica says of itself,
//	story*.go, metrics.go        and what it logs and counts
//	watchdog.go, probe.go        whether the worker still works
//	memory.go, collector.go      how much memory it may have
//	outdated.go                  standing by, on files that a later program wrote
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/etcdapi"
	"github.com/keelhaul/keelhaul/internal/front"
	"github.com/keelhaul/keelhaul/internal/gate"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/nativeapi"
	"github.com/keelhaul/keelhaul/internal/peer"
	"github.com/keelhaul/keelhaul/internal/port"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/watch"
)

// The data directory has one directory for each of these.
const (
	LogDirectory        = "log"
	CheckpointDirectory = "checkpoints"
	SupersededDirectory = "superseded"
)

type server struct {
	config  *config.Config
	replica *replica.Replica
	// mailboxes has none for the network.
	mailboxes [replica.Front + 1]*mailbox
	network   *peer.Network

	// A request goes through these in turn.
	port   *port.Port
	gate   *gate.Gate
	front  *front.Front
	broker *watch.Broker

	view      atomic.Pointer[core.View]
	seen      seen
	story     *story
	metrics   *metrics
	watchdog  watchdog
	allowance allowance
}

func replicaConfig(c *config.Config) *replica.Config {
	return &replica.Config{
		Secret: c.Secret[:], Binding: c.Binding(), Seats: len(c.Replicas), Seat: core.Seat(c.Seat),
		Log:         disk.Direct(filepath.Join(c.DataDir, LogDirectory)),
		Checkpoints: disk.OS(filepath.Join(c.DataDir, CheckpointDirectory)),
		Superseded:  disk.OS(filepath.Join(c.DataDir, SupersededDirectory)),
		Marks:       disk.Direct(filepath.Dir(c.Mark)), MarkName: filepath.Base(c.Mark),
		Random: rand.Uint64, GiveUpAfter: c.GiveUpAfter,
		Settings: kv.Settings{QuotaBytes: c.Quota, HistoryBytes: c.History},

		Core:  core.DefaultLimits,
		Store: store.Options{ChunkSize: store.DefaultChunkSize, OffHeap: true},
		Shelf: shelf.Options{Workers: 3},
	}
}

// Format writes a new replica's first mark.
func Format(c *config.Config) error { return replica.Format(replicaConfig(c)) }

// Run serves until ctx ends, and calls progress for as long as it works, with
// the bytes of memory that it needs.
func Run(ctx context.Context, c *config.Config, progress func(needs uint64)) error {
	if err := standBy(ctx, c, progress); err != nil || ctx.Err() != nil {
		return err
	}
	shareCores(c)
	return newServer(c).run(ctx, progress)
}

// newServer starts nothing, and touches no disk.
func newServer(c *config.Config) *server {
	s := &server{config: c, story: newStory(slog.Default(), time.Now())}
	s.replica = replica.New(s.watchdog.observe(replicaConfig(c)))
	for address := range replica.Actors {
		s.mailboxes[address] = newMailbox()
	}
	s.mailboxes[replica.Front] = newMailbox()
	s.view.Store(&core.View{State: core.StateStarting})
	s.metrics, s.gate = newMetrics(s), s.newGate()
	s.front = front.New(s, c, s.gate, s.metrics.registry)
	return s
}

func (s *server) run(ctx context.Context, progress func(needs uint64)) (err error) {
	defer s.replica.Close()
	c := s.config
	var listeners []net.Listener
	for _, address := range c.Listen.All() {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners = append(listeners, listener)
	}
	clients, peers, web := listeners[0], listeners[1], listeners[2]
	if s.network, err = peer.Start(peers, c.PeerConfig(), s.receive); err != nil {
		return err
	}
	defer s.network.Close()
	s.broker = watch.NewBroker(s.front)
	s.port = s.newPort()

	s.story.tell(time.Now(), kindStarted, "", "clients", c.Listen.Client, "peers", c.Listen.Peer, "http", c.Listen.HTTP)
	ctx, stop := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() { stop(s.runCore(ctx, progress)) })
	running.Go(func() { s.runScribe(ctx) })
	running.Go(func() { s.runMachine(ctx) })
	running.Go(func() { s.runKeeper(ctx) })
	running.Go(func() { s.runFront(ctx) })
	running.Go(func() { s.reserveMemory(ctx) })
	running.Go(func() { stop(s.paceCollector(ctx)) })
	running.Go(func() { stop(s.probe(ctx, clients.Addr(), web.Addr())) })
	running.Go(func() {
		stop(fmt.Errorf("client port closed: %w", errors.Join(s.port.Serve(clients), net.ErrClosed)))
	})
	running.Go(func() { stop(fmt.Errorf("HTTP port closed: %w", s.serveHTTP(ctx, web))) })

	<-ctx.Done()
	s.front.Close()
	s.port.Close()
	s.broker.Close()
	running.Wait()
	if err := context.Cause(ctx); errors.Is(err, net.ErrClosed) || errors.Is(err, http.ErrServerClosed) || errors.Is(err, errDamaged) {
		return err
	}
	return nil
}

func (s *server) newPort() *port.Port {
	etcd := etcdapi.New(s.front, s.broker, s.front.Shed)
	return port.New(port.Config{
		Backend: s.front, Gate: s.gate, TLS: s.config.ServerTLS(),
		APIs: []port.API{etcd, nativeapi.New(s.front, s.broker)}, Admit: etcd.Admit, HTTP: etcd.Gateway(),
		Hung: func(connections int) {
			s.metrics.events.WithLabelValues(kindHung).Add(float64(connections))
			s.story.tell(time.Now(), kindHung, "", "connections", connections)
		},
	})
}

func (s *server) newGate() *gate.Gate {
	c := s.config
	config := gate.Config{
		Limits: gate.Limits{Standing: c.ConnectionMemory},
		Evicted: func(party string, connections int) {
			s.metrics.evicted.Add(float64(connections))
			s.story.tell(time.Now(), kindEvicted, "", "of", party, "connections", connections)
		},
	}
	if c.ClientsNeedTLS() {
		config.Authority, config.Installed = c.AuthorityKey, c.InstalledRevocations
	}
	return gate.New(config)
}

// shareCores takes fewer processors when several replicas are on one machine.
// Each idle one spins in search of work, and nine replicas spin a great deal. But
// the scribe and the keeper each hold one for a while as they wait for the disk.
func shareCores(c *config.Config) {
	host := func(address string) string {
		host, _, _ := net.SplitHostPort(address)
		return host
	}
	neighbours := 0
	for _, other := range c.Replicas {
		if host(other.Peer) == host(c.Replicas[c.Seat].Peer) {
			neighbours++
		}
	}
	cores := runtime.GOMAXPROCS(0)
	if share := max(3, cores/max(neighbours, 1)); share != cores && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(share)
	}
}
