package gate

import (
	"cmp"
	"context"
	"syscall"
)

// Limits are for all callers together. A zero field has its default.
type Limits struct {
	// Connections bounds their number.
	Connections int64
	// Standing bounds the memory of connections and calls that are open, however idle.
	Standing int64
	// Passing bounds the memory of requests and replies. At half of it large replies
	// have to wait, and callers that hold on to theirs are turned out.
	Passing int64
}

func (l Limits) orDefaults() Limits {
	return Limits{cmp.Or(l.Connections, mostConnections()), cmp.Or(l.Standing, 1<<30), cmp.Or(l.Passing, 256<<20)}
}

// spareDescriptors are kept from clients, for the log, the peers and the HTTP port.
const spareDescriptors = 640

func mostConnections() int64 {
	descriptors := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // then memory is the only limit
	allowed := int64(min(descriptors.Cur, 1<<20))
	return max(allowed-spareDescriptors, allowed/2)
}

type pool int

const (
	connections pool = iota
	standing
	passing
	pools
)

func (l *Limits) of(p pool) int64 { return [pools]int64{l.Connections, l.Standing, l.Passing}[p] }

const (
	// smallBytes is a size at which a reply never has to wait.
	smallBytes = 16 << 10
	// A caller is stuck if for stuckReviews in a row it lets go of less than one
	// part in stuckShare of what it holds.
	stuckReviews, stuckShare = 2, 16
)

// account is what one caller is charged.
//
// Invariant: the gate's totals are the sums of the accounts, and within the limits.
// Restored: each review adds them up afresh. An account that has rotted ends with
// its connection, which is the first to go if it claims much.
type account struct {
	held [pools]int64
	// released is the passing bytes that it has let go of since the last review.
	released int64
	stuck    int
	closed   bool
}

// Occupy charges the caller for something that lasts, or with a negative size repays it.
func (c *Caller) Occupy(size int) { c.charge(standing, int64(size)) }

// Hold is Occupy for a request or a reply that is in memory already.
func (c *Caller) Hold(size int) { c.charge(passing, int64(size)) }

// Reserve is Hold for a reply that can wait or be refused, and reports whether there
// was room. While there is any, there is room for one of any size.
func (c *Caller) Reserve(size int) bool {
	if size > smallBytes && !c.HasRoom() {
		return false
	}
	c.Hold(size)
	return true
}

// HasRoom reports whether large replies may be made.
func (c *Caller) HasRoom() bool {
	return c.gate == nil || c.gate.Held().Passing < c.gate.config.Limits.Passing/2
}

// ReleaseWithCall hands bytes that the caller holds over to the transport, which
// repays them once the call's reply has left.
func ReleaseWithCall(ctx context.Context, size int) {
	if address := AddressOf(ctx); address.Transport != nil {
		address.Transport.ReleaseWithCall(ctx, size)
	} else {
		address.Caller.Hold(-size)
	}
}

// charge may close connections, this one too, but waits for none of their goroutines.
func (c *Caller) charge(p pool, size int64) {
	g, a := c.gate, &c.account
	if g == nil || size == 0 {
		return
	}
	g.mutex.Lock()
	if !a.closed {
		if a.held[p], g.totals[p] = a.held[p]+size, g.totals[p]+size; p == passing && size < 0 {
			a.released -= size
		}
	}
	total := g.totals[p]
	g.mutex.Unlock()
	if limit := g.config.Limits.of(p); size > 0 && total > limit {
		g.relieve(p, limit, 0)
	}
}

// Close closes the connection, and clears its account for good.
func (c *Caller) Close() error {
	g := c.gate
	g.mutex.Lock()
	for p, size := range c.account.held {
		g.totals[p] -= size
	}
	c.account = account{closed: true}
	delete(g.callers, c)
	g.mutex.Unlock()
	return c.conn.Close()
}

// Held returns what all callers are charged.
func (g *Gate) Held() Limits {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return Limits{g.totals[connections], g.totals[standing], g.totals[passing]}
}

func (g *Gate) review() {
	var dismissed []*Caller
	g.mutex.Lock()
	g.totals = [pools]int64{}
	for c := range g.callers {
		a := &c.account
		for p, size := range a.held {
			g.totals[p] += size
		}
		if a.stuck++; a.released >= a.held[passing]/stuckShare {
			a.stuck = 0
		}
		a.released = 0
		// A revoked caller stays for long enough to be told.
		if b := c.badge.Load(); b != nil && b.life.Err() != nil {
			if b.warned {
				dismissed = append(dismissed, c)
			}
			b.warned = true
		}
	}
	g.mutex.Unlock()
	for _, c := range dismissed {
		c.Close()
	}
	g.relieve(passing, g.config.Limits.Passing/4, stuckReviews)
}
