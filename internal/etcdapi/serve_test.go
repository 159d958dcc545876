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

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/port"
	"github.com/keelhaul/keelhaul/internal/watch"
)

const patience = 30 * time.Second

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
func serve(t testing.TB, b backend.Backend, shed Shed) string {
	broker := watch.NewBroker(b)
	s := New(b, broker, shed)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	port, served := port.New(port.Config{Backend: b, APIs: []port.API{s}, Admit: s.Admit, HTTP: s.Gateway()}), make(chan error)
	go func() { served <- port.Serve(listener) }()
	t.Cleanup(func() {
		port.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
		broker.Close()
	})
	return listener.Addr().String()
}

func stockClient(t *testing.T, backends ...backend.Backend) (context.Context, *clientv3.Client) {
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, b := range backends {
		config.Endpoints = append(config.Endpoints, serve(t, b, nil))
	}
	client := must(clientv3.New(config))
	t.Cleanup(func() { client.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx, client
}

func dial(t testing.TB, address string, security credentials.TransportCredentials) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(security)))
	t.Cleanup(func() { conn.Close() })
	return conn
}
