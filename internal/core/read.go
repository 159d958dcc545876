package core

import "slices"

// A read needs no disk, no clock and no leader. The replica draws a nonce after
// the read has arrived, and collects words that echo it. Every write that was
// acknowledged before is in the head of at least one of any majority of voters,
// so the read runs once the highest of their heads is applied. Its result then
// waits for a seal like any other.

// barrier is the reads on their way. One probe serves all that came before it.
//
// Invariant: a read's probe was drawn after it arrived, and its point came from
// a majority's answers to that probe.
// Restored: each read carries this seat's signature on both, and is refused if
// that fails. None stays for longer than linger.
type barrier struct {
	probe   Nonce
	queries []query
}

// query is one batch of reads. It has no probe, then a probe, then a point too.
type query struct {
	queryBody
	signature Signature
	data      []byte
	age       ticks
	// running is set once the state machine has it.
	running bool
}

type queryBody struct {
	ticket, probe Nonce
	after         Point
}

func (r *Replica) submitRead(s Submit) {
	b := &r.barrier
	if len(b.queries) >= 4*r.config.Window {
		r.emit(Failure{s.Ticket, true})
		return
	}
	b.queries = append(b.queries, query{queryBody: queryBody{ticket: s.Ticket}, data: s.Data})
}

func (r *Replica) passBarrier() {
	b, notary := &r.barrier, r.config.Notary
	if len(b.queries) == 0 {
		b.probe = 0
		return
	}
	genuine := func(q *query) bool { return notary.signedBy(r.self(), forQuery, &q.queryBody, q.signature) }

	if b.probe == 0 && slices.ContainsFunc(b.queries, func(q query) bool { return q.after.Position == 0 }) {
		b.probe = r.nonce()
		r.owe(r.all())
		for i := range b.queries {
			if q := &b.queries[i]; q.after.Position == 0 {
				q.probe = b.probe
				q.signature = notary.sign(forQuery, &q.queryBody)
			}
		}
	}
	if after, ok := r.probed(); ok {
		for i := range b.queries {
			if q := &b.queries[i]; q.probe == b.probe && genuine(q) {
				q.after = after
				q.signature = notary.sign(forQuery, &q.queryBody)
			}
		}
		b.probe = 0
		r.passBarrier()
		return
	}
	for i := range b.queries {
		q := &b.queries[i]
		if !q.running && q.after.Position != 0 && !q.after.above(r.machine.Stamp.Point) && r.onChain() && genuine(q) {
			q.running = true
			r.emit(Read{q.ticket, q.after, q.data})
		}
	}
}

// probed returns the lowest point that covers the heads of a majority that has
// answered the probe.
func (r *Replica) probed() (Point, bool) {
	probe := r.barrier.probe
	if probe == 0 {
		return Point{}, false
	}
	// This replica's own word is as fresh as can be.
	own := &r.peers[r.self()].word
	heads := r.acknowledged(func(w *Word) bool { return w.Probe == probe || w == own })
	if heads == nil || heads[r.majority()-1] == 0 {
		return Point{}, false
	}
	return Point{Ballot: r.promised(), Position: heads[r.majority()-1]}, true
}

// take removes a read that has run, and reports whether it was there.
func (b *barrier) take(ticket Nonce) bool {
	before := len(b.queries)
	b.queries = slices.DeleteFunc(b.queries, func(q query) bool { return q.ticket == ticket && q.running })
	return len(b.queries) < before
}

func (r *Replica) tickBarrier() {
	b := &r.barrier
	for i := range b.queries {
		q := &b.queries[i]
		// The state machine may have been loaded afresh, and dropped it.
		if q.age.up(); q.age%(2*retry) == 0 {
			q.running = false
		}
	}
	b.queries = slices.DeleteFunc(b.queries, func(q query) bool {
		if q.age > linger {
			r.emit(Failure{q.ticket, true})
		}
		return q.age > linger
	})
}
