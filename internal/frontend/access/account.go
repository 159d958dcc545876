package access

import (
	"cmp"
	"context"
	"maps"
	"slices"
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
	return Limits{cmp.Or(l.Connections, maxConnections()), cmp.Or(l.Standing, 2<<30), cmp.Or(l.Passing, 224<<20)}
}

// spareDescriptors is how many file descriptors clients may not use, so that the log, the peers and
// the HTTP port have enough.
const spareDescriptors = 640

func allowedDescriptors() int64 {
	descriptors := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // then memory is the only limit
	return int64(min(descriptors.Cur, 1<<20))
}

func maxConnections() int64 {
	allowed := allowedDescriptors()
	return max(allowed-spareDescriptors, allowed/2)
}

// LastDescriptor is the highest that a client's socket may have. A count of callers cannot keep the rest free: a socket
// outlives its caller while the loop is behind, and a large state has many files. But the kernel gives out the lowest that is free.
func LastDescriptor() int {
	allowed := allowedDescriptors()
	return int(allowed - (allowed-maxConnections())/4)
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
	// A caller is stuck if, in stuckReviews consecutive reviews, the replica was waiting for the
	// caller, and the caller had read or released less than 1/stuckShare of the bytes that it holds.
	// A stuck caller is evicted if another principal needs the room.
	stuckReviews, stuckShare = 3, 64
	// If only its own principal needs the room, a caller may be stuck for ownStuckReviews. A client on
	// a starved machine seems stuck for seconds, and here its delay harms nobody else.
	ownStuckReviews = 30
)

// account is what one caller is charged.
//
// Invariant: the controller's totals are the sums of the accounts, and within the limits.
// Restored: each review recomputes the totals. A corrupt account ends with its connection: the
// connection is evicted first if the account is too large, and is closed at the next review if the
// account is impossible.
type account struct {
	held   [pools]int64
	stuck  int
	closed bool
	// awaited may be nil: see SetAwaited.
	awaited func() bool
	// echo may be nil: see SetEcho.
	echo func(context.Context) error
}

// Occupy charges the caller for standing memory, or with a negative size releases the charge.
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

// HasRoom reports whether a reply of this size fits within the limit. A large reply needs twice its
// size free, so that large replies never starve small replies. If one principal holds over half the
// limit, most of its bytes do not count against other principals: that principal is evicted if the
// others fill the pool.
func (c *Caller) HasRoom(size int) bool {
	ctl := c.controller
	if ctl == nil || size <= smallBytes {
		return true
	}
	ctl.mutex.Lock()
	defer ctl.mutex.Unlock()
	if c.account.closed {
		return false // its calls have yet to notice, and can no longer be charged
	}
	if c.principal.Load().listening.wait() > 0 {
		return false
	}
	own, taken, limit := c.principal.Load(), ctl.totals[passing], ctl.config.Limits.Passing
	if ctl.heaviest != own && ctl.heaviest.held[passing] > limit/2 {
		taken += limit/16 - ctl.heaviest.held[passing]
	}
	room := taken < limit/8 || taken+2*int64(size) < limit*3/4
	if !room {
		own.wanted = true
		ctl.rounds.pressing.Store(true)
	}
	return room
}

// Sent records bytes that were written to the caller, which shows that the caller is not stuck.
func (c *Caller) Sent(size int) { c.progress.Add(int64(size)) }

// SetAwaited lets the transport say whether it is waiting for the client to read or to send. If it
// is not, the delay is the replica's own, and the caller is not stuck. awaited must not block.
func (c *Caller) SetAwaited(awaited func() bool) {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	c.account.awaited = awaited
}

