// Package gate stands between a replica's clients and the rest of it. Each
// connection, whatever it speaks, is one [Caller]. Every request goes through
// [Caller.Submit] and every watch through [Caller.MayWatch], which check its rights;
// and what the replica keeps in memory for it is charged to it, so that the gate
// knows whom to turn out when there is too much.
package gate

import (
	"context"
	"crypto/ecdsa"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/rights"
)

const reviewInterval = 500 * time.Millisecond

// Config describes a gate. The zero Config is for plain text, with the default limits.
type Config struct {
	Limits Limits
	// Authority is set if clients show certificates.
	Authority *ecdsa.PublicKey
	// Installed reads the list of revocations that is among the replica's credentials.
	Installed func() []byte
	// Evicted is told of connections that were closed for want of room.
	Evicted func(party string, connections int)
}

// Gate knows all the callers of one port.
type Gate struct {
	config Config
	// relieving admits one at a time to choose whom to turn out.
	relieving sync.Mutex

	// mutex also guards each caller's account.
	mutex   sync.Mutex
	totals  [pools]int64
	callers map[*Caller]struct{}
	entered uint64
	parties map[string]*party
	// heaviest is the party that holds most passing bytes, and wanted is whether a reply
	// has found no room since the last review.
	heaviest *party
	wanted   bool
	greedy   atomic.Pointer[party]
	shut     bool

	revocations atomic.Pointer[rights.Revocations]
	// informed is set once the group has been asked whom it has revoked.
	informed atomic.Bool
	// stored belongs to whoever holds syncing.
	syncing sync.Mutex
	stored  storedList
}

// New returns a gate. It needs Run.
func New(config Config) *Gate {
	config.Limits = config.Limits.orDefaults()
	g := &Gate{config: config, callers: map[*Caller]struct{}{}, parties: map[string]*party{}}
	g.revocations.Store(new(rights.Revocations))
	g.informed.Store(config.Authority == nil)
	return g
}

// Run looks over the callers until ctx ends, and then turns them all out. If
// clients show certificates, it also follows the group's list of revocations.
func (g *Gate) Run(ctx context.Context, group backend.Backend) {
	var running sync.WaitGroup
	if g.config.Authority != nil {
		running.Go(func() { g.followRevocations(ctx, group) })
	}
	for sleep(ctx, reviewInterval) {
		g.review()
	}
	g.mutex.Lock()
	g.shut = true
	g.mutex.Unlock()
	for _, c := range g.list() {
		c.Close()
	}
	running.Wait()
}

func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Enter makes a caller of a new connection, which costs so much for as long as it
// is open. There may be no room for it, and then it is closed already.
func (g *Gate) Enter(conn io.Closer, from net.Addr, cost int) *Caller {
	c := &Caller{gate: g, conn: conn, stranger: g.config.Authority != nil}
	name := strangers
	if !c.stranger {
		name, _, _ = net.SplitHostPort(from.String())
	}
	g.mutex.Lock()
	c.join(name)
	c.account.held[connections] = 1
	c.count(connections, 1)
	g.entered++
	c.serial = g.entered
	g.callers[c] = struct{}{}
	shut := g.shut
	if g.mutex.Unlock(); shut {
		c.Close()
	}
	g.relieve(connections, g.config.Limits.Connections, 0)
	c.Occupy(cost)
	return c
}

func (g *Gate) list() []*Caller {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	list := make([]*Caller, 0, len(g.callers))
	for c := range g.callers {
		list = append(list, c)
	}
	return list
}
