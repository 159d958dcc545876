package transport_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/transport"
)

const timeout = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type arrival struct {
	from  int
	lane  transport.Lane
	frame []byte
}

// group has three seats, with an address for each. Nothing runs until start.
type group struct {
	t         testing.TB
	dir       string
	configs   []*config.Config
	listeners []net.Listener
	addresses []string
}

func newGroup(t testing.TB) *group {
	g := &group{t: t, dir: t.TempDir()}
	// A host off loopback makes Init issue a client certificate. It is never dialled.
	g.configs = must(config.Init(config.Plan{Dir: g.dir, Replicas: 3, BasePort: 1, Hosts: []string{"192.0.2.1"}}, func(*config.Config) error { return nil }))
	for range g.configs {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		g.listeners, g.addresses = append(g.listeners, listener), append(g.addresses, listener.Addr().String())
	}
	return g
}

// polled is a network with a goroutine that does what the server's node would.
type polled struct {
	*transport.Network
	stop func()
}

func start(listener net.Listener, c transport.Config, handler transport.Handler) polled {
	woken, stop := make(chan struct{}, 1), make(chan struct{})
	c.Wake = func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	}
	network := must(transport.Start(listener, c, handler))
	var polling sync.WaitGroup
	polling.Go(func() {
		for {
			network.Arm()
			select {
			case <-stop:
				return
			case <-woken:
				network.Poll()
			}
		}
	})
	return polled{network, sync.OnceFunc(func() { close(stop); polling.Wait() })}
}

func (p polled) Close() {
	p.stop()
	p.Network.Close()
}

// at returns a [transport.Config.Address] for some addresses as they are now.
func at(addresses []string) func(int) string {
	var all [16]string
	copy(all[:], addresses)
	return func(seat int) string { return all[seat] }
}

func (g *group) start(seat int, handler transport.Handler) polled {
	c := g.configs[seat].PeerConfig()
	c.Address, c.Logger = at(g.addresses), slog.New(slog.DiscardHandler)
	network := start(g.listeners[seat], c, handler)
	g.t.Cleanup(network.Close)
	return network
}

func (g *group) collect(seat int) (polled, chan arrival) {
	arrivals := make(chan arrival, 1000)
	return g.start(seat, func(from int, lane transport.Lane, frame []byte) { arrivals <- arrival{from, lane, frame} }), arrivals
}

func await(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened")
		}
	}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	g := newGroup(t)
	sender, _ := g.collect(2)
	_, arrivals := g.collect(0)
	for _, lane := range []transport.Lane{transport.Control, transport.Data, transport.Repair, transport.Forward} {
		var frames [][]byte
		for i, size := range []int{1, 100, 16<<10 - 5, 3, 200 << 10, transport.LargestFrame, 7} {
			frames = append(frames, bytes.Repeat([]byte{byte(i)}, size))
			await(t, func() bool { return sender.Send(0, lane, frames[i]) })
		}
		for _, frame := range frames {
			await(t, func() bool { return len(arrivals) > 0 })
			if got := <-arrivals; got.from != 2 || got.lane != lane || !bytes.Equal(got.frame, frame) {
				t.Fatalf("%v: got %d bytes from %d on %v", lane, len(got.frame), got.from, got.lane)
			}
		}
	}
	if sender.Send(2, 0, []byte{1}) || sender.Send(-1, 0, []byte{1}) || sender.Send(0, 99, []byte{1}) || sender.Send(0, 0, make([]byte, transport.LargestFrame+1)) {
		t.Fatal("accepted nonsense")
	}
}

