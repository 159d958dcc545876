package gate

import (
	"sync/atomic"
	"time"
)

// A party is the callers of one name or, in plain text, of one host. When there is
// too little of anything, it is the party that has most of it that goes short. So
// nobody can crowd out one who asks for less, and nobody needs a quota.
type party struct {
	name string
	held [pools]int64
	// asked is a measure of its requests since the last review.
	asked atomic.Int64
	// resume is when it is listened to again, if it has lost connections.
	resume atomic.Pointer[time.Time]
}

// Closing a connection clears its account at once, but its memory is freed only as its
// goroutines end. So its party is not listened to for a time that goes by how much that is.
const pausePerMiB, longestPause = 5 * time.Millisecond, time.Second

// wait is what is left of the pause. A time that is too far off has rotted.
func (p *party) wait() time.Duration {
	resume := p.resume.Load()
	if resume == nil {
		return 0
	}
	if wait := time.Until(*resume); wait > 0 && wait <= longestPause {
		return wait
	}
	p.resume.CompareAndSwap(resume, nil)
	return 0
}

func (p *party) pause(freed int64) {
	p.resume.Store(new(time.Now().Add(min(p.wait()+time.Duration(freed>>10)*pausePerMiB>>10, longestPause))))
}

// Paused reports whether Pace would wait.
func (c *Caller) Paused() bool { return c.party.Load().wait() > 0 }

// Pace is for a transport to call when bytes have come. It waits while the caller's party is paused.
func (c *Caller) Pace() {
	if wait := c.party.Load().wait(); wait > 0 {
		time.Sleep(wait)
	}
}

// strangers is the party of those that have yet to show a certificate.
const strangers = "(no certificate)"

// join moves a caller, with its account, to a party. It needs the gate's mutex.
func (c *Caller) join(name string) {
	g, left := c.gate, c.party.Load()
	if g.parties[name] == nil {
		g.parties[name] = &party{name: name}
	}
	joined := g.parties[name]
	for p, size := range c.account.held {
		if joined.held[p] += size; left != nil {
			left.held[p] -= size
		}
	}
	c.party.Store(joined)
}

// findGreedy notes the party, if there is one, that has made nearly all of very many requests.
func (g *Gate) findGreedy() {
	const many = 1000
	var greedy *party
	var most, all int64
	for _, party := range g.parties {
		asked := party.asked.Swap(0)
		if all += asked; asked > most {
			greedy, most = party, asked
		}
	}
	if most < many || most < all-all/8 {
		greedy = nil
	}
	g.greedy.Store(greedy)
}

// Asks counts a request of some size towards its party's share of all requests.
func (c *Caller) Asks(size int) {
	if c.gate != nil {
		c.party.Load().asked.Add(int64(1 + size>>10))
	}
}

// Modest reports whether the caller competes with a greedy party.
func (c *Caller) Modest() bool {
	if c.gate == nil {
		return false
	}
	greedy := c.gate.greedy.Load()
	return greedy != nil && greedy != c.party.Load()
}
