// Package listener serves a replica's client port: gRPC and HTTP/1.1 on one socket, in plain text
// or under TLS. It does not interpret calls: the server passes the APIs to [New] in a [Config], and
// then calls [Listener.Serve].
//
// The listener detects each connection's protocol, and registers the connection with package access
// under the rights of its certificate. It also shares the processor among TLS handshakes, charges
// each caller for what gRPC buffers on its behalf, closes connections whose state has been
// corrupted, notices pauses of the process, and spares etcd's Go client a ping for each call.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
	"github.com/keelhaul/keelhaul/internal/base/mtls"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

const (
	// Some clients open a stream for each watch, and block at this limit.
	maxCallsInConnection = 1 << 14
	maxHeaderBytes       = 8 << 10
	// handshakeTimeout is for TLS. A connection that is merely silent stays, as in etcd, until its room
	// is needed or TCP finds its host dead.
	handshakeTimeout = 20 * time.Second
	healthInterval   = 100 * time.Millisecond
	// farewell is how long a port that closes waits for its last words to leave.
	farewell = 100 * time.Millisecond
)

// An API is a set of gRPC services.
type API interface {
	Register(grpc.ServiceRegistrar)
	// Screen returns a check to run on the bytes of a long message before it is decoded, or nil.
	// Two encoded bytes can decode to a hundred.
	Screen(message any) func(encoded []byte) error
}

// Config is what a Listener needs.
type Config struct {
	Backend backend.Backend
	// Access is the access controller, which the listener runs. If it is nil, every client has all
	// rights.
	Access *access.Controller
	// TLS is nil for plain text.
	TLS  *tls.Config
	APIs []API
	// Admit, if set, may refuse a gRPC call as soon as its headers have come, which costs no
	// goroutine and no decoding. It must not block.
	Admit func(ctx context.Context, method string) error
	// HTTP finds an [access.Address] under [http.LocalAddrContextKey].
	HTTP http.Handler
	// Hung, if set, is told of connections that were ended because they had hung.
	Hung func(connections int)

	// These are for tests.
	lookInterval, farewell time.Duration
	skipLooks              *atomic.Bool
}

// A Listener serves gRPC and HTTP/1.1 on one port. Each connection is handed to one of the two
// servers for its lifetime, so gRPC runs on its own, faster, transport.
type Listener struct {
	config     Config
	controller *access.Controller
	tls        *tls.Config
	turns      *turns
	pauses     *pauses
	// probe is where the watchdog's latest connection comes from.
	probe atomic.Pointer[net.TCPAddr]

	grpc   *grpc.Server
	http   *http.Server
	health *health.Server
	// methods has the full names of all that gRPC serves.
	methods map[string]bool
	// meters has every gRPC connection's meter as a key.
	meters sync.Map
	// json has the socket of every HTTP/1.1 connection, by its descriptor.
	json sync.Map

	life context.Context
	stop context.CancelCauseFunc
}

// New prepares a listener, which does nothing until Serve.
func New(config Config) *Listener {
	l := &Listener{config: config, controller: cmp.Or(config.Access, access.New(access.Config{})), health: health.NewServer(), methods: map[string]bool{}}
	l.pauses = newPauses()
	l.life, l.stop = context.WithCancelCause(context.Background())
	if config.TLS != nil {
		l.turns = newTurns(max(runtime.GOMAXPROCS(0)/3, 1))
		// A client that offers both, such as curl, wants JSON; gRPC offers only h2.
		l.tls = config.TLS.Clone()
		l.tls.NextProtos = []string{"http/1.1", "h2"}
		if l.tls.ClientAuth != tls.NoClientCert {
			mtls.RequireClientCertificate(l.tls)
		}
	}
	l.grpc = grpc.NewServer(l.options()...)
	for _, api := range config.APIs {
		api.Register(guarding{l.grpc})
	}
	grpc_health_v1.RegisterHealthServer(l.grpc, forgetfulHealth{l.health})
	reflection.Register(l.grpc)
	for service, info := range l.grpc.GetServiceInfo() {
		for _, method := range info.Methods {
			l.methods["/"+service+"/"+method.Name] = true
		}
	}
	l.http = &http.Server{
		Handler:        l.closeOnPanic(boundHeaders(config.HTTP)),
		IdleTimeout:    5 * time.Minute,
		MaxHeaderBytes: maxHeaderBytes,
	}
	return l
}

// closeOnPanic takes a handler's panic for damage, as gRPC's is by ending the process. Package http
// would carry on, so a table of routes that had rotted would fail every later call.
func (l *Listener) closeOnPanic(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if cause := recover(); cause != nil {
				if cause != http.ErrAbortHandler {
					l.stop(corrupt.MemoryError(fmt.Sprint("a call in JSON has panicked: ", cause)))
				}
				panic(cause) // package http logs it, and closes the connection
			}
		}()
		next.ServeHTTP(w, r)
	})
}

