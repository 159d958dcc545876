package remote

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The rules that keep a write from being applied twice, or late:
//
//  1. It is sent again only after a refusal. Reads and renewals may be sent again at any time.
//  2. The replica starts it only under a short permit, which counts from a beat and ends by its client's deadline. Then it is stale.
//  3. It gets a permit only while its client waits, and is withdrawn if that client leaves. If it was prolonged, the client must say that it waits.
//  4. Its outcome is called unknown only once it is stale, or by the replica.
//  5. No write takes a new link while one on an old link has no outcome, and is not stale.

const (
	// A message is cut at about messageBytes. A link takes no more while it has that much to send.
	messageBytes, envelopeBytes = 256 << 10, 32
	// A call is settled so long before the batcher would fail it, since that cannot tell whether it was sent.
	dueMargin = 3 * tick
	// leastLeft, and a round trip, is the least time that is worth sending a request for.
	leastLeft = 100 * time.Millisecond
	// drift is more than two clocks differ by in a write's life.
	drift = 10 * time.Millisecond
	// A call that was refused waits for a tick, and then twice as long each time, up to longestRetry.
	longestRetry = 400 * time.Millisecond
	// idStep is a prime, so that no flipped bit makes one id of another.
	idStep = 251
)

var (
	errLinkLost = fmt.Errorf("%w: the replica that had it has not answered", backend.ErrUnknown)
	errGarbled  = fmt.Errorf("%w: its outcome was damaged on its way", backend.ErrUnknown)
)

// A call is a request that has left the batcher, and has not been settled. It is unsent, or on one link.
//
// Invariant: it is settled once, by due.
// Restored: the batcher fails whatever is overdue, and a call whose time is not plausible is taken to be.
type call struct {
	backend.Request
	ticket batcher.Ticket
	index  int
	due    time.Time
	// These are of the latest time that it was sent. It cannot start after stale, which no permit takes past end.
	id               uint64
	sent, stale, end time.Time
	withdrawn        bool
	// It was refused, and waits for pause after refused.
	refused time.Time
	pause   time.Duration
	crossing
	// echo is nil unless it is a client's write, and was prolonged.
	echo *echo
}

// once reports whether it matters when and how often the call is run.
func (c *call) once() bool { return !c.ReadOnly && !c.Renewal }

// repeatable goes by the request's own bytes too, so that no flipped flag can repeat a write.
func (c *call) repeatable() bool {
	if c.once() {
		return false
	}
	request, err := pb.UnwrapRequest(c.Wrapped)
	return err == nil && (kvapi.ReadOnly(request) || request.GetLeaseRenew() != nil)
}

// sentAt is zero for a call that has been given up.
func (c *call) sentAt() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.sent
}

func (c *call) left(now time.Time) time.Duration {
	if left := c.due.Sub(now); left <= batcher.ReplyTimeout {
		return left
	}
	return 0
}

// news is what has come of the call's client unasked.
func (c *call) news() backend.Presence {
	if c.Sender == nil {
		return backend.Waiting
	}
	return c.Sender.Presence()
}

// presence looks at the echo first, since a hang-up comes before that.
func (c *call) presence(now time.Time) backend.Presence {
	echoed := backend.Waiting
	if c.echo != nil {
		echoed = c.echo.presence(now)
	}
	if news := c.news(); news == backend.Gone || echoed == backend.Waiting {
		return news
	}
	return echoed
}

// deadline is when the call is given up, by its client or by this gateway.
func (c *call) deadline() time.Time {
	if sender, ok := c.Sender.(backend.Hurried); ok {
		if deadline, known := sender.Deadline(); known {
			return earlier(deadline, c.due)
		}
	}
	return c.due
}

// Takes implements [batcher.Outlet]. While no link is usable the calls wait here, since only
// here is it known that they have not been sent. Behind a busy link the batcher keeps them in order.
func (c *carrier) Takes(bool) bool { return !c.usable() || c.current.wire.backlog() < messageBytes }

// TakesLarge implements [batcher.Outlet]. They wait in the lane, from which they can be withdrawn.
func (c *carrier) TakesLarge() bool { return c.usable() }

// Send implements [batcher.Outlet].
func (c *carrier) Send(batch batcher.Batch) (batcher.Ticket, int) {
	c.tickets += idStep
	now, calls := time.Now(), make([]call, batch.Len())
	for i := range calls {
		request, due := batch.Envelope(i, now)
		calls[i] = call{Request: request, ticket: batcher.Ticket(c.tickets), index: i, due: due.Add(-dueMargin)}
		c.unsent = append(c.unsent, &calls[i])
	}
	return batcher.Ticket(c.tickets), batch.MaxBytes
}

