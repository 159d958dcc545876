// Package front stands between a replica's clients and its core. It gathers requests
// into batches, and hands out the replies that the core releases.
//
//	front.go      a request joins a queue, unless it is refused
//	admission.go  how many may wait
//	flight.go     a batch leaves the queue when there is room, and lands with its replies or an error
//	relay.go      a replica that cannot serve passes its batches to another
//	group.go      what else the APIs may ask
package front

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/gate"
	"github.com/keelhaul/keelhaul/internal/kv"
)

const (
	// batchBytes is the size past which a batch takes no further request, and
	// batchRequests the most that it takes.
	batchBytes, batchRequests = 256 << 10, 2048
	// batchReads is the most for reads, since entries can overtake them only between batches.
	batchReads = 128
	// inFlight is how many batches of writes may be on their way at once.
	inFlight = 16
	// Requests are refused at once beyond these, rather than left to go stale.
	mostRequests, mostBytes = 16 << 10, 64 << 20
	// hold is how long a request waits for this replica or another to take it,
	// and deadline how long for its reply after that.
	hold, deadline = time.Second, 3500 * time.Millisecond
	// A write of over largeBytes waits apart, so that it holds up no renewal, and for
	// largeHold, since a thin link takes most of a second over each that is before it.
	largeBytes, largeHold = 16 << 10, 3 * time.Second
	// LongestWait is about the most that passes before a small request is answered or given up.
	LongestWait = hold + deadline
)

var (
	errStopping   = fmt.Errorf("%w: the replica is stopping", backend.ErrRefused)
	errNotTaken   = fmt.Errorf("%w: no replica within reach can serve", backend.ErrRefused)
	errLinksFull  = fmt.Errorf("%w: the links between the replicas are full", backend.ErrOverloaded)
	errUnanswered = fmt.Errorf("%w: no majority confirmed it in time", backend.ErrUnknown)
)

// Host is the replica that a front belongs to. No method may block.
type Host interface {
	// View is the core's latest.
	View() *core.View
	// Post delivers mail, and Offer does so only if the core has little else to do.
	Post(mail any)
	Offer(mail core.Event)
	// Wake has the core call Cut soon.
	Wake()
	// Backlogged returns the seats whose links have yet to take earlier batches.
	Backlogged() core.Seats
	// SendRelay sends a frame to another seat's OnRelay, and reports whether it could.
	SendRelay(to core.Seat, frame []byte) bool
}

// Front is the [backend.Backend] of a replica.
type Front struct {
	Metrics Metrics

	host   Host
	config *config.Config
	gate   *gate.Gate
	// latency is a moving average of how long batches take.
	latency atomic.Int64
	// seal is the last that Answer encoded, of this stamp.
	seal   []byte
	sealed core.Stamp

	mu sync.Mutex
	// queues has the calls that are in no batch yet.
	queues  [kinds]queue
	flights map[core.Nonce]*flight
	// relayed has the other replicas' tickets.
	relayed core.Tickets
	// load is what is queued or in flight.
	load
	// expected counts the requests that Shed has let in, and that have yet to come.
	expected  int
	admission admission
	followers []func([]byte)
	closed    bool
}

type load struct{ requests, renewals, bytes int }

// add counts calls in, or with a sign of -1 out.
func (l *load) add(sign int, calls ...call) {
	for _, c := range calls {
		l.requests, l.bytes = l.requests+sign, l.bytes+sign*len(c.wrapped)
		if c.renewal {
			l.renewals += sign
		}
	}
}

type call struct {
	wrapped []byte
	renewal bool
	owner   kv.Owner
	done    func(backend.Reply, error)
	// came is set for a large write.
	came time.Time
}

// The kinds of call, which each have a queue and batches of their own.
const (
	writes = iota
	reads
	largeWrites
	kinds
)

type queue struct {
	calls []call
	// since is when the first call came, or the last batch left.
	since time.Time
}

// Metrics count requests by what came of them, and time batches.
type Metrics struct {
	Answered, Refused, Failed prometheus.Counter
	Waits                     prometheus.Histogram
}

