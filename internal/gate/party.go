package gate

import (
	"cmp"
	"maps"
	"math"
	"slices"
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

// Modest counts a request of some size, and reports whether it competes with a greedy party's.
func (c *Caller) Modest(size int) bool {
	if c.gate == nil {
		return false
	}
	own, greedy := c.party.Load(), c.gate.greedy.Load()
	own.asked.Add(int64(1 + size>>10))
	return greedy != nil && greedy != own
}

// A suspect is a caller that might be turned out.
type suspect struct {
	*Caller
	held, weight int64
	rank         rank
}

// The higher its rank, the sooner a caller goes.
type rank int

const (
	ordinary rank = iota
	unused
	heavy
)

// heavyBytes is far more than a connection with a few calls stands for.
const heavyBytes = 1 << 20

func (c *Caller) suspect(p pool) suspect {
	s := suspect{Caller: c, held: c.account.held[p], weight: c.account.held[max(p, standing)]}
	if s.weight > heavyBytes {
		s.rank = heavy
	} else if !c.used.Load() && p != passing {
		s.rank = unused
	}
	return s
}

// A lineup is the suspects of one party, in the order in which they would go.
type lineup struct {
	name     string
	held     int64
	suspects []suspect
	evicted  int
}

// blame is what the suspects hold. Everybody is a stranger at first, so strangers are
// safe while they are few, and beyond that go before anybody else.
func (l *lineup) blame(limit int64) int64 {
	switch {
	case l.name != strangers:
		return l.held
	case l.held > limit/16:
		return math.MaxInt64
	}
	return min(l.held, 1)
}

// relieve turns out callers that have been stuck for so many reviews, until a pool
// is within a limit.
func (g *Gate) relieve(p pool, limit int64, stuck int) {
	g.relieving.Lock()
	defer g.relieving.Unlock()
	lineups, total := g.lineUp(p, limit, stuck)
	for total > limit-limit/32 && len(lineups) > 0 {
		worst := slices.MaxFunc(lineups, func(a, b *lineup) int { return cmp.Compare(a.blame(limit), b.blame(limit)) })
		// Going a little below the limit spares the next arrival this search, but is no
		// reason to turn out an ordinary client.
		if len(worst.suspects) == 0 || total <= limit && worst.suspects[0].rank == ordinary && p != passing {
			break
		}
		next := worst.suspects[0]
		worst.suspects, worst.held, worst.evicted = worst.suspects[1:], worst.held-next.held, worst.evicted+1
		total -= next.held
		if p != connections {
			next.party.Load().pause(next.held)
		}
		next.Close()
	}
	for _, l := range lineups {
		if l.evicted > 0 && g.config.Evicted != nil {
			g.config.Evicted(l.name, l.evicted)
		}
	}
}

// lineUp finds nobody if the pool is within the limit. It adds the total up afresh.
func (g *Gate) lineUp(p pool, limit int64, stuck int) (_ []*lineup, total int64) {
	lineups := map[*party]*lineup{}
	g.mutex.Lock()
	if g.totals[p] > limit {
		for c := range g.callers {
			held, party := c.account.held[p], c.party.Load()
			if total += held; held <= 0 || c.account.stuck < stuck {
				continue
			}
			if lineups[party] == nil {
				lineups[party] = &lineup{name: party.name}
			}
			lineups[party].held += held
			lineups[party].suspects = append(lineups[party].suspects, c.suspect(p))
		}
		g.totals[p] = total
	}
	g.mutex.Unlock()
	if total <= limit {
		return nil, total
	}
	for _, l := range lineups {
		slices.SortFunc(l.suspects, func(a, b suspect) int {
			return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.weight, a.weight), cmp.Compare(a.serial, b.serial))
		})
	}
	return slices.Collect(maps.Values(lineups)), total
}
