package core

import "slices"

// A read needs no disk, no clock and no leader. The replica draws a nonce after
// the read has arrived, and collects words that echo it. Every write that was
// acknowledged before is in the head of at least one of any majority of voters,
// so the read runs once the highest of their heads is applied. Its result then
// waits for a seal like any other.

// barrier is the reads on their way. One probe serves all that came before it.
//
// Invariant: a read's probes were drawn after it arrived, and its point came from
// a majority's answers to them.
// Restored: each read carries this seat's signature on both, and is refused if
// that fails. None stays for longer than linger.
type barrier struct {
	probe   Nonce
	queries []query
}

// query is one batch of reads. It has no probe, then probes, then a point too.
type query struct {
	queryBody
	signature Signature
	data      []byte
	age       ticks
	// running is set once the state machine has it.
	running bool
}

type queryBody struct {
	ticket Nonce
	// probes were drawn since it arrived, the latest first.
	probes [4]Nonce
	after  Point
}

func (r *Replica) submitRead(s Submit) {
	b := &r.barrier
	if len(b.queries) >= 4*r.config.Window {
		r.emit(Failure{s.Ticket, true})
		return
	}
	b.queries = append(b.queries, query{queryBody: queryBody{ticket: s.Ticket}, data: s.Data})
}

// passBarrier moves each read on: to a probe, to a point, and to the state machine.
func (r *Replica) passBarrier() {
	b := &r.barrier
	if b.needsProbe() {
		r.drawProbe()
	}
	for i := range b.queries {
		q := &b.queries[i]
		if after, ok := r.probed(q); ok && r.genuine(q) {
			q.after = after
			r.vouchFor(q)
		}
		if !q.running && q.after.Position != 0 && !q.after.above(r.machine.Stamp.Point) && r.onChain() && r.genuine(q) {
			q.running = true
			r.emit(Read{q.ticket, q.after, q.data})
		}
	}
}

func (r *Replica) vouchFor(q *query) { q.signature = r.config.Notary.sign(forQuery, &q.queryBody) }

func (r *Replica) genuine(q *query) bool {
	return r.config.Notary.signedBy(r.self(), forQuery, &q.queryBody, q.signature)
}

// needsProbe reports whether a read has come since the last probe. A new one does not
// wait for the answers to the last. Answers to it overwrite those, so it is drawn
// only if every read that waits has room to remember it.
func (b *barrier) needsProbe() (needed bool) {
	for i := range b.queries {
		switch q := &b.queries[i]; {
		case q.after.Position != 0:
		case b.probe == 0 || q.probes[0] != b.probe:
			needed = true
		case q.probes[len(q.probes)-1] != 0:
			return false
		}
	}
	return needed
}

func (r *Replica) drawProbe() {
	b := &r.barrier
	b.probe = r.nonce()
	r.owe(r.audience())
	for i := range b.queries {
		if q := &b.queries[i]; q.after.Position == 0 {
			if !r.genuine(q) {
				clear(q.probes[:])
			}
			copy(q.probes[1:], q.probes[:])
			q.probes[0] = b.probe
			r.vouchFor(q)
		}
	}
}

// probed returns the lowest point that covers the heads of a majority that has
// answered a read's probes.
func (r *Replica) probed(q *query) (Point, bool) {
	if q.probes[0] == 0 || q.after.Position != 0 {
		return Point{}, false
	}
	// This replica's own word is as fresh as can be.
	own := &r.me().word
	heads := r.acknowledged(func(w *Word) bool {
		probe := w.Probes[r.self()]
		return probe != 0 && slices.Contains(q.probes[:], probe) || w == own
	})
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

// rerun is for a state machine that is loaded afresh, and may have dropped its reads. One
// that is merely slow is not asked again: that would only make it slower.
func (b *barrier) rerun() {
	for i := range b.queries {
		b.queries[i].running = false
	}
}

func (r *Replica) tickBarrier() {
	b := &r.barrier
	for i := range b.queries {
		b.queries[i].age.up()
	}
	b.queries = slices.DeleteFunc(b.queries, func(q query) bool {
		if q.age > linger {
			r.emit(Failure{Ticket: q.ticket}) // and no refusal, which a rotten ticket could pin on a write
		}
		return q.age > linger
	})
}
