package client

import (
	"context"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// call is one request, from when its caller makes it until its caller is told.
type call struct {
	ctx      context.Context
	deadline time.Time // Zero if ctx has one.
	awaited  bool      // Whether its caller gives it up when ctx ends.
	done     func(*pb.Response, error)
	// request is encoded, and ends with its checksum.
	request []byte
	// floor is the newest stamp that the client had seen when the call began.
	floor Stamp

	write, renewal bool
	// ticket is a write's place in a session. A write without one is not sent.
	ticket ticket
	// doubt is whether an attempt that is over may have been executed.
	doubt bool

	// attempts await a reply, oldest first. Without any, the call is sent again
	// at retryAt.
	attempts []*attempt
	retryAt  time.Time
	failures int
	// refused is whether a busy replica has refused it.
	refused bool
	// overloads counts the refusals by an overload. After each, an expendable call is rationed until it is sent again.
	overloads            int
	expendable, rationed bool
	// margin is the least time that a rationed call must have left, to be sent.
	margin time.Duration
	// trouble is why the last attempt failed.
	trouble error

	ended    bool
	response *pb.Response
	err      error

	older, newer *call
	room         [1]*attempt // Spares most calls an allocation.
}

// attempt is one copy of a call, on one connection.
type attempt struct {
	id         uint64
	call       *call
	connection *connection
	queued     time.Time
	sent       time.Time // Zero until it leaves.
	large      bool
	size       int // Of a large one.
}

// callTable holds the calls in flight, oldest first, and their attempts.
type callTable struct {
	oldest, newest           *call
	count, refused, rationed int
	attempts                 map[uint64]*attempt
	lastID                   uint64
	// ended calls wait here for the client's mutex to be released.
	ended []*call
}

func (t *callTable) add(call *call) {
	call.older = t.newest
	if t.newest == nil {
		t.oldest = call
	} else {
		t.newest.newer = call
	}
	t.newest = call
	t.count++
}

// remove leaves call.newer alone, so that a walk can go on from a removed call.
func (t *callTable) remove(call *call) {
	if call.older == nil {
		t.oldest = call.newer
	} else {
		call.older.newer = call.newer
	}
	if call.newer == nil {
		t.newest = call.older
	} else {
		call.newer.older = call.older
	}
	call.older = nil
	t.count--
	if call.refused {
		t.refused--
	}
	t.setRationed(call, false)
}

func (t *callTable) setRationed(call *call, rationed bool) {
	if rationed && !call.rationed {
		t.rationed++
	} else if call.rationed && !rationed {
		t.rationed--
	}
	call.rationed = rationed
}

func (t *callTable) markRefused(call *call) {
	if !call.refused {
		call.refused = true
		t.refused++
	}
}

// nextID scatters the ids. A refusal has no checksum, and one with a flipped bit
// must not be taken for another call's.
func (t *callTable) nextID() uint64 {
	t.lastID += 0x9e3779b97f4a7c15
	return t.lastID
}

func (t *callTable) newAttempt(call *call, connection *connection, now time.Time) *attempt {
	a := &attempt{id: t.nextID(), call: call, connection: connection, queued: now}
	if t.attempts == nil {
		t.attempts = make(map[uint64]*attempt)
	}
	t.attempts[a.id] = a
	if a.large = len(call.request) > largeBytes; a.large {
		a.size = len(call.request)
		connection.large += a.size
	}
	if call.attempts == nil {
		call.attempts = call.room[:0]
	}
	call.attempts = append(call.attempts, a)
	return a
}

// drop stops waiting for an attempt. Unless the group has said that it was not
// executed, one that was sent may have been.
func (t *callTable) drop(a *attempt, unexecuted bool) {
	delete(t.attempts, a.id)
	if a.large {
		a.connection.large -= a.size
	}
	call := a.call
	call.attempts = slices.DeleteFunc(call.attempts, func(other *attempt) bool { return other == a })
	call.doubt = call.doubt || !unexecuted && !a.sent.IsZero()
	a.call = nil
}

func (t *callTable) dropAll(call *call) {
	for len(call.attempts) > 0 {
		t.drop(call.attempts[0], false)
	}
}

// tried reports whether a replica has a copy of the call that is too recent to
// have been lost.
func (call *call) tried(one *replica, now time.Time) bool {
	return slices.ContainsFunc(call.attempts, func(a *attempt) bool {
		return a.connection.replica == one && (a.sent.IsZero() || now.Sub(a.sent) < time.Second)
	})
}
