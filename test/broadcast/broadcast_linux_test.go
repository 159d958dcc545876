// Package broadcast measures what a client port spends on watches: for each event that it delivers, and for each idle stream.
//
//	go test ./test/broadcast -bench . -benchtime 30x [-args -clients 17000 -port-profile FILE]
//
// The port is a process of its own, with one processor and no replica behind it, so all of its CPU time is counted.
package broadcast

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

var (
	clients = flag.Int("clients", 3000, "how many connections there are, each with two watches")
	profile = flag.String("port-profile", "", "a file for the port's CPU profile")
	isPort  = flag.Bool("port", false, "be the port")
)

const dispatch, valueBytes, idleTime = "dispatch", 256, 10 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestMain(m *testing.M) {
	if flag.Parse(); *isPort {
		servePort()
		return
	}
	m.Run()
}

// borrowedTLS returns httptest's keys, which are the same in each process.
func borrowedTLS() (server, client *tls.Config) {
	web := httptest.NewTLSServer(nil)
	defer web.Close()
	client = &tls.Config{RootCAs: x509.NewCertPool()}
	client.RootCAs.AddCert(web.Certificate())
	return &tls.Config{Certificates: web.TLS.Certificates}, client
}

// servePort prints its address, and then answers each line of its input with a number.
func servePort() {
	b := backendtest.New(kv.Limits{})
	broker := watch.NewBroker(b)
	etcd, socket := etcdapi.New(b, broker), must(net.Listen("tcp", "127.0.0.1:0"))
	keys, _ := borrowedTLS()
	go listener.New(listener.Config{
		Backend: b, TLS: keys, APIs: []listener.API{etcd, nativeapi.New(b, broker)}, Admit: etcd.Admit, HTTP: httpapi.New(b, broker).Before(etcd.JSON()),
	}).Serve(socket)
	fmt.Println(socket.Addr())
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		switch orders.Text() {
		case "watches":
			fmt.Println(broker.Watches())
		case "memory":
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			fmt.Println(memory.HeapAlloc + memory.StackInuse)
			if *profile != "" && broker.Watches() > 0 {
				_ = pprof.StartCPUProfile(must(os.Create(*profile)))
			}
		case "put":
			put := &v1.PutRequest{Key: []byte(dispatch), Value: make([]byte, valueBytes)}
			fmt.Println(must(backend.Ask(context.Background(), b, &v1.Request{Op: &v1.Request_Put{Put: put}})).Header.Index)
		case "cpu":
			var usage syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
			fmt.Println(usage.Utime.Nano() + usage.Stime.Nano())
		}
	}
	pprof.StopCPUProfile()
}

// A client has an address of its own, as a device has a name. It calls heard for each event.
type client struct {
	ctx     context.Context
	address string
	keys    *tls.Config
	dialer  net.Dialer
	watched []string
	heard   func()
}

func (c *client) connect() *grpc.ClientConn {
	conn := must(grpc.NewClient(c.address, grpc.WithTransportCredentials(credentials.NewTLS(c.keys)),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return c.dialer.DialContext(ctx, "tcp", address)
		})))
	context.AfterFunc(c.ctx, func() { conn.Close() })
	return conn
}

func (c *client) watchAsEtcd() {
	stream := must(pb.NewWatchClient(c.connect()).Watch(c.ctx))
	for _, key := range c.watched {
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}})
	}
	go func() {
		for r, err := stream.Recv(); err == nil; r, err = stream.Recv() {
			for range r.Events {
				c.heard()
			}
		}
	}()
}

func (c *client) watchNatively() {
	conn := c.connect()
	for _, key := range c.watched {
		call := &v1.Call{Wrapped: v1.WrapRequest(&v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{Key: []byte(key)}}})}
		stream := must(v1.NewKeelhaulClient(conn).Watch(c.ctx, call))
		go func() {
			for r, err := stream.Recv(); err == nil; r, err = stream.Recv() {
				if len(r.Wrapped) > valueBytes {
					c.heard()
				}
			}
		}()
	}
}

func (c *client) watchOverHTTP() {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: c.keys, DialContext: c.dialer.DialContext}}
	for _, key := range c.watched {
		request := must(http.NewRequestWithContext(c.ctx, http.MethodPost, "https://"+c.address+httpapi.Path+"watch", strings.NewReader(fmt.Sprintf(`{"key":%q}`, key))))
		request.Header.Set("Content-Type", "application/json")
		body := must(web.Do(request)).Body
		go func() {
			defer body.Close()
			for lines := bufio.NewScanner(body); lines.Scan(); {
				if len(lines.Bytes()) > valueBytes {
					c.heard()
				}
			}
		}()
	}
}

func BenchmarkEtcd(b *testing.B)   { measure(b, (*client).watchAsEtcd) }
func BenchmarkNative(b *testing.B) { measure(b, (*client).watchNatively) }
func BenchmarkHTTP(b *testing.B)   { measure(b, (*client).watchOverHTTP) }

// startPort returns its address, and a way to give it an order.
func startPort(b *testing.B) (address string, ask func(order string) float64) {
	port := exec.Command(os.Args[0], "-port", "-port-profile", *profile)
	port.Env, port.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	orders, answers := must(port.StdinPipe()), bufio.NewReader(must(port.StdoutPipe()))
	if err := port.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		orders.Close()
		_ = port.Wait()
	})
	must(fmt.Fscanln(answers, &address))
	return address, func(order string) (answer float64) {
		must(io.WriteString(orders, order+"\n"))
		must(fmt.Fscanln(answers, &answer))
		return answer
	}
}

// One iteration is a broadcast. What the idle streams would have cost meanwhile is taken off.
func measure(b *testing.B, begin func(*client)) {
	address, ask := startPort(b)
	_, keys := borrowedTLS()
	empty, count := ask("memory"), float64(*clients)
	var unheard sync.WaitGroup
	for i := range *clients {
		from := &net.TCPAddr{IP: net.IPv4(127, 1, byte(i/250), byte(1+i%250))}
		begin(&client{b.Context(), address, keys, net.Dialer{LocalAddr: from}, []string{dispatch, fmt.Sprint("device/", i)}, unheard.Done})
	}
	for began := time.Now(); ask("watches") < 2*count; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			b.Fatal("the port took only", ask("watches"), "watches")
		}
	}
	time.Sleep(2 * time.Second)
	memory, before := ask("memory")-empty, ask("cpu")
	time.Sleep(idleTime)
	idle, began := (ask("cpu")-before)/idleTime.Seconds(), time.Now()
	before = ask("cpu")
	for b.Loop() {
		unheard.Add(*clients)
		ask("put")
		unheard.Wait()
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((ask("cpu")-before-idle*time.Since(began).Seconds())/1e3/count/float64(b.N), "µs/event")
	b.ReportMetric(idle/1e3/count, "µs/s/idle-client")
	b.ReportMetric(memory/count/1024, "KiB/client")
}
