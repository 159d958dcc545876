// Package gateway runs a process that holds clients' connections, and speaks to the group in batches. It has no
// disk, no vote and no secret. It is a replica's front end over package remote, with the checks of package worker.
// Package supervisor calls [Run] in a worker process, and replaces that when Run fails or stops reporting progress.
package gateway

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/remote"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

const (
	reviewInterval = time.Second
	// unprobedTicks is for how many of the backend's ticks, which are 12 s, the client port may fail its probe.
	unprobedTicks = 480
)

type gateway struct {
	config *Config
	log    *slog.Logger
	// keys is nil for plain text.
	keys *keyring

	// flagsDamage is the latest [Config.Damage].
	flagsDamage atomic.Pointer[error]

	access  *access.Controller
	backend *remote.Backend
	// broker is nil until the gateway has joined its group, and takes clients.
	broker atomic.Pointer[watch.Broker]

	registry  *prometheus.Registry
	refusals  worker.Refusals
	logLimit  worker.LogLimit
	evictions atomic.Uint64
	heap      worker.Peak
	// unprobed counts the ticks since the probe last passed, and unreviewed those since the last review.
	unprobed, unreviewed atomic.Uint32
}

// Run serves until ctx ends. As long as all of its goroutines are working, it keeps calling progress
// with the number of bytes of memory that it needs.
func Run(ctx context.Context, c *Config, progress func(needs uint64)) error {
	g := newGateway(c)
	web, err := net.Listen("tcp", c.HTTP)
	if err != nil {
		return err
	}
	defer web.Close()
	g.log.Info("started", "version", version.String(), "clients", c.Listen, "http", web.Addr())

	life, stop := worker.StopAfter(ctx, func() { g.backend.Drain(g.access.Held().Connections > 0) })
	var running sync.WaitGroup
	running.Go(func() { stop(g.backend.Run(life, func() { g.tick(progress) })) })
	running.Go(func() { stop(g.serveClients(life, web.Addr())) })
	running.Go(func() { stop(g.review(life)) })
	running.Go(func() { stop(worker.WatchTables(life)) })
	running.Go(func() { stop(worker.PaceCollector(life, g.memory, &g.heap)) })
	running.Go(func() { stop(fmt.Errorf("HTTP port closed: %w", worker.ServePages(life, web, g.pages()))) })
	running.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(life)
}

func newGateway(c *Config) *gateway {
	g := &gateway{config: c, log: slog.Default(), keys: c.keys, registry: prometheus.NewRegistry()}
	g.flagsDamage.Store(&c.Damage)
	control := access.Config{
		Limits: access.Limits{Standing: c.ConnectionMemory}, Now: func() time.Time { return g.backend.Now() },
		Evicted: func(principal string, connections int) {
			g.evictions.Add(uint64(connections))
			g.warn("evicted "+principal, "clients hold too much, so it closed connections of the one that holds most", "of", principal, "connections", connections)
		},
	}
	way := remote.Config{Endpoints: c.Endpoints, Gateways: c.Advertise, Log: g.log}
	if g.keys != nil {
		control.Gateway, control.Authority = &g.keys.first.Identity, g.keys.first.AuthorityKey
		control.Progress = func() uint64 { return 1 } // so it looks at the revocations no more often than it must
	}
	g.access = access.New(control)
	way.Access, way.TLS, way.GatewayTLS = g.access, g.keys.toReplicas(g.access), g.keys.toGateways()
	g.backend = remote.New(way, g.registry)
	g.addMetrics()
	return g
}

// serveClients begins once the group is known, since every reply names that. Until then the port is closed, so clients go elsewhere.
func (g *gateway) serveClients(ctx context.Context, web net.Addr) error {
	select {
	case <-g.backend.Joined():
	case <-ctx.Done():
		return nil
	}
	clients, err := net.Listen("tcp", g.config.Listen)
	if err != nil {
		return err
	}
	defer clients.Close()
	b := g.backend
	broker := watch.NewBroker(b)
	defer broker.Close()
	broker.OnLostRevision = b.ReportLost
	etcd := etcdapi.New(b, broker)
	port := listener.New(listener.Config{
		Backend: b, Access: g.access, TLS: g.keys.toClients(), Refused: g.reportRefusal,
		APIs: []listener.API{etcd, nativeapi.New(b, broker)}, Admit: etcd.Admit, Latency: b.Latency,
		HTTP: httpapi.New(b, broker).Before(etcd.JSON()),
		Full: func() {
			g.warn("full", "has no room for more clients, so it refuses new connections", "connections", g.access.Held().Connections)
		},
		Hung: func(connections int) {
			g.warn("hung", "ended connections whose calls went unanswered, so that their clients reconnect", "connections", connections)
		},
	})
	probes := &worker.Probes{
		Clients: clients.Addr(), Web: web, TLS: g.keys.toItself(), Announce: port.ExpectProbe,
		Check: func(context.Context) error { return broker.Check() }, Registry: g.registry, Refused: b.Metrics.Refused, Evicted: &g.evictions,
	}
	g.broker.Store(broker)

	ctx, stop := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() { stop(probes.Examine(ctx)) })
	running.Go(func() { stop(probes.Probe(ctx, func() { g.unprobed.Store(0) })) })
	running.Go(func() { stop(fmt.Errorf("client port closed: %w", errors.Join(port.Serve(clients), net.ErrClosed))) })
	<-ctx.Done()
	port.Close()
	running.Wait()
	return context.Cause(ctx)
}

