package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The replica that makes a batch, its origin, sends the batch to all. The leader puts only the
// batch's hash in an entry, so that the leader's link does not carry every write eight times.
//
// Each seat numbers its batches, each entry says which number of each seat came last, and the
// leader takes only a higher number. So a batch can be sent again for as long as its origin
// likes, and is applied once, without a table of duplicates that could expire too soon.

// pendingBatch is a batch on its way into the log.
type pendingBatch struct {
	Batch
	age ticks
}

// inbox has the batches that each seat has sent.
//
// Invariant: each list is short, and its batches are young.
// Restored: each tick drops the batches that are too old. A dropped batch is sent
// again by its origin, or fetched with its record.
type inbox [MaxSeats][]pendingBatch

// reached reports whether a seat's last sequence number has got to another. The numbers
// wrap, so corruption cannot drive them to a value at which they stop.
func reached(last, sequence uint64) bool { return last-sequence < 1<<63 }

// add keeps a batch, and reports whether it is new.
func (in *inbox) add(env *environment, batch *Batch) bool {
	if !env.everyone().Has(batch.Seat) {
		return false
	}
	if known := in.find(batch.BatchName); known != nil {
		known.age = 0
		return false
	}
	waiting := &in[batch.Seat]
	if len(*waiting) >= 2*env.Window {
		*waiting = slices.Delete(*waiting, 0, 1)
	}
	*waiting = append(*waiting, pendingBatch{Batch: *batch})
	return true
}

func (in *inbox) find(name BatchName) *pendingBatch {
	waiting := in[name.Seat%MaxSeats]
	for i := range waiting {
		if waiting[i].BatchName == name {
			return &waiting[i]
		}
	}
	return nil
}

// bodies returns an entry's batches, if all of them are here and intact.
func (in *inbox) bodies(e *Entry) ([]Batch, bool) {
	bodies := make([]Batch, 0, len(e.Batches))
	for _, name := range e.Batches {
		pending := in.find(name)
		if pending == nil {
			return nil, false
		}
		bodies = append(bodies, pending.Batch)
	}
	record := Record{Entry: *e, Bodies: bodies}
	return bodies, record.Intact()
}

// order puts waiting batches into a leader's new entry, and returns them. It takes one
// batch from each seat in turn, so that no seat starves.
func (in *inbox) order(env *environment, e *Entry) (bodies []Batch) {
	size, seats := 0, make([]Seat, 0, MaxSeats)
	for seat := range env.everyone().Each() {
		seats = append(seats, seat)
	}
	for more := true; more; {
		more = false
		for i := range uint64(len(seats)) {
			seat := seats[(e.Position+i)%uint64(len(seats))]
			waiting := in[seat]
			next := slices.IndexFunc(waiting, func(p pendingBatch) bool {
				follows := p.Follows(e.LastSequence[seat]) && p.Epoch == e.Epoch
				return follows && p.Seat == seat && p.Intact()
			})
			if next < 0 || size >= env.EntryBytes || len(bodies) >= MaxBatches {
				continue
			}
			batch := waiting[next].Batch
			bodies, e.Batches = append(bodies, batch), append(e.Batches, batch.BatchName)
			e.LastSequence[seat] = batch.Sequence
			size += batch.Weight()
			more = true
		}
	}
	e.Weight += uint64(size)
	return bodies
}

// unordered reports whether a batch is here that calls for an entry after a tip. One that may wait does so
// only once all present seats have sent one, or after companyTimeout. It holds up no other batch.
func (in *inbox) unordered(env *environment, peers *peerTable, tip *Entry) bool {
	var waiting Seats
	for seat := range in {
		last := tip.LastSequence[seat]
		if !slices.ContainsFunc(in[seat], func(p pendingBatch) bool { return p.Follows(last) && p.Epoch == tip.Epoch }) {
			continue
		}
		if slices.ContainsFunc(in[seat], func(p pendingBatch) bool {
			return !reached(last, p.Sequence) && (p.age >= companyTimeout || env.MayWait == nil || !env.MayWait(p.Data))
		}) {
			return true
		}
		waiting = waiting.With(Seat(seat))
	}
	return waiting != 0 && peers.present(env)&^waiting == 0
}

// onCommitted forgets the batches that can no longer be ordered.
func (in *inbox) onCommitted(e *Entry) {
	for seat := range in {
		in[seat] = slices.DeleteFunc(in[seat], func(p pendingBatch) bool {
			return p.Epoch == e.Epoch && reached(e.LastSequence[seat], p.Sequence)
		})
	}
}

func (in *inbox) tick() {
	for seat := range in {
		for i := range in[seat] {
			in[seat][i].age.up()
		}
		in[seat] = slices.DeleteFunc(in[seat], func(p pendingBatch) bool {
			return p.age > progressTimeout || p.age%batchCheckInterval == 0 && !p.Intact()
		})
	}
}

// hasUnordered reports whether any batch is not in the log that ends in an entry.
func (in *inbox) hasUnordered(e *Entry) bool {
	for seat := range in {
		if slices.ContainsFunc(in[seat], func(p pendingBatch) bool { return !reached(e.LastSequence[seat], p.Sequence) }) {
			return true
		}
	}
	return false
}
