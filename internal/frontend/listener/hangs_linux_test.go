package listener

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
)

const quickLook = 250 * time.Millisecond

// A patient is a port whose first connection can be made to hang. The port takes looks of its own
// only while one does, since on a starved machine an honest call can outlast eight quick looks.
type patient struct {
	backend.Backend
	net.Listener
	*testing.T
	port *Listener
	conn *grpc.ClientConn

	accepted, ended         atomic.Int32
	reader, writer, handler atomic.Bool
	skipLooks               atomic.Bool
	lookAtSockets           func() int
	released                chan struct{}
}

func admit(t *testing.T) *patient {
	t.Parallel()
	p := &patient{T: t, Backend: newBackend(t), Listener: must(net.Listen("tcp", "127.0.0.1:0")), released: make(chan struct{})}
	p.skipLooks.Store(true)
	p.port = New(withEtcd(t, Config{Backend: p, lookInterval: quickLook, skipLooks: &p.skipLooks, Hung: func(n int) {
		p.skipLooks.Store(true)
		p.ended.Add(int32(n))
	}}))
	p.lookAtSockets = lookAtSockets(p.Addr(), p.port.answeringJSON)
	served := make(chan error)
	go func() { served <- p.port.Serve(p) }()
	t.Cleanup(func() {
		close(p.released)
		p.port.Close()
		<-served
	})
	// Its windows do not grow.
	p.conn = must(grpc.NewClient(p.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(1<<16)))
	t.Cleanup(func() { p.conn.Close() })
	must(p.put(timeout, 0))
	return p
}

// look has both witnesses take one look, and fails if either ends a connection.
func (p *patient) look() {
	p.Helper()
	if p.port.lookAtMeters()+p.lookAtSockets() > 0 {
		p.Fatal("its connection was ended")
	}
}

func (p *patient) put(wait time.Duration, size int) (*pb.PutResponse, error) {
	ctx, cancel := context.WithTimeout(p.Context(), wait)
	defer cancel()
	return pb.NewKVClient(p.conn).Put(ctx, &pb.PutRequest{Key: keyOfPatient, Value: make([]byte, size)})
}

var keyOfPatient = []byte("a")

func (p *patient) watch() pb.Watch_WatchClient {
	ctx, cancel := context.WithTimeout(p.Context(), timeout)
	p.Cleanup(cancel)
	stream := must(pb.NewWatchClient(p.conn).Watch(ctx))
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: keyOfPatient}}})
	return stream
}

func (p *patient) meter() *meter {
	for m := range p.port.meters.Range {
		return m.(*meter)
	}
	return nil
}

func (p *patient) hangIf(stuck *atomic.Bool) {
	if stuck.Load() {
		<-p.released
	}
}

func (p *patient) Submit(request backend.Request, done func(backend.Reply, error)) {
	if p.accepted.Load() == 1 {
		p.hangIf(&p.handler)
	}
	p.Backend.Submit(request, done)
}

func (p *patient) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err == nil && p.accepted.Add(1) == 1 {
		tcp := conn.(*net.TCPConn)
		conn = &sickConn{tcp, sickRaw{must(tcp.SyscallConn()), p}}
	}
	return conn, err
}

type sickConn struct {
	net.Conn
	raw sickRaw
}

func (c *sickConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *sickConn) Write(data []byte) (int, error) {
	c.raw.patient.hangIf(&c.raw.patient.writer)
	return c.Conn.Write(data)
}

type sickRaw struct {
	syscall.RawConn
	patient *patient
}

func (r sickRaw) Read(try func(uintptr) bool) error {
	return r.RawConn.Read(func(descriptor uintptr) bool {
		r.patient.hangIf(&r.patient.reader)
		return try(descriptor)
	})
}

func TestHungConnectionIsEnded(t *testing.T) {
	for name, corrupt := range map[string]func(*patient){
		"reader":  func(p *patient) { p.reader.Store(true) },
		"writer":  func(p *patient) { p.writer.Store(true) },
		"handler": func(p *patient) { p.handler.Store(true) },
		"lock": func(p *patient) {
			m := p.meter()
			m.mutex.Lock()
			p.Cleanup(m.mutex.Unlock)
		},
		"forgotten socket": func(p *patient) {
			p.meter().forget()
			p.reader.Store(true)
		},
	} {
		for client, wait := range map[string]time.Duration{"patient": timeout, "hasty": 2 * fairWait} {
			t.Run(name+"/"+client, func(t *testing.T) {
				p := admit(t)
				corrupt(p)
				p.skipLooks.Store(false)
				for end := time.Now().Add(timeout); p.accepted.Load() == 1; {
					if _, _ = p.put(wait, 0); time.Now().After(end) {
						t.Fatal("it still hangs")
					}
				}
				must(p.put(timeout, 0))
			})
		}
	}
}