// charge adds size to the caller's account. It may close connections, including this connection,
// but waits for none of their goroutines.
func (c *Caller) charge(p pool, size int64) {
	ctl := c.controller
	if ctl == nil || size == 0 {
		return
	}
	ctl.mutex.Lock()
	if !c.account.closed {
		c.account.held[p] += size
		c.count(p, size)
		c.principal.Load().charged.Add(uint64(max(size, 0)))
	}
	total := ctl.totals[p]
	ctl.mutex.Unlock()
	if limit := ctl.config.Limits.of(p); size > 0 && total > limit {
		ctl.relieve(p, limit, anyCaller)
	} else if size < 0 && p == passing {
		c.progress.Add(-size)
	}
}

// count adds to the sums that the caller is part of. It needs the controller's mutex.
func (c *Caller) count(p pool, size int64) {
	ctl, own := c.controller, c.principal.Load()
	ctl.totals[p] += size
	if own.held[p] += size; ctl.heaviest == nil || own.held[passing] > ctl.heaviest.held[passing] {
		ctl.heaviest = own
	}
	if p != passing {
		ctl.giants.note(c)
	}
}

// Close closes the connection, and clears its account for good.
func (c *Caller) Close() error {
	ctl := c.controller
	if !c.closed.Swap(true) {
		close(c.done)
	}
	ctl.mutex.Lock()
	for p := range pools {
		c.count(p, -c.account.held[p])
	}
	c.account = account{closed: true}
	delete(ctl.callers, c)
	ctl.mutex.Unlock()
	return c.conn.Close()
}

// Closed reports whether Close has been called.
func (c *Caller) Closed() bool { return c.closed.Load() }

// Limits returns the limits in force.
func (ctl *Controller) Limits() Limits { return ctl.config.Limits }

// Held returns what all callers are charged.
func (ctl *Controller) Held() Limits {
	ctl.mutex.Lock()
	defer ctl.mutex.Unlock()
	return Limits{ctl.totals[connections], ctl.totals[standing], ctl.totals[passing]}
}

// sane reports whether the caller's account is possible. A balance may be briefly negative, because
// a release can overtake its charge.
func (c *Caller) sane() bool {
	a := &c.account
	return !a.closed && a.held[connections] == 1 && min(a.held[standing], a.held[passing]) > -1<<30 &&
		c.stranger == (c.controller.config.Authority != nil)
}

func (ctl *Controller) review() {
	// Badges are most of the work, and need no mutex. Every call waits for that.
	now := ctl.config.Now()
	dismissed := slices.DeleteFunc(ctl.list(), func(c *Caller) bool {
		b := c.badge.Load()
		keep := b.sound() && !b.outlived(now)
		if keep {
			ctl.pressIfEnding(b, now)
		}
		return keep
	})
	var wanting []*principal
	ctl.mutex.Lock()
	ctl.totals, ctl.giants = [pools]int64{}, giants{}
	for _, principal := range ctl.principals {
		if principal.wanted {
			wanting = append(wanting, principal)
		}
		principal.held, principal.wanted = [pools]int64{}, false
	}
	for c := range ctl.callers {
		a := &c.account
		if !c.sane() {
			*a = account{closed: true}
			dismissed = append(dismissed, c)
		}
		for p := range pools {
			c.count(p, a.held[p])
		}
		if a.stuck++; c.progress.Swap(0) >= a.held[passing]/stuckShare || a.awaited != nil && !a.awaited() {
			a.stuck = 0
		}
	}
	maps.DeleteFunc(ctl.principals, func(_ string, p *principal) bool {
		return p.held[connections] == 0 && p.listening.wait()+p.largeWrites.wait() == 0
	})
	ctl.mutex.Unlock()
	for _, c := range dismissed {
		go c.Close() // which waits for goroutines that may have been corrupted too
	}
	if len(wanting) > 0 {
		ctl.relieve(passing, ctl.config.Limits.Passing/16, func(c *Caller) bool {
			if len(wanting) == 1 && wanting[0] == c.principal.Load() {
				return c.account.stuck >= ownStuckReviews
			}
			return c.account.stuck >= stuckReviews
		})
	}
}