func (c *carrier) fail(call *call, err error) {
	call.stopCrossing()
	c.world.Settle(call.ticket, call.index, backend.Reply{}, err)
}

// dispatch sends the calls that may leave. The marks go first, since their watches' barriers may be among those.
func (c *carrier) dispatch(now time.Time) {
	l := c.current
	for _, left := range c.links {
		if left != l && left.chosen && !left.ended && !left.wire.full() {
			if slices := left.cut(now); slices != nil {
				left.send(&pb.Upward{Slices: slices}, now)
			}
		}
	}
	if l == nil || l.wire.full() {
		return
	}
	out, size := &pb.Upward{Seals: c.seals}, 0
	if c.seals = nil; !l.begun && c.usable() {
		l.begun, l.unmarked, out.Shown = true, true, c.seen.shown()
	}
	if l.begun {
		out.Marks = l.marksToSend(c.marks, now)
	}
	if c.usable() {
		c.upload(l, now)
	}
	if out.Slices = l.cut(now); c.usable() && len(c.unsent) > 0 {
		fenced := c.fenced(now)
		c.unsent = slices.DeleteFunc(c.unsent, func(call *call) bool {
			if size >= messageBytes {
				l.send(out, now)
				out, size = new(pb.Upward), 0
			}
			switch presence := l.mayTake(call, fenced, now); {
			case presence == backend.Gone:
				c.fail(call, backend.ErrGivenUp)
			case presence != backend.Waiting || size == 0 && l.wire.full():
				return false
			default:
				if call.passes {
					call.id = c.nextID()
				}
				envelope := l.take(call, now)
				out.Envelopes, size = append(out.Envelopes, envelope), size+envelopeBytes+len(envelope.Wrapped)+len(envelope.Name)+len(envelope.Proof)
			}
			return true
		})
	}
	if size > 0 || out.Slices != nil || out.Marks != nil || len(out.Seals) > 0 || l.clock(now)-l.spoke >= uint64(wordInterval.Milliseconds()) && !l.wire.full() {
		l.send(out, now)
	}
}

func (c *carrier) nextID() uint64 {
	c.ids += idStep
	return c.ids
}

// fenced reports whether a link that was left has a write that may yet start.
func (c *carrier) fenced(now time.Time) bool {
	for _, l := range c.links {
		if l == c.current {
			continue
		}
		for _, call := range l.calls {
			if now.Before(call.stale) {
				return true
			}
		}
	}
	return false
}

// mayTake says whether a call is sent, refused, or stays. The beat that it will echo has come before this look at its client.
func (l *link) mayTake(call *call, fenced bool, now time.Time) backend.Presence {
	switch {
	case !call.ready(l), now.Sub(call.refused).Abs() < min(call.pause, longestRetry), call.left(now) < l.roundTrip+leastLeft:
		return backend.Unheard
	case call.ReadOnly:
		return backend.Waiting
	case fenced && call.once(), now.Sub(l.beatAt) > l.patience()/2:
		return backend.Unheard
	}
	return call.presence(now)
}

func (l *link) take(call *call, now time.Time) *pb.Envelope {
	envelope := &pb.Envelope{Id: call.id, Wrapped: call.Wrapped, Owner: uint64(call.Owner), Proof: call.Proof, Left: uint32((call.left(now) - l.roundTrip).Milliseconds())}
	if !call.passes {
		envelope.Wrapped, envelope.Sliced = nil, true
	}
	call.on, call.passes = nil, false
	call.sent, call.withdrawn, l.calls[call.id] = now, false, call
	if !call.ReadOnly {
		life := max(call.deadline().Sub(l.beatAt)-drift, time.Millisecond)
		if !call.once() {
			life = min(life, l.patience())
		}
		envelope.Life, call.end = uint32(life.Milliseconds()), l.beatAt.Add(life+drift)
		if call.stale = call.end; call.once() {
			call.stale = l.lapse(call, now)
		}
	}
	envelope.Judged = !call.Arrived.IsZero()
	if client := call.Client; client != nil {
		if envelope.Name = client.Name; call.once() {
			envelope.Source = client.Source.Addr().AsSlice()
		}
	}
	return envelope
}

