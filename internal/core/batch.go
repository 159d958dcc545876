package core

import "slices"

// The replica that makes a batch sends it to all, and the leader orders only its
// name, so no link carries everybody's writes eight times over. Only a batch that
// is small enough for a hub goes by way of that.
//
// Each seat numbers its batches, each entry says which number came last, and the
// leader takes only the next. So a batch can be sent again for as long as its
// maker likes, and is applied once, with no table of duplicates to outlive.

// batches is those on their way into the log.
//
// Invariant: each list is short, and young.
// Restored: each tick ages them and drops what is too old. A batch that is
// dropped is sent again by its maker, or fetched with its record.
type batches struct {
	// inbox is what each seat has sent, and outbox this replica's own until
	// their results arrive.
	inbox  [MaxSeats][]parcel
	outbox []parcel
	// sentTo is the ballot whose leader has been sent the outbox.
	sentTo Ballot
	// waited is how long that leader has left this seat's lane at ordered.
	ordered uint64
	waited  ticks
}

type parcel struct {
	Batch
	age ticks
	// handed is set if its maker sends it to the hub alone, and sent once it has.
	handed, sent bool
}

// reached reports whether a lane has got to a sequence number. They wrap, so
// there is no value at which they stop.
func reached(lane, sequence uint64) bool { return lane-sequence < 1<<63 }

func (r *Replica) submitBatch(s Submit) {
	b, tip := &r.batches, r.log.tip()
	if len(b.outbox) >= r.config.Window {
		r.emit(Failure{s.Ticket, true})
		return
	}
	last := tip.Lanes[r.self()]
	if n := len(b.outbox); n > 0 && !reached(last, b.outbox[n-1].Sequence) {
		last = b.outbox[n-1].Sequence
	}
	batch := &Batch{BatchName{Seat: r.self()}, tip.Epoch, last + 1, s.Ticket, s.Data}
	batch.Hash = batch.hash()
	handed := uint64(len(batch.Data)) < r.carried() && !r.isHub()
	b.outbox = append(b.outbox, parcel{Batch: *batch, handed: handed})
	if r.onBatch(batch, handed); handed {
		r.owe(1 << r.promised().Seat)
	} else {
		r.send(r.all(), batch)
	}
}

// handOver returns the batches that the hub has yet to be sent.
func (b *batches) handOver() (list []Batch) {
	for i := range b.outbox {
		if p := &b.outbox[i]; p.handed && !p.sent && len(list) < maxBatches {
			list, p.sent = append(list, p.Batch), true
		}
	}
	return list
}

func (r *Replica) onBatch(batch *Batch, handed bool) {
	if batch.Seat >= r.size() {
		return
	}
	if known := r.batches.find(batch.BatchName); known != nil {
		known.age = 0
		return
	}
	inbox := &r.batches.inbox[batch.Seat]
	if len(*inbox) >= 2*r.config.Window {
		*inbox = slices.Delete(*inbox, 0, 1)
	}
	*inbox = append(*inbox, parcel{Batch: *batch, handed: handed})
	r.log.arrived = r.log.arrived || len(r.log.gaps) > 0
}

func (b *batches) find(name BatchName) *parcel {
	inbox := b.inbox[name.Seat%MaxSeats]
	for i := range inbox {
		if inbox[i].BatchName == name {
			return &inbox[i]
		}
	}
	return nil
}

// gather completes an item from the inbox, if all its batches are there.
func (r *Replica) gather(l *item) {
	bodies := make([]Batch, 0, len(l.Batches))
	for _, name := range l.Batches {
		p := r.batches.find(name)
		if p == nil {
			return
		}
		bodies = append(bodies, p.Batch)
	}
	if record := (Record{l.Entry, bodies}); record.Intact() {
		r.fill(l, bodies)
	}
}

