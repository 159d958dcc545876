package batcher

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// pendingBatch is a batch that awaits its replies. It holds either this replica's calls, or the
// address of the peer that forwarded the batch.
type pendingBatch struct {
	calls []call
	// others counts the calls that are not renewals.
	others    int
	readOnly  bool
	bytes     int
	forwarder *forwarder
	// parts is what has arrived of replies that a peer sends in parts.
	parts []byte
	// gathered is when the batch's calls began to queue, and sent is when the batch was submitted
	// or forwarded.
	gathered, sent time.Time
}

func newTicket() protocol.Nonce { return protocol.Nonce(rand.Uint64() | 1) }

// Cut turns queued requests into batches, one of each kind of write and several of reads, and
// appends them to the consensus node's mail. It reports whether requests remain queued. If this
// replica cannot accept batches, or lags behind its peers, Cut forwards them to a peer instead.
func (b *Batcher) Cut(mail []any, view *consensus.View, now time.Time) (_ []any, more bool) {
	var givenUp []call
	defer func() {
		if givenUp != nil {
			b.finish(givenUp, nil, nil, errGivenUp)
		}
	}()
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held
	b.held = nil
	for _, batch := range held {
		if b.pending[batch.Ticket] != nil {
			mail = b.release(mail, view, batch)
		}
	}
	others := view.Willing &^ (1 << b.config.Seat)
	here := view.Accepting
	if ahead := others & view.Ahead; ahead != 0 {
		here, others = false, ahead
	}
	// A peer could serve before this replica has heard enough to say that it is ready.
	if !here && b.groupReady(b.host.View()) != nil {
		others = 0
	}
	for kind := range b.queues {
		q, readOnly := &b.queues[kind], kind == reads
		taken := here && !view.Settling && (readOnly || b.mayWrite(view)) || !here && others != 0
		maxCalls, maxSize := batchRequests, batchBytes
		if readOnly {
			maxCalls = batchReads
		} else if kind == largeWrites {
			maxSize = min(b.written/8, largeBatchBytes)
		}
		for n := 0; n < batchRequests && !q.empty() && taken && (kind != largeWrites || b.linksClear(view) && b.pendingBytes() < maxPendingBytes); n += maxCalls {
			room := maxCalls
			if !readOnly {
				room = b.room()
			}
			if room <= 0 && len(q.renewals) == 0 {
				break
			}
			submit, calls, count := q.batch(readOnly, maxCalls, maxSize, room, now)
			if givenUp, q.givenUp = append(givenUp, q.givenUp...), nil; len(calls) == 0 {
				break
			}
			b.pending[submit.Ticket] = &pendingBatch{calls: calls, others: count, readOnly: readOnly, bytes: len(submit.Data), gathered: q.since, sent: now}
			if q.empty() || count < room || room >= maxCalls { // calls that the window holds back must expire
				q.since = now
			}
			if here {
				mail = b.release(mail, view, heldBatch{submit, proofsOf(calls)})
			} else {
				b.forward(submit, calls, others)
			}
		}
		more = more || !q.empty()
	}
	return mail, more
}

// Abandoned reports whether nobody waits any more for the replies to a batch.
func (b *Batcher) Abandoned(ticket protocol.Nonce) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pending[ticket] == nil
}

// mayWrite reports whether the node should get another batch of this replica's own writes. Those that peers
// forward do not count against it: nothing holds them back, so they would take every place.
func (b *Batcher) mayWrite(view *consensus.View) bool {
	own := view.Pending
	for _, batch := range b.pending {
		if batch.forwarder != nil && !batch.readOnly {
			own--
		}
	}
	return own < pace.PendingWrites && view.Pending < protocol.DefaultLimits.Window-kinds
}

// pendingBytes is the size of this replica's writes that await their replies.
func (b *Batcher) pendingBytes() (bytes int) {
	for _, batch := range b.pending {
		if !batch.readOnly {
			bytes += batch.bytes
		}
	}
	return bytes
}

// linksClear reports whether a batch would reach the leader and a majority without queueing on a
// link. A batch that is queued on a link cannot be withdrawn, and would arrive after its clients
// had given up and retried. So the batch waits here, where it can still be refused.
func (b *Batcher) linksClear(view *consensus.View) bool {
	backlogged := b.host.Backlogged() & view.Willing
	return backlogged == 0 || !backlogged.Has(view.Leader.Seat) && b.config.Manifest().Membership().IsMajority(view.Willing&^backlogged)
}

// presence says whether a call runs, is refused, or stays in its queue. A renewal undoes nothing, so it waits for no news.
func (c *call) presence(now time.Time) backend.Presence {
	if c.sender == nil {
		return backend.Waiting
	}
	switch presence := c.sender.Presence(); {
	case presence != backend.Unheard:
		return presence
	case c.renewal:
		return backend.Waiting
	case len(c.wrapped) <= largeBytes && now.Sub(c.arrived).Abs() > queueTimeout: // Expire times each large write
		return backend.Gone
	}
	return backend.Unheard
}

