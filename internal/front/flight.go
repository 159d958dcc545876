package front

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/core"
)

// longestLatency keeps one stall from swaying the average for long.
const longestLatency = 80 * time.Millisecond

// flight is a batch on its way: of this replica's calls, or for another replica.
type flight struct {
	calls    []call
	readOnly bool
	relay    *relay
	// gathered is when its calls began to be gathered, and left when it set off.
	gathered, left time.Time
}

func newTicket() core.Nonce { return core.Nonce(rand.Uint64() | 1) }

// Cut adds a batch of each kind, or several of reads, to the core's mail, and reports
// whether requests are left. A replica that cannot take them, or is slow, passes them on.
func (f *Front) Cut(mail []any, view *core.View, now time.Time) (_ []any, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	others := view.Willing &^ (1 << f.config.Seat)
	here := view.Accepting
	if ahead := others & view.Ahead; ahead != 0 {
		here, others = false, ahead
	}
	for kind := range f.queues {
		q, readOnly := &f.queues[kind], kind == reads
		taken := here && (readOnly || view.Pending < inFlight) || !here && others != 0
		most := batchRequests
		if readOnly {
			most = batchReads
		}
		for n := 0; n < batchRequests && len(q.calls) > 0 && taken && (kind != largeWrites || f.linksClear(view)); n += most {
			submit, calls := q.batch(readOnly, most)
			f.flights[submit.Ticket] = &flight{calls: calls, readOnly: readOnly, gathered: q.since, left: now}
			q.since = now
			if here {
				mail = append(mail, submit)
			} else {
				f.passOn(submit, others)
			}
		}
		more = more || len(q.calls) > 0
	}
	return mail, more
}

// linksClear reports whether a batch would go straight to the leader and a majority.
// One that waits on a link cannot be called back: it would arrive after its clients
// had given up and sent it again. So it waits here, where it can still be refused.
func (f *Front) linksClear(view *core.View) bool {
	backlogged := f.host.Backlogged() & view.Willing
	return backlogged == 0 || !backlogged.Has(view.Leader.Seat) && (view.Willing&^backlogged).Count() > len(f.config.Replicas)/2
}

// batch takes as many calls from the queue as fit.
func (q *queue) batch(readOnly bool, most int) (core.Submit, []call) {
	n, size := 0, 0
	for ; n < min(len(q.calls), most) && size < batchBytes; n++ {
		size += len(q.calls[n].wrapped) + binary.MaxVarintLen32
	}
	calls := q.calls[:n:n]
	if q.calls = q.calls[n:]; len(q.calls) == 0 {
		q.calls = make([]call, 0, n+n/2)
	}
	submit := core.Submit{Ticket: newTicket(), ReadOnly: readOnly, Data: make([]byte, 0, size)}
	for _, c := range calls {
		submit.Data = c.owner.AppendRequest(submit.Data, c.wrapped)
	}
	return submit, calls
}

// land ends a flight, with a reply for each request or with an error.
func (f *Front) land(ticket core.Nonce, replies [][]byte, seal []byte, err error) {
	f.mu.Lock()
	fl := f.flights[ticket]
	delete(f.flights, ticket)
	if fl != nil && fl.relay == nil && err == nil {
		f.admission.observe(len(fl.calls), time.Since(fl.gathered))
	} else if fl != nil && time.Since(fl.left) > deadline {
		f.admission.observe(0, deadline)
	}
	f.mu.Unlock()
	switch {
	case fl == nil:
	case fl.relay != nil:
		f.answerRelay(fl.relay, replies, seal, err)
	case err == nil && len(replies) == len(fl.calls):
		f.latency.Add(int64(min(time.Since(fl.left), longestLatency))/32 - f.latency.Load()/32)
		f.Metrics.Waits.Observe(time.Since(fl.gathered).Seconds())
		f.finish(fl.calls, replies, seal, nil)
	case fl.readOnly:
		f.finish(fl.calls, nil, nil, errNotTaken) // a read has no effect to be unsure of
	case err == nil:
		f.finish(fl.calls, nil, nil, errUnanswered)
	default:
		f.finish(fl.calls, nil, nil, err)
	}
}

func (f *Front) finish(calls []call, replies [][]byte, seal []byte, err error) {
	repairing := f.host.View().State == core.StateRepairing
	for i, c := range calls {
		if err != nil {
			c.done(backend.Reply{}, err)
		} else {
			c.done(backend.Reply{Wrapped: replies[i], Seal: seal, Repairing: repairing}, nil)
		}
	}
	f.mu.Lock()
	f.add(-1, calls...)
	f.mu.Unlock()
	if err != nil {
		f.Metrics.Failed.Add(float64(len(calls)))
	} else {
		f.Metrics.Answered.Add(float64(len(calls)))
	}
}

// Latency is a moving average of how long batches take.
func (f *Front) Latency() time.Duration { return time.Duration(f.latency.Load()) }

// Answer takes a result that a majority has sealed: a batch's replies, or with no
// ticket an entry's changes. It is for one goroutine.
func (f *Front) Answer(answer *core.Answer) {
	if answer.Ticket != 0 {
		if answer.Seal.Stamp != f.sealed {
			f.sealed, f.seal = answer.Seal.Stamp, core.Encode(nil, &answer.Seal)
		}
		f.land(answer.Ticket, answer.Replies, f.seal, nil)
		return
	}
	f.mu.Lock()
	followers := f.followers
	f.mu.Unlock()
	for _, changes := range answer.Replies {
		for _, follow := range followers {
			follow(changes)
		}
	}
}

// Fail ends a batch that will get no replies.
func (f *Front) Fail(failure core.Failure) {
	err := errUnanswered
	if failure.Refused {
		err = errNotTaken
	}
	f.land(failure.Ticket, nil, nil, err)
}
