package bench

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// census counts what is particular to a fleet, beside its tally.
type census struct {
	*tally
	dispatches []dispatchTally
	handshakes histogram

	roll sync.Mutex
	// away has the controllers that were not back at the end of each second.
	away []int64
	// lastBack is when the last absence that touched the window ended.
	lastBack  time.Duration
	stillAway bool
	// reconnects are by the endpoint that was left, and departures by their kind.
	reconnects, departures map[string]int64
	failedAttempts         int64
}

type dispatchTally struct {
	heard histogram
	// byEvent counts those who did not have to read it.
	byEvent atomic.Int64
	// written is how long the group took to acknowledge it, and zero if this process was not told.
	written atomic.Int64
}

func newCensus(t *tally) *census {
	count := 0
	for dispatchDue(count) < t.length {
		count++
	}
	return &census{
		tally: t, dispatches: make([]dispatchTally, count), away: make([]int64, len(t.seconds)),
		reconnects: map[string]int64{}, departures: map[string]int64{},
	}
}

func (c *census) written(number int, took time.Duration) {
	if number >= 0 {
		c.dispatches[number].written.Store(int64(max(took, time.Microsecond)))
	}
}

// hear notes that a controller, which had some dispatches, now has the one that fell due at a time. It returns how many it has.
func (c *census) hear(had int, due, arrived time.Time, byEvent bool) int {
	// The processes have one start by the wall clock. The slack is for rounding, and is less than an earlier run can be away.
	latest := due.Sub(c.start) + dispatchOffset/2
	for ; had < len(c.dispatches) && dispatchDue(had) < latest; had++ {
		c.dispatches[had].heard.add(arrived.Sub(c.start) - dispatchDue(had))
		if byEvent {
			c.dispatches[had].byEvent.Add(1)
		}
	}
	return had
}

// unheard returns the first dispatch that no controller has had, or -1.
func (c *census) unheard() int {
	for number := range c.dispatches {
		if len(c.dispatches[number].heard.waits().Buckets) == 0 {
			return number
		}
	}
	return -1
}

// absent notes an absence. One that never ended has no time of return.
func (c *census) absent(left, returned time.Time) {
	from, to := left.Sub(c.start), returned.Sub(c.start)
	if from >= c.length || to < 0 && !returned.IsZero() {
		return
	}
	c.roll.Lock()
	defer c.roll.Unlock()
	c.lastBack, c.stillAway = max(c.lastBack, to), c.stillAway || returned.IsZero()
	for second := range c.away {
		if end := time.Duration(second+1) * time.Second; from < end && (end < to || returned.IsZero()) {
			c.away[second]++
		}
	}
}

// departed notes the end of a session, or of an attempt at one.
func (c *census) departed(endpoint string, wasBack bool, why error) {
	if !c.covers(c.now()) {
		return
	}
	c.roll.Lock()
	defer c.roll.Unlock()
	if d, ok := errors.AsType[departure](why); ok {
		c.departures[d.kind]++
	}
	if wasBack {
		c.reconnects[endpoint]++
	} else {
		c.failedAttempts++
	}
}

func (c *census) report(first, members, all int) *Fleet {
	f := &Fleet{
		Controllers: members, Of: all, Shares: [][2]int{{first, first + members}},
		Left: maps.Clone(c.reconnects), Departures: maps.Clone(c.departures), FailedAttempts: c.failedAttempts,
		LastBack: inMillis(c.lastBack), Handshakes: c.handshakes.waits(),
	}
	if c.stillAway {
		f.LastBack = forever
	}
	for _, away := range c.away {
		f.Back = append(f.Back, int64(members)-away)
	}
	for number := range c.dispatches {
		d := &c.dispatches[number]
		heard := d.heard.waits()
		heard.summarize()
		heard.Failed = int64(members) - heard.Answered
		f.Dispatches = append(f.Dispatches, Dispatch{
			Due: dispatchDue(number).Seconds(), Written: inMillis(time.Duration(d.written.Load())),
			Heard: heard, Read: heard.Answered - d.byEvent.Load(),
		})
	}
	return f
}
