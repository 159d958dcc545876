package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/memnet"
	"github.com/keelhaul/keelhaul/internal/base/poll"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/frontend/dock"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A rig is real docks in front of one real state machine, and real gateways' backends, in simulated time.
type rig struct {
	*backendtest.Backend
	t        *testing.T
	ctx      context.Context
	running  sync.WaitGroup
	replicas []*replica
	// roundTrip is that of connections which are made later.
	roundTrip time.Duration
	// others are the ports of the other gateways that later gateways are told of.
	others []*memnet.Listener
}

// A replica can be made to misbehave, and so can the paths to it.
type replica struct {
	backend.Backend
	rig     *rig
	address string
	port    *memnet.Listener
	dock    *dock.Dock
	access  *access.Controller

	// up and down hold what is on its way, and queue the requests that have arrived.
	up, down, queue valve
	dead, weary     atomic.Bool
	stopping        atomic.Bool
	// lingers lets packets through one by one, and keeps back the end of a connection.
	lingers atomic.Bool
	// perByte is how long the paths take to carry each byte.
	perByte atomic.Int64
	// framed makes them carry bytes in packets, each with its headers.
	framed atomic.Bool
	// batcher, if set, takes the requests in place of Submit's stand-in.
	batcher atomic.Pointer[batcher.Batcher]
	// wait is what it says that its batches take, and dials counts its connections.
	wait, dials atomic.Int64
	trouble     atomic.Pointer[error]
	// forgets makes requests take effect, and end as unknown. refusal refuses them, and skips loses changes.
	forgets, skips atomic.Bool
	refusal        atomic.Pointer[error]
	kinship        atomic.Int32
	group          atomic.Pointer[backend.Group]
	// bytes and packets count both ways.
	bytes, packets, renewals, histories atomic.Int64

	mutex sync.Mutex
	// near and far are the gateways' and the replica's ends of its connections.
	near, far []net.Conn
}

// A valve is open unless it is shut.
type valve struct{ shut atomic.Bool }

func (v *valve) pass(ctx context.Context) {
	for v.shut.Load() && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

func story(t *testing.T, replicas int, tell func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r := &rig{Backend: backendtest.New(kv.Limits{}), t: t, ctx: ctx, roundTrip: 10 * time.Millisecond}
		for range replicas {
			r.addReplica()
		}
		defer r.Close()
		defer r.running.Wait()
		defer stop()
		tell(r)
	})
}

func (r *rig) addReplica() *replica { return r.addToSite(0, nil) }

func (r *rig) addToSite(succession uint32, unfilled func() bool) *replica {
	p := &replica{Backend: r.Backend, rig: r, address: fmt.Sprintf("r%d:2379", len(r.replicas)+1), port: memnet.Listen(1 << 20)}
	r.replicas = append(r.replicas, p)
	broker := watch.NewBroker(p)
	p.dock = dock.New(dock.Config{Wait: func() time.Duration { return time.Duration(p.wait.Load()) }, Backend: p, Native: nativeapi.New(p, broker), Weary: p.weary.Load, Stopping: p.stopping.Load, Succession: succession, Unfilled: unfilled, Now: func() time.Time { return time.Now().Add(time.Hour) }})
	server, controller := rpc.New(rpc.Config{}, p.dock), access.New(access.Config{})
	p.access = controller
	r.running.Go(func() {
		server.Run(r.ctx)
		p.port.Close()
		p.kill()
		broker.Close()
	})
	r.running.Go(func() {
		for conn, err := p.port.Accept(); err == nil; conn, err = p.port.Accept() {
			polled := poll.Wrap(conn)
			server.Adopt(polled, polled, &access.Address{Caller: controller.Enter(polled, conn.RemoteAddr(), 0)})
		}
	})
	return p
}

func (p *replica) Ready() error {
	if trouble := p.trouble.Load(); trouble != nil {
		return *trouble
	}
	return p.Backend.Ready()
}

func (p *replica) Group() backend.Group {
	if group := p.group.Load(); group != nil {
		return *group
	}
	return p.Backend.Group()
}

func (p *replica) Compare(_, _ []byte) backend.Kinship { return backend.Kinship(p.kinship.Load()) }

func (p *replica) Follow(follow func([]byte)) {
	p.Backend.Follow(func(changes []byte) {
		if !p.skips.Load() {
			follow(changes)
		}
	})
}

