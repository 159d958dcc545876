package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// watcher follows one setpoint.
type watcher struct {
	controller, number int
	// seen is the stamp up to which all changes are accounted for.
	seen    stamp
	version int64
	// modified is the last change seen, for the check at the end of the run.
	modified atomic.Int64
}

// follows judges a watch's next event. A key's version rises by one with each change,
// so a change that is missed, repeated or out of order shows at once.
func follows(key []byte, index, version int64, got record) error {
	if got.version != version+1 || got.modified <= index {
		return wrong("a watch of %s after index %d saw version %d, of index %d, after version %d", key, index, got.version, got.modified, version)
	}
	return nil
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
		if err := follows(key, w.seen.index, w.version, got); err != nil {
			r.abort(err)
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