// tick reports progress unless a goroutine is stuck. It counts ticks, so a pause of the whole process is no hang.
func (g *gateway) tick(progress func(needs uint64)) {
	if g.broker.Load() == nil {
		g.unprobed.Store(0)
	}
	if max(g.unprobed.Add(1), g.unreviewed.Add(1)) < unprobedTicks {
		progress(g.heap.Raise(0, worker.MaxHeap) + worker.Spare)
	}
}

func (g *gateway) memory() worker.Memory {
	held := g.access.Held()
	return worker.Memory{Held: held.Passing, Standing: held.Standing, MostStanding: g.access.Limits().Standing}
}

// review reads the flags and the keys again, checks that the settings in memory are unchanged, and logs each outage.
func (g *gateway) review(ctx context.Context) error {
	settings, serving := g.settings(), false
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reviewInterval):
		}
		if g.unreviewed.Store(0); g.settings() != settings && ctx.Err() == nil {
			return fmt.Errorf("%w: the configuration has changed", worker.ErrDamaged)
		}
		g.reviewFlags()
		if err := g.keys.review(); err != nil {
			return err
		} else if damage := g.damage(); damage != nil {
			g.warn("keys", "its keys or flags are damaged, so it uses a copy; put the files back", "why", damage)
		}
		if err := g.ready(); err == nil && !serving {
			g.log.Info("serving", "through", g.backend.View().Replica)
			serving = true
		} else if err != nil && serving && g.backend.View().Outage >= reviewInterval {
			g.log.Warn("not serving", "why", err)
			serving = false
		}
	}
}

// reviewFlags takes up the endpoints of an edited file. Its other flags would cost every client its connection, so they await a restart.
func (g *gateway) reviewFlags() {
	c := g.config
	if c.Reread == nil {
		return
	}
	edited, err := c.Reread()
	if err == nil {
		err = edited.Damage
	}
	if g.flagsDamage.Store(&err); err != nil {
		return
	}
	g.backend.SetEndpoints(edited.Endpoints)
	if edited.Listen != c.Listen || edited.HTTP != c.HTTP || !slices.Equal(edited.Advertise, c.Advertise) || edited.ConnectionMemory != c.ConnectionMemory {
		g.warn("flags", "its file of flags has changed in more than --endpoints; restart it to take that up")
	}
}

func (g *gateway) damage() error { return errors.Join(*g.flagsDamage.Load(), g.keys.damage()) }

func (g *gateway) settings() checksum.Hash {
	c := g.config
	return checksum.Of(fmt.Append(nil, c.Keys, c.Endpoints, c.Advertise, g.keys.sum(), g.backend.Closed(), g.access.Limits()))
}

var errOpening = errors.New("starting: it is about to take clients")

func (g *gateway) ready() error {
	if err := g.backend.Ready(); err != nil || g.broker.Load() != nil {
		return err
	}
	return errOpening
}

// warn logs a subject at most once in a while.
func (g *gateway) warn(subject, text string, attributes ...any) {
	if g.logLimit.Allows(time.Now(), subject) {
		g.log.Warn(text, attributes...)
	}
}

func (g *gateway) reportRefusal(from net.Addr, shown *x509.Certificate, why error) {
	if errors.Is(why, access.ErrOtherGateway) && shown != nil && len(rights.Of(shown).For) > 0 {
		return // a gateway that asks whether this one serves, which needs no rights
	}
	client, reason, private := g.refusals.Count(from, shown, why)
	g.warn(reason+" "+client, "refused a client for its certificate", private...)
}