// Submit asks for a write's sender at the last moment, as a batcher does.
func (p *replica) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetHistory() != nil {
		p.histories.Add(1)
	} else if request.Renewal {
		p.renewals.Add(1)
	}
	if b := p.batcher.Load(); b != nil {
		b.Submit(request, done)
		return
	}
	p.rig.running.Go(func() {
		p.queue.pass(p.rig.ctx)
		for request.Sender != nil && request.Sender.Presence() == backend.Unheard && p.rig.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		switch refusal, forgets := p.refusal.Load(), p.forgets.Load(); {
		case refusal != nil:
			done(backend.Reply{}, *refusal)
		case p.Ready() != nil, request.Sender != nil && request.Sender.Presence() == backend.Gone:
			done(backend.Reply{}, backend.ErrRefused)
		case forgets:
			p.Backend.Submit(request, func(backend.Reply, error) { done(backend.Reply{}, backend.ErrUnknown) })
		default:
			p.Backend.Submit(request, done)
		}
	})
}

// kill ends the replica's connections, and refuses new ones.
func (p *replica) kill() {
	p.dead.Store(true)
	p.hangUp(&p.near)
	p.hangUp(&p.far)
}

func (p *replica) hangUp(ends *[]net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range *ends {
		conn.Close()
	}
	*ends = nil
}

// pause stops both directions without a word.
func (p *replica) pause(on bool) {
	p.up.shut.Store(on)
	p.down.shut.Store(on)
}

func (r *rig) dial(ctx context.Context, address string) (net.Conn, error) {
	if number, found := strings.CutPrefix(address, "other:"); found {
		i, _ := strconv.Atoi(number)
		return r.others[i].Dial(ctx)
	}
	i := slices.IndexFunc(r.replicas, func(p *replica) bool { return p.address == address })
	if i < 0 || r.replicas[i].dead.Load() {
		return nil, errors.New("connection refused")
	}
	p := r.replicas[i]
	far, err := p.port.Dial(ctx)
	if err != nil {
		return nil, err
	}
	p.dials.Add(1)
	own, near := net.Pipe()
	p.mutex.Lock()
	p.near, p.far = append(p.near, near), append(p.far, far)
	p.mutex.Unlock()
	p.carry(far, near, &p.up)
	p.carry(near, far, &p.down)
	time.Sleep(r.roundTrip)
	return own, nil
}

const packetBytes, headerBytes = 1448, 66