func TestStuckLaneDropsAndHoldsUpNoOther(t *testing.T) {
	g := newGroup(t)
	release, heard := make(chan struct{}), make(chan struct{}, 1000)
	defer close(release)
	g.start(1, func(_ int, lane transport.Lane, _ []byte) {
		if lane == transport.Repair {
			<-release
		} else {
			heard <- struct{}{}
		}
	})
	sender, _ := g.collect(0)
	await(t, func() bool { return sender.Connected(1, transport.Repair) })
	for sent := 0; sender.Send(1, transport.Repair, bytes.Repeat([]byte{byte(sent)}, 1<<20)); sent++ {
		if sent > 200 {
			t.Fatal("the queue has no bound")
		}
	}
	await(t, func() bool { return sender.Send(1, transport.Control, []byte{1}) })
	await(t, func() bool { return len(heard) > 0 })
}

func TestLaneIsBackloggedUntilItsPeerReads(t *testing.T) {
	g := newGroup(t)
	release := make(chan struct{})
	resume := sync.OnceFunc(func() { close(release) })
	defer resume()
	g.start(1, func(int, transport.Lane, []byte) { <-release })
	sender, _ := g.collect(0)
	await(t, func() bool { return sender.Send(1, transport.Data, []byte{1}) })
	if !sender.Send(1, transport.Data, make([]byte, transport.LargestFrame)) || !sender.Backlogged(1, transport.Data) || sender.Backlogged(2, transport.Data) {
		t.Error("the backlog is not seen")
	}
	resume()
	await(t, func() bool { return !sender.Backlogged(1, transport.Data) })
}

func TestACopyOfAReplyThatIsStillQueuedIsNotSent(t *testing.T) {
	g := newGroup(t)
	release, sizes := make(chan struct{}), make(chan int, 100)
	resume := sync.OnceFunc(func() { close(release) })
	defer resume()
	g.start(1, func(_ int, _ transport.Lane, frame []byte) { <-release; sizes <- len(frame) })
	sender, _ := g.collect(0)
	await(t, func() bool { return sender.Send(1, transport.Repair, []byte{1}) })
	// The first frame is more than the kernel holds, so the others wait.
	const reply, last = 100 << 10, 2
	await(t, func() bool { return sender.Send(1, transport.Repair, make([]byte, transport.LargestFrame)) })
	await(t, func() bool { return sender.Send(1, transport.Repair, make([]byte, reply)) })
	for range 5 {
		sender.Send(1, transport.Repair, make([]byte, reply))
	}
	sender.Send(1, transport.Repair, make([]byte, last))
	resume()
	copies := 0
	for size := <-sizes; size != last; size = <-sizes {
		if size == reply {
			copies++
		}
	}
	if copies != 1 {
		t.Errorf("the reply came %d times", copies)
	}
}

func TestReconnectsAfterRestart(t *testing.T) {
	g := newGroup(t)
	sender, _ := g.collect(0)
	// This keeps the port between two starts, when any other socket could take it.
	port := must(g.listeners[1].(*net.TCPListener).File())
	defer port.Close()
	for range 3 {
		receiver, arrivals := g.collect(1)
		await(t, func() bool { sender.Send(1, transport.Data, []byte{1}); return len(arrivals) > 0 })
		receiver.Close()
		g.listeners[1] = must(net.FileListener(port))
		await(t, func() bool { return !sender.Connected(1, transport.Data) })
	}
	g.listeners[1].Close()
}

func TestLeavesAConnectionThatSwallowsBytes(t *testing.T) {
	t.Parallel()
	g := newGroup(t)
	_, arrivals := g.collect(1)
	proxy, target := must(net.Listen("tcp", "127.0.0.1:0")), g.addresses[1]
	defer proxy.Close()
	g.addresses[1] = proxy.Addr().String()
	upstreams := make(chan net.Conn, 100)
	go func() {
		for {
			near, err := proxy.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			upstreams <- far
			go io.Copy(near, far)
			go func() { io.Copy(far, near); io.Copy(io.Discard, near); near.Close() }()
		}
	}()
	sender, _ := g.collect(0)
	await(t, func() bool { return sender.Connected(1, transport.Data) && len(upstreams) >= 4 })
	for range len(upstreams) {
		(<-upstreams).Close()
	}
	await(t, func() bool { sender.Send(1, transport.Data, []byte{1}); return len(arrivals) > 0 })
}

