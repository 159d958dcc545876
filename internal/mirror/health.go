package mirror

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

const (
	// reportEvery is how often the group's metrics are told that it has a backup, and a lasting trouble is logged.
	reportEvery = time.Minute
	// A trouble that comes and goes is logged at most so often.
	warnEvery, watchEvery = 10 * time.Second, 100 * time.Millisecond
)

// Figures are what a running mirror's metrics show.
type Figures struct {
	// saved is when the last restorable cut was asked for. No setting of the clock moves it.
	saved atomic.Pointer[time.Time]
	// Oldest is the time of the first cut, in milliseconds since 1970.
	Oldest        atomic.Int64
	Bytes, Losses atomic.Int64
	// These count since the start.
	Bases, Gaps, Damages atomic.Int64
}

// Lag returns how much would be lost with the group now, unless no cut can be restored.
func (f *Figures) Lag() (_ time.Duration, restorable bool) {
	if saved := f.saved.Load(); saved != nil {
		return time.Since(*saved), true
	}
	return 0, false
}

// These say why a mirror whose calls succeed has no recent cut.
var (
	errSlow   = errors.New("the group, the link or the disk is slow")
	errBehind = errors.New("it has yet to catch up with the group's changes")
	errNoBase = errors.New("no new cut can be restored until a base is whole")
)

// watch logs when the last cut that can be restored is too old, whatever the cause.
func (f *follower) watch(ctx context.Context) {
	var since, logged time.Time
	for sleep(ctx, watchEvery) {
		lag, restorable := f.Lag()
		if running := time.Since(f.clock.started); !restorable {
			lag = running
		} else if lag > slack && running <= slack {
			continue
		}
		switch {
		case lag <= slack && restorable:
			if !since.IsZero() {
				f.Log.Info("the mirror goes on", "event", "resumed", "after", time.Since(since).Round(time.Millisecond))
			}
			since = time.Time{}
		case lag > slack && (since.IsZero() && time.Since(logged) > warnEvery || time.Since(logged) > reportEvery):
			if logged = time.Now(); since.IsZero() {
				since = logged.Add(-lag)
			}
			f.Log.Warn("the mirror is held up", "event", "held-up", "lag", lag.Round(time.Millisecond), "error", *f.trouble.Load())
		}
	}
}

// report keeps the group's alert for old backups quiet, while it is mirrored.
func (f *follower) report(ctx context.Context) {
	for pause := 2 * cutEvery; sleep(ctx, pause); {
		if lag, restorable := f.Lag(); restorable && lag < reportEvery && backup.Report(ctx, f.Ask) == nil {
			pause = reportEvery
		}
	}
}
