package port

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

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/etcdapi/queuepb"
)

// quickLook leaves a busy machine two seconds for an honest call.
const quickLook = 250 * time.Millisecond

// A patient is a port whose first connection can be made to hang.
type patient struct {
	backend.Backend
	net.Listener
	*testing.T
	port *Port
	conn *grpc.ClientConn

	accepted, ended         atomic.Int32
	reader, writer, handler atomic.Bool
	released                chan struct{}
}

func admit(t *testing.T) *patient {
	t.Parallel()
	p := &patient{T: t, Backend: newBackend(t), Listener: must(net.Listen("tcp", "127.0.0.1:0")), released: make(chan struct{})}
	p.port = New(withEtcd(t, Config{Backend: p, lookInterval: quickLook, Hung: func(n int) { p.ended.Add(int32(n)) }}))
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
	must(p.put(patience, 0))
	return p
}

func (p *patient) put(wait time.Duration, size int) (*pb.PutResponse, error) {
	ctx, cancel := context.WithTimeout(p.Context(), wait)
	defer cancel()
	return pb.NewKVClient(p.conn).Put(ctx, &pb.PutRequest{Key: keyOfPatient, Value: make([]byte, size)})
}

var keyOfPatient = []byte("a")

func (p *patient) watch() pb.Watch_WatchClient {
	ctx, cancel := context.WithTimeout(p.Context(), patience)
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
	for name, rot := range map[string]func(*patient){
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
		for client, wait := range map[string]time.Duration{"patient": patience, "hasty": 2 * fairWait} {
			t.Run(name+"/"+client, func(t *testing.T) {
				p := admit(t)
				rot(p)
				for end := time.Now().Add(patience); p.accepted.Load() == 1; {
					if _, _ = p.put(wait, 0); time.Now().After(end) {
						t.Fatal("it still hangs")
					}
				}
				must(p.put(patience, 0))
			})
		}
	}
}

// A client that says what a rotten table of headers would make of its calls.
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
			for end := time.Now().Add(patience); p.ended.Load() == 0; time.Sleep(quickLook / 2) {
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
		time.Sleep(quickLook / 2)
	}
	if p.ended.Load() > 0 {
		t.Error("its connection was ended")
	}
}

func TestWatchWhoseEventsDoNotLeaveIsEnded(t *testing.T) {
	p := admit(t)
	stream := p.watch()
	must(stream.Recv())
	p.writer.Store(true)
	other := dial(t, p.Addr().String(), insecure.NewCredentials())
	must(pb.NewKVClient(other).Put(t.Context(), &pb.PutRequest{Key: keyOfPatient}))
	if _, err := stream.Recv(); err == nil || stream.Context().Err() == context.DeadlineExceeded {
		t.Fatal(err)
	}
}

func TestSlowAndIdleClientsAreLeftAlone(t *testing.T) {
	p := admit(t)
	unread, idle := p.watch(), must(pb.NewLeaseClient(p.conn).LeaseKeepAlive(t.Context()))
	must(unread.Recv())
	for range 4 {
		must(p.put(patience, 1<<20))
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

	time.Sleep(2 * hungLooks * quickLook)
	_, _ = unsent.SendMsg(&pb.RangeRequest{Key: []byte("b")}), unsent.CloseSend()
	for _, err := range []error{unsent.RecvMsg(new(pb.RangeResponse)), unreadReply.RecvMsg(new(pb.RangeResponse)), idle.Send(new(pb.LeaseKeepAliveRequest))} {
		if err != nil {
			t.Error(err)
		}
	}
	if must(unread.Recv()); p.ended.Load() > 0 {
		t.Error("its connection was ended")
	}
}

func TestMeterKnowsTheWindows(t *testing.T) {
	p := admit(t)
	for range 8 {
		must(p.put(patience, 1<<20))
		must(pb.NewKVClient(p.conn).Range(t.Context(), &pb.RangeRequest{Key: keyOfPatient}))
	}
	m := p.meter()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.in.streamWindow != 256<<10 || m.out.streamWindow != 1<<16 || m.in.window < 1<<20 || m.in.window > 4<<20 || m.out.window < -1<<17 || m.out.window > 1<<17 {
		t.Errorf("in %d and %d, out %d and %d", m.in.window, m.in.streamWindow, m.out.window, m.out.streamWindow)
	}
}