// New returns a front. Its host must call Expire a few times a second.
func New(host Host, c *config.Config, g *gate.Gate, registry prometheus.Registerer) *Front {
	with := promauto.With(registry)
	requests := with.NewCounterVec(prometheus.CounterOpts{
		Namespace: "keelhaul", Name: "requests_total", Help: "Clients' requests, by what came of them.",
	}, []string{"outcome"})
	return &Front{host: host, config: c, gate: g, flights: map[core.Nonce]*flight{}, Metrics: Metrics{
		Answered: requests.WithLabelValues("answered"), Refused: requests.WithLabelValues("refused"), Failed: requests.WithLabelValues("failed"),
		Waits: with.NewHistogram(prometheus.HistogramOpts{
			Namespace: "keelhaul", Name: "batch_wait_seconds", Help: "How long batches of requests waited to be answered.",
			Buckets: []float64{.001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .075, .1, .2, .3, .5, 1, 2, 5, 10},
		}),
	}}
}

// Submit implements [backend.Backend].
func (f *Front) Submit(request backend.Request, done func(backend.Reply, error)) {
	first, err := f.enqueue(request, done)
	if err != nil {
		f.Metrics.Refused.Inc()
		done(backend.Reply{}, err)
	} else if first {
		f.host.Wake()
	}
}

func (f *Front) enqueue(request backend.Request, done func(backend.Reply, error)) (first bool, err error) {
	if view := f.host.View(); view.State == core.StateIsolated || view.State == core.StateDoubt || f.stalled(view) {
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
	q, c := &f.queues[writes], call{wrapped: request.Wrapped, renewal: request.Renewal, owner: request.Owner, done: done}
	if request.ReadOnly {
		q = &f.queues[reads]
	} else if len(c.wrapped) > largeBytes {
		q, c.came = &f.queues[largeWrites], time.Now()
	}
	if first = len(q.calls) == 0; first {
		q.since = time.Now()
	}
	q.calls = append(q.calls, c)
	f.add(1, c)
	return first, nil
}

// full holds renewals and other requests to limits of their own, so that neither
// can shut the other out. Renewals are cheap, and are the last to be refused.
func (f *Front) full(renewal bool) bool {
	if renewal {
		return f.renewals >= 2*f.admission.limit()
	}
	return f.requests-f.renewals+f.expected >= f.admission.limit()
}

// Shed reports whether a request should be refused unread, and if so whether its
// client should try again.
func (f *Front) Shed(renewal bool) (full, retry bool) {
	f.mu.Lock()
	if full = f.full(renewal); full {
		retry = f.admission.invite()
	} else if !renewal {
		f.expected++
	}
	f.mu.Unlock()
	if full {
		f.Metrics.Refused.Inc()
	}
	return full, retry
}

// Expire ends what has waited too long, or everything once the front is closed.
func (f *Front) Expire(now time.Time) {
	var late []core.Nonce
	var stale, unsent []call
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
		f.add(1, q.calls...)
		if kind == largeWrites && !f.closed {
			unsent = q.takeOlder(largeHold, now)
		} else if now.Sub(q.since).Abs() > hold || f.closed {
			stale, q.calls = append(stale, q.calls...), nil
		}
	}
	f.mu.Unlock()
	for _, ticket := range late {
		f.land(ticket, nil, nil, errUnanswered)
	}
	f.finish(stale, nil, nil, errNotTaken)
	f.finish(unsent, nil, nil, errLinksFull)
}

// takeOlder removes the calls that came more than so long ago.
func (q *queue) takeOlder(age time.Duration, now time.Time) (old []call) {
	for len(q.calls) > 0 && now.Sub(q.calls[0].came).Abs() > age {
		old, q.calls[0], q.calls = append(old, q.calls[0]), call{}, q.calls[1:]
	}
	return old
}

// Closed reports whether Close has been called, unless memory has rotted.
func (f *Front) Closed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.closed
}

// Close fails every request, now and from now on.
func (f *Front) Close() {
	f.mu.Lock()
	f.closed = true
	f.mu.Unlock()
	f.Expire(time.Now())
}
