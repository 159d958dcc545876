package worker

import (
	"context"
	"errors"
	"net"
	"net/http"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// visits is a listener that has one connection, which its client has closed already.
type visits struct {
	net.Listener
	conns chan net.Conn
	once  sync.Once
}

func (v *visits) Accept() (net.Conn, error) {
	if conn, open := <-v.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (v *visits) Close() error {
	v.once.Do(func() { close(v.conns) })
	return nil
}

func TestHTTPPortForgetsAHostThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, hosts := &visits{conns: make(chan net.Conn, 1)}, access.New(access.Config{})
		near, far := net.Pipe()
		far.Close()
		listener.conns <- near
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := serveWithin(ctx, hosts, listener, http.NotFoundHandler()); !errors.Is(err, http.ErrServerClosed) {
			t.Fatal(err)
		}
		if kept := reflect.ValueOf(hosts).Elem().FieldByName("principals").Len(); kept > 0 {
			t.Error("it keeps", kept)
		}
	})
}
