package etcdapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/watch"
)

const (
	// Some clients open a stream for each watch, and block at this limit.
	maxCallsInConnection = 1 << 14
	// maxStreams limits the long-lived calls of all connections together.
	maxStreams     = 1 << 17
	maxHeaderBytes = 16 << 10
	// handshakeTimeout is also how long a new connection may stay silent.
	handshakeTimeout = 20 * time.Second
	healthInterval   = 100 * time.Millisecond
)

// Config is what a Port needs.
type Config struct {
	Backend backend.Backend
	// Hub serves the watches. It stays the caller's to close.
	Hub *watch.Hub
	// TLS is nil for plain text.
	TLS *tls.Config
	// Register, if set, adds gRPC services beside etcd's.
	Register func(grpc.ServiceRegistrar)
}

// A Port serves gRPC and HTTP/1.1 on one listener. Each connection goes to one
// server or the other for good, so gRPC runs on its own, faster, transport.
type Port struct {
	backend backend.Backend
	tls     *tls.Config
	grpc    *grpc.Server
	http    *http.Server
	health  *health.Server
	streams atomic.Int64

	life context.Context
	stop context.CancelFunc
}

// NewPort prepares a port, which does nothing until Serve.
func NewPort(config Config) *Port {
	p := &Port{backend: config.Backend, health: health.NewServer()}
	p.life, p.stop = context.WithCancel(context.Background())
	if config.TLS != nil {
		// A client that offers both, such as curl, wants JSON; gRPC offers only h2.
		p.tls = config.TLS.Clone()
		p.tls.NextProtos = []string{"http/1.1", "h2"}
	}
	s := newService(config.Backend, config.Hub)
	p.grpc = grpc.NewServer(p.options()...)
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
		grpc.ForceServerCodecV2(codec.Codec{Share: true}),
		// Workers keep their grown stacks; when all are busy, calls get new goroutines.
		// A stream holds its worker for life, and a replica has some 2,200 of renewals.
		grpc.NumStreamWorkers(4096),
		// Static windows spare each connection the pings that estimate its bandwidth.
		grpc.StaticStreamWindowSize(256 << 10),
		grpc.StaticConnWindowSize(4 << 20),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsInConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 100 * time.Millisecond, PermitWithoutStream: true}),
		grpc.StreamInterceptor(p.limitStreams),
	}
	if p.tls != nil {
		// Over plain TCP gRPC borrows a read buffer only while it reads. Over TLS
		// each connection keeps one, on top of TLS's own.
		options = append(options, grpc.Creds(handshaken{}), grpc.ReadBufferSize(2<<10))
	}
	return options
}

func (p *Port) limitStreams(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	defer p.streams.Add(-1)
	if p.streams.Add(1) > maxStreams {
		return status.Error(codes.Unavailable, "keelhaul: too many streams")
	}
	return handle(server, stream)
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
	context.AfterFunc(p.life, func() { listener.Close() })

	open := newConnections()
	defer func() {
		p.stop()
		open.closeAll()
		p.grpc.Stop()
		p.http.Close()
		running.Wait()
	}()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil && open.admit(conn):
			running.Go(func() { p.route(conn, toGRPC, toHTTP) })
		case err == nil:
			conn.Close()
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
