// Package local is the [backend.Backend] of a replica. It gives a batcher's batches to the consensus node,
// or forwards them to a peer if this replica cannot serve.
//
// The replica's event loop calls Cut to collect batches, Answer or Fail with the outcome of each batch,
// OnForward with each frame from a peer, and Expire a few times a second.
package local

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/admission"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

// Host is the replica that a backend belongs to. No method may block.
type Host interface {
	// View returns the consensus node's latest view of the group.
	View() *consensus.View
	// Post delivers mail to the consensus node. Offer does so only if the node is not busy.
	Post(mail any)
	Offer(mail protocol.Event)
	// Wake asks the replica to call Cut soon.
	Wake()
	// Admits reports whether a request needs nothing that has yet to be read from disk. Park has that read, and
	// then calls resume, with a refusal if it could not.
	Admits(wrapped []byte) bool
	Park(wrapped []byte, resume func(refusal error))
	// Backlogged returns the seats whose links are still sending earlier batches.
	Backlogged() protocol.Seats
	// Queued is how long frames wait on their way to the peers and back, beyond the round trip itself.
	Queued() time.Duration
	// SendForward sends a frame to another seat's OnForward, and reports whether it could.
	SendForward(to protocol.Seat, frame []byte) bool
}

// Backend is a batcher whose destination is its own replica.
type Backend struct {
	*batcher.Batcher

	host       Host
	config     *config.Config
	controller *access.Controller
	// seal is the last that Answer saw.
	seal   atomic.Pointer[encodedSeal]
	listed atomic.Pointer[listing]
	outage backend.Outage[consensus.View]
	// queued is [batcher.Condition.Queued], and readsWait is one of its parts.
	queued, readsWait atomic.Int64

	// The batcher calls in with its own mutex held, so nobody may call the batcher with this one held.
	mu sync.Mutex
	// guests are the batches that peers have forwarded, and that await their replies.
	guests map[protocol.Nonce]guest
	// forwarded holds the tickets of writes that peers forwarded, to detect duplicates.
	forwarded protocol.Tickets
	// held has the batches that peers forwarded while a new group was settling, and reads with proofs.
	held []heldBatch
	// proofs has what each peer has sent ahead of its next batch of reads.
	proofs [protocol.MaxSeats]sentProofs
	// parted has the replies that go to peers in parts, and arriving those that come so.
	parted    map[forwarder]partedReplies
	arriving  map[protocol.Nonce][]byte
	lag       lag
	unsealed  unsealed
	linkFloor linkFloor
	followers []func([]byte)
}

type encodedSeal struct {
	state protocol.AppliedState
	bytes []byte
}

// New returns a backend. Its host must call Expire a few times a second.
func New(host Host, c *config.Config, controller *access.Controller, registry prometheus.Registerer) *Backend {
	b := &Backend{
		host: host, config: c, controller: controller,
		guests: map[protocol.Nonce]guest{}, parted: map[forwarder]partedReplies{}, arriving: map[protocol.Nonce][]byte{},
	}
	b.Batcher = batcher.New(b, registry)
	return b
}

// Refusal implements [batcher.Destination].
func (b *Backend) Refusal() error {
	if view := b.host.View(); view.State == consensus.StateIsolated || view.State == consensus.StateDoubt || b.stalled(view) {
		return b.outage.Refusal(view, b.Ready)
	}
	return nil
}

// Condition implements [batcher.Destination].
func (b *Backend) Condition() batcher.Condition {
	view := b.host.View()
	c := batcher.Condition{Repairing: view.State == consensus.StateRepairing, Applying: view.Committed > view.Applied.Position, Queued: time.Duration(b.queued.Load())}
	if b.Lagging() {
		c.Standing, c.Repairing = admission.Lagging, true
	} else if view.Ahead != 0 {
		c.Standing = admission.Behind
	}
	return c
}

// Submit implements [backend.Backend]. A request for a cold key waits for the disk first, by itself and in no queue of the batcher's.
func (b *Backend) Submit(request backend.Request, done func(backend.Reply, error)) {
	if b.config.Succession > 0 {
		done = refuseIfUnfilled(request.Wrapped, done)
	}
	isCheck := request.ReadOnly && request.Client != nil && request.Client.Name != "" // of a lock's key, which may be cold
	if request.Renewal && !isCheck || b.host.Admits(request.Wrapped) || b.Refusal() != nil {
		b.Batcher.Submit(request, done)
	} else {
		b.park(request, done)
	}
}

func (b *Backend) park(request backend.Request, done func(backend.Reply, error)) {
	began := time.Now()
	request.Proof = slices.Clone(request.Proof)
	b.host.Park(request.Wrapped, func(refusal error) {
		if refusal != nil {
			b.Metrics.Refused.Inc()
			done(backend.Reply{}, refusal)
			return
		}
		parked := time.Since(began)
		if request.Waited += parked; !request.Arrived.IsZero() {
			request.Arrived = request.Arrived.Add(parked)
		}
		b.Batcher.Submit(request, done)
	})
}

