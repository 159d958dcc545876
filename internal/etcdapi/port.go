package etcdapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/gate"
	"github.com/keelhaul/keelhaul/internal/watch"
)

const (
	// Some clients open a stream for each watch, and block at this limit.
	maxCallsInConnection = 1 << 14
	maxHeaderBytes       = 8 << 10
	// handshakeTimeout is also how long a new connection may stay silent.
	handshakeTimeout = 20 * time.Second
	healthInterval   = 100 * time.Millisecond
)

// Config is what a Port needs.
type Config struct {
	Backend backend.Backend
	// Shed, if set, reports whether the backend is so full that a call should be
	// refused, and whether that is likely to pass soon.
	Shed func(renewal bool) (full, retry bool)
	// Hub serves the watches. It stays the caller's to close.
	Hub *watch.Hub
	// Gate admits the clients, and the port runs it. Without one they all have all rights.
	Gate *gate.Gate
	// TLS is nil for plain text.
	TLS *tls.Config
	// Register, if set, adds gRPC services beside etcd's.
	Register func(grpc.ServiceRegistrar)
	// Hung, if set, is told of connections that were ended because they had hung.
	Hung func(connections int)

	// lookInterval is for tests.
	lookInterval time.Duration
}

// A Port serves gRPC and HTTP/1.1 on one listener. Each connection goes to one
// server or the other for good, so gRPC runs on its own, faster, transport.
type Port struct {
	backend  backend.Backend
	tls      *tls.Config
	grpc     *grpc.Server
	services map[string]grpc.ServiceInfo
	http     *http.Server
	health   *health.Server
	gate     *gate.Gate
	// turns has a place for each handshake that may compute at once.
	turns chan struct{}

	hung         func(connections int)
	lookInterval time.Duration
	// meters has every gRPC connection's meter as a key.
	meters sync.Map

	life context.Context
	stop context.CancelFunc
}

// NewPort prepares a port, which does nothing until Serve.
func NewPort(config Config) *Port {
	p := &Port{backend: config.Backend, health: health.NewServer(), gate: cmp.Or(config.Gate, gate.New(gate.Config{}))}
	p.hung, p.lookInterval = config.Hung, cmp.Or(config.lookInterval, lookInterval)
	p.life, p.stop = context.WithCancel(context.Background())
	if config.TLS != nil {
		// A client that offers both, such as curl, wants JSON; gRPC offers only h2.
		p.tls = config.TLS.Clone()
		p.turns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/3, 1))
		p.tls.NextProtos = []string{"http/1.1", "h2"}
	}
	s := newService(config.Backend, config.Hub)
	p.grpc = grpc.NewServer(append(p.options(), p.tap(config.Shed))...)
	pb.RegisterKVServer(p.grpc, s)
	pb.RegisterWatchServer(p.grpc, s)
	pb.RegisterLeaseServer(p.grpc, s)
	pb.RegisterClusterServer(p.grpc, s)
	pb.RegisterMaintenanceServer(p.grpc, s)
	s.registerQueues(p.grpc)
	grpc_health_v1.RegisterHealthServer(p.grpc, p.health)
	reflection.Register(p.grpc)
	if config.Register != nil {
		config.Register(p.grpc)
	}
	p.services = p.grpc.GetServiceInfo()
	p.http = &http.Server{
		Handler:           newGateway(s),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
	}
	return p
}

func (p *Port) options() []grpc.ServerOption {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(meteredCodec{codec.Codec{Share: true}}),
		// Workers keep their grown stacks; when all are busy, calls get new goroutines.
		// A stream holds its worker for life, but each idle one costs every collection.
		grpc.NumStreamWorkers(1024),
		// Static windows spare each connection the pings that estimate its bandwidth.
		grpc.StaticStreamWindowSize(256 << 10),
		grpc.StaticConnWindowSize(4 << 20),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsInConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 100 * time.Millisecond, PermitWithoutStream: true}),
		grpc.StreamInterceptor(meterStream),
	}
	if p.tls != nil {
		// Over plain TCP gRPC borrows a read buffer only while it reads. Over TLS
		// each connection keeps one, on top of TLS's own.
		options = append(options, grpc.Creds(handshaken{}), grpc.ReadBufferSize(2<<10))
	}
	return options
}

// tap refuses calls in an overload as soon as their headers have come, with no
// goroutine and no decoding. Calls that show or end something go on being served.
func (p *Port) tap(shed func(renewal bool) (full, retry bool)) grpc.ServerOption {
	return grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
		p.tapped(ctx, call.FullMethodName)
		renewal := call.FullMethodName == pb.Lease_LeaseKeepAlive_FullMethodName
		addsWork := renewal || strings.HasPrefix(call.FullMethodName, "/etcdserverpb.KV/") || call.FullMethodName == pb.Lease_LeaseGrant_FullMethodName
		if !addsWork || shed == nil {
			return ctx, nil
		}
		switch full, retry := shed(renewal); {
		case !full || gate.From(ctx).Modest(0):
			return ctx, nil
		case retry:
			return ctx, errNotExecuted
		default:
			return ctx, errOverloaded
		}
	})
}

// Serve takes over the listener, and may be called once. It returns nil after
// Close, when every connection has been closed.
func (p *Port) Serve(listener net.Listener) error {
	toGRPC, toHTTP := newHandoff(listener.Addr()), newHandoff(listener.Addr())
	var running sync.WaitGroup
	// Each server fails only when its handoff closes, which is how it is stopped.
	running.Go(func() { _ = p.grpc.Serve(toGRPC) })
	running.Go(func() { _ = p.http.Serve(toHTTP) })
	running.Go(p.reportHealth)
	running.Go(func() { p.endHungConnections(p.lookAtMeters) })
	running.Go(func() { p.endHungConnections(lookAtSockets(listener.Addr())) })
	running.Go(func() { p.gate.Run(p.life, p.backend) })
	context.AfterFunc(p.life, func() { listener.Close() })

	defer func() {
		p.stop()
		p.grpc.Stop()
		p.http.Close()
		running.Wait()
	}()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			entered := p.enter(conn)
			running.Go(func() { p.route(entered, toGRPC, toHTTP) })
		case p.life.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("client port: %w", err)
		default:
			// A lack of descriptors or of memory passes.
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// Close makes Serve drop every connection at once; clients go on elsewhere.
func (p *Port) Close() { p.stop() }

func (p *Port) reportHealth() {
	for p.life.Err() == nil {
		state := grpc_health_v1.HealthCheckResponse_SERVING
		if p.backend.Ready() != nil {
			state = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		p.health.SetServingStatus("", state)
		select {
		case <-p.life.Done():
		case <-time.After(healthInterval):
		}
	}
}
