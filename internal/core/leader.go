package core

import "slices"

// pacing is the part of an office that times checkpoints, and holds back work.
type pacing struct {
	// saving is the time since the leader last ordered a checkpoint or saw one
	// being written, and saved since a majority has held it.
	saving, saved ticks
	// lagging is how long a majority has taken to apply what was committed at awaited.
	lagging ticks
	awaited uint64
}

// successor returns an entry that follows the tip and changes nothing.
func (r *Replica) successor() *Entry {
	tip := r.log.tip()
	e := &Entry{
		Certificate: r.disk.mark.Promise, Position: tip.Position + 1, Prev: tip.Hash, Epoch: tip.Epoch,
		Roster: tip.Roster, Lanes: tip.Lanes, Base: tip.Base, Saving: tip.Saving, Weight: tip.Weight + entryWeight,
	}
	if e.Certificate.Ballot == tip.Certificate.Ballot {
		e.Founders = tip.Founders
	}
	// Whoever is behind has to fetch the base, so it must be one that can be had.
	opening, lost := e.Certificate.Ballot != tip.Certificate.Ballot, r.stuck(e.Base)
	unsure := opening && !r.holds(e.Base) && (lost || r.promised().Round == 0)
	if (unsure || !r.log.has(e.Base.Position, e.Base.Entry)) && r.anchored() {
		e.Base = r.log.anchor
	}
	return e
}

// append signs an entry and sends it. It does not wait for this replica's disk,
// whose word counts like any other.
func (r *Replica) append(e *Entry, bodies []Batch) {
	r.config.Notary.SignEntry(e)
	point := e.Point()
	r.office.tenure = r.config.Notary.sign(forOffice, &point)
	if l := r.takeEntry(e); l != nil {
		r.fill(l, bodies)
		r.review()
	}
	// It orders only what it holds.
	if r.log.tip().Point() == point {
		r.send(r.all(), e)
	}
}

// propose makes the next entry, if there is anything to put in it.
func (r *Replica) propose(ticked bool) {
	tip := r.log.tip()
	if r.office.tenure == (Signature{}) || r.committed().Ballot != r.promised() ||
		tip.Position-r.commit.Position >= uint64(r.config.Pipeline) || !r.leader() || r.backlogged() {
		return
	}
	e := r.successor()
	var bodies []Batch
	if r.roomForWork(e) {
		bodies = r.order(e)
	}
	if ticked {
		r.admit(e)
		r.nameBase(e)
		r.orderCheckpoint(e)
	}
	changes := len(bodies) > 0 || e.Roster != tip.Roster || e.Base != tip.Base || e.Saves()
	if changes && r.fit() && r.validEntry(tip) {
		r.append(e, bodies)
	}
}

// roomForWork reports whether the group keeps up with its log: in applying it, and
// in trimming it. Work that is ordered faster is done after its clients have given
// up, and they send it again. So it waits outside the log.
func (r *Replica) roomForWork(e *Entry) bool {
	return r.office.lagging < oneSecond/2 && e.Position-e.Base.Position < uint64(r.config.Log) &&
		e.Weight < mostSaves*r.saveBytes()
}

func (r *Replica) tickLagging() {
	o, committed := &r.office, r.committed().Position
	o.awaited = min(o.awaited, committed)
	if o.lagging.up(); r.mostApplied(o.awaited) {
		o.lagging, o.awaited = 0, committed
	}
}

// mostApplied reports whether a majority has got to a position. The leader's own
// seal cannot tell that, since it has none while its state is wrong.
func (r *Replica) mostApplied(position uint64) bool {
	return r.where(func(seat Seat, p *peer) bool {
		return p.latest.Position >= position || seat == r.self() && r.machine.Stamp.Position >= position
	}).Count() >= r.majority()
}

// order puts the waiting batches into an entry, a seat at a time, so that none starves.
func (r *Replica) order(e *Entry) (bodies []Batch) {
	size := 0
	for more := true; more; {
		more = false
		for i := range uint64(r.size()) {
			seat := Seat((e.Position + i) % uint64(r.size()))
			waiting := r.inbox[seat]
			next := slices.IndexFunc(waiting, func(p parcel) bool {
				return p.Sequence == e.Lanes[seat]+1 && p.Epoch == e.Epoch && p.Seat == seat && p.intact()
			})
			if next < 0 || size >= r.config.EntryBytes || len(bodies) >= maxBatches {
				continue
			}
			batch := waiting[next].Batch
			if waiting[next].handed {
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
