package watch

import (
	"cmp"
	"time"
)

// After a broken connection clientv3 asks for its watches one at a time, each from its last event, which
// may be long past. If each had its own read of history, the next one's barrier would wait for that read.
// So while a stream keeps creating watches that start before it did, they are gathered, and share their reads.
//
// Corruption of this state can only cause more reads, or make a watcher wait for two gatherIntervals.
const (
	// ungathered is how many such watches may come in a row before any waits.
	ungathered = 8
	// A gathering lasts for gatherInterval, or until no watcher has come for gatherPause.
	gatherInterval, gatherPause = time.Second, 100 * time.Millisecond
)

// A gatherer is a stream's part in this.
type gatherer struct {
	// since is the broker's index at the stream's first watch.
	since int64
	// resumed counts such watches in a row, of which the last came at came. A cancellation ends the
	// row, and so does a gatherInterval without any, or a gathering that nobody joined.
	resumed uint
	came    time.Time
	latest  *gathering
}

type gathering struct {
	began, joined time.Time
	members       uint
}

func (g *gathering) open(now time.Time) bool {
	return g != nil && now.Sub(g.began).Abs() < gatherInterval && now.Sub(g.joined).Abs() < gatherPause
}

// gather is told of each new watcher. Nobody need end its wait, since each poll wakes the readers.
func (g *gatherer) gather(w *watcher, now time.Time) {
	if g.since = cmp.Or(g.since, w.stream.broker.index); w.next > g.since {
		return
	}
	if inVain := g.latest != nil && !g.latest.open(now) && g.latest.members == 1; inVain || now.Sub(g.came).Abs() >= gatherInterval {
		g.resumed, g.latest = 0, nil
	}
	if g.resumed, g.came = g.resumed+1, now; g.resumed <= ungathered {
		return
	}
	if !g.latest.open(now) {
		g.latest = &gathering{began: now}
	}
	w.gathering, g.latest.joined = g.latest, now
	g.latest.members++
}

// gathered reports whether the watcher waits for others. None does while progress is asked for, since
// the answer needs a moment at which no watcher of the stream is behind.
func (w *watcher) gathered(now time.Time) bool {
	return !w.stream.progressAsked && w.gathering.open(now)
}
