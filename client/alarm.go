package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// longestSleep bounds how late the end of a call's context is noticed.
const longestSleep = 50 * time.Millisecond

// quietSleep takes its place while a tick would have nothing to notice: every caller watches its own context, no call
// is about to end, and too few bytes are under way to time a link by. Thousands of clients may be waiting in one process.
const quietSleep = 500 * time.Millisecond

func (c *Client) sleepTime(now time.Time) time.Duration {
	size := 0
	for call := c.calls.oldest; call != nil; call = call.newer {
		size += len(call.request) + framing
		if !call.awaited || size >= stepBytes || call.end().Sub(now) < max(quietSleep, 2*c.hedge.patience()) {
			return longestSleep
		}
	}
	if slices.ContainsFunc(c.replicas.order, func(one *replica) bool { return one.connection != nil && one.connection.busy(now) }) {
		return longestSleep
	}
	return quietSleep
}

// alarm is the client's one timer. It is set only while there are calls in
// flight or spare connections to close.
type alarm struct {
	timer *time.Timer
	at    time.Time // Zero when it is not set.
}

func (a *alarm) stop() {
	if !a.at.IsZero() {
		a.timer.Stop()
		a.at = time.Time{}
	}
}

// wakeBy makes sure that tick runs no later than at.
func (c *Client) wakeBy(at time.Time) {
	alarm := &c.alarm
	if c.closed || !alarm.at.IsZero() && !at.Before(alarm.at) {
		return
	}
	// A tick looks at every call, so ticks are kept apart.
	now := time.Now()
	wait := max(at.Sub(now), time.Millisecond)
	if at = now.Add(wait); !alarm.at.IsZero() && !at.Before(alarm.at) {
		return
	}
	alarm.at = at
	if alarm.timer == nil {
		alarm.timer = time.AfterFunc(wait, c.tick)
	} else {
		alarm.timer.Reset(wait)
	}
}

// tick does whatever has fallen due. Running it early or twice does no harm.
func (c *Client) tick() {
	c.mutex.Lock()
	defer c.unlock()
	now := time.Now()
	if !c.alarm.at.IsZero() {
		c.hedge.overslept(now.Sub(c.alarm.at), now)
	}
	c.alarm.stop()
	if c.closed {
		return
	}
	for _, one := range c.replicas.order {
		if n := one.connection; n != nil {
			n.departures.look(n.queue, now)
		}
	}
	c.closeUseless(now)
	for call := c.calls.oldest; call != nil; call = call.newer {
		switch {
		case call.ended:
		case call.ctx.Err() != nil:
			c.giveUp(call, call.ctx.Err())
		case !call.deadline.IsZero() && now.After(call.deadline):
			c.giveUp(call, context.DeadlineExceeded)
		case len(call.attempts) > 0:
			c.overtake(call, now)
		case now.Before(call.retryAt):
			c.wakeBy(call.retryAt)
		case call.rationed:
			c.repeat(call, now)
		default:
			c.dispatch(call, now)
		}
	}
	c.scout(now)
	if c.calls.count > 0 {
		c.wakeBy(now.Add(c.sleepTime(now)))
	} else if c.replicas.connections > 1 {
		c.wakeBy(now.Add(spareLife))
	}
}

// timeTo is for setting timers. One that is already due can crash the race detector in simulated time.
func timeTo(at time.Time) time.Duration { return max(time.Until(at), 1) }

func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// backoff is the pause after some failures in a row. It is jittered, so that
// clients that failed together do not return together.
func backoff(failures int, first, longest time.Duration) time.Duration {
	if failures == 0 {
		return 0
	}
	pause := min(first<<min(failures-1, 16), longest)
	return pause/2 + rand.N(pause/2+1)
}
