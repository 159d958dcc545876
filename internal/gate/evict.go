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
