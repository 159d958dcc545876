// Package nativetest runs keelhaul.v1 servers on loopback for tests. They share
// one state machine, and each can be made to misbehave by itself.
package nativetest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// Group is some replicas in front of one state.
type Group struct {
	*backendtest.Backend
	Replicas []*Replica
}

// Start starts a group, which must be closed. It panics if loopback is unusable. With a
// configuration it speaks TLS.
func Start(replicas int, limits kv.Limits, security ...*tls.Config) *Group {
	return start(replicas, limits, security, func(r *Replica) net.Listener {
		inner, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			panic(err)
		}
		r.Address = inner.Addr().String()
		return inner
	})
}

// StartInMemory starts a group that only [Group.Dial] reaches, for tests in simulated time.
func StartInMemory(replicas int, security ...*tls.Config) *Group {
	var port int
	return start(replicas, kv.Limits{}, security, func(r *Replica) net.Listener {
		port++
		r.Address, r.inMemory = fmt.Sprint("memory:", port), memnet.Listen(1<<20)
		return r.inMemory
	})
}

// Dial connects to a replica.
func (g *Group) Dial(ctx context.Context, address string) (net.Conn, error) {
	for _, r := range g.Replicas {
		if r.Address == address && r.inMemory != nil {
			return r.inMemory.Dial(ctx)
		}
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func start(replicas int, limits kv.Limits, security []*tls.Config, listen func(*Replica) net.Listener) *Group {
	g := &Group{Backend: backendtest.New(limits)}
	group := backend.Group{ID: rand.Uint64()}
	g.SetGroup(group)
	for range replicas {
		r := &Replica{Backend: g.Backend}
		for _, config := range security {
			r.security = config.Clone()
			r.security.NextProtos = append(slices.Clip(config.NextProtos), "h2")
		}
		r.Set(Faults{})
		r.broker = watch.NewBroker(r)
		r.serve(listen(r))
		g.Replicas = append(g.Replicas, r)
		group.Members = append(group.Members, backend.Member{Seat: len(group.Members), ClientURL: "http://" + r.Address})
	}
	g.SetGroup(group)
	return g
}

// Endpoints returns the replicas' addresses.
func (g *Group) Endpoints() (addresses []string) {
	for _, r := range g.Replicas {
		addresses = append(addresses, r.Address)
	}
	return addresses
}

// Set gives every replica the same faults.
func (g *Group) Set(faults Faults) {
	for _, r := range g.Replicas {
		r.Set(faults)
	}
}

// Submitted is the number of requests that the replicas have been given.
func (g *Group) Submitted() (total int64) {
	for _, r := range g.Replicas {
		total += r.Submitted.Load()
	}
	return total
}

// Close stops everything.
func (g *Group) Close() {
	g.Set(Faults{})
	for _, r := range g.Replicas {
		r.stop()
		r.broker.Close()
	}
	g.Backend.Close()
}

// Faults are what a replica does wrong. The fractions are of its requests.
type Faults struct {
	// Paused stops its sockets, without closing them.
	Paused bool
	// Held keeps requests back until it is lifted, as an election does.
	Held bool
	// Delay comes before each request is executed.
	Delay time.Duration
	// NotReady refuses everything, for this reason.
	NotReady error
	// Repairing answers as usual, but says that it is under repair.
	Repairing bool
	// Instead, if set, answers in the group's place.
	Instead backend.Backend

	// Refuse executes nothing, Forget executes and reports an unknown outcome,
	// and Swallow executes and says nothing until the faults change.
	Refuse, Forget, Swallow float64
	// Overload is Refuse, with a final refusal.
	Overload float64
	// Duplicate executes a request a second time, a little later.
	Duplicate float64
	// FlipRequest and FlipReply change one bit.
	FlipRequest, FlipReply float64
}

// Replica is one server, and the faulty backend behind it.
type Replica struct {
	backend.Backend
	Address string
	// Submitted counts requests, and Accepted connections.
	Submitted, Accepted atomic.Int64

	security *tls.Config
	broker   *watch.Broker
	stop     func()
	inMemory *memnet.Listener

	mutex  sync.Mutex
	faults Faults
	// changed is closed when the faults are replaced.
	changed chan struct{}
	sockets []net.Conn
}

// Set replaces the replica's faults.
func (r *Replica) Set(faults Faults) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.changed != nil {
		close(r.changed)
	}
	r.faults, r.changed = faults, make(chan struct{})
}

func (r *Replica) current() (Faults, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.faults, r.changed
}

// Ready implements backend.Backend.
func (r *Replica) Ready() error {
	faults, _ := r.current()
	return errors.Join(faults.NotReady, r.Backend.Ready())
}

// Submit implements backend.Backend.
func (r *Replica) Submit(request backend.Request, done func(backend.Reply, error)) {
	r.Submitted.Add(1)
	faults, changed := r.current()
	switch {
	case faults == Faults{}:
		r.Backend.Submit(request, done)
	case faults.NotReady != nil:
		done(backend.Reply{}, backend.Refuse(backend.ErrNotServing, faults.NotReady))
	case faults.Instead != nil:
		faults.Instead.Submit(request, done)
	case happens(faults.Overload):
		done(backend.Reply{}, backend.ErrOverloaded)
	case happens(faults.Refuse):
		done(backend.Reply{}, backend.ErrQueueFull)
	default:
		go func() { done(r.misbehave(request, faults, changed)) }()
	}
}

func (r *Replica) misbehave(request backend.Request, faults Faults, changed <-chan struct{}) (reply backend.Reply, err error) {
	if faults.Held {
		<-changed
	}
	time.Sleep(faults.Delay)
	request.Wrapped = flip(request.Wrapped, faults.FlipRequest)
	answered := make(chan struct{})
	r.Backend.Submit(request, func(answer backend.Reply, failure error) {
		reply, err = answer, failure
		close(answered)
	})
	<-answered
	if happens(faults.Duplicate) {
		time.AfterFunc(rand.N(20*time.Millisecond), func() { r.Backend.Submit(request, func(backend.Reply, error) {}) })
	}
	if happens(faults.Swallow) {
		<-changed
		return backend.Reply{}, backend.ErrUnknown
	}
	if happens(faults.Forget) {
		return backend.Reply{}, backend.ErrUnknown
	}
	reply.Wrapped, reply.Repairing = flip(reply.Wrapped, faults.FlipReply), faults.Repairing
	return reply, err
}

func happens(chance float64) bool { return rand.Float64() < chance }

func flip(data []byte, chance float64) []byte {
	if len(data) == 0 || !happens(chance) {
		return data
	}
	data = slices.Clone(data)
	data[rand.N(len(data))] ^= 1 << rand.N(8)
	return data
}
