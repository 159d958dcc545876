package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// This file is the life of a call. All but begin run under the client's mutex.

const (
	// maxRequestBytes is a little above what a group accepts, and below the size
	// at which it would end the stream and the other calls on it.
	maxRequestBytes = 1600 << 10
	// maxAttempts bounds the copies of one call that await a reply.
	maxAttempts = 16
	// A busy replica's refusal counts as this many failures: a pause of 8 ms.
	busyFailures = 4
	// While so many calls that were refused for that reason are still being tried,
	// new ones fail at once. They would only make a backlog that outlasts the overload.
	// As many may wait for their ration. The next that an overload refuses then ends.
	maxRefused = 1024
)

var errDamagedReply = errors.New("the reply was damaged on its way")

func (c *Client) begin(ctx context.Context, request *pb.Request, awaited bool, done func(*pb.Response, error)) *call {
	if revocation := request.GetLeaseRevoke(); revocation != nil && !revocation.Again {
		done = c.untilLastKey(ctx, revocation.Id, done)
	}
	now := time.Now()
	call := &call{ctx: ctx, awaited: awaited, done: done, write: writes(request), renewal: request.GetLeaseRenew() != nil}
	if !call.write && request.GetTxn() != nil {
		call.renewal = ctx.Value(partOfRenewal{}) != nil
	}
	call.expendable = request.GetLeaseRevoke() == nil
	if _, limited := ctx.Deadline(); !limited {
		call.deadline = now.Add(c.config.Timeout)
	}
	tooLarge := request.SizeVT() > maxRequestBytes

	c.mutex.Lock()
	defer c.unlock()
	c.calls.add(call)
	switch {
	case c.closed:
		c.giveUp(call, ErrClosed)
	case ctx.Err() != nil:
		c.giveUp(call, ctx.Err())
	case request.Op == nil:
		c.finish(call, nil, fmt.Errorf("%w: an Op is empty, or a transaction holds one on a lease", pb.Error_ERROR_MALFORMED))
	case tooLarge:
		c.finish(call, nil, ErrTooLarge)
	case c.calls.count > c.config.MaxInFlight+c.session.callsInFlight(),
		c.calls.refused >= maxRefused && !call.renewal:
		c.finish(call, nil, ErrBusy)
	default:
		call.floor = c.witness.newest
		if c.config.ForReserve {
			request.ForReserve = c.forReserve()
		}
		c.session.encode(call, request)
		c.dispatch(call, now)
	}
	return call
}

// dispatch sends a call that has no attempt to the home replica, if it can.
func (c *Client) dispatch(call *call, now time.Time) {
	c.wakeBy(now.Add(min(c.hedge.patience(), c.sleepTime(now))))
	if call.write && call.ticket.sequence == 0 && !c.enrol(call, now) {
		return
	}
	home := c.home(now)
	if home == nil {
		call.retryAt = c.replicas.firstRested()
		c.wakeBy(call.retryAt)
		return
	}
	c.send(call, home, now)
}

func (c *Client) send(call *call, to *replica, now time.Time) {
	if len(call.attempts) == maxAttempts {
		call.attempts[0].withdraw()
		c.calls.drop(call.attempts[0], false)
	}
	connection := c.connect(to, now)
	connection.enqueue(c.calls.newAttempt(call, connection, now), now)
}

// receive judges one reply, and reports whether it was a good answer.
func (c *Client) receive(reply *pb.Reply, from *connection, now time.Time) bool {
	a := c.calls.attempts[reply.Id]
	if a == nil || a.connection != from {
		return false
	}
	call := a.call
	if len(reply.Wrapped) == 0 && reply.Failure != pb.Failure_FAILURE_NONE {
		c.failed(a, reply, now)
		return false
	}

	response, err := pb.UnwrapResponse(reply.Wrapped, call.request)
	stamp := stampOf(response)
	switch {
	case err != nil:
		c.distrust(a, false, errDamagedReply, now)
	case response.Error == pb.Error_ERROR_CHECKSUM:
		c.distrust(a, true, response.Error, now)
	case response.Error == pb.Error_ERROR_BUSY:
		from.answered, call.failures = now, max(call.failures, busyFailures)
		c.calls.markRefused(call)
		c.retry(a, true, response.Error, now)
		if call.write {
			c.report(now)
		}
	case stamp.Before(call.floor) && (response.Header != nil || response.Error == pb.Error_ERROR_NONE):
		// Only a request that is wrong in itself is answered without a stamp.
		from.present(c.witness.seals)
		c.distrust(a, false, fmt.Errorf("the group has gone back from %v to %v, and has not announced it yet", call.floor, stamp), now)
	default:
		from.answered, c.replicas.revoked = now, time.Time{}
		from.replica.failures, from.replica.trouble, c.replicas.failures, c.replicas.rebuffed = 0, nil, 0, 0
		c.noteAnswer(now)
		if c.observe(stamp, now); from.voters != nil && response.Header != nil {
			c.noteMembers(c.replicas.follow(from.voters), from.replica)
			from.voters = nil
		}
		if c.answer(a, response, now); stamp.Epoch != 0 {
			c.joinSite(from, now)
		}
		if call.write && len(reply.Wrapped) > reportBytes {
			c.report(now)
		}
		return stamp == c.witness.newest
	}
	return false
}

