package listener

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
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

func withEtcd(t testing.TB, config Config) Config {
	broker := watch.NewBroker(config.Backend)
	t.Cleanup(broker.Close)
	etcd := etcdapi.New(config.Backend, broker)
	config.APIs, config.Admit = append(config.APIs, etcd), etcd.Admit
	if config.HTTP == nil {
		config.HTTP = etcd.JSON()
	}
	return config
}

// serve returns the address of a new port.
func serve(t testing.TB, config Config) string {
	_, address := start(t, config)
	return address
}

func dial(t testing.TB, address string, security credentials.TransportCredentials) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(security)))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// whoCalls answers with the name of its caller.
type whoCalls struct{ v1.UnimplementedKeelhaulServer }

func (w whoCalls) Register(server grpc.ServiceRegistrar) { v1.RegisterKeelhaulServer(server, w) }

func (whoCalls) Do(ctx context.Context, call *v1.Call) (*v1.Replies, error) {
	reply := &v1.Reply{Wrapped: call.Wrapped}
	reply.Reason, _ = access.From(ctx).Client()
	return &v1.Replies{Replies: []*v1.Reply{reply}}, nil
}

func TestOnePortServesEtcdOurOwnServiceAndHTTP(t *testing.T) {
	// Borrowed for its certificate, and for a client that offers h2 as curl does.
	web := httptest.NewUnstartedServer(nil)
	web.EnableHTTP2 = true
	web.StartTLS()
	web.Close()
	trust := &tls.Config{RootCAs: web.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}

	for _, c := range []struct {
		scheme string
		server *tls.Config
		client credentials.TransportCredentials
	}{
		{"http", nil, insecure.NewCredentials()},
		{"https", web.TLS, credentials.NewTLS(trust)},
	} {
		t.Run(c.scheme, func(t *testing.T) {
			address := serve(t, Config{Backend: newBackend(t), TLS: c.server, APIs: []API{whoCalls{}}})
			silent := must(net.Dial("tcp", address))
			defer silent.Close()

			conn := dial(t, address, c.client)
			must(pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte("a")}))
			for _, size := range []int{10, 100_000} {
				reply := must(v1.NewKeelhaulClient(conn).Do(t.Context(), &v1.Call{Wrapped: make([]byte, size)})).Replies[0]
				if reply.Reason != "127.0.0.1" || len(reply.Wrapped) != size {
					t.Errorf("got %d bytes as %q", len(reply.Wrapped), reply.Reason)
				}
			}
			response := must(web.Client().Get(c.scheme + "://" + address + "/version"))
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Error(response.Status)
			}
		})
	}
}

func TestRequestThatArrivesByteByByteIsRouted(t *testing.T) {
	conn := must(net.Dial("tcp", serve(t, Config{Backend: newBackend(t)})))
	defer conn.Close()
	for _, b := range []byte("POST /v3/lease/leases HTTP/1.0\r\n\r\n") {
		must(conn.Write([]byte{b}))
		time.Sleep(time.Millisecond)
	}
	if reply := must(io.ReadAll(conn)); string(reply[:12]) != "HTTP/1.0 200" {
		t.Errorf("%s", reply)
	}
}

func TestClosedConnectionsMakeRoom(t *testing.T) {
	g := access.New(access.Config{Limits: access.Limits{Connections: 1}})
	address := serve(t, Config{Backend: newBackend(t), Access: g})
	await := func(connections int64) {
		t.Helper()
		for end := time.Now().Add(handshakeTimeout / 2); g.Held().Connections != connections; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%+v is held, not %d connections", g.Held(), connections)
			}
		}
	}
	for _, opening := range []string{"", "GET /version HTTP/1.1\r\nHost: a\r\n\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"} {
		conn := must(net.Dial("tcp", address))
		if must(io.WriteString(conn, opening)); opening != "" {
			must(conn.Read(make([]byte, 1)))
		}
		await(1)
		conn.Close()
		await(0)
	}
}

func TestHealthFollowsTheBackend(t *testing.T) {
	b := newBackend(t)
	address := serve(t, Config{Backend: b})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	health := must(grpc_health_v1.NewHealthClient(dial(t, address, insecure.NewCredentials())).Watch(ctx, &grpc_health_v1.HealthCheckRequest{}))
	b.SetReady(errCutOff)
	for must(health.Recv()).Status != grpc_health_v1.HealthCheckResponse_NOT_SERVING {
	}
	response := must(http.Get("http://" + address + "/health"))
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Error(response.Status)
	}
}

func TestHealthKeepsNoNameThatAClientChose(t *testing.T) {
	port := New(withEtcd(t, Config{Backend: newBackend(t)}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	var serving sync.WaitGroup
	serving.Go(func() { port.Serve(listener) })
	defer serving.Wait()
	defer port.Close()
	health := grpc_health_v1.NewHealthClient(dial(t, listener.Addr().String(), insecure.NewCredentials()))
	for i := range 10 {
		watch := must(health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: fmt.Sprint(i)}))
		if status := must(watch.Recv()).Status; status != grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN {
			t.Error(status)
		}
	}
	port.health.Resume() // for its mutex, which the handlers last held
	if names := reflect.ValueOf(port.health).Elem().FieldByName("updates").Len(); names > 1 {
		t.Error("it keeps", names, "names")
	}
}

func TestCallBelowTheLatestEndsTheConnection(t *testing.T) {
	conn := must(net.Dial("tcp", serve(t, Config{Backend: newBackend(t)})))
	defer conn.Close()
	must(io.WriteString(conn, http2.ClientPreface))
	framer := http2.NewFramer(conn, nil)
	call := func(stream uint32, fields ...string) {
		var block bytes.Buffer
		for field := range slices.Chunk(fields, 2) {
			hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
		}
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
	}
	fields := []string{":method", "POST", ":scheme", "http", ":path", pb.KV_Range_FullMethodName, ":authority", "x", "content-type", "application/grpc"}
	framer.WriteSettings()
	call(1<<31-1, append(fields, "Capital", "x")...) // gRPC throws this out, and does not note its number
	call(1, fields...)
	conn.SetReadDeadline(time.Now().Add(timeout))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the call is served, and charged to nobody")
	}
}

func TestLongHTTPHeadersAreRefused(t *testing.T) {
	address := serve(t, Config{Backend: newBackend(t)})
	for size, want := range map[int]int{7 << 10: http.StatusOK, 9 << 10: http.StatusRequestHeaderFieldsTooLarge} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/version", nil))
		request.Header.Set("Padding", string(bytes.Repeat([]byte("x"), size)))
		response := must(new(http.Transport).RoundTrip(request))
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%d bytes of headers: %s", size, response.Status)
		}
	}
}
