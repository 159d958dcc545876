package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// region is this process's part of the run against one group.
type region struct {
	config
	prefix   string
	driver   driver
	progress *progress
	// abort ends the whole run with a wrong answer.
	abort context.CancelCauseFunc

	layout

	mix      mix
	zipf     zipf
	ledger   *ledger
	tally    *tally
	leases   []lease
	renewals atomic.Int64
	watchers []watcher
	watching sync.WaitGroup
}

// layout is where a shard's keys are. Shards share the setpoints. Each has counters of its own, so that it can add them up.
type layout struct {
	setpoints, counters, controllers keyspace
	manifest                         []byte
}

func (c config) layoutUnder(prefix string) layout {
	root := c.root(prefix)
	return layout{
		setpoints:   keyspace(root + "setpoint/"),
		counters:    keyspace(fmt.Sprintf("%scounter/%d/", root, c.Shard)),
		controllers: keyspace(fmt.Sprintf("%scontroller/%d/", root, c.Shard)),
		manifest:    []byte(root + "records"),
	}
}

func newRegion(c config, prefix string, d driver, p *progress, abort context.CancelCauseFunc) *region {
	return &region{
		config: c, prefix: prefix, driver: d, progress: p, abort: abort, layout: c.layoutUnder(prefix),
		mix: mixes[c.Mix], zipf: newZipf(c.records()), tally: newTally(c.Duration),
		leases: make([]lease, c.share(c.Controllers)),
	}
}

// schedule fixes the measured window. The leases were granted after the time given.
func (r *region) schedule(start, granted time.Time) {
	r.tally.start = start
	if d, ok := r.driver.(etcdDriver); ok {
		d.goHome()
	}
	for i := range r.leases {
		r.leases[i].safeUntil.Store(int64(granted.Add(r.leaseTTL()).Sub(start)))
	}
}

// sleep reports whether it slept for the whole length.
func sleep(ctx context.Context, length time.Duration) bool {
	if length <= 0 { // a timer that is due already crashes the race detector in simulated time
		return ctx.Err() == nil
	}
	select {
	case <-time.After(length):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
