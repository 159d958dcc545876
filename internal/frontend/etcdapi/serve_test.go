package etcdapi

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

const timeout = 30 * time.Second

var errCutOff = errors.New("cut off")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newBackend(t testing.TB) *backendtest.Backend {
	b := backendtest.New(kv.Limits{})
	t.Cleanup(b.Close)
	return b
}

// serve returns the address of a new port.
func serve(t testing.TB, b backend.Backend, overload func(backend.Request) error) string {
	return serveAs(t, b, overload, func(s *Service) listener.API { return s })
}

// serveAs lets a test stand between gRPC and the service.
func serveAs(t testing.TB, b backend.Backend, overload func(backend.Request) error, api func(*Service) listener.API) string {
	broker := watch.NewBroker(b)
	if overload != nil {
		b = backendtest.Overloaded{Backend: b, Rule: overload}
	}
	s := New(b, broker)
	socket := must(net.Listen("tcp", "127.0.0.1:0"))
	port, served := listener.New(listener.Config{Backend: b, APIs: []listener.API{api(s)}, Admit: s.Admit, HTTP: s.JSON()}), make(chan error)
	go func() { served <- port.Serve(socket) }()
	t.Cleanup(func() {
		port.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
		broker.Close()
	})
	return socket.Addr().String()
}

func stockClient(t *testing.T, backends ...backend.Backend) (context.Context, *clientv3.Client) {
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, b := range backends {
		config.Endpoints = append(config.Endpoints, serve(t, b, nil))
	}
	client := must(clientv3.New(config))
	t.Cleanup(func() { client.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx, client
}

func dial(t testing.TB, address string, security credentials.TransportCredentials) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(security)))
	t.Cleanup(func() { conn.Close() })
	return conn
}
