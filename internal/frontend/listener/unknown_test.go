package listener

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

// serve fails the test if the port closes by itself.
func TestNoNameOfAMethodClosesASoundPort(t *testing.T) {
	conn := dial(t, serve(t, Config{Backend: newBackend(t)}), insecure.NewCredentials())
	call := func(name string) *status.Status {
		return status.Convert(conn.Invoke(t.Context(), name, new(pb.RangeRequest), new(pb.RangeResponse), grpc.WaitForReady(true)))
	}
	for name, want := range map[string]string{
		"/etcdserverpb.KV/Frob":    "unknown method Frob for service etcdserverpb.KV",
		"/etcdserverpb.KV/Watch":   "unknown method Watch for service etcdserverpb.KV",
		"/etcdserverpb.Frob/Range": "unknown service etcdserverpb.Frob",
	} {
		if got := call(name); got.Code() != codes.Unimplemented || got.Message() != want {
			t.Errorf("%s: %v", name, got)
		}
	}
	const known = "/etcdserverpb.KV/Range"
	for _, name := range []string{
		"/", "//", "///", "/Range", known[1:], "/" + known, known + "/", known + "?", known + known, strings.ToLower(known), "/etcdserverpb.KV//Range", "/etcdserverpb.KV/",
	} {
		if got := call(name); got.Code() != codes.Unimplemented {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestPortClosesIfAJSONCallPanics(t *testing.T) {
	listener, config := must(net.Listen("tcp", "127.0.0.1:0")), withEtcd(t, Config{Backend: newBackend(t)})
	causes := map[string]any{"/abort": http.ErrAbortHandler, "/rotten": "index out of range"}
	config.HTTP = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if cause := causes[r.URL.Path]; cause != nil {
			panic(cause)
		}
	})
	port, served := New(config), make(chan error, 1)
	defer port.Close()
	go func() { served <- port.Serve(listener) }()
	for _, path := range []string{"/abort", "/sound", "/rotten"} {
		response, err := new(http.Transport).RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+path, nil)))
		if (err == nil) != (path == "/sound") {
			t.Fatalf("%s gives %v", path, err)
		} else if err == nil {
			response.Body.Close()
		}
	}
	select {
	case err := <-served:
		if !errors.Is(err, corrupt.ErrMemory) {
			t.Error(err)
		}
	case <-time.After(timeout):
		t.Error("the port stays open")
	}
}
