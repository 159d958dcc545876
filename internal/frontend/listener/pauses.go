package listener

import (
	"context"
	"sync/atomic"
	"time"
)

// While the process is paused its sockets go on filling: with requests, and behind those with the
// news that their clients have given up. A stock client's write has no number by which the group
// could drop it, so if it ran now it could undo what that client has since done elsewhere. gRPC
// and HTTP both end a call's context on such news, but only once they have read that far. So
// after a pause, writes wait for them.
const (
	// A gap of over shortestPause between two beats is a pause.
	beatInterval, shortestPause = 100 * time.Millisecond, 500 * time.Millisecond
	// settleTime is how long writes wait, from the end of a pause.
	settleTime = 250 * time.Millisecond
)

// origin is the reference time, so that a time can be stored as a small Duration.
var origin = time.Now()

// pauses notices that the process has not run.
//
// Invariant: woke <= beaten <= now.
// Restored: each beat sets beaten, and a woke that is in the future does not count.
type pauses struct {
	// These are times since origin.
	beaten, woke atomic.Int64
}

func newPauses() *pauses {
	p, now := new(pauses), time.Since(origin)
	p.beaten.Store(int64(now))
	p.woke.Store(int64(now - settleTime))
	return p
}

func (p *pauses) run(ctx context.Context) {
	for ctx.Err() == nil {
		p.beat()
		select {
		case <-ctx.Done():
		case <-time.After(beatInterval):
		}
	}
}

// beat stores woke first, so whoever finds no gap finds the pause that has just ended.
func (p *pauses) beat() {
	now := int64(time.Since(origin))
	if now-p.beaten.Load() > int64(shortestPause) {
		p.woke.Store(now)
	}
	p.beaten.Store(now)
}

// settled is [access.Address.Settled].
func (p *pauses) settled() bool {
	p.beat()
	awake := time.Since(origin) - time.Duration(p.woke.Load())
	return awake < 0 || awake >= settleTime
}

// settle is [access.Address.Settle]. It beats too, since it may be the first to run after a pause.
// It does not start over, or pauses that repeat would hold every write for ever. A context that cannot
// end, as when a call leaves a queue, has no news to wait for.
func (p *pauses) settle(ctx context.Context) error {
	if p.settled() || ctx.Done() == nil {
		return nil
	}
	woke := time.Duration(p.woke.Load())
	awake := max(time.Since(origin)-woke, 0)
	select {
	case <-ctx.Done():
	case <-time.After(settleTime - awake):
	}
	// A further pause has used up the wait, so its news has had no time at all.
	if p.beat(); time.Duration(p.woke.Load())-woke > shortestPause {
		select {
		case <-ctx.Done():
		case <-time.After(settleTime / 10):
		}
	}
	return ctx.Err()
}
