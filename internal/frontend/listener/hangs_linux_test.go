package listener

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// A patient is a port whose first connection can be made to hang.
type patient struct {
	backend.Backend
	net.Listener
	*testing.T
	conn *grpc.ClientConn

	accepted              atomic.Int32
	reader, handler, loop atomic.Bool
	released              chan struct{}
	served                chan error
}

func waitsForLooks(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for eight looks")
	}
	t.Parallel()
}

func admit(t *testing.T) *patient {
	waitsForLooks(t)
	p := &patient{T: t, Backend: newBackend(t), Listener: must(net.Listen("tcp", "127.0.0.1:0")), released: make(chan struct{}), served: make(chan error, 1)}
	port := New(withEtcd(t, Config{Backend: p}))
	go func() {
		p.served <- port.Serve(p)
		close(p.served)
	}()
	t.Cleanup(func() {
		close(p.released)
		port.Close()
		<-p.served
	})
	p.conn = dial(t, p.Addr().String(), insecure.NewCredentials())
	must(p.put(timeout))
	return p
}

func (p *patient) put(wait time.Duration) (*pb.PutResponse, error) {
	ctx, cancel := context.WithTimeout(p.Context(), wait)
	defer cancel()
	return pb.NewKVClient(p.conn).Put(ctx, &pb.PutRequest{Key: []byte("a")})
}

func (p *patient) hangIf(stuck *atomic.Bool) {
	if stuck.Load() {
		<-p.released
	}
}

func (p *patient) Submit(request backend.Request, done func(backend.Reply, error)) {
	if !request.ReadOnly {
		p.hangIf(&p.loop)
	}
	if p.accepted.Load() > 1 || !p.handler.Load() {
		p.Backend.Submit(request, done)
	}
}

func (p *patient) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err == nil && p.accepted.Add(1) == 1 {
		conn = sickConn{conn.(*net.TCPConn), p}
	}
	return conn, err
}

type sickConn struct {
	*net.TCPConn
	patient *patient
}

func (c sickConn) Read(buffer []byte) (int, error) {
	c.patient.hangIf(&c.patient.reader)
	return c.TCPConn.Read(buffer)
}

func TestHungConnectionIsEnded(t *testing.T) {
	for name, corrupt := range map[string]func(*patient){
		"reader":  func(p *patient) { p.reader.Store(true) },
		"handler": func(p *patient) { p.handler.Store(true) },
	} {
		for client, wait := range map[string]time.Duration{"patient": timeout, "hasty": 200 * time.Millisecond} {
			t.Run(name+"/"+client, func(t *testing.T) {
				p := admit(t)
				corrupt(p)
				for end := time.Now().Add(timeout); p.accepted.Load() == 1; {
					if _, _ = p.put(wait); time.Now().After(end) {
						t.Fatal("it still hangs")
					}
				}
				must(p.put(timeout))
			})
		}
	}
}

// forgetful accepts connections, and gives the port none of them.
type forgetful struct {
	net.Listener
	*testing.T
}

func (f forgetful) Accept() (net.Conn, error) {
	for {
		conn, err := f.Listener.Accept()
		if err != nil {
			return nil, err
		}
		f.Cleanup(func() { conn.Close() })
	}
}

func TestForgottenSocketIsShutDown(t *testing.T) {
	waitsForLooks(t)
	sockets, port := forgetful{must(net.Listen("tcp", "127.0.0.1:0")), t}, New(Config{Backend: newBackend(t)})
	go port.Serve(sockets)
	defer port.Close()
	client := wiretest.Greet(must(net.Dial("tcp", sockets.Addr().String())))
	defer client.Conn.Close()
	if _, err := client.Conn.Read(make([]byte, 1)); err != io.EOF {
		t.Error(err)
	}
}

func TestWaiterForALockIsNotTakenForHung(t *testing.T) {
	p := admit(t)
	lock := func(response *queuepb.LockResponse) error {
		return p.conn.Invoke(t.Context(), "/v3lockpb.Lock/Lock", &queuepb.JoinRequest{Name: []byte("lock")}, response)
	}
	held := new(queuepb.LockResponse)
	if err := lock(held); err != nil {
		t.Fatal(err)
	}
	waiter := make(chan error, 1)
	go func() { waiter <- lock(new(queuepb.LockResponse)) }()
	time.Sleep((rpc.HungLooks + 2) * rpc.LookInterval)
	must(pb.NewKVClient(p.conn).DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: held.Key}))
	if err := <-waiter; err != nil || p.accepted.Load() != 1 {
		t.Error(p.accepted.Load(), "connections:", err)
	}
}

func TestPortClosesIfItsLoopHangs(t *testing.T) {
	p := admit(t)
	p.loop.Store(true)
	if _, err := p.put(timeout); status.Code(err) != codes.Unavailable {
		t.Error("the client is not sent elsewhere: ", err)
	}
	if err := <-p.served; !errors.Is(err, corrupt.ErrMemory) {
		t.Error(err)
	}
}
