// Package port is a replica's client port: one listener for gRPC and HTTP/1.1, in plain
// text or under TLS. It knows nothing of what the calls mean; the APIs are plugged in.
//
//	port.go, route.go        accepting a connection, and finding out what it speaks
//	socket.go, handshake.go  making it a caller of the gate, with its certificate's rights
//	meter*.go, frames.go     charging that caller for what gRPC buffers on its behalf
//	hangs.go, unread_*.go    ending a connection whose state has rotted
//	pings.go                 sparing etcd's Go client a ping for each call
package port

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/gate"
)

const (
	// Some clients open a stream for each watch, and block at this limit.
	maxCallsInConnection = 1 << 14
	maxHeaderBytes       = 8 << 10
	// handshakeTimeout is also how long a new connection may stay silent.
	handshakeTimeout = 20 * time.Second
	healthInterval   = 100 * time.Millisecond
)

// An API is a set of gRPC services.
type API interface {
	Register(grpc.ServiceRegistrar)
	// Screen returns a check to make on the bytes of a long message before it is decoded,
	// or nil. Decoding can make a hundred bytes of two.
	Screen(message any) func(encoded []byte) error
}

// Config is what a Port needs.
type Config struct {
	Backend backend.Backend
	// Gate admits the clients, and the port runs it. Without one they all have all rights.
	Gate *gate.Gate
	// TLS is nil for plain text.
	TLS  *tls.Config
	APIs []API
	// Admit, if set, may refuse a gRPC call as soon as its headers have come, which costs no
	// goroutine and no decoding. It must not block.
	Admit func(ctx context.Context, method string) error
	// HTTP finds a [gate.Address] under [http.LocalAddrContextKey].
	HTTP http.Handler
	// Hung, if set, is told of connections that were ended because they had hung.
	Hung func(connections int)

	// lookInterval is for tests.
	lookInterval time.Duration
}

// A Port serves gRPC and HTTP/1.1 on one listener. Each connection goes to one
// server or the other for good, so gRPC runs on its own, faster, transport.
type Port struct {
	config Config
	gate   *gate.Gate
	tls    *tls.Config
	// turns has a place for each handshake that may compute at once.
	turns chan struct{}

	grpc   *grpc.Server
	http   *http.Server
	health *health.Server
	// methods has the full names of all that gRPC serves.
	methods map[string]bool
	// meters has every gRPC connection's meter as a key.
	meters sync.Map

	life context.Context
	stop context.CancelFunc
}

// New prepares a port, which does nothing until Serve.
func New(config Config) *Port {
	p := &Port{config: config, gate: cmp.Or(config.Gate, gate.New(gate.Config{})), health: health.NewServer(), methods: map[string]bool{}}
	p.life, p.stop = context.WithCancel(context.Background())
	if config.TLS != nil {
		p.turns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/3, 1))
		// A client that offers both, such as curl, wants JSON; gRPC offers only h2.
		p.tls = config.TLS.Clone()
		p.tls.NextProtos = []string{"http/1.1", "h2"}
	}
	p.grpc = grpc.NewServer(p.options()...)
	for _, api := range config.APIs {
		api.Register(p.grpc)
	}
	grpc_health_v1.RegisterHealthServer(p.grpc, p.health)
	reflection.Register(p.grpc)
	for service, info := range p.grpc.GetServiceInfo() {
		for _, method := range info.Methods {
			p.methods["/"+service+"/"+method.Name] = true
		}
	}
	p.http = &http.Server{
		Handler:           config.HTTP,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
	}
	return p
}

func (p *Port) options() []grpc.ServerOption {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(meteredCodec{codec.Codec{Share: true}, p.config.APIs}),
		// Workers keep their grown stacks; when all are busy, calls get new goroutines.
		// A stream holds its worker for life, but each idle one costs every collection.
		grpc.NumStreamWorkers(1024),
		// Static windows spare each connection the pings that estimate its bandwidth.
		grpc.StaticStreamWindowSize(256 << 10),
		grpc.StaticConnWindowSize(4 << 20),
		grpc.MaxRecvMsgSize(backend.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsInConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 100 * time.Millisecond, PermitWithoutStream: true}),
		grpc.StreamInterceptor(meterStream),
		grpc.InTapHandle(p.onHeaders),
	}
	if p.tls != nil {
		// Over plain TCP gRPC borrows a read buffer only while it reads. Over TLS
		// each connection keeps one, on top of TLS's own.
		options = append(options, grpc.Creds(handshaken{}), grpc.ReadBufferSize(2<<10))
	}
	return options
}

// onHeaders runs on the goroutine that reads the connection.
func (p *Port) onHeaders(ctx context.Context, call *tap.Info) (context.Context, error) {
	if !p.garbled(call.FullMethodName) {
		gate.AddressOf(ctx).Transport.(*meter).unparsed--
	}
	if p.config.Admit == nil {
		return ctx, nil
	}
	return ctx, p.config.Admit(ctx, call.FullMethodName)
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
	running.Go(func() { p.gate.Run(p.life, p.config.Backend) })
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
		if p.config.Backend.Ready() != nil {
			state = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		p.health.SetServingStatus("", state)
		select {
		case <-p.life.Done():
		case <-time.After(healthInterval):
		}
	}
}
