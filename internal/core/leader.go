package core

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
	if l := r.admitEntry(e); l != nil {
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
	if r.office.lagging < oneSecond/2 && e.Position-e.Base.Position < uint64(r.config.Log) && e.Weight < 12*r.saveBytes() {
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

// admit gives a seat to a newcomer that has caught up. It is a compare-and-swap
// on the holder that the newcomer's own log shows, so that a late message from a
// dead incarnation cannot evict its successor.
func (r *Replica) admit(e *Entry) {
	here := r.live() & r.present()
	for seat := range r.size() {
		s := &r.peers[seat].status
		w := r.word(seat)
		if !here.Has(seat) || w == nil || w.Incarnation != s.Incarnation || w.Counts || w.Promise != r.promised() {
			continue
		}
		if !s.Voter && s.Incarnation != e.Roster[seat] && s.Condition == Whole &&
			s.Tip.Certificate.Ballot == r.promised() && s.Tip.Roster[seat] == e.Roster[seat] {
			e.Roster[seat] = s.Incarnation
			e.Founders &^= 1 << seat
			// One at a time, so that no slip of memory can unseat a majority at once.
			return
		}
	}
}

// saveBytes is how much log a checkpoint is worth. Less log is replayed sooner
// after a restart; more of it lets a checkpoint write each hot chunk once.
func (r *Replica) saveBytes() uint64 { return max(r.config.SaveBytes, min(r.machine.Size, 1<<40)/40) }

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
	if o.saved.up(); safe == r.all() || o.saved > slack || r.checkpointDue(e) {
		e.Base = saved
	}
}

func (r *Replica) checkpointDue(e *Entry) bool {
	return e.Weight >= r.saveBytes() || e.Position-e.Saving >= uint64(r.config.Log/4)
}

const (
	// patientSaves is how many checkpoints' worth of log may gather while a minority saves or is refilled.
	patientSaves = 4
	// A save is dear if it writes so many times its worth of log, as it does when
	// writes are spread evenly over a large state.
	dearSave = 6
)

// orderCheckpoint has every replica save the state after this entry. There is
// one at a time, but one that came to nothing is ordered again.
func (r *Replica) orderCheckpoint(e *Entry) {
	o, present := &r.office, r.present()
	astray := present & r.where(func(_ Seat, p *peer) bool { return p.status.Astray })
	busy := present & r.where(func(_ Seat, p *peer) bool { return p.status.Busy })
	var due bool
	switch {
	case e.Saving <= e.Base.Position:
		// A new save replaces the one in hand, and has more to write. So a replica
		// that was late once would never finish another, unless it is waited for.
		// And one that is dear to write is dear to fetch: it would cost a replica that
		// is being refilled more than the replay that it spares.
		refilling := present & r.where(func(_ Seat, p *peer) bool {
			return p.status.Condition != Starting && p.status.Tip.Position < e.Base.Position
		})
		awaited := busy != 0 || refilling != 0 && r.shelf.LastSave > dearSave*r.saveBytes()
		waiting := awaited && e.Weight < patientSaves*r.saveBytes() && e.Position-e.Saving < uint64(r.config.Log/4)
		due = r.checkpointDue(e) && !waiting || astray != 0 && o.saving > term
	case busy.Count() >= r.majority() || r.seals.confirmed.Position < e.Saving:
		o.saving = 0
	default:
		due = o.saving > term && (busy == 0 || o.saving > grace)
	}
	if due {
		e.Saving, e.Weight, o.saving = e.Position, 0, 0
	}
}

// tickLeader ends a leadership that does not work, so that the others need only
// watch for its pulse.
func (r *Replica) tickLeader() {
	o, tip, ballot := &r.office, r.log.tip(), r.promised()
	o.saving.up()
	o.idle.up()
	o.lonely.up()
	if r.committed() == tip.Point() {
		o.idle = 0
	}

	// Work that is ordered faster than it can be applied is done after its clients
	// have given up, and they send it again. So it waits outside the log.
	o.awaited = min(o.awaited, r.committed().Position)
	applied := r.where(func(seat Seat, p *peer) bool {
		return p.latest.Position >= o.awaited || seat == r.self() && r.machine.Stamp.Position >= o.awaited
	})
	if o.lagging.up(); applied.Count() >= r.majority() {
		o.lagging, o.awaited = 0, r.committed().Position
	}

	followers, limit := r.voters(func(*Word) bool { return true }), term
	if r.committed().Ballot != ballot && tip.Founders != 0 {
		// Founders may have the whole state to fetch before they can count. Until
		// then they are still alarmed by whatever this epoch is the answer to.
		limit = forever - 1
		followers |= tip.Founders & r.where(func(seat Seat, p *peer) bool {
			return p.word.Promise == ballot && p.word.Incarnation == tip.Roster[seat] &&
				(!p.status.Alarm || p.status.Tip.Epoch < tip.Epoch)
		})
	}
	if (followers & r.live()).Count() >= r.majority() {
		o.lonely = 0
	}
	rivals := r.where(func(seat Seat, p *peer) bool { return r.log.rivals(p.word.Head) && r.word(seat) != nil })

	switch {
	case !r.fit() || r.stalled():
		r.stepDown("it is not fit")
	case o.lonely > patience:
		r.stepDown("it reaches no majority of voters")
	case o.idle > limit:
		r.stepDown("nothing commits")
	case rivals != 0 || r.best() != tip || r.seals.ahead.above(tip.Point()):
		r.stepDown("its log is not the latest")
	}
}
