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

// A lineup is the suspects of one principal, in the order of eviction. All principals that hold little standing
// memory share one, which begins with the latest to come.
type lineup struct {
	name     string
	held     int64
	suspects []suspect
	evicted  int
}

const latecomers = "(the latest to connect)"

// blame ranks principals for eviction, normally by what their suspects hold. Every connection
// starts as a stranger, so those are spared while they hold little, and beyond that are evicted first.
func (l *lineup) blame(limit int64) int64 {
	switch {
	case len(l.suspects) == 0:
		return 0
	case l.name == latecomers:
		return 2
	case l.name != strangers:
		return 2 + l.held
	case l.held > limit/strangersShare:
		return math.MaxInt64
	}
	return 1
}

// slack is how far below the limit a lineup's next eviction may go. That saves the next
// arrivals this search, but justifies the eviction of only a few clients that are being served.
func (l *lineup) slack(p pool, limit int64) int64 {
	switch {
	case l.name == strangers && l.held <= limit/strangersShare:
		return 0
	case l.name == latecomers || l.suspects[0].rank == ordinary && p != passing:
		return limit / 256
	}
	return limit / 32
}

func anyCaller(*Caller) bool { return true }

// relieve evicts eligible callers until a pool is within limit. It calls eligible with the
// controller's mutex held, and again just before each eviction.
func (ctl *Controller) relieve(p pool, limit int64, eligible func(*Caller) bool) {
	ctl.relieving.Lock()
	defer ctl.relieving.Unlock()
	lineups, total := ctl.lineUp(p, limit, eligible)
	for len(lineups) > 0 {
		worst := slices.MaxFunc(lineups, func(a, b *lineup) int { return cmp.Compare(a.blame(limit), b.blame(limit)) })
		if len(worst.suspects) == 0 || total <= limit-worst.slack(p, limit) {
			break
		}
		next := worst.suspects[0]
		worst.suspects, worst.held = worst.suspects[1:], worst.held-next.held
		ctl.mutex.Lock()
		spared := !eligible(next.Caller)
		if ctl.mutex.Unlock(); spared {
			continue
		}
		worst.evicted++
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

// lineUp returns the candidates for eviction, and the pool's recomputed total. There are none
// if the pool is within the limit, and only strangers if those that they have too many are enough.
func (ctl *Controller) lineUp(p pool, limit int64, eligible func(*Caller) bool) (_ []*lineup, total int64) {
	lineups := map[string]*lineup{}
	ctl.mutex.Lock()
	if ctl.totals[p] > limit {
		waiting := ctl.principals[strangers]
		onlyStrangers := waiting != nil && p != passing && ctl.taken(p) <= limit-limit/strangersShare
		for c := range ctl.callers {
			held, principal := c.account.held[p], c.principal.Load()
			if total += held; held <= 0 || onlyStrangers && principal != waiting || !eligible(c) {
				continue
			}
			name := principal.name
			if p == standing && principal != waiting && principal.held[p] <= modest[p] {
				name = latecomers
			}
			if lineups[name] == nil {
				lineups[name] = &lineup{name: name}
			}
			lineups[name].held += held
			lineups[name].suspects = append(lineups[name].suspects, c.suspect(p))
		}
		ctl.totals[p] = total
	}
	ctl.mutex.Unlock()
	if total <= limit {
		return nil, total
	}
	for _, l := range lineups {
		l.sort()
	}
	return slices.Collect(maps.Values(lineups)), total
}

func (l *lineup) sort() {
	slices.SortFunc(l.suspects, func(a, b suspect) int {
		if l.name == latecomers {
			return cmp.Compare(b.serial, a.serial)
		}
		return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.weight, a.weight), cmp.Compare(a.serial, b.serial))
	})
	if l.name == strangers {
		sortBySource(l.suspects)
	}
}
