package core

// Disks that all go back in time together look like a restart. What gives them
// away is a seal that the log does not bear out, kept by a replica that was
// absent or by a client. Nothing less than a seal is believed, since it takes a
// majority to make one; and a seal opens one epoch at most, since after that it
// belongs to an earlier one.

// belies reports whether the chain contradicts a seal. A sealed entry is in the
// log of every later ballot, so a later ballot without it has lost it. A
// position that has been trimmed proves nothing.
func (r *Replica) belies(s *Seal) bool {
	g, tip := &r.log, r.log.tip()
	if s.Epoch < tip.Epoch || !tip.Certificate.Ballot.above(s.Ballot) {
		return false
	}
	return s.Epoch > tip.Epoch || s.Position >= g.anchor.Position && !g.has(s.Position, s.Hash)
}

// insane reports whether a seal shows this epoch's index beyond the horizon.
func (r *Replica) insane(s *Seal) bool {
	return s.Epoch == r.log.tip().Epoch && s.Index > uint64(r.clock.horizon())
}

// alarmed reports whether this replica holds evidence that the epoch must end.
func (r *Replica) alarmed() bool {
	seal := &r.disk.mark.Seal
	return (r.belies(seal) || r.insane(seal)) && r.validSeal(seal) || r.split()
}

// weigh learns what it can from a seal, whoever brought it.
func (r *Replica) weigh(s *Seal) {
	own := &r.disk.mark.Seal
	// Those who made this seal may have moved on, and will not help to make it again.
	if r.insane(s) && !r.belies(own) && !r.insane(own) && r.validSeal(s) {
		r.amend(func(m *Mark) { m.Seal = *s })
	}
	switch l := r.log.at(s.Position); {
	case !r.disk.recovered() || s.Position == 0:
	case r.belies(s):
		if !r.belies(own) && r.validSeal(s) {
			r.note(NoteRollback, "the log lacks %v of epoch %d", s.Point, s.Epoch)
			r.amend(func(m *Mark) { m.Seal = *s })
		}
	case s.above(r.log.tip().Point()):
		// It makes the next ballot higher than its own, and is judged then.
		if s.above(r.seals.ahead.Point) && r.validSeal(s) {
			r.seals.ahead = *s
		}
	case l != nil && l.Point() == s.Point && s.Position > r.committed().Position && r.validSeal(s):
		r.commitThrough(l)
	}
}

func (r *Replica) tickProof() {
	s, own := &r.seals, r.disk.mark.Seal
	if own != (Seal{}) && !r.validSeal(&own) {
		own = Seal{}
		r.amend(func(m *Mark) { m.Seal = own })
	}
	ahead := s.ahead
	s.ahead = Seal{}
	r.weigh(&ahead)
	r.weigh(&own)
	if own = r.disk.mark.Seal; s.confirmed.Position != 0 && s.confirmed.Stamp != own.Stamp &&
		!own.above(s.confirmed.Point) && !r.belies(&own) && !r.insane(&own) {
		r.amend(func(m *Mark) { m.Seal = s.confirmed })
	}
}
