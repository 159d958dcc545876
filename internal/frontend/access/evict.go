package access

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A suspect is a candidate for eviction.
type suspect struct {
	*Caller
	held, weight int64
	rank         rank
	// sameSource counts the suspects from the same source that would be evicted later.
	sameSource int
}

// rank orders suspects: the higher its rank, the sooner a caller is evicted.
type rank int

const (
	ordinary rank = iota
	unused
	heavy
)

// heavyBytes is far more than a connection with a few calls is charged.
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

// A lineup is the suspects of one principal, in the order of eviction.
type lineup struct {
	name     string
	held     int64
	suspects []suspect
	evicted  int
}

// blame ranks principals for eviction, normally by what their suspects hold. Every connection
// starts without a certificate, so such connections are spared while they hold little, and beyond
// that are evicted first.
func (l *lineup) blame(limit int64) int64 {
	switch {
	case l.name != strangers:
		return l.held
	case l.held > limit/16:
		return math.MaxInt64
	}
	return min(l.held, 1)
}

func anyCaller(*Caller) bool { return true }

// relieve evicts eligible callers until a pool is within limit. It calls eligible with the
// controller's mutex held.
func (ctl *Controller) relieve(p pool, limit int64, eligible func(*Caller) bool) {
	ctl.relieving.Lock()
	defer ctl.relieving.Unlock()
	lineups, total := ctl.lineUp(p, limit, eligible)
	for total > limit-limit/32 && len(lineups) > 0 {
		worst := slices.MaxFunc(lineups, func(a, b *lineup) int { return cmp.Compare(a.blame(limit), b.blame(limit)) })
		// Evicting to a little below the limit saves the next arrival this search, but does not
		// justify evicting an ordinary client.
		if len(worst.suspects) == 0 || total <= limit && worst.suspects[0].rank == ordinary && p != passing {
			break
		}
		next := worst.suspects[0]
		worst.suspects, worst.held, worst.evicted = worst.suspects[1:], worst.held-next.held, worst.evicted+1
		total -= next.held
		if p != connections {
			next.principal.Load().listening.extend(next.held, pausePerFreedMiB)
			next.principal.Load().evicted.Store(true)
		}
		next.Close()
	}
	for _, l := range lineups {
		if l.evicted > 0 && ctl.config.Evicted != nil {
			ctl.config.Evicted(l.name, l.evicted)
		}
	}
}

// lineUp returns the candidates for eviction, grouped by principal, and the pool's recomputed
// total. There are no candidates if the pool is within the limit.
func (ctl *Controller) lineUp(p pool, limit int64, eligible func(*Caller) bool) (_ []*lineup, total int64) {
	lineups := map[*principal]*lineup{}
	ctl.mutex.Lock()
	if ctl.totals[p] > limit {
		for c := range ctl.callers {
			held, principal := c.account.held[p], c.principal.Load()
			if total += held; held <= 0 || !eligible(c) {
				continue
			}
			if lineups[principal] == nil {
				lineups[principal] = &lineup{name: principal.name}
			}
			lineups[principal].held += held
			lineups[principal].suspects = append(lineups[principal].suspects, c.suspect(p))
		}
		ctl.totals[p] = total
	}
	ctl.mutex.Unlock()
	if total <= limit {
		return nil, total
	}
	for _, l := range lineups {
		slices.SortFunc(l.suspects, func(a, b suspect) int {
			return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.weight, a.weight), cmp.Compare(a.serial, b.serial))
		})
		if l.name == strangers {
			sortBySource(l.suspects)
		}
	}
	return slices.Collect(maps.Values(lineups)), total
}