func TestOnlyPeersOfThisGroupAndVersionGetIn(t *testing.T) {
	g, stranger := newGroup(t), newGroup(t)
	g.collect(0)
	stem := filepath.Join(config.ClientKeys(g.dir), "client")
	current := format.Link("control")
	for name, attempt := range map[string]struct {
		certificate tls.Certificate
		protocols   []string
	}{
		"peer":          {g.configs[1].PeerCertificate, []string{current}},
		"itself":        {g.configs[0].PeerCertificate, []string{current}},
		"client":        {must(tls.LoadX509KeyPair(stem+".crt", stem+".key")), []string{current}},
		"server":        {g.configs[1].ServerCertificate, []string{current}},
		"other group":   {stranger.configs[1].PeerCertificate, []string{current}},
		"nobody":        {tls.Certificate{}, []string{current}},
		"other version": {g.configs[1].PeerCertificate, []string{fmt.Sprintf("keelhaul/%d/control", format.Wire-1)}},
		"other rules":   {g.configs[1].PeerCertificate, []string{fmt.Sprintf("keelhaul/%d-00000000/control", format.Wire)}},
		"no version":    {g.configs[1].PeerCertificate, nil},
	} {
		connection := tls.Client(must(net.Dial("tcp", g.addresses[0])), &tls.Config{
			RootCAs: g.configs[0].Authority, ServerName: transport.CertificateName(0), NextProtos: attempt.protocols,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &attempt.certificate, nil },
		})
		if _, err := connection.Read(make([]byte, 1)); (err == nil) != (name == "peer") {
			t.Errorf("%s: %v", name, err)
		}
		connection.Close()
	}
}

// BenchmarkRoundTrips keeps a number of 200-byte frames bouncing between two seats.
func BenchmarkRoundTrips(b *testing.B) {
	for _, load := range []struct {
		name     string
		inFlight int
	}{{"one", 1}, {"many", 256}} {
		b.Run(load.name, func(b *testing.B) {
			g := newGroup(b)
			near, arrivals := g.collect(0)
			far, bounced := g.collect(1)
			defer func() { far.Close(); close(bounced) }()
			go func() {
				for a := range bounced {
					far.Send(0, transport.Control, a.frame)
				}
			}()
			await(b, func() bool { return near.Connected(1, transport.Control) && far.Connected(0, transport.Control) })
			for range load.inFlight {
				near.Send(1, transport.Control, make([]byte, 200))
			}
			for b.Loop() {
				near.Send(1, transport.Control, (<-arrivals).frame)
			}
		})
	}
}

// countingListener counts the connections that it accepted, and that are still open.
type countingListener struct {
	net.Listener
	open atomic.Int32
}

type countedConn struct {
	*net.TCPConn
	closed func()
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	return countedConn{conn.(*net.TCPConn), sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (c countedConn) Close() error {
	c.closed()
	return c.TCPConn.Close()
}

// The corruption comes after checks that passed, since a check that remembered its success would be of no use.
func TestCheckFindsACorruptAuthority(t *testing.T) {
	g := newGroup(t)
	listener := &countingListener{Listener: g.listeners[0]}
	g.listeners[0] = listener
	network, _ := g.collect(0)
	check := func() (err error) {
		for i := 0; i < 4 && err == nil; i++ {
			err = network.Check(t.Context())
		}
		return err
	}
	if err := check(); err != nil {
		t.Fatal(err)
	}
	// This shows the race detector that those handshakes have ended.
	await(t, func() bool { return listener.open.Load() == 0 })
	*g.configs[0].Authority = *newGroup(t).configs[0].Authority
	if check() == nil {
		t.Fatal("it was not found")
	}
}