// order puts the waiting batches into an entry, a seat at a time, so that none starves.
func (r *Replica) order(e *Entry) (bodies []Batch) {
	size := 0
	for more := true; more; {
		more = false
		for i := range uint64(r.size()) {
			seat := Seat((e.Position + i) % uint64(r.size()))
			inbox := r.batches.inbox[seat]
			next := slices.IndexFunc(inbox, func(p parcel) bool {
				return p.Sequence == e.Lanes[seat]+1 && p.Epoch == e.Epoch && p.Seat == seat && p.intact()
			})
			if next < 0 || size >= r.config.EntryBytes || len(bodies) >= maxBatches {
				continue
			}
			batch := inbox[next].Batch
			if inbox[next].handed {
				r.send(r.all().without(seat), &batch)
			}
			bodies, e.Batches = append(bodies, batch), append(e.Batches, batch.BatchName)
			e.Lanes[seat]++
			size += len(batch.Data)
			more = true
		}
	}
	e.Weight += uint64(size)
	return bodies
}

// onCommitted forgets the batches that can no longer be ordered.
func (b *batches) onCommitted(e *Entry) {
	for seat := range b.inbox {
		b.inbox[seat] = slices.DeleteFunc(b.inbox[seat], func(p parcel) bool {
			return p.Epoch == e.Epoch && reached(e.Lanes[seat], p.Sequence)
		})
	}
}

// take removes a batch from the outbox, and reports whether it was there.
func (b *batches) take(ticket Nonce) bool {
	before := len(b.outbox)
	b.outbox = slices.DeleteFunc(b.outbox, func(p parcel) bool { return p.Ticket == ticket })
	return len(b.outbox) < before
}

func (r *Replica) tickBatches() {
	b, tip := &r.batches, r.log.tip()
	for seat := range b.inbox {
		for i := range b.inbox[seat] {
			b.inbox[seat][i].age.up()
		}
		b.inbox[seat] = slices.DeleteFunc(b.inbox[seat], func(p parcel) bool {
			return p.age > term || p.age%retry == 0 && !p.intact()
		})
	}

	// A batch that was given up may still be ordered, in place of the next to get
	// its number. That one has no result to wait for.
	if applied := r.log.at(r.machine.Stamp.Position); applied != nil && r.onChain() {
		r.giveUp(func(p parcel) bool { return p.Epoch == applied.Epoch && reached(applied.Lanes[r.self()], p.Sequence) })
	}
	for i := range b.outbox {
		b.outbox[i].age.up()
	}
	// One that is in the log holds up no other. The rest each wait for the one before.
	r.giveUp(func(p parcel) bool { return p.age > linger && reached(tip.Lanes[r.self()], p.Sequence) })
	if slices.ContainsFunc(b.outbox, func(p parcel) bool { return p.age > linger || p.Epoch != tip.Epoch }) || b.orphaned(tip.Lanes[r.self()]) {
		r.giveUp(func(parcel) bool { return true })
	}
	r.resend()
}

// orphaned reports whether the outbox waits for a batch that is not in it. That happens
// when it was numbered after an entry that has since lost to another.
func (b *batches) orphaned(lane uint64) bool {
	first := slices.IndexFunc(b.outbox, func(p parcel) bool { return !reached(lane, p.Sequence) })
	return first >= 0 && b.outbox[first].Sequence != lane+1 && b.outbox[first].age > 2*retry
}

func (r *Replica) giveUp(hopeless func(parcel) bool) {
	r.batches.outbox = slices.DeleteFunc(r.batches.outbox, func(p parcel) bool {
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
	b, last := &r.batches, r.log.tip()
	newLeader := b.sentTo != last.Certificate.Ballot
	if b.sentTo = last.Certificate.Ballot; r.best().Certificate.Ballot == b.sentTo {
		last = r.best()
	}
	lane := last.Lanes[r.self()]
	first := slices.IndexFunc(b.outbox, func(p parcel) bool { return !reached(lane, p.Sequence) })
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
	for i := range b.outbox[first:] {
		p := &b.outbox[first+i]
		batch := p.Batch
		if r.onBatch(&batch, false); p.handed {
			r.send(r.all(), &batch) // the others may never have had it
		} else if room > 0 && (len(batch.Data) <= tickBytes || b.waited == oneSecond) {
			r.send(1<<b.sentTo.Seat, &batch)
		}
		p.handed, room = false, room-len(batch.Data)
	}
}
