package client

import (
	"context"
	"slices"
	"time"
)

// A fleet is separate processes, so no limit on one client's calls bounds its retries. But if each client
// repeats only one call for every ten that are answered, an overloaded group gets at most a tenth more.
const spareRetries, answersPerRetry = 3, 10

// insistent marks the context of a call that would lose a place in a queue by failing.
type insistent struct{}

func insist(ctx context.Context) context.Context { return context.WithValue(ctx, insistent{}, true) }

// overloadError is the ErrBusy that is the group's doing.
type overloadError struct{}

func (overloadError) Error() string { return "it is overloaded" }
func (overloadError) Unwrap() error { return ErrBusy }

// metOverload reports whether an overload has refused a call, or the session that it waits for.
func (c *Client) metOverload(call *call) bool {
	return call.overloads > 0 || call.write && c.session.opening != nil && c.session.opening.overloads > 0
}

// A replica that has answered within lately is at work.
const lately = time.Second

// sparesHandshake reports whether a scout must wait. A handshake costs the group as much as dozens of calls, and an
// overload makes a whole fleet's calls late at once. So while home is at work, the client makes one connection at
// a time, and none if home is overloaded.
func (c *Client) sparesHandshake(now time.Time) bool {
	home := c.replicas.order[0].connection
	if home == nil {
		return false
	}
	dialling := func(one *replica) bool {
		return one.connection != nil && !one.connection.isOpen() && now.Sub(one.connection.used) < longestGap
	}
	return now.Sub(home.overloaded) < lately || now.Sub(home.answered) < lately && slices.ContainsFunc(c.replicas.order, dialling)
}

// stopDialling gives up the connections that scouts are still waiting for.
func (c *Client) stopDialling(now time.Time) {
	for _, one := range c.replicas.order[1:] {
		if one.connection != nil && !one.connection.isOpen() {
			c.disconnect(one.connection, ErrBusy, now)
		}
	}
}

// overloaded handles a refusal by a replica whose overload has lasted. Another replica would be no better.
func (c *Client) overloaded(a *attempt, trouble error, now time.Time) {
	call := a.call
	a.connection.overloaded = now
	c.stopDialling(now)
	if c.retry(a, true, trouble, now); len(call.attempts) > 0 {
		return
	}
	call.overloads++
	pause := backoff(call.overloads, 500*time.Millisecond, 4*time.Second)
	switch {
	case call.renewal: // It must have several more tries before its lease ends.
		pause = min(2*pause, max(call.end().Sub(now)/4, longestSleep))
	case call.ctx.Value(insistent{}) != nil:
	case c.config.Patient: // A restore ends if the group has no step of it for 20 s.
		pause = backoff(call.overloads, 20*time.Millisecond, 250*time.Millisecond)
	case !call.expendable:
	case c.owedAnswers > (spareRetries-1)*answersPerRetry:
		c.giveUp(call, overloadError{})
		return
	default:
		c.owedAnswers += answersPerRetry
	}
	call.retryAt = now.Add(pause)
}
