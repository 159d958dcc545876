package core

import "slices"

// outbox is this replica's own batches, until their results arrive.
//
// Invariant: those that are not in the log yet are numbered on from its lane.
// Restored: otherwise none of them can be ordered, and all are given up within linger.
type outbox struct {
	parcels []parcel
	// sentTo is the ballot whose leader has been sent them.
	sentTo Ballot
	// waited is how long that leader has left this seat's lane at ordered.
	ordered uint64
	waited  ticks
	tickets Tickets
}

// Tickets are those of the latest writes, whether taken or refused.
type Tickets []Nonce

// Repeats notes a write's ticket, and reports whether it has come before. Rot in a mailbox
// can copy one, which would then be applied twice, or be both refused and applied.
func (t *Tickets) Repeats(ticket Nonce) bool {
	const remembered = 256
	if slices.Contains(*t, ticket) {
		return true
	}
	*t = append((*t)[max(len(*t)-remembered+1, 0):], ticket)
	return false
}

func (r *Replica) submitBatch(s Submit) {
	b, tip := &r.outbox, r.log.tip()
	if len(b.parcels) >= r.config.Window {
		r.emit(Failure{s.Ticket, true})
		return
	}
	last := tip.Lanes[r.self()]
	if n := len(b.parcels); n > 0 && !reached(last, b.parcels[n-1].Sequence) {
		last = b.parcels[n-1].Sequence
	}
	batch := &Batch{BatchName{Seat: r.self()}, tip.Epoch, last + 1, s.Ticket, s.Data}
	batch.Hash = batch.hash()
	handed := uint64(len(batch.Data)) < r.carried() && !r.isHub()
	b.parcels = append(b.parcels, parcel{Batch: *batch, handed: handed})
	if r.onBatch(batch, handed); handed {
		r.owe(1 << r.promised().Seat)
	} else {
		r.send(r.all(), batch)
	}
}

// handOver returns the batches that the hub has yet to be sent.
func (b *outbox) handOver() (list []Batch) {
	for i := range b.parcels {
		if p := &b.parcels[i]; p.handed && !p.sent && len(list) < maxBatches {
			list, p.sent = append(list, p.Batch), true
		}
	}
	return list
}

// take removes a batch from the outbox, and reports whether it was there.
func (b *outbox) take(ticket Nonce) bool {
	before := len(b.parcels)
	b.parcels = slices.DeleteFunc(b.parcels, func(p parcel) bool { return p.Ticket == ticket })
	return len(b.parcels) < before
}

func (r *Replica) tickOutbox() {
	b, tip := &r.outbox, r.log.tip()
	lane := tip.Lanes[r.self()]
	// A batch that was given up may still be ordered, in place of the next to get
	// its number. That one has no result to wait for.
	if applied := r.log.at(r.machine.Stamp.Position); applied != nil && r.onChain() {
		r.giveUp(func(p parcel) bool { return p.Epoch == applied.Epoch && reached(applied.Lanes[r.self()], p.Sequence) })
	}
	for i := range b.parcels {
		b.parcels[i].age.up()
	}
	// One that is in the log holds up no other. The rest each wait for the one before.
	r.giveUp(func(p parcel) bool { return p.age > linger && reached(lane, p.Sequence) })
	if slices.ContainsFunc(b.parcels, func(p parcel) bool { return p.age > linger || p.Epoch != tip.Epoch }) || b.orphaned(lane) {
		r.giveUp(func(parcel) bool { return true })
	}
	r.resend()
}

// after returns the index of the first batch that a lane has not reached, or -1.
func (b *outbox) after(lane uint64) int {
	return slices.IndexFunc(b.parcels, func(p parcel) bool { return !reached(lane, p.Sequence) })
}

// orphaned reports whether the outbox waits for a batch that is not in it. That happens
// when it was numbered after an entry that has since lost to another.
func (b *outbox) orphaned(lane uint64) bool {
	first := b.after(lane)
	return first >= 0 && b.parcels[first].Sequence != lane+1 && b.parcels[first].age > 2*retry
}

func (r *Replica) giveUp(hopeless func(parcel) bool) {
	r.outbox.parcels = slices.DeleteFunc(r.outbox.parcels, func(p parcel) bool {
		if hopeless(p) {
			r.emit(Failure{Ticket: p.Ticket})
		}
		return hopeless(p)
	})
}

// resend sends the start of the outbox to a leader that is new, or has stopped taking
// from it. While batches are being ordered, however late, the rest are behind them
// on the link, and copies would only make them later. A large one is given a second.
func (r *Replica) resend() {
	b, last := &r.outbox, r.log.tip()
	newLeader := b.sentTo != last.Certificate.Ballot
	if b.sentTo = last.Certificate.Ballot; r.log.best().Certificate.Ballot == b.sentTo {
		last = r.log.best()
	}
	lane := last.Lanes[r.self()]
	first := b.after(lane)
	if b.waited = (b.waited + 1) % (oneSecond + retry); first < 0 || lane != b.ordered {
		b.ordered, b.waited = lane, 0
	}
	if first < 0 || !newLeader && b.waited%(2*retry) != retry {
		return
	}
	// On a link with no queue, what has not arrived is lost. A little at a time would
	// be so slow that the leader dropped the later batches before their turn came.
	room := r.config.EntryBytes / 16
	if leader := r.leaderSeat(); !newLeader && r.live().Has(leader) && r.peers[leader].delay <= clearLink {
		room = r.config.EntryBytes
	}
	for i := range b.parcels[first:] {
		p := &b.parcels[first+i]
		batch := p.Batch
		if r.onBatch(&batch, false); p.handed {
			r.send(r.all(), &batch) // the others may never have had it
		} else if room > 0 && (len(batch.Data) <= tickBytes || b.waited == oneSecond) {
			r.send(1<<b.sentTo.Seat, &batch)
		}
		p.handed, room = false, room-len(batch.Data)
	}
}
