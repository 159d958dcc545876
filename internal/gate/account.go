package gate

import (
	"cmp"
	"maps"
	"syscall"
)

// Limits are for all callers together. A zero field has its default.
type Limits struct {
	// Connections bounds their number.
	Connections int64
	// Standing bounds the memory of connections and calls that are open, however idle.
	Standing int64
	// Passing bounds the memory of requests and replies. Large replies have to wait
	// well before it is reached.
	Passing int64
}

func (l Limits) orDefaults() Limits {
	return Limits{cmp.Or(l.Connections, mostConnections()), cmp.Or(l.Standing, 1<<30), cmp.Or(l.Passing, 224<<20)}
}

// spareDescriptors are kept from clients, for the log, the peers and the HTTP port.
const spareDescriptors = 640

func mostConnections() int64 {
	descriptors := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // then memory is the only limit
	allowed := int64(min(descriptors.Cur, 1<<20))
	return max(allowed-spareDescriptors, allowed/2)
}

// CallBytes is what an open call costs while idle, in heap and stacks, as measured.
const CallBytes = 20 << 10

// A pool is one of the things that Limits bound.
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
	// A caller is stuck if for stuckReviews in a row it reads or lets go of less than
	// one part in stuckShare of what it holds. It is turned out if others want the room.
	stuckReviews, stuckShare = 3, 64
)

// account is what one caller is charged.
//
// Invariant: the gate's totals are the sums of the accounts, and within the limits.
// Restored: each review adds them up afresh. An account that has rotted ends with
// its connection, which is the first to go if it claims much, and goes at the next
// review if it claims the impossible.
type account struct {
	held   [pools]int64
	stuck  int
	closed bool
}

// Occupy charges the caller for something that lasts, or with a negative size repays it.
func (c *Caller) Occupy(size int) { c.charge(standing, int64(size)) }

// Hold is Occupy for a request or a reply that is in memory already.
func (c *Caller) Hold(size int) { c.charge(passing, int64(size)) }

// Reserve is Hold for a reply that can wait or be refused, and reports whether there was room.
func (c *Caller) Reserve(size int) bool {
	room := c.HasRoom(size)
	if room {
		c.Hold(size)
	}
	return room
}

// HasRoom judges such a reply. A large one needs as much again to spare, so it never shuts out small ones.
// The party that holds most takes no room from the others: if they fill it, it goes.
func (c *Caller) HasRoom(size int) bool {
	g := c.gate
	if g == nil || size <= smallBytes {
		return true
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if c.account.closed {
		return false // its calls have yet to notice, and can no longer be charged
	}
	if c.Paused() {
		return false
	}
	taken, limit := g.totals[passing], g.config.Limits.Passing
	if g.heaviest != c.party.Load() && g.heaviest.held[passing] > limit/2 {
		taken += limit/16 - g.heaviest.held[passing]
	}
	room := taken < limit/8 || taken+2*int64(size) < limit*3/4
	g.wanted = g.wanted || !room
	return room
}

// Sent notes bytes that have left for the caller, which shows that it is not stuck.
func (c *Caller) Sent(size int) { c.progress.Add(int64(size)) }

// charge may close connections, this one too, but waits for none of their goroutines.
func (c *Caller) charge(p pool, size int64) {
	g := c.gate
	if g == nil || size == 0 {
		return
	}
	g.mutex.Lock()
	if !c.account.closed {
		c.account.held[p] += size
		c.count(p, size)
	}
	total := g.totals[p]
	g.mutex.Unlock()
	if limit := g.config.Limits.of(p); size > 0 && total > limit {
		g.relieve(p, limit, 0)
	} else if size < 0 && p == passing {
		c.progress.Add(-size)
	}
}

// count adds to the sums that the caller is part of. It needs the gate's mutex.
func (c *Caller) count(p pool, size int64) {
	g, own := c.gate, c.party.Load()
	g.totals[p] += size
	if own.held[p] += size; g.heaviest == nil || own.held[passing] > g.heaviest.held[passing] {
		g.heaviest = own
	}
}

// Close closes the connection, and clears its account for good.
func (c *Caller) Close() error {
	g := c.gate
	c.closed.Store(true)
	g.mutex.Lock()
	for p := range pools {
		c.count(p, -c.account.held[p])
	}
	c.account = account{closed: true}
	delete(g.callers, c)
	g.mutex.Unlock()
	return c.conn.Close()
}

// Closed reports whether Close has been called.
func (c *Caller) Closed() bool { return c.closed.Load() }

// Held returns what all callers are charged.
func (g *Gate) Held() Limits {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return Limits{g.totals[connections], g.totals[standing], g.totals[passing]}
}

// sane allows for a repayment that has overtaken its charge.
func (c *Caller) sane() bool {
	a := &c.account
	return !a.closed && a.held[connections] == 1 && min(a.held[standing], a.held[passing]) > -1<<30 &&
		c.stranger == (c.gate.config.Authority != nil)
}

func (g *Gate) review() {
	var dismissed []*Caller
	g.mutex.Lock()
	g.totals = [pools]int64{}
	for _, party := range g.parties {
		party.held = [pools]int64{}
	}
	for c := range g.callers {
		a := &c.account
		if !c.sane() {
			*a = account{closed: true}
			dismissed = append(dismissed, c)
		}
		for p := range pools {
			c.count(p, a.held[p])
		}
		if a.stuck++; c.progress.Swap(0) >= a.held[passing]/stuckShare {
			a.stuck = 0
		}
		// A revoked caller stays for long enough to be told.
		if b := c.badge.Load(); b != nil && b.life.Err() != nil {
			if b.warned {
				dismissed = append(dismissed, c)
			}
			b.warned = true
		}
	}
	g.findGreedy()
	maps.DeleteFunc(g.parties, func(_ string, p *party) bool { return p.held[connections] == 0 && p.wait() == 0 })
	wanted := g.wanted
	g.wanted = false
	g.mutex.Unlock()
	for _, c := range dismissed {
		go c.Close() // which waits for goroutines that may have rotted too
	}
	if wanted {
		g.relieve(passing, g.config.Limits.Passing/16, stuckReviews)
	}
}
