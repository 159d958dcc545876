package watchcall_test

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// A scene is a client port in simulated time, and a client that watches anew whenever its stream ends.
type scene struct {
	ctx     context.Context
	store   *etcdapi.Service
	port    *rpc.Server
	gate    *access.Controller
	roots   []any
	running sync.WaitGroup
	// replaced is set once the worker would have ended.
	replaced atomic.Bool
	// The client takes a token from reading for each response, until that is closed. It has had the revisions up to seen.
	reading chan struct{}
	seen    atomic.Int64
}

func play(t *testing.T, follow func(*scene), plot func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		source := backendtest.New(kv.Limits{})
		broker := watch.NewBroker(source)
		s := &scene{ctx: ctx, store: etcdapi.New(source, broker), gate: access.New(access.Config{}), reading: make(chan struct{})}
		s.port = rpc.New(rpc.Config{}, s.store)
		s.roots = []any{s.port, broker}
		s.seen.Store(s.put(1))
		s.running.Go(func() { s.replaced.CompareAndSwap(false, s.port.Run(ctx) != nil) })
		s.running.Go(func() { s.gate.Run(ctx, source) })
		s.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
				s.replaced.CompareAndSwap(false, broker.Check() != nil)
			}
		})
		s.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				follow(s)
			}
		})
		time.Sleep(time.Second)
		plot(s)
		stop()
		s.running.Wait()
		broker.Close()
		source.Close()
		time.Sleep(time.Minute)
	})
}

func (s *scene) put(size int) (revision int64) {
	response, _ := s.store.Put(s.ctx, &pb.PutRequest{Key: []byte("a"), Value: make([]byte, size)})
	return response.GetHeader().GetRevision()
}

// dial gives the other end of a new connection to serve.
func (s *scene) dial(ctx context.Context, serve func(*memnet.Listener)) (net.Conn, error) {
	wire := memnet.Listen(16 << 10)
	context.AfterFunc(s.ctx, func() { wire.Close() })
	go serve(wire)
	return wire.Dial(ctx)
}

func (s *scene) serveGRPC(wire *memnet.Listener) {
	if conn, err := wire.Accept(); err == nil {
		socket := poll.Wrap(conn)
		s.port.Adopt(socket, socket, &access.Address{Caller: s.gate.Enter(socket, &net.TCPAddr{}, 0)})
	}
}

func (s *scene) serveJSON(wire *memnet.Listener) {
	if conn, err := wire.Accept(); err == nil {
		_ = (&http.Server{Handler: s.store.JSON()}).Serve(&onlyConn{wire, entered{conn, &access.Address{Caller: s.gate.Enter(conn, &net.TCPAddr{}, 0)}}})
	}
}

// An onlyConn is a listener with one connection.
type onlyConn struct {
	net.Listener
	conn net.Conn
}

func (l *onlyConn) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

type entered struct {
	net.Conn
	address *access.Address
}

func (e entered) LocalAddr() net.Addr { return e.address }

func (s *scene) mayRead() {
	select {
	case <-s.reading:
	case <-s.ctx.Done():
	}
}

func (s *scene) followGRPC() {
	conn, _ := grpc.NewClient("passthrough:///replica", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<16),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return s.dial(ctx, s.serveGRPC) }))
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).Watch(s.ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: s.seen.Load() + 1}}})
	}
	for err == nil {
		var response *pb.WatchResponse
		s.mayRead()
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			s.seen.Store(event.Kv.ModRevision)
		}
	}
}

func (s *scene) followJSON() {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return s.dial(ctx, s.serveJSON) }}
	body := fmt.Sprintf(`{"create_request": {"key": "YQ==", "start_revision": %d}}`, s.seen.Load()+1)
	request, _ := http.NewRequestWithContext(s.ctx, http.MethodPost, "http://replica/v3/watch", strings.NewReader(body))
	response, err := transport.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for lines := bufio.NewReader(response.Body); ; {
		s.mayRead()
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		var revision int64
		if _, err := fmt.Sscanf(line[max(strings.LastIndex(line, `"mod_revision"`), 0):], `"mod_revision":"%d"`, &revision); err == nil {
			s.seen.Store(revision)
		}
	}
}

// standsStill reports whether the watch lacks changes 30 s after some damage, and the worker goes on.
// A client that is slow has left some unread at that moment.
func (s *scene) standsStill(slow bool, damage func()) bool {
	if slow {
		for range 5 {
			s.put(40 << 10)
			time.Sleep(time.Millisecond)
		}
	} else {
		close(s.reading)
	}
	time.Sleep(time.Second)
	synctest.Wait()
	if damage(); slow {
		close(s.reading)
	}
	var last int64
	for _, size := range []int{1, 70 << 10, 1} {
		last = max(last, s.put(size))
		time.Sleep(time.Millisecond)
	}
	for range 30 {
		if time.Sleep(time.Second); s.seen.Load() >= last || s.replaced.Load() {
			return false
		}
	}
	return true
}

// The scene cannot show how these heal.
var healedElsewhere = map[string]string{
	"access.Limits.Passing":  "the server's hash of its settings",
	"rpc.loop.stopped":       "the worker's probe, whose connection is refused",
	"rpc.loop.summed":        "a panic",
	"watch.reader.goroutine": "a panic",
	"rpc.conn.inLine":        "a look, since epoll reports the socket again and its imitation does not",
}

func TestNoFlipLeavesAWatchStandingStill(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for -short")
	}
	for door, follow := range map[string]func(*scene){"gRPC": (*scene).followGRPC, "JSON": (*scene).followJSON} {
		for _, slow := range []bool{false, true} {
			var fields map[string][]reflect.Value
			play(t, follow, func(s *scene) {
				if s.standsStill(slow, func() { fields = fieldsOf(s.roots...) }) || len(fields) < 100 {
					t.Error("the scene does not work", s.seen.Load(), len(fields))
				}
			})
			maps.DeleteFunc(fields, func(name string, _ []reflect.Value) bool {
				return healedElsewhere[name] != "" || door == "JSON" && strings.HasPrefix(name, "rpc.")
			})
			for _, name := range slices.Sorted(maps.Keys(fields)) {
				for _, bit := range []int{lowest, 0, 3} {
					if bit != lowest && fields[name][0].Kind() == reflect.Bool {
						break
					}
					t.Run(fmt.Sprint(door, "/slow=", slow, "/", name, "/", bit), func(t *testing.T) {
						play(t, follow, func(s *scene) {
							if s.standsStill(slow, func() {
								for _, field := range fieldsOf(s.roots...)[name] {
									flip(field, bit)
								}
							}) {
								t.Error("the watch stands still")
							}
						})
					})
				}
			}
		}
	}
}