// boundHeaders makes MaxHeaderBytes exact. Package http allows a few kilobytes more.
func boundHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				size += len(name) + len(": \r\n") + len(value)
			}
		}
		if size > maxHeaderBytes {
			http.Error(w, "the headers are too large", http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (l *Listener) options() []grpc.ServerOption {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(meteredCodec{grpccodec.Codec{Share: true}, l.config.APIs}),
		// Workers keep their grown stacks; when all are busy, calls get new goroutines. A stream
		// holds its worker for its lifetime, but each idle worker adds to every garbage collection.
		grpc.NumStreamWorkers(1024),
		// Static windows spare each connection the pings that estimate its bandwidth.
		grpc.StaticStreamWindowSize(256 << 10),
		grpc.StaticConnWindowSize(4 << 20),
		grpc.MaxRecvMsgSize(backend.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsInConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 100 * time.Millisecond, PermitWithoutStream: true}),
		grpc.StreamInterceptor(meterStream),
		grpc.InTapHandle(l.onHeaders),
		grpc.UnknownServiceHandler(l.onUnknown),
	}
	if l.tls != nil {
		// Over plain TCP gRPC borrows a read buffer only while it reads. Over TLS
		// each connection keeps one, on top of TLS's own.
		options = append(options, grpc.Creds(handshaken{}), grpc.ReadBufferSize(2<<10))
	}
	return options
}

// onHeaders runs on the goroutine that reads the connection.
func (l *Listener) onHeaders(ctx context.Context, call *tap.Info) (context.Context, error) {
	if !l.garbled(call.FullMethodName) {
		access.AddressOf(ctx).Transport.(*meter).unparsed--
	}
	if l.config.Admit == nil {
		return ctx, nil
	}
	return ctx, l.config.Admit(ctx, call.FullMethodName)
}

var errForgotten = corrupt.MemoryError("gRPC has forgotten a method")

// onUnknown gets the calls for which gRPC has found no method. Its table and ours were made from the
// same names, and neither changes. So no call can be in only one of them unless memory is corrupt,
// and then the port closes.
func (l *Listener) onUnknown(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	if l.methods[name] {
		l.stop(errForgotten)
		return status.Error(codes.Unavailable, "keelhaul: this replica's memory is damaged, and the request was not executed")
	}
	// These are gRPC's own words.
	prefix, method := path.Split(name)
	service := strings.Trim(prefix, "/")
	for known := range l.methods {
		if strings.HasPrefix(known, prefix) {
			return status.Errorf(codes.Unimplemented, "unknown method %s for service %s", method, service)
		}
	}
	return status.Errorf(codes.Unimplemented, "unknown service %s", service)
}

// Serve takes over the listener, and may be called once. It returns nil after
// Close, when every connection has been closed. It fails if the port is found damaged.
func (l *Listener) Serve(listener net.Listener) error {
	toGRPC, toHTTP := newHandoff(listener.Addr()), newHandoff(listener.Addr())
	var running sync.WaitGroup
	// Each server fails only when its handoff closes, which is how it is stopped.
	// Nobody waits for gRPC's, since that waits for its handlers.
	go func() { _ = l.grpc.Serve(toGRPC) }()
	running.Go(func() { _ = l.http.Serve(toHTTP) })
	running.Go(l.reportHealth)
	running.Go(func() { l.pauses.run(l.life) })
	running.Go(func() { l.endHungConnections(l.lookAtMeters) })
	running.Go(func() { l.endHungConnections(lookAtSockets(listener.Addr(), l.answeringJSON)) })
	connected, disconnect := context.WithCancel(context.Background())
	running.Go(func() { l.controller.Run(connected, l.config.Backend) })
	context.AfterFunc(l.life, func() { listener.Close() })

	defer func() {
		l.Close()
		l.http.Close()
		toGRPC.Close()
		l.sayGoAway()
		disconnect()
		running.Wait()
	}()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			entered := l.enter(conn)
			running.Go(func() { l.route(entered, toGRPC, toHTTP) })
		case errors.Is(context.Cause(l.life), corrupt.ErrMemory):
			return context.Cause(l.life)
		case l.life.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("client port: %w", err)
		default:
			// A lack of descriptors or of memory is temporary.
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// sayGoAway tells gRPC's clients to begin no more calls here, which would have unknown outcomes.
func (l *Listener) sayGoAway() {
	gone, done := context.WithTimeout(context.Background(), cmp.Or(l.config.farewell, farewell))
	go func() {
		defer done()
		l.grpc.GracefulStop()
	}()
	<-gone.Done()
}

// Close makes Serve send its clients elsewhere, and drop every connection a moment later.
func (l *Listener) Close() { l.stop(nil) }

func (l *Listener) reportHealth() {
	for l.life.Err() == nil {
		state := grpc_health_v1.HealthCheckResponse_SERVING
		if l.config.Backend.Ready() != nil {
			state = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		l.health.SetServingStatus("", state)
		select {
		case <-l.life.Done():
		case <-time.After(healthInterval):
		}
	}
}

// forgetfulHealth gives all unknown services one name. gRPC's server keeps each name that was
// ever watched, and a name may have megabytes.
type forgetfulHealth struct{ *health.Server }

func (h forgetfulHealth) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	if request.Service != "" {
		request.Service = "unknown"
	}
	return h.Server.Watch(request, stream)
}
