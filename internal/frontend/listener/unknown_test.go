package listener

import (
	"errors"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

// forget deletes a key from a map that its package does not export.
func forget(table reflect.Value, key string) {
	reflect.NewAt(table.Type(), unsafe.Pointer(table.UnsafeAddr())).Elem().SetMapIndex(reflect.ValueOf(key), reflect.Value{})
}

func TestPortClosesIfGRPCHasForgottenAMethod(t *testing.T) {
	for _, c := range []struct{ table, service, method string }{
		{"methods", "etcdserverpb.KV", "Txn"},
		{"streams", "etcdserverpb.Watch", "Watch"},
		{"services", "etcdserverpb.Lease", "LeaseGrant"},
	} {
		t.Run(c.table, func(t *testing.T) {
			listener, port := must(net.Listen("tcp", "127.0.0.1:0")), New(withEtcd(t, Config{Backend: newBackend(t)}))
			defer port.Close()
			if services := reflect.ValueOf(port.grpc).Elem().FieldByName("services"); c.table == "services" {
				forget(services, c.service)
			} else {
				forget(services.MapIndex(reflect.ValueOf(c.service)).Elem().FieldByName(c.table), c.method)
			}
			served := make(chan error, 1)
			go func() { served <- port.Serve(listener) }()
			conn := dial(t, listener.Addr().String(), insecure.NewCredentials())
			if err := conn.Invoke(t.Context(), "/"+c.service+"/"+c.method, new(pb.TxnRequest), new(pb.TxnResponse), grpc.WaitForReady(true)); status.Code(err) != codes.Unavailable {
				t.Fatal("the client is not sent elsewhere: ", err)
			}
			select {
			case err := <-served:
				if !errors.Is(err, corrupt.ErrMemory) {
					t.Error(err)
				}
			case <-time.After(timeout):
				t.Error("the port stays open")
			}
		})
	}
}

// serve fails the test if the port closes by itself.
func TestNoNameOfAMethodClosesASoundPort(t *testing.T) {
	address := serve(t, Config{Backend: newBackend(t)})
	call := func(name string) *status.Status {
		conn := dial(t, address, insecure.NewCredentials()) // one that keeps garbling names is ended
		defer conn.Close()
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
