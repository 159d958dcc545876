package server

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
)

const (
	// batchBytes is the size past which a batch takes no further request, and
	// batchRequests the most that it takes.
	batchBytes, batchRequests = 256 << 10, 2048
	// A replica that has just spoken to the others keeps quiet for an eighth of
	// what a request takes, within these bounds. So an idle group answers at once,
	// and a busy or a distant one says more in fewer messages.
	leastInterval, mostInterval = time.Millisecond, 5 * time.Millisecond
	// inFlight is how many batches of writes may be on their way at once.
	inFlight = 16
	// Requests are refused at once beyond these, rather than left to go stale.
	mostRequests, mostBytes = 16 << 10, 64 << 20
	// hold is how long a request waits for this replica or another to take it,
	// and deadline how long for its reply after that.
	hold, deadline = time.Second, 3500 * time.Millisecond
)

var (
	errStopping   = fmt.Errorf("%w: the replica is stopping", backend.ErrRefused)
	errNotTaken   = fmt.Errorf("%w: no replica within reach can serve", backend.ErrRefused)
	errUnanswered = fmt.Errorf("%w: no majority confirmed it in time", backend.ErrUnknown)
)

// front is the [backend.Backend] of a replica. It gathers requests into batches,
// and hands out the replies that the core releases.
type front struct {
	server *server
	// latency is a moving average of how long batches take.
	latency atomic.Int64

	mu sync.Mutex
	// queues has the writes and the reads that are in no batch yet.
	queues  [2]queue
	flights map[core.Nonce]*flight
	// load is what is queued or in flight.
	load
	// expected counts the requests that were let in at the door and have yet to come.
	expected  int
	admission admission
	followers []func([]byte)
	closed    bool
}

type load struct{ requests, renewals, bytes int }

// add counts calls in, or with a sign of -1 out.
func (l *load) add(sign int, calls ...call) {
	for _, c := range calls {
		l.requests, l.bytes = l.requests+sign, l.bytes+sign*len(c.sealed)
		if c.renewal {
			l.renewals += sign
		}
	}
}

type call struct {
	sealed  []byte
	renewal bool
	owner   kv.Owner
	done    func(backend.Reply, error)
}

type queue struct {
	calls []call
	// since is when the first call came, or the last batch left.
	since time.Time
}

// flight is a batch on its way: of this replica's calls, or for another replica.
type flight struct {
	calls    []call
	readOnly bool
	relay    *relay
	// gathered is when its calls began to be gathered, and left when it set off.
	gathered, left time.Time
}

func newFront(s *server) *front { return &front{server: s, flights: map[core.Nonce]*flight{}} }

// Submit implements [backend.Backend].
func (f *front) Submit(request backend.Request, done func(backend.Reply, error)) {
	first, err := f.enqueue(request, done)
	if err != nil {
		f.server.metrics.refused.Inc()
		done(backend.Reply{}, err)
	} else if first {
		f.server.mailboxes[replica.Core].ring()
	}
}