// refuseIfUnfilled turns the answer of a reserve that awaits its restore into a refusal, which sends any client elsewhere.
func refuseIfUnfilled(request []byte, done func(backend.Reply, error)) func(backend.Reply, error) {
	return func(reply backend.Reply, err error) {
		if len(reply.Wrapped) == unfilledBytes && bytes.Equal(reply.Wrapped, unfilled(request)) {
			reply, err = backend.Reply{}, backend.ErrReserve
		}
		done(reply, err)
	}
}

func unfilled(request []byte) []byte {
	return pb.WrapResponse(&pb.Response{Error: pb.Error_ERROR_RESERVE}, request)
}

var unfilledBytes = len(unfilled(pb.WrapRequest(new(pb.Request))))

// Wake implements [batcher.Destination].
func (b *Backend) Wake() { b.host.Wake() }

// Abandoned reports whether nobody waits any more for the replies to a batch.
func (b *Backend) Abandoned(ticket protocol.Nonce) bool {
	b.mu.Lock()
	_, isGuest := b.guests[ticket]
	b.mu.Unlock()
	return !isGuest && !b.awaits(ticket)
}

// Urgent is [pace.Machine.Urgent].
func (b *Backend) Urgent(ticket protocol.Nonce) bool { return b.OnlyRenewals(batcher.Ticket(ticket)) }

// NoteReadsWait is told [pace.Reading.Waited] after each of the state machine's turns.
func (b *Backend) NoteReadsWait(wait time.Duration) { b.readsWait.Store(int64(wait)) }

// Answer delivers a result that a majority has sealed: the replies to a batch or, if the ticket is
// zero, an entry's changes for the watchers. Only one goroutine may call Answer.
func (b *Backend) Answer(answer *protocol.Answer) {
	seal := b.seal.Load()
	if seal == nil || seal.state != answer.Seal.AppliedState {
		seal = &encodedSeal{answer.Seal.AppliedState, protocol.Encode(nil, &answer.Seal)}
		b.seal.Store(seal)
	}
	if answer.Ticket != 0 {
		b.complete(answer.Ticket, answer.Replies, seal.bytes, nil)
		return
	}
	b.mu.Lock()
	followers := b.followers
	b.mu.Unlock()
	for _, changes := range answer.Replies {
		for _, follow := range followers {
			follow(changes)
		}
	}
}

// Fail ends a batch that will get no replies.
func (b *Backend) Fail(failure protocol.Failure) {
	err := batcher.ErrUnanswered
	if failure.Refused {
		err = batcher.ErrNotTaken
	}
	b.complete(failure.Ticket, nil, nil, err)
}

// complete ends a batch, this replica's or a peer's, with a reply for each request or with an error.
func (b *Backend) complete(ticket protocol.Nonce, replies [][]byte, seal []byte, err error) {
	b.mu.Lock()
	g, isGuest := b.guests[ticket]
	delete(b.guests, ticket)
	delete(b.arriving, ticket)
	b.mu.Unlock()
	if isGuest {
		b.answerForwarder(g.forwarder, replies, seal, err)
	} else {
		b.Complete(batcher.Ticket(ticket), replies, seal, err)
	}
}

// Expire fails the requests that have waited too long, or all requests once the backend is closed.
func (b *Backend) Expire(now time.Time) {
	var late []protocol.Nonce
	closed := b.Closed()
	onLinks, overloaded := b.host.Queued(), b.Overloaded()
	b.mu.Lock()
	onLinks = b.linkFloor.above(onLinks, overloaded)
	b.lag.review(b.host.View(), now)
	unapplied := b.unsealed.take(now)
	b.expireParts(now)
	for ticket, g := range b.guests {
		if closed || now.Sub(g.since).Abs() > batcher.ReplyTimeout {
			late = append(late, ticket)
		}
	}
	arriving := slices.Collect(maps.Keys(b.arriving))
	b.mu.Unlock()
	b.queued.Store(int64(max(unapplied, time.Duration(b.readsWait.Load())) + onLinks))
	b.Batcher.Expire(now)
	for _, ticket := range append(late, slices.DeleteFunc(arriving, b.awaits)...) {
		b.complete(ticket, nil, nil, batcher.ErrUnanswered)
	}
}

func (b *Backend) awaits(ticket protocol.Nonce) bool { return b.Awaits(batcher.Ticket(ticket)) }

// Close fails every request, now and from now on.
func (b *Backend) Close() {
	b.Batcher.Close()
	b.Expire(time.Now())
}
