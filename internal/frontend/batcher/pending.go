package batcher

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// pendingBatch is a batch that awaits its replies.
type pendingBatch struct {
	calls []call
	// others counts the calls that are not renewals.
	others   int
	readOnly bool
	bytes    int
	// settled counts the calls that Settle has ended, and answered those of them that had a reply.
	settled, answered int
	// waiting is how many requests the batcher had when the batch left.
	waiting int
	// gathered is when the batch's calls began to queue, and sent is when the batch left.
	gathered, sent time.Time
	// prolonged is zero, or when [Batcher.Prolong] was last called for one of its calls.
	prolonged time.Time
}

// active is when the batch's time began to run.
func (p *pendingBatch) active() time.Time {
	if p.prolonged.IsZero() {
		return p.sent
	}
	return p.prolonged
}

// Cut turns queued requests into batches, one of each kind of write and several of reads, for as long as an outlet
// takes them. It reports whether requests remain queued.
func (b *Batcher) Cut(out Outlet, now time.Time) (more bool) {
	var givenUp []call
	defer func() {
		if givenUp != nil {
			b.finish(givenUp, nil, nil, backend.ErrGivenUp)
		}
	}()
	b.mu.Lock()
	defer b.mu.Unlock()
	for kind := range b.queues {
		q, readOnly := &b.queues[kind], kind == reads
		taken := !q.empty() && out.Takes(readOnly)
		maxCalls, maxSize := batchRequests, batchBytes
		if readOnly {
			maxCalls = BatchReads
		} else if kind == largeWrites {
			maxSize = min(b.written/8, largeBatchBytes)
		}
		for n := 0; n < batchRequests && !q.empty() && taken && (kind != largeWrites || out.TakesLarge() && b.pendingBytes() < maxPendingBytes); n += maxCalls {
			room, urgent := maxCalls, len(q.renewals) > 0 || readOnly && q.calls[0].renewal
			if !readOnly {
				room = b.room()
			} else if urgent { // Their batch must have no costly read, so that it can overtake those.
				room = 0
			}
			if room <= 0 && !urgent {
				break
			}
			calls, size, count := q.take(maxCalls, maxSize, room, now)
			if givenUp, q.givenUp = append(givenUp, q.givenUp...), nil; len(calls) == 0 {
				break
			}
			if waited := now.Sub(calls[len(calls)-1].arrived); !q.left || waited < q.least {
				q.least, q.left = waited, true
			}
			ticket, bytes := out.Send(Batch{ReadOnly: readOnly, MaxBytes: size, calls: calls})
			b.pending[ticket] = &pendingBatch{calls: calls, others: count, readOnly: readOnly, bytes: bytes, waiting: b.requests(), gathered: q.since, sent: now}
			if q.empty() || count < room || room >= maxCalls { // calls that the window holds back must expire
				q.since = now
			}
		}
		more = more || !q.empty()
	}
	return more
}

// Awaits reports whether a batch has left, and is not complete.
func (b *Batcher) Awaits(ticket Ticket) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pending[ticket] != nil
}

// OnlyRenewals reports whether such a batch has nothing but renewals, or reads that count as such.
func (b *Batcher) OnlyRenewals(ticket Ticket) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := b.pending[ticket]
	return batch != nil && batch.others == 0
}

// Pending returns the number of such batches.
func (b *Batcher) Pending() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.pending)
}

// pendingBytes is the size of the writes that await their replies. Those that were prolonged await a link, which clients share fairly.
func (b *Batcher) pendingBytes() (bytes int) {
	for _, batch := range b.pending {
		if !batch.readOnly && batch.prolonged.IsZero() {
			bytes += batch.bytes
		}
	}
	return bytes
}

// presence says whether a call runs, is refused, or stays in its queue. A renewal undoes nothing, so it waits for no news.
func (c *call) presence(now time.Time) backend.Presence {
	if c.sender == nil || c.read {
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

// Complete ends a pending batch, with a reply for each request or with an error.
func (b *Batcher) Complete(ticket Ticket, replies [][]byte, seal []byte, err error) {
	b.mu.Lock()
	batch := b.pending[ticket]
	delete(b.pending, ticket)
	if batch != nil && err == nil {
		b.admission.Observe(len(batch.calls), batch.waiting, time.Since(batch.gathered))
	} else if batch != nil && time.Since(batch.sent) > ReplyTimeout {
		b.admission.Observe(0, batch.waiting, ReplyTimeout)
	}
	switch {
	case batch == nil || batch.readOnly || batch.others == 0:
	case err == nil:
		b.written += batch.bytes
		b.window.onAnswer(batch.others, time.Since(batch.sent))
	default:
		b.window.onFailure(time.Since(batch.sent), b.destination.Condition())
	}
	b.mu.Unlock()
	switch {
	case batch == nil:
	case err == nil && len(replies) == len(batch.calls):
		b.latency.Store(int64(pace.Average(b.Latency(), time.Since(batch.sent))))
		b.Metrics.Waits.Observe(time.Since(batch.gathered).Seconds())
		b.finish(batch.calls, replies, seal, nil)
	case batch.readOnly:
		b.finish(batch.calls, nil, nil, ErrNotTaken) // a read has no effect, so its outcome is never unknown
	case err == nil:
		b.finish(batch.calls, nil, nil, ErrUnanswered)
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
	repairing, told := b.destination.Condition().Repairing, len(calls)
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
