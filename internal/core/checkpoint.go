package core

// Checkpoints are taken through the log, in two steps. The leader orders one, and
// every replica saves its state after that entry, so all save the same bytes.
// When a majority has signed for the root, the leader names it as the base, and
// the log below may go.

const (
	// patientSaves is how many checkpoints' worth of log may gather while a minority saves or is refilled.
	patientSaves = 4
	// mostSaves is how many may gather before the leader takes no more batches.
	mostSaves = 12
	// A save is dear if it writes so many times its worth of log, as it does when
	// writes are spread evenly over a large state.
	dearSave = 6
)

// saveBytes is how much log a checkpoint is worth. Less log is replayed sooner
// after a restart; more of it lets a checkpoint write each hot chunk once.
func (r *Replica) saveBytes() uint64 { return max(r.config.SaveBytes, min(r.machine.Size, 1<<40)/40) }

// accrued reports whether so many checkpoints' worth of log have come since the last was ordered.
func (r *Replica) accrued(e *Entry, worth uint64) bool {
	return e.Weight >= worth*r.saveBytes() || e.Position-e.Saving >= uint64(r.config.Log/4)
}

// orderCheckpoint has every replica save the state after this entry. There is
// one at a time, but one that came to nothing is ordered again.
func (r *Replica) orderCheckpoint(e *Entry) {
	o, present := &r.office, r.present()
	astray := present & r.where(func(_ Seat, p *peer) bool { return p.status.Astray })
	busy := present & r.where(func(_ Seat, p *peer) bool { return p.status.Busy })
	var due bool
	switch {
	case e.Saving <= e.Base.Position: // the last one has become the base
		// A new save replaces the one in hand, and has more to write. So a replica
		// that was late once would never finish another, unless it is waited for.
		worth := uint64(1)
		if busy != 0 || r.dearToRefill(e) {
			worth = patientSaves
		}
		due = r.accrued(e, worth) || astray != 0 && o.saving > term
	case busy.Count() >= r.majority() || !r.mostApplied(e.Saving): // it is on its way
		o.saving = 0
	default:
		due = o.saving > term && (busy == 0 || o.saving > grace)
	}
	if due {
		e.Saving, e.Weight, o.saving = e.Position, 0, 0
	}
}

// dearToRefill reports whether a new checkpoint would cost a replica that is being
// refilled more than the replay that it spares. What is dear to write is dear to fetch.
func (r *Replica) dearToRefill(e *Entry) bool {
	refilling := r.present() & r.where(func(_ Seat, p *peer) bool {
		return p.status.Condition != Starting && p.status.Tip.Position < e.Base.Position
	})
	return refilling != 0 && r.shelf.LastSave > dearSave*r.saveBytes()
}

// nameBase lets the log be trimmed. A replica that is behind the base has to
// fetch a checkpoint instead of a log, so stragglers are given some time.
func (r *Replica) nameBase(e *Entry) {
	o := &r.office
	if e.Saving <= e.Base.Position {
		o.saved = 0
		return
	}
	saved, holders := r.newestSaved()
	if holders == 0 {
		o.saved = 0
		return
	}
	o.saving = 0
	// Those that have the log so far, or are past its help, lose nothing.
	safe := holders | r.present()&r.where(func(_ Seat, p *peer) bool {
		return p.status.Condition != Starting && (p.status.Tip.Position > saved.Position || p.status.Head.Position < e.Base.Position)
	})
	if o.saved.up(); safe == r.all() || o.saved > slack || r.accrued(e, 1) {
		e.Base = saved
	}
}

// newestSaved returns the checkpoint last ordered, if a majority has signed for
// one root, and those who have.
func (r *Replica) newestSaved() (Checkpoint, Seats) {
	if l := r.log.at(r.log.tip().Saving); l != nil {
		for seat := range r.size() {
			c := r.peers[seat].status.Saved
			if c.Position != l.Position || c.Entry != l.Hash {
				continue
			}
			holders := r.where(func(seat Seat, p *peer) bool {
				return r.config.Notary.signedBy(seat, forCheckpoint, &c, p.status.Holding)
			})
			if holders.Count() >= r.majority() {
				return c, holders
			}
		}
	}
	return Checkpoint{}, 0
}
