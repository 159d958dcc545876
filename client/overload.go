package client

import (
	"context"
	"time"
)

// A fleet is separate processes, so no limit on one client's calls bounds its retries. But if each client
// repeats only one call for every ten that are answered, an overloaded group gets at most a tenth more.
const spareRetries, answersPerRetry = 3, 10

// insistent marks the context of a call that would lose a place in a queue by failing.
type insistent struct{}

func insist(ctx context.Context) context.Context { return context.WithValue(ctx, insistent{}, true) }

// overloaded handles a refusal by a replica whose overload has lasted. Another replica would be no better.
func (c *Client) overloaded(a *attempt, trouble error, now time.Time) {
	call := a.call
	if c.retry(a, true, trouble, now); len(call.attempts) > 0 {
		return
	}
	call.overloads++
	pause := backoff(call.overloads, 500*time.Millisecond, 4*time.Second)
	switch {
	case call.renewal: // It must have several more tries before its lease ends.
		pause = min(pause/2, max(call.end().Sub(now)/4, longestSleep))
	case !call.expendable || call.ctx.Value(insistent{}) != nil:
	case c.owedAnswers > (spareRetries-1)*answersPerRetry:
		c.giveUp(call, ErrBusy)
		return
	default:
		c.owedAnswers += answersPerRetry
	}
	call.retryAt = now.Add(pause)
}
