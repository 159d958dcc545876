package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// A fleet is separate processes, so no limit on one client's calls bounds its retries. But if each client
// repeats only one call for every ten that are answered, an overloaded group gets at most a tenth more.
const spareRetries, answersPerRetry = 3, 10

// mostOwed keeps a long backlog from costing the next overload its retries.
const mostOwed = 30 * answersPerRetry

// A ration decides when the calls that an overload has refused are sent again. Those that it has no retry
// for wait in the client, where they cost the group nothing, until the overload is over or their time is up.
type ration struct {
	// owed is the answers that have yet to pay for retries.
	owed int
	// passes are the retries that answers have allowed since the overload seemed over. They too are paid for, in case it was not.
	passes int
	// From calmAt the overload counts as over, unless another call is refused first. Until a call
	// has been answered that is only a guess, which one call tries, and the next no sooner than probeAt.
	calmAt, probeAt time.Time
}

// An overload counts as over after so long with no refusal, and up to a second more. A shorter gap would often come by chance.
const quiet = 3 * time.Second

// refused is told of a call that can wait only so long for the overload to count as over.
func (r *ration) refused(now time.Time, spare time.Duration) {
	r.passes = 0
	if at := now.Add(min(quiet+rand.N(time.Second), spare)); at.After(r.calmAt) {
		r.calmAt, r.probeAt = at, at
	}
}

// answered earns a tenth of a retry. After the overload it also lets two calls out, so the backlog leaves at a rate that doubles with each round trip.
func (r *ration) answered(now time.Time, backlog int) {
	if r.owed = max(r.owed-1, 0); !now.Before(r.calmAt) {
		r.passes = min(r.passes+2, backlog)
	}
}

// take reports whether a call may be sent again, which it then counts.
func (r *ration) take(now time.Time) bool {
	switch {
	case r.passes > 0:
		r.passes--
	case r.hasSpare():
	case !now.Before(r.probeAt):
		r.probeAt = now.Add(lately)
	default:
		return false
	}
	r.spend()
	return true
}

func (r *ration) hasSpare() bool { return r.owed <= (spareRetries-1)*answersPerRetry }
func (r *ration) spend()         { r.owed = min(r.owed+answersPerRetry, mostOwed) }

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

// slowDown is for a call that is to be repeated [pb.RetrySoon]. Every overload begins with such refusals, and quick
// repeats of them all would deepen it. So those too are paid for, and any other takes a longer pause.
func (c *Client) slowDown(call *call, from *connection, now time.Time) {
	switch {
	case call.renewal || c.config.Patient || from.replica != c.replicas.order[0]:
	case c.ration.hasSpare():
		c.ration.spend()
	default:
		pause := min(backoff(call.failures-busyFailures, 500*time.Millisecond, time.Second), call.end().Sub(now)/4)
		if leaves := from.refusing.Add(c.hedge.patience() + excuse).Sub(now); leaves > 0 {
			pause = min(pause, leaves) // by when another refusal would show that home is at fault
		}
		if at := now.Add(pause); at.After(call.retryAt) {
			call.retryAt = at
		}
	}
}

// overloaded handles a refusal whose advice is [pb.RetryLater]. Another replica would be no better.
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
	case c.calls.rationed >= maxRefused:
		c.giveUp(call, overloadError{})
		return
	default:
		pause = c.putOff(call, pause, now)
	}
	call.retryAt = now.Add(pause)
}

// putOff has a call wait for its ration, and returns its pause. However short its time, that leaves it one more try.
func (c *Client) putOff(call *call, pause time.Duration, now time.Time) time.Duration {
	left := call.end().Sub(now)
	if call.overloads == 1 {
		call.margin = min(max(usualWaits*c.hedge.waits.usual, firstPatience), left/4)
	}
	c.calls.setRationed(call, true)
	spare := left - 2*call.margin
	if spare <= 0 {
		spare = left // It has had that try.
	}
	c.ration.refused(now, spare)
	return min(pause, spare)
}

// repeat sends a rationed call whose pause is over, if its turn has come.
func (c *Client) repeat(call *call, now time.Time) {
	switch {
	case call.end().Sub(now) < call.margin: // To send a write now would only put its outcome in doubt.
	case c.ration.take(now):
		c.calls.setRationed(call, false)
		c.dispatch(call, now)
	default:
		c.wakeBy(c.ration.probeAt)
	}
}

// noteAnswer lets out the rationed calls that an answer has paid for.
func (c *Client) noteAnswer(now time.Time) {
	if c.ration.answered(now, c.calls.rationed); c.ration.passes > 0 {
		c.wakeBy(now)
	}
}