// lapse is when a permit ends that a write is given now.
func (l *link) lapse(call *call, now time.Time) time.Time {
	return earlier(l.beatAt.Add(l.permit(now)+drift), call.end)
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// conclude takes the outcome of a call.
func (c *carrier) conclude(l *link, outcome *pb.Outcome, now time.Time) {
	call := l.calls[outcome.Id]
	if call == nil {
		return
	}
	if outcome.Fate != pb.Fate_FATE_ANSWERED && outcome.Check != outcome.CheckFor(call.Wrapped) {
		c.drop(l, errGarbled, now)
		return
	}
	if outcome.Sliced {
		var whole bool
		if outcome.Wrapped, whole = l.lane.Claim(outcome.Id); !whole {
			c.drop(l, errGarbled, now)
			return
		}
		call.on = nil
	}
	switch delete(l.calls, outcome.Id); {
	case outcome.Fate == pb.Fate_FATE_ANSWERED:
		c.seen.noteReply(outcome.Wrapped, call.Wrapped)
		c.world.Settle(call.ticket, call.index, backend.Reply{Wrapped: outcome.Wrapped, Seal: l.seal}, nil)
	case outcome.Fate == pb.Fate_FATE_AGAIN, outcome.Fate == pb.Fate_FATE_UNKNOWN && call.repeatable():
		call.refused, call.pause = now, min(max(2*call.pause, tick), longestRetry)
		c.unsent = append(c.unsent, call)
	case outcome.Fate >= pb.Fate_FATE_REFUSED:
		c.fail(call, backend.Relayed(outcome.Refusal, outcome.Reason))
	default:
		c.fail(call, relayedUnknown(outcome.Reason))
	}
}

// relayedUnknown is [backend.ErrUnknown] in a replica's words.
type relayedUnknown string

func (e relayedUnknown) Error() string { return string(e) }
func (relayedUnknown) Unwrap() error   { return backend.ErrUnknown }

// takeBack has the reads and renewals of a link that is left sent again. Its writes stay.
func (c *carrier) takeBack(l *link) {
	var again []*call
	for _, call := range slices.SortedFunc(maps.Values(l.calls), func(a, b *call) int { return cmp.Compare(a.id, b.id) }) {
		if call.repeatable() {
			delete(l.calls, call.id)
			again = append(again, call)
		}
	}
	c.unsent = append(again, c.unsent...)
	for _, call := range c.unsent {
		call.stopCrossing()
	}
}

// reviewCalls ends the calls that can wait no longer.
func (c *carrier) reviewCalls(now time.Time) {
	c.unsent = slices.DeleteFunc(c.unsent, func(call *call) bool {
		late := call.left(now) <= leastLeft
		if late {
			c.fail(call, call.unserved())
		}
		return late
	})
	for _, l := range c.links {
		lost := l != c.current && l.grade() == dead
		for id, call := range l.calls {
			switch {
			case call.left(now) <= 0 && call.ReadOnly:
				delete(l.calls, id)
				c.fail(call, batcher.ErrNotTaken)
			case call.left(now) <= 0, lost && !now.Before(call.stale):
				delete(l.calls, id)
				c.fail(call, errLinkLost)
			}
		}
		if !l.ended && !l.wire.full() {
			l.reviewWrites(l == c.current && l.grade() != dead, l.queueing(), now)
		}
	}
}

// reviewWrites withdraws the writes that nobody waits for, and all those of a link that is not in use. The others get
// new permits, but only once one is late, and not within pause of the last, since the link may be thin.
func (l *link) reviewWrites(inUse bool, pause time.Duration, now time.Time) {
	var withdrawn, awaited []uint64
	late := false
	for id, call := range l.calls {
		if !call.once() || call.withdrawn || call.on != nil {
			continue
		}
		switch presence := call.presence(now); {
		case presence == backend.Gone || !inUse:
			call.withdrawn, withdrawn = true, append(withdrawn, id)
		case presence == backend.Waiting:
			awaited, late = append(awaited, id), late || now.Sub(call.sent) > l.quickest
		}
	}
	if !late || l.wire.backlog() >= messageBytes || now.Sub(l.permitted).Abs() < pause { // behind a backlog a permit would lapse
		awaited = nil
	} else {
		l.permitted = now
	}
	for _, id := range awaited {
		if call := l.calls[id]; l.lapse(call, now).After(call.stale) {
			call.stale = l.lapse(call, now)
		}
	}
	if withdrawn != nil || awaited != nil {
		l.send(&pb.Upward{Withdrawn: withdrawn, Awaited: awaited}, now)
	}
}

// unserved is the error of a call that is on no link. An earlier try of a renewal may have been applied.
func (c *call) unserved() error {
	if c.Renewal && !c.sent.IsZero() {
		return batcher.ErrUnanswered
	}
	return batcher.ErrNotTaken
}