// carry delays one direction. Even its end comes only behind all that was sent.
func (p *replica) carry(to, from net.Conn, v *valve) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets, delay := make(chan packet, 1<<12), p.rig.roundTrip/2
	p.rig.running.Go(func() {
		defer close(packets)
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			if packets <- (packet{slices.Clone(buffer[:n]), time.Now().Add(delay)}); err != nil {
				return
			}
			p.bytes.Add(int64(n))
			p.packets.Add(1)
		}
	})
	p.rig.running.Go(func() {
		defer to.Close()
		defer func() {
			for p.lingers.Load() && p.rig.ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
		}()
		for next := range packets {
			time.Sleep(time.Until(next.due))
			for ; p.framed.Load() && len(next.data) > packetBytes && p.rig.ctx.Err() == nil; next.data = next.data[packetBytes:] {
				time.Sleep(time.Duration(p.perByte.Load() * (packetBytes + headerBytes)))
				v.pass(p.rig.ctx)
				to.Write(next.data[:packetBytes])
			}
			if p.framed.Load() {
				time.Sleep(time.Duration(p.perByte.Load() * headerBytes))
			}
			time.Sleep(time.Duration(p.perByte.Load() * int64(len(next.data))))
			if v.pass(p.rig.ctx); len(next.data) > 0 {
				to.Write(next.data)
			}
			if p.lingers.Load() {
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}

// A gateway is a remote backend and its broker.
type gateway struct {
	*Backend
	rig    *rig
	broker *watch.Broker
	// ended gets what Run has returned.
	ended chan error
}

// launch starts a gateway that is given some replicas, or else all.
func (r *rig) launch(known ...*replica) *gateway { return r.launchWith(func(*Config) {}, known...) }

func (r *rig) launchWith(adjust func(*Config), known ...*replica) *gateway {
	config := Config{Dial: r.dial, Gateways: []string{"http://gateway:2379"}, Access: access.New(access.Config{}), Log: slog.New(slog.DiscardHandler)}
	if known == nil {
		known = r.replicas
	}
	for _, p := range known {
		config.Endpoints = append(config.Endpoints, p.address)
	}
	for i := range r.others {
		config.Gateways = append(config.Gateways, fmt.Sprint("http://other:", i))
	}
	adjust(&config)
	g := &gateway{Backend: New(config, prometheus.NewRegistry()), rig: r, ended: make(chan error, 1)}
	g.broker = watch.NewBroker(g.Backend)
	r.running.Go(func() {
		g.ended <- g.Run(r.ctx, func() {})
		g.broker.Close()
	})
	return g
}

func (r *rig) gateway(known ...*replica) *gateway {
	g := r.launch(known...)
	r.within(10*time.Second, "the gateway is ready", func() bool { return g.Ready() == nil })
	return g
}

func (r *rig) within(limit time.Duration, what string, holds func() bool) {
	r.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > limit {
			r.t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// inUse returns the gateway's replica, or nil.
func (g *gateway) inUse() *replica {
	address := g.View().Replica
	for _, p := range g.rig.replicas {
		if p.address == address {
			return p
		}
	}
	return nil
}

// A client may leave while its request is under way.
type client struct {
	name string
	// gone is set once the gateway knows that it has left, and closed if only an echo would show that.
	gone, closed, cut atomic.Bool
	// mute is set if it cannot be asked.
	mute     bool
	deadline time.Time
}

// Echo is answered once the client is not cut off. A hang-up that the cut has held comes first.
func (c *client) Echo(ctx context.Context) error {
	if c.mute {
		return errors.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(ctx, access.EchoWait)
	defer cancel()
	for c.cut.Load() && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
	if c.closed.Load() {
		c.gone.Store(true)
	}
	return ctx.Err()
}

func (c *client) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *client) Presence() backend.Presence {
	if c.gone.Load() || !c.deadline.IsZero() && time.Now().After(c.deadline) {
		return backend.Gone
	}
	return backend.Waiting
}

type result struct {
	*pb.Response
	seal []byte
	err  error
}

func start(to backend.Backend, request *pb.Request, from *client) <-chan result {
	wrapped, results := pb.WrapRequest(request), make(chan result, 1)
	to.Submit(backend.Request{
		Wrapped: wrapped, ReadOnly: kvapi.ReadOnly(request), Renewal: request.GetLeaseRenew() != nil, Client: &backend.Client{Name: cmp.Or(from.name, "rtu-7"), Line: from}, Sender: from,
	}, func(reply backend.Reply, err error) {
		var response *pb.Response
		if err == nil {
			response, err = pb.UnwrapResponse(reply.Wrapped, wrapped)
		}
		results <- result{response, reply.Seal, errors.Join(err, response.Err())}
	})
	return results
}

func do(to backend.Backend, request *pb.Request) result { return <-start(to, request, new(client)) }

func put(key, value string) *pb.Request {
	return &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

func get(key string) *pb.Request {
	return &pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte(key)}}}
}

func add(key string) *pb.Request {
	return &pb.Request{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte(key), Delta: 1}}}
}

// value reads the state itself.
func (r *rig) value(key string) string {
	read := do(r.Backend, get(key))
	r.must(read.err)
	if pairs := read.GetRange().GetKvs(); len(pairs) > 0 {
		return string(pairs[0].Value)
	}
	return ""
}

func (r *rig) count(key string) int {
	count, _ := strconv.Atoi(r.value(key))
	return count
}

// A watcher collects the values of one watch, as its client would.
type watcher struct {
	mutex  sync.Mutex
	values []string
	err    error
}

func (g *gateway) watch(key, end string, options ...func(*watch.Stream)) *watcher {
	w, stream := new(watcher), g.broker.Open(g.rig.ctx)
	for _, option := range options {
		option(stream)
	}
	w.err = stream.Create(watch.Spec{Key: []byte(key), RangeEnd: []byte(end)})
	g.rig.running.Go(func() {
		defer stream.Close()
		for err := error(nil); err == nil; {
			var responses []watch.Response
			responses, err = stream.Next()
			w.mutex.Lock()
			for _, response := range responses {
				for _, event := range response.Events {
					w.values = append(w.values, string(event.Kv.Value))
				}
				if response.Kind == watch.Compacted {
					err = pb.Error_ERROR_COMPACTED
				}
			}
			w.err = err
			w.mutex.Unlock()
		}
	})
	return w
}

func (w *watcher) seen() ([]string, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.values), w.err
}

func (r *rig) sees(limit time.Duration, w *watcher, want ...string) {
	r.t.Helper()
	values, err := w.seen()
	for began := time.Now(); len(values) < len(want) && err == nil && time.Since(began) < limit; values, err = w.seen() {
		time.Sleep(5 * time.Millisecond)
	}
	if err != nil || !slices.Equal(values, want) {
		r.t.Fatalf("within %v the watch has %q and %v, and not %q", limit, values, err, want)
	}
}
