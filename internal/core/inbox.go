package core

import "slices"

// The replica that makes a batch sends it to all, and the leader orders only its
// name, so no link carries everybody's writes eight times over. Only a batch that
// is small enough for a hub goes by way of that.
//
// Each seat numbers its batches, each entry says which number came last, and the
// leader takes only the next. So a batch can be sent again for as long as its
// maker likes, and is applied once, with no table of duplicates to outlive.

// parcel is a batch on its way into the log.
type parcel struct {
	Batch
	age ticks
	// handed is set if its maker sends it to the hub alone, and sent once it has.
	handed, sent bool
}

// inbox is what each seat has sent.
//
// Invariant: each list is short, and young.
// Restored: each tick ages them and drops what is too old. A batch that is
// dropped is sent again by its maker, or fetched with its record.
type inbox [MaxSeats][]parcel

// reached reports whether a lane has got to a sequence number. They wrap, so
// there is no value at which they stop.
func reached(lane, sequence uint64) bool { return lane-sequence < 1<<63 }

func (r *Replica) onBatch(batch *Batch, handed bool) {
	if batch.Seat >= r.size() {
		return
	}
	if known := r.inbox.find(batch.BatchName); known != nil {
		known.age = 0
		return
	}
	waiting := &r.inbox[batch.Seat]
	if len(*waiting) >= 2*r.config.Window {
		*waiting = slices.Delete(*waiting, 0, 1)
	}
	*waiting = append(*waiting, parcel{Batch: *batch, handed: handed})
	r.log.arrived = r.log.arrived || len(r.log.gaps) > 0
}

func (in *inbox) find(name BatchName) *parcel {
	waiting := in[name.Seat%MaxSeats]
	for i := range waiting {
		if waiting[i].BatchName == name {
			return &waiting[i]
		}
	}
	return nil
}

// gather completes an item from the inbox, if all its batches are there.
func (r *Replica) gather(l *item) {
	bodies := make([]Batch, 0, len(l.Batches))
	for _, name := range l.Batches {
		p := r.inbox.find(name)
		if p == nil {
			return
		}
		bodies = append(bodies, p.Batch)
	}
	if record := (Record{l.Entry, bodies}); record.Intact() {
		r.fill(l, bodies)
	}
}

// onCommitted forgets the batches that can no longer be ordered.
func (in *inbox) onCommitted(e *Entry) {
	for seat := range in {
		in[seat] = slices.DeleteFunc(in[seat], func(p parcel) bool {
			return p.Epoch == e.Epoch && reached(e.Lanes[seat], p.Sequence)
		})
	}
}

func (in *inbox) tick() {
	for seat := range in {
		for i := range in[seat] {
			in[seat][i].age.up()
		}
		in[seat] = slices.DeleteFunc(in[seat], func(p parcel) bool { return p.age > term || p.age%retry == 0 && !p.intact() })
	}
}