// A client that says what a corrupt table of headers would make of its calls.
func TestConnectionWhoseCallsAreThrownOutIsEnded(t *testing.T) {
	for name, call := range map[string]func(*patient){
		"unknown method": func(p *patient) {
			_ = p.conn.Invoke(p.Context(), "/etcdserverpb.KV/Pud", new(pb.PutRequest), new(pb.PutResponse))
		},
		"no method's name": func(p *patient) {
			_ = p.conn.Invoke(p.Context(), "/etcdse~!#rpb.KV/Put", new(pb.PutRequest), new(pb.PutResponse))
		},
		"reset": func(p *patient) {
			if m := p.meter(); m != nil {
				_, _ = m.Write([]byte("\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x01"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := admit(t)
			p.skipLooks.Store(false)
			for end := time.Now().Add(timeout); p.ended.Load() == 0; time.Sleep(quickLook / 2) {
				if call(p); time.Now().After(end) {
					t.Fatal("it goes on")
				}
			}
		})
	}
}

func TestClientMayKeepTryingWhatTheServerLacks(t *testing.T) {
	p := admit(t)
	for range 2 * hungLooks {
		for _, method := range []string{pb.Auth_AuthStatus_FullMethodName, "/etcdserverpb.KV/Novel", "/grpc.channelz.v1.Channelz/GetServers"} {
			if err := p.conn.Invoke(p.Context(), method, new(pb.PutRequest), new(pb.PutResponse)); status.Code(err) != codes.Unimplemented {
				t.Fatal(method, err)
			}
		}
		p.look()
	}
}

func TestWatchWhoseEventsDoNotLeaveIsEnded(t *testing.T) {
	p := admit(t)
	stream := p.watch()
	must(stream.Recv())
	p.writer.Store(true)
	other := dial(t, p.Addr().String(), insecure.NewCredentials())
	must(pb.NewKVClient(other).Put(t.Context(), &pb.PutRequest{Key: keyOfPatient}))
	p.skipLooks.Store(false)
	if _, err := stream.Recv(); err == nil || stream.Context().Err() == context.DeadlineExceeded {
		t.Fatal(err)
	}
}

func TestSlowAndIdleClientsAreLeftAlone(t *testing.T) {
	p := admit(t)
	unread, idle := p.watch(), must(pb.NewLeaseClient(p.conn).LeaseKeepAlive(t.Context()))
	must(unread.Recv())
	for range 4 {
		must(p.put(timeout, 1<<20))
		p.look()
	}
	call := func(method string) grpc.ClientStream {
		return must(p.conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, method))
	}
	unsent, unreadReply := call(pb.KV_Range_FullMethodName), call(pb.KV_Range_FullMethodName)
	_, _ = unreadReply.SendMsg(&pb.RangeRequest{Key: keyOfPatient}), unreadReply.CloseSend()

	lock := func() error {
		return p.conn.Invoke(t.Context(), "/v3lockpb.Lock/Lock", &queuepb.JoinRequest{Name: []byte("lock")}, new(queuepb.LockResponse))
	}
	if err := lock(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = lock() }()

	// At first the server does owe replies.
	for end := time.Now().Add(timeout); !p.atRest(5, 2, 3); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the calls have not all come to rest")
		}
	}
	for range 2 * hungLooks {
		time.Sleep(fairWait / 2)
		p.look()
	}
	_, _ = unsent.SendMsg(&pb.RangeRequest{Key: []byte("b")}), unsent.CloseSend()
	for _, err := range []error{unsent.RecvMsg(new(pb.RangeResponse)), unreadReply.RecvMsg(new(pb.RangeResponse)), idle.Send(new(pb.LeaseKeepAliveRequest))} {
		if err != nil {
			t.Error(err)
		}
	}
	must(unread.Recv())
	p.look()
}

// atRest reports whether so many calls are open, have used up their windows, and may last.
func (p *patient) atRest(open, blocked, lasting int) bool {
	m := p.meter()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, t := range m.tabs {
		if m.out.streamWindow+t.window <= 0 {
			blocked--
		}
		if t.lasting {
			lasting--
		}
	}
	return len(m.tabs) == open && blocked == 0 && lasting == 0
}

func TestMeterKnowsWhoIsWaitedFor(t *testing.T) {
	start := func(p *patient, method string, request any) {
		call := must(p.conn.NewStream(p.Context(), &grpc.StreamDesc{ClientStreams: true}, method))
		if _ = call.SendMsg(request); method != pb.KV_Put_FullMethodName {
			_ = call.CloseSend()
		}
	}
	for name, c := range map[string]struct {
		hold    func(*patient)
		awaited bool
	}{
		"unread reply": {func(p *patient) {
			must(p.put(timeout, 1<<20))
			start(p, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: keyOfPatient})
		}, true},
		"unfinished request": {func(p *patient) {
			p.handler.Store(true)
			start(p, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: keyOfPatient})
		}, true},
		"slow replica": {func(p *patient) {
			p.handler.Store(true)
			start(p, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: keyOfPatient})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := admit(t)
			c.hold(p)
			for end, times := time.Now().Add(timeout), 0; times < 100; time.Sleep(time.Millisecond) {
				if times++; p.port.controller.Held().Passing == 0 || p.meter().awaitsClient() != c.awaited {
					times = 0
				}
				if time.Now().After(end) {
					t.Fatal("the meter blames the wrong side")
				}
			}
		})
	}
}

func TestMeterKnowsTheWindows(t *testing.T) {
	p := admit(t)
	for range 8 {
		must(p.put(timeout, 1<<20))
		must(pb.NewKVClient(p.conn).Range(t.Context(), &pb.RangeRequest{Key: keyOfPatient}))
		p.look()
	}
	m := p.meter()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.in.streamWindow != 256<<10 || m.out.streamWindow != 1<<16 || m.in.window < 1<<20 || m.in.window > 4<<20 || m.out.window < -1<<17 || m.out.window > 1<<17 {
		t.Errorf("in %d and %d, out %d and %d", m.in.window, m.in.streamWindow, m.out.window, m.out.streamWindow)
	}
}