func (f *front) enqueue(request backend.Request, done func(backend.Reply, error)) (first bool, err error) {
	if view := f.server.view.Load(); view.State == core.StateIsolated || view.State == core.StateDoubt || f.stalled(view) {
		return false, fmt.Errorf("%w: %w", backend.ErrRefused, f.Ready())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if request.Admitted {
		f.expected = max(f.expected-1, 0)
	}
	switch {
	case f.closed:
		return false, errStopping
	case request.Modest && f.requests < mostRequests*9/8 && f.bytes < mostBytes*9/8:
	case f.requests >= mostRequests || f.bytes >= mostBytes || !request.Admitted && f.full(request.Renewal):
		return false, backend.ErrOverloaded
	}
	q := &f.queues[0]
	if request.ReadOnly {
		q = &f.queues[1]
	}
	if first = len(q.calls) == 0; first {
		q.since = time.Now()
	}
	c := call{request.Sealed, request.Renewal, request.Owner, done}
	q.calls = append(q.calls, c)
	f.add(1, c)
	return first, nil
}

// full holds renewals and other requests to limits of their own, so that neither
// can shut the other out. Renewals are cheap, and are the last to be refused.
func (f *front) full(renewal bool) bool {
	if renewal {
		return f.renewals >= 2*f.admission.limit()
	}
	return f.requests-f.renewals+f.expected >= f.admission.limit()
}

func (f *front) interval(gathered bool) time.Duration {
	least := leastInterval
	if gathered {
		least = hubInterval
	}
	return min(max(time.Duration(f.latency.Load())/8, least), mostInterval)
}

// shed reports whether a request should be refused unread, and if so whether its
// client should try again.
func (f *front) shed(renewal bool) (full, retry bool) {
	f.mu.Lock()
	if full = f.full(renewal); full {
		retry = f.admission.invite()
	} else if !renewal {
		f.expected++
	}
	f.mu.Unlock()
	if full {
		f.server.metrics.refused.Inc()
	}
	return full, retry
}

// cut adds a batch of writes and one of reads to the core's mail, and reports
// whether requests are left. A replica that cannot take them, or is slow, passes them on.
func (f *front) cut(mail []any, view *core.View, now time.Time) (_ []any, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	others := view.Willing &^ (1 << f.server.config.Seat)
	here := view.Accepting
	if ahead := others & view.Ahead; ahead != 0 {
		here, others = false, ahead
	}
	for kind := range f.queues {
		q, readOnly := &f.queues[kind], kind == 1
		taken := here && (readOnly || view.Pending < inFlight) || !here && others != 0
		if len(q.calls) > 0 && taken {
			submit, calls := q.batch(readOnly)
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

// batch takes as many calls from the queue as fit.
func (q *queue) batch(readOnly bool) (core.Submit, []call) {
	n, size := 0, 0
	for ; n < min(len(q.calls), batchRequests) && size < batchBytes; n++ {
		size += len(q.calls[n].sealed) + binary.MaxVarintLen32
	}
	calls := q.calls[:n:n]
	if q.calls = q.calls[n:]; len(q.calls) == 0 {
		q.calls = make([]call, 0, n+n/2)
	}
	submit := core.Submit{Ticket: core.Nonce(rand.Uint64() | 1), ReadOnly: readOnly, Data: make([]byte, 0, size)}
	for _, c := range calls {
		submit.Data = c.owner.AppendRequest(submit.Data, c.sealed)
	}
	return submit, calls
}

// land ends a flight, with a reply for each request or with an error.
func (f *front) land(ticket core.Nonce, replies [][]byte, seal []byte, err error) {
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
		f.latency.Add(int64(min(time.Since(fl.left), 16*mostInterval))/32 - f.latency.Load()/32)
		f.server.metrics.waits.Observe(time.Since(fl.gathered).Seconds())
		f.finish(fl.calls, replies, seal, nil)
	case fl.readOnly:
		f.finish(fl.calls, nil, nil, errNotTaken) // a read has no effect to be unsure of
	case err == nil:
		f.finish(fl.calls, nil, nil, errUnanswered)
	default:
		f.finish(fl.calls, nil, nil, err)
	}
}

func (f *front) finish(calls []call, replies [][]byte, seal []byte, err error) {
	repairing := f.server.view.Load().State == core.StateRepairing
	for i, c := range calls {
		if err != nil {
			c.done(backend.Reply{}, err)
		} else {
			c.done(backend.Reply{Sealed: replies[i], Seal: seal, Repairing: repairing}, nil)
		}
	}
	f.mu.Lock()
	f.add(-1, calls...)
	f.mu.Unlock()
	if err != nil {
		f.server.metrics.failed.Add(float64(len(calls)))
	} else {
		f.server.metrics.answered.Add(float64(len(calls)))
	}
}

// expire ends what has waited too long, or everything once the front is closed.
func (f *front) expire(now time.Time) {
	var late []core.Nonce
	var stale []call
	f.mu.Lock()
	f.admission.review(now, max(f.renewals/2, f.requests-f.renewals))
	// The totals are worked out afresh, so that a bit that flips in one cannot
	// refuse requests for ever. Some that were expected never come.
	f.load, f.expected = load{}, min(max(f.expected, 0), mostRequests)/2
	for ticket, fl := range f.flights {
		f.add(1, fl.calls...)
		if now.Sub(fl.left).Abs() > deadline || f.closed {
			late = append(late, ticket)
		}
	}
	for kind := range f.queues {
		q := &f.queues[kind]
		if f.add(1, q.calls...); now.Sub(q.since).Abs() > hold || f.closed {
			stale, q.calls = append(stale, q.calls...), nil
		}
	}
	f.mu.Unlock()
	for _, ticket := range late {
		f.land(ticket, nil, nil, errUnanswered)
	}
	f.finish(stale, nil, nil, errNotTaken)
}

func (f *front) isClosed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.closed
}

func (f *front) close() {
	f.mu.Lock()
	f.closed = true
	f.mu.Unlock()
	f.expire(time.Now())
}

// runFront hands out replies and tells of events, so that the core need not.
func (s *server) runFront(ctx context.Context) {
	ticker := time.NewTicker(4 * core.TickInterval)
	defer ticker.Stop()
	var mail []any
	var last core.Stamp
	var seal []byte
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			s.watchdog.fed(replica.Front)
			s.front.expire(now)
		case <-s.outgoing.bell:
		}
		mail = s.outgoing.take(mail)
		for _, piece := range mail {
			switch piece := piece.(type) {
			case core.Answer:
				if piece.Seal.Stamp != last {
					last, seal = piece.Seal.Stamp, core.Encode(nil, &piece.Seal)
				}
				s.front.answer(piece.Result, seal)
			case core.Failure:
				s.front.land(piece.Ticket, nil, nil, failure(piece.Refused))
			case core.Note:
				s.note(piece)
			case replica.Trouble:
				s.trouble(piece.Err)
			}
		}
	}
}

func failure(refused bool) error {
	if refused {
		return errNotTaken
	}
	return errUnanswered
}

func (f *front) answer(result core.Result, seal []byte) {
	if result.Ticket != 0 {
		f.land(result.Ticket, result.Replies, seal, nil)
		return
	}
	f.mu.Lock()
	followers := f.followers
	f.mu.Unlock()
	for _, changes := range result.Replies {
		for _, follow := range followers {
			follow(changes)
		}
	}
}