// take removes as many calls as fit in a batch, of which at most room are others than renewals. It takes only
// those whose clients still wait: the process may have been paused since they came, or before it read them.
func (q *queue) take(maxCalls, maxSize, room int, now time.Time) (calls []call, size, others int) {
	q.advanceRenewals()
	var unheard []call
	n, seen := 0, 0
	for _, c := range q.calls {
		if n >= maxCalls || size >= batchBytes && size+len(c.wrapped) > maxSize || !c.renewal && others >= room {
			break
		}
		switch seen++; c.presence(now) {
		case backend.Waiting:
			if !c.renewal {
				others++
			}
			q.calls[n], n, size = c, n+1, size+len(c.wrapped)+binary.MaxVarintLen32
		case backend.Unheard:
			unheard = append(unheard, c)
		default:
			q.givenUp = append(q.givenUp, c)
		}
	}
	if calls = q.calls[:n:n]; n == len(q.calls) {
		q.calls = make([]call, 0, n+n/2)
		return calls, size, others
	}
	// Otherwise the queue's array would keep these requests in memory after their replies.
	calls, removed := slices.Clone(calls), seen-len(unheard)
	clear(q.calls[:removed])
	q.calls = q.calls[removed:]
	copy(q.calls, unheard)
	return calls, size, others
}

// batch makes a batch of the calls that take returns.
func (q *queue) batch(readOnly bool, maxCalls, maxSize, room int, now time.Time) (_ protocol.Submit, _ []call, others int) {
	calls, size, others := q.take(maxCalls, maxSize, room, now)
	submit := protocol.Submit{Ticket: ticketBehind(len(proofsOf(calls))), ReadOnly: readOnly, Data: make([]byte, 0, size)}
	for _, c := range calls {
		submit.Data = c.owner.AppendRequest(submit.Data, c.wrapped)
	}
	if !readOnly {
		submit.Data = kv.Pack(submit.Data)
	}
	return submit, calls, others
}

// complete ends a pending batch, with a reply for each request or with an error.
func (b *Batcher) complete(ticket protocol.Nonce, replies [][]byte, seal []byte, err error) {
	b.mu.Lock()
	batch := b.pending[ticket]
	delete(b.pending, ticket)
	if batch != nil && batch.forwarder == nil && err == nil {
		b.admission.observe(len(batch.calls), time.Since(batch.gathered))
	} else if batch != nil && time.Since(batch.sent) > replyTimeout {
		b.admission.observe(0, replyTimeout)
	}
	switch {
	case batch == nil || batch.readOnly || batch.others == 0:
	case err == nil:
		b.written += batch.bytes
		b.window.onAnswer(batch.others, time.Since(batch.sent))
	default:
		b.window.onFailure(time.Since(batch.sent), b.host.View())
	}
	b.mu.Unlock()
	switch {
	case batch == nil:
	case batch.forwarder != nil:
		b.answerForwarder(batch.forwarder, replies, seal, err)
	case err == nil && len(replies) == len(batch.calls):
		b.latency.Store(int64(pace.Average(b.Latency(), time.Since(batch.sent))))
		b.Metrics.Waits.Observe(time.Since(batch.gathered).Seconds())
		b.finish(batch.calls, replies, seal, nil)
	case batch.readOnly:
		b.finish(batch.calls, nil, nil, errNotTaken) // a read has no effect, so its outcome is never unknown
	case err == nil:
		b.finish(batch.calls, nil, nil, errUnanswered)
	default:
		b.finish(batch.calls, nil, nil, err)
	}
}

func (b *Batcher) finish(calls []call, replies [][]byte, seal []byte, err error) {
	b.tell(calls, replies, seal, err)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(-1, calls...)
}

// tell gives the calls that still wait their outcome.
func (b *Batcher) tell(calls []call, replies [][]byte, seal []byte, err error) {
	repairing, told := b.host.View().State == consensus.StateRepairing || b.Lagging(), len(calls)
	for i, c := range calls {
		switch {
		case c.done == nil:
			told--
		case err != nil:
			c.done(backend.Reply{}, err)
		default:
			c.done(backend.Reply{Wrapped: replies[i], Seal: seal, Repairing: repairing}, nil)
		}
	}
	if err != nil {
		b.Metrics.Failed.Add(float64(told))
	} else {
		b.Metrics.Answered.Add(float64(told))
	}
}

// Latency is a moving average of how long batches take.
func (b *Batcher) Latency() time.Duration { return time.Duration(b.latency.Load()) }

// Answer delivers a result that a majority has sealed: the replies to a batch or, if the ticket is
// zero, an entry's changes for the watchers. Only one goroutine may call Answer.
func (b *Batcher) Answer(answer *protocol.Answer) {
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
func (b *Batcher) Fail(failure protocol.Failure) {
	err := errUnanswered
	if failure.Refused {
		err = errNotTaken
	}
	b.complete(failure.Ticket, nil, nil, err)
}