func (c *Client) answer(a *attempt, response *pb.Response, now time.Time) {
	call := a.call
	if call.write && endsSession(response.Error) {
		c.sessionEnded(a, response.Error, now)
		return
	}
	if response.Error == pb.Error_ERROR_DENIED && call.write && (call.doubt || len(call.attempts) > 1) {
		// Another copy may have gone with an earlier certificate, and other rights.
		c.retry(a, true, response.Error, now)
		if len(call.attempts) == 0 {
			c.finish(call, nil, &UnknownOutcomeError{response.Error})
		}
		return
	}
	// To have overtaken a large reply says nothing against home, and a move would begin that reply again.
	outran := c.hedge.settle(a, now) && !call.mayOvertake(now)
	winner := a.connection.replica
	c.finish(call, response, response.Err())
	if outran && winner != c.replicas.twin {
		c.moveTo(winner, now)
	}
}

// failed handles a replica's message that it has no response.
func (c *Client) failed(a *attempt, reply *pb.Reply, now time.Time) {
	refused, trouble := reply.Failure == pb.Failure_FAILURE_REFUSED, troubleIn(reply)
	if !reply.Busy {
		c.distrust(a, refused, trouble, now)
		return
	}
	if refused && reply.Overloaded {
		c.overloaded(a, trouble, now)
		return
	}
	// If one replica is busy the others probably are, and a new connection would
	// only add to their work. So wait, and move only if that does not help.
	c.calls.markRefused(a.call)
	a.call.failures = max(a.call.failures, busyFailures)
	from := a.connection
	if !from.refusing.After(from.answered) {
		from.refusing = now
	}
	if from.replica == c.replicas.order[0] && c.hedge.leaves(now.Sub(from.refusing), now) {
		c.replicas.demote(from.replica, now)
	}
	call := a.call
	if c.retry(a, refused, trouble, now); len(call.attempts) == 0 {
		c.slowDown(call, from, now)
	}
}

// distrust tries the call, and those after it, somewhere else.
func (c *Client) distrust(a *attempt, unexecuted bool, trouble error, now time.Time) {
	c.replicas.demote(a.connection.replica, now)
	c.retry(a, unexecuted, trouble, now)
}

// retry gives up one attempt. If that was the call's last, it is sent again: at
// once the first time, and then after longer and longer pauses.
func (c *Client) retry(a *attempt, unexecuted bool, trouble error, now time.Time) {
	call := a.call
	c.calls.drop(a, unexecuted)
	call.trouble = &replicaError{a.connection.replica.address, trouble}
	if len(call.attempts) > 0 {
		return
	}
	c.hedge.dismiss(call)
	call.retryAt = now.Add(backoff(call.failures, time.Millisecond, 250*time.Millisecond))
	call.failures++
	c.wakeBy(call.retryAt)
}

// giveUp ends a call that has no answer.
func (c *Client) giveUp(call *call, why error) {
	if call.ended {
		return
	}
	for _, a := range call.attempts {
		a.withdraw()
		// It was not copied, in case the thin link is the client's own. The next call finds out.
		if now := time.Now(); a.large && a.connection.departures.underWay(now) {
			c.replicas.forsake(a.connection.replica, now)
		}
	}
	c.calls.dropAll(call)
	final := why == ErrClosed || why == ErrRevoked
	if refusal := c.replicas.shutOut(time.Now()); refusal != nil && errors.Is(why, context.DeadlineExceeded) {
		why, final = fmt.Errorf("%w (%w)", refusal, why), true
	} else if c.metOverload(call) && errors.Is(why, context.DeadlineExceeded) {
		why = fmt.Errorf("%w: %w", overloadError{}, why)
	}
	if trouble := c.troubleOf(call); trouble != nil && !final {
		why = fmt.Errorf("%w (last from %w)", why, trouble)
	}
	switch {
	case call.write && call.doubt:
		why = &UnknownOutcomeError{why}
	case !final:
		why = fmt.Errorf("%w: %w", ErrUnavailable, why)
	}
	c.finish(call, nil, why)
}

func (c *Client) troubleOf(call *call) error {
	switch {
	case call.trouble != nil:
		return call.trouble
	case c.session.opening != nil && c.session.opening.trouble != nil:
		return c.session.opening.trouble
	}
	// The last to fail went to the back.
	return c.replicas.order[len(c.replicas.order)-1].trouble
}

func (c *Client) finish(call *call, response *pb.Response, err error) {
	c.calls.dropAll(call)
	c.calls.remove(call)
	c.session.release(call.ticket)
	c.hedge.dismiss(call)
	call.ended, call.response, call.err = true, response, err
	c.calls.ended = append(c.calls.ended, call)
	if call == c.session.opening {
		c.opened(response, err)
	}
	if c.calls.count == 0 && c.replicas.connections <= 1 {
		c.alarm.stop()
	}
}
