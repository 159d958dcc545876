package remote

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
)

// A long request crosses in slices while its call is still unsent. Its envelope follows the last slice, under all the rules of
// calls.go, so no slice can start a write. A long reply crosses ahead of its outcome. The time that either takes is the link's
// to decide: the call's own time begins anew for as long as it makes progress, and its client waits.

const (
	// A call's time begins anew once prolongAfter of it has gone.
	prolongAfter = 500 * time.Millisecond
	// It does so for at most mostCrossings of its request and its reply, so that no call keeps a link busy for ever.
	mostCrossings = 6
)

var (
	errUnread   = fmt.Errorf("%w: its client left before the reply had come", backend.ErrUnknown)
	errFetching = fmt.Errorf("%w: the same reply is on its way already", backend.ErrUnknown)
)

// crossing is the part of a call that is about its slices.
//
// Invariant: none is needed.
// Restored: a call of which the lane has nothing is not prolonged.
type crossing struct {
	// on is nil, or the link whose lane has its request or its reply.
	on *link
	// passes is set if its request is to go next as it is.
	passes bool
	// crossings counts those for which it was prolonged, and slow is set if this is one.
	crossings int
	slow      bool
}

// urgent reports whether a call is short, and a renewal or the gateway's own. It waits for no turn.
func (c *call) urgent() bool { return len(c.Wrapped) <= lane.Long && (c.Renewal || c.Client == nil) }

// ready reports whether a call's envelope may follow what has been sent.
func (c *call) ready(l *link) bool { return c.passes || c.on == l && l.lane.Unsent(c.id) == 0 }

func (c *call) clientName() string {
	if c.Client == nil {
		return ""
	}
	return c.Client.Name
}

func (c *call) stopCrossing() {
	if c.passes = false; c.on != nil {
		c.on.lane.Drop(c.id)
		c.on = nil
	}
}

// upload gives the lane the requests that may not pass. It refuses those that no replica would take.
func (c *carrier) upload(l *link, now time.Time) {
	c.unsent = slices.DeleteFunc(c.unsent, func(call *call) bool {
		switch {
		case call.passes || call.on == l:
		case c.crossing && l.fetches(call, math.MaxUint64):
			c.fail(call, errFetching)
			return true
		case call.urgent() || l.lane.Passes(call.clientName(), len(call.Wrapped), now):
			call.passes = true
		case len(call.Wrapped) > lane.MaxRequestBytes:
			c.world.Settle(call.ticket, call.index, backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: pb.Error_ERROR_REQUEST_TOO_LARGE}, call.Wrapped)}, nil)
			return true
		default:
			call.id, call.on, call.slow = c.nextID(), l, false
			l.lane.Send(call.id, call.clientName(), call.Wrapped, now)
		}
		return false
	})
}

// cut sends the slices that may leave, but for the last, which it returns.
func (l *link) cut(now time.Time) (last *pb.Slices) {
	size := 0
	for !l.wire.full() {
		next, _ := l.lane.Cut(now)
		if next == nil {
			break
		} else if last != nil {
			l.send(&pb.Upward{Slices: last}, now)
		}
		last, size = next, size+len(next.Body)
	}
	l.noteSize(size, now) // since they may share a frame
	return last
}

// takeSlices returns the changes whose last slice has come.
func (c *carrier) takeSlices(l *link, in *pb.Slices, now time.Time) (changes [][]byte, _ error) {
	if in == nil {
		return nil, nil
	}
	begun, err := l.lane.Take(in, now)
	if err != nil {
		return nil, err
	}
	for _, id := range begun {
		if call := l.calls[id]; call != nil {
			call.on, call.slow = l, false
		} else if id != lane.Changes {
			l.lane.Drop(id)
		}
	}
	// The link's queue is shortest between an acknowledgement and the next slices, so permits that leave now do not lapse.
	if in.Taken != l.taken && l == c.current && l.queueing() > tick && !l.wire.full() {
		l.reviewWrites(true, tick, now)
	}
	l.taken = in.Taken
	var parcel pb.Downward
	if encoded, whole := l.lane.Claim(lane.Changes); whole {
		err = parcel.UnmarshalVTUnsafe(encoded)
	}
	return parcel.Changes, err
}

// reviewCrossings prolongs the calls that are making progress, and ends those that nobody waits for.
func (c *carrier) reviewCrossings(now time.Time) {
	c.crossing = false
	c.unsent = slices.DeleteFunc(c.unsent, func(call *call) bool {
		if call.on == nil {
			return false
		} else if call.slow && call.news() == backend.Gone {
			c.fail(call, backend.ErrGivenUp)
			return true
		}
		c.prolong(call, now)
		return false
	})
	for _, l := range c.links {
		for id, call := range l.calls {
			switch {
			case call.on == nil:
			case l.fetches(call, id):
				delete(l.calls, id)
				c.fail(call, errFetching)
			case call.slow && call.news() == backend.Gone && !now.Before(call.stale):
				delete(l.calls, id)
				c.fail(call, errUnread)
			default:
				c.prolong(call, now)
			}
		}
	}
}

// fetches reports whether a call is one of the gateway's looks, and the reply to the same with a lower id is crossing. It looks
// at the revocations several times a second, whether or not the last look has ended. If each brought a long list, none would arrive.
func (l *link) fetches(look *call, before uint64) bool {
	if look.Client != nil || !look.Renewal {
		return false
	}
	for id, other := range l.calls {
		if other.on != nil && id < before && other.Client == nil && bytes.Equal(other.Wrapped, look.Wrapped) {
			return true
		}
	}
	return false
}

func (c *carrier) prolong(call *call, now time.Time) {
	if call.on.grade() == dead || !call.on.lane.Crossing(call.id, now) {
		return
	}
	if call.left(now) < batcher.ReplyTimeout-prolongAfter && (call.slow || call.crossings < mostCrossings) {
		if call.echo == nil && call.once() && call.Client != nil {
			call.echo = &echo{heard: call.due.Add(dueMargin - batcher.ReplyTimeout), line: call.Client.Line, world: c.world}
		}
		if call.due = c.world.Prolong(call.ticket, call.index, now).Add(-dueMargin); !call.slow {
			call.slow, call.crossings = true, max(call.crossings, 0)+1
		}
	}
	c.crossing = c.crossing || call.slow
	call.Client.NoteProgress(now)
}
