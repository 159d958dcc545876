package batcher

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// This file is for a destination in another process, which judges and answers each request by itself.

// Envelope returns all that such a destination needs of a request, and the time at which the batcher will fail it.
func (b Batch) Envelope(i int, now time.Time) (_ backend.Request, due time.Time) {
	c := &b.calls[i]
	if due = c.due; due.IsZero() {
		due = now.Add(ReplyTimeout)
	}
	return backend.Request{Wrapped: c.wrapped, ReadOnly: b.ReadOnly, Renewal: c.renewal, Owner: c.owner, Client: c.client, Arrived: c.began, Proof: c.proof, Sender: c.sender}, due
}

// Prolong gives one request of a pending batch its whole time anew, because it is making progress. It returns when that ends.
func (b *Batcher) Prolong(ticket Ticket, i int, now time.Time) (due time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	due = now.Add(ReplyTimeout)
	if batch := b.pending[ticket]; batch != nil && i >= 0 && i < len(batch.calls) {
		batch.prolonged, batch.calls[i].due = now, due
	}
	return due
}

// Settle ends one request of a pending batch. The batch is complete once each has been settled.
func (b *Batcher) Settle(ticket Ticket, i int, reply backend.Reply, err error) {
	var done func(backend.Reply, error)
	b.mu.Lock()
	if batch := b.pending[ticket]; batch != nil && i >= 0 && i < len(batch.calls) {
		if done, batch.calls[i].done = batch.calls[i].done, nil; err == nil {
			batch.answered++
		}
		if batch.settled++; batch.settled >= len(batch.calls) {
			b.retire(ticket, batch)
		}
	}
	b.mu.Unlock()
	if done == nil {
		return
	}
	if done(reply, err); err == nil {
		b.Metrics.Answered.Inc()
	} else {
		b.Metrics.Failed.Inc()
	}
}

// retire needs the mutex.
func (b *Batcher) retire(ticket Ticket, batch *pendingBatch) {
	delete(b.pending, ticket)
	if b.add(-1, batch.calls...); batch.answered == 0 || !batch.prolonged.IsZero() { // whose time says nothing of the group
		return
	}
	if !batch.readOnly {
		b.written += batch.bytes
	}
	b.admission.Observe(batch.answered, batch.waiting, time.Since(batch.gathered))
	b.latency.Store(int64(pace.Average(b.Latency(), time.Since(batch.sent))))
	b.Metrics.Waits.Observe(time.Since(batch.gathered).Seconds())
}
