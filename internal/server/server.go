// Package server runs one replica on real sockets, disks and clocks. It decides
// nothing: it gives each of the replica's actors a goroutine, carries their mail,
// and gathers clients' requests into batches.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/etcdapi"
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
	config    *config.Config
	story     *story
	replica   *replica.Replica
	mailboxes [replica.Actors]*mailbox
	// outgoing is the mail for the front.
	outgoing  *mailbox
	network   *peer.Network
	front     *front
	gate      *gate.Gate
	hub       *watch.Hub
	metrics   *metrics
	view      atomic.Pointer[core.View]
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

	s := &server{config: c, story: newStory(slog.Default(), time.Now()), outgoing: newMailbox()}
	s.replica = replica.New(s.watchdog.watch(replicaConfig(c)))
	defer s.replica.Close()
	for actor := range s.mailboxes {
		s.mailboxes[actor] = newMailbox()
	}
	s.view.Store(&core.View{State: core.StateStarting})
	s.metrics, s.front, s.gate = newMetrics(s), newFront(s), s.newGate()
	var err error
	if s.network, err = peer.Start(peers, c.PeerConfig(), s.receive); err != nil {
		return err
	}
	defer s.network.Close()

	s.hub = watch.NewHub(s.front)
	etcd := etcdapi.New(s.front, s.hub, s.front.shed)
	clientPort := port.New(port.Config{
		Backend: s.front, Gate: s.gate, TLS: c.ServerTLS(),
		APIs: []port.API{etcd, nativeapi.New(s.front, s.hub)}, Admit: etcd.Admit, HTTP: etcd.Gateway(),
		Hung: func(connections int) {
			s.metrics.events.WithLabelValues(kindHung).Add(float64(connections))
			s.story.tell(time.Now(), kindHung, "", "connections", connections)
		},
	})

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
		stop(fmt.Errorf("client port closed: %w", errors.Join(clientPort.Serve(clients), net.ErrClosed)))
	})
	running.Go(func() { stop(fmt.Errorf("HTTP port closed: %w", s.serveSite(ctx, web))) })

	<-ctx.Done()
	s.front.close()
	clientPort.Close()
	s.hub.Close()
	running.Wait()
	if err := context.Cause(ctx); errors.Is(err, net.ErrClosed) || errors.Is(err, http.ErrServerClosed) || errors.Is(err, errDamaged) {
		return err
	}
	return nil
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
