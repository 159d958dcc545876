package gate

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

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

// A party is the callers of one name or, in plain text, of one host.
type party struct {
	name     string
	held     int64
	suspects []suspect
	evicted  int
}

// strangers is the party of those that have yet to show a certificate.
const strangers = "(no certificate)"

// blame is what a party holds. Everybody is a stranger at first, so strangers are
// safe while they are few, and beyond that go before anybody else.
func (p *party) blame(limit int64) int64 {
	switch {
	case p.name != strangers:
		return p.held
	case p.held > limit/16:
		return math.MaxInt64
	}
	return min(p.held, 1)
}

// relieve turns out callers that have been stuck for so many reviews, until a pool
// is within a limit. It takes each from the party that holds most, so nobody can
// crowd out one who asks for less.
func (g *Gate) relieve(p pool, limit int64, stuck int) {
	g.relieving.Lock()
	defer g.relieving.Unlock()
	parties, total := g.parties(p, limit, stuck)
	for total > limit-limit/32 && len(parties) > 0 {
		worst := slices.MaxFunc(parties, func(a, b *party) int { return cmp.Compare(a.blame(limit), b.blame(limit)) })
		// Going a little below the limit spares the next arrival this search, but is no
		// reason to turn out an ordinary client.
		if len(worst.suspects) == 0 || total <= limit && worst.suspects[0].rank == ordinary && p != passing {
			break
		}
		next := worst.suspects[0]
		worst.suspects, worst.held, worst.evicted = worst.suspects[1:], worst.held-next.held, worst.evicted+1
		total -= next.held
		next.Close()
	}
	for _, party := range parties {
		if party.evicted > 0 && g.config.Evicted != nil {
			g.config.Evicted(party.name, party.evicted)
		}
	}
}

// parties returns none if the pool is within the limit. It adds the total up afresh.
func (g *Gate) parties(p pool, limit int64, stuck int) (_ []*party, total int64) {
	named := map[string]*party{}
	g.mutex.Lock()
	if g.totals[p] > limit {
		for c := range g.callers {
			held := c.account.held[p]
			if total += held; held <= 0 || c.account.stuck < stuck {
				continue
			}
			name := c.party()
			if named[name] == nil {
				named[name] = &party{name: name}
			}
			named[name].held += held
			named[name].suspects = append(named[name].suspects, c.suspect(p))
		}
		g.totals[p] = total
	}
	g.mutex.Unlock()
	if total <= limit {
		return nil, total
	}
	for _, party := range named {
		slices.SortFunc(party.suspects, func(a, b suspect) int {
			return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.weight, a.weight), cmp.Compare(a.serial, b.serial))
		})
	}
	return slices.Collect(maps.Values(named)), total
}

func (c *Caller) party() string {
	if b := c.badge.Load(); b != nil {
		return b.Name
	} else if c.stranger {
		return strangers
	}
	return c.host
}

func (c *Caller) suspect(p pool) suspect {
	s := suspect{Caller: c, held: c.account.held[p], weight: c.account.held[max(p, standing)]}
	if s.weight > heavyBytes {
		s.rank = heavy
	} else if !c.used.Load() && p != passing {
		s.rank = unused
	}
	return s
}
