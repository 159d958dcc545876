package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// watcher follows one setpoint. A key's version rises by one with each change,
// so a change that is missed, repeated or out of order shows at once.
type watcher struct {
	controller, number int
	// seen is the stamp up to which all changes are accounted for.
	seen    stamp
	version int64
	// modified is the last change seen, for the check at the end of the run.
	modified atomic.Int64
}

// rebase reads the key, to watch on from there.
func (r *region) rebase(ctx context.Context, w *watcher) error {
	got, err := r.read(ctx, w.controller, w.number)
	if err == nil {
		w.seen, w.version = got.stamp, got.version
		w.modified.Store(got.modified)
	}
	return err
}

func (r *region) watch(ctx context.Context, w *watcher) {
	key := r.setpoints.key(w.number)
	changed := func(at stamp, got record) {
		at.index = got.modified
		if got.version != w.version+1 || got.modified <= w.seen.index {
			r.abort(wrong("a watch of %s after index %d saw version %d, of index %d, after version %d", key, w.seen.index, got.version, got.modified, w.version))
		} else if err := r.ledger.read(w.number, key, at, got); err != nil {
			r.abort(err)
		}
		w.seen, w.version = at, got.version
		w.modified.Store(got.modified)
		r.tally.events.Add(1)
	}
	for {
		err := r.driver.Watch(ctx, w.controller, key, w.seen, changed)
		if errors.Is(err, errCompacted) {
			err = r.persist(ctx, func(ctx context.Context) error { return r.rebase(ctx, w) })
		}
		if errors.Is(err, errWrong) {
			r.abort(err)
		}
		if !sleep(ctx, retryPause) {
			return
		}
		r.tally.watchesRestarted.Add(1)
	}
}

// watchesBehind counts the watches that do not reach their key's last known
// change in time. Silence cannot be told from slowness, so it is no wrong answer.
func (r *region) watchesBehind(ctx context.Context) (behind int64) {
	deadline := time.Now().Add(r.GiveUpAfter)
	for i := range r.watchers {
		w := &r.watchers[i]
		for last := r.ledger.lastKnown(w.number); w.modified.Load() < last && last != r.ledger.first.index; {
			if time.Now().After(deadline) || !sleep(ctx, 10*time.Millisecond) {
				behind++
				break
			}
		}
	}
	return behind
}
