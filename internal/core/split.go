package core

// A replica whose stamp differs from a majority's is wrong, and replays. When no
// stamp has a majority nobody can tell who is wrong, so all who differ replay.
// They start from one checkpoint and one log, and so come to one state. Only if
// that fails again and again does it take a reset.

// maxReloads is how often a state is replayed before a split is beyond cure.
const maxReloads = 3

// disown has the state loaded again, because others do not agree with it.
func (r *Replica) disown(kind NoteKind, position uint64) {
	r.note(kind, "at position %d", position)
	r.forgetStamps()
	r.machine.wrong, r.machine.disputed = true, position
	r.machine.reloads.up()
}

// split reports whether replaying has failed to bring the digests together.
func (r *Replica) split() bool { return r.machine.reloads >= maxReloads && r.seals.dissent > 0 }

// astray reports whether this replica needs a new checkpoint, because neither
// replaying nor fetching gives it the group's state.
func (r *Replica) astray() bool {
	base := r.log.tip().Base
	return r.machine.reloads > 1 || !r.holds(base) && r.stuck(base)
}

func (r *Replica) tickSplit() {
	s, m := &r.seals, &r.machine
	dissenters := r.where(func(_ Seat, p *peer) bool {
		own := &r.said(p.latest.Position)[r.self()]
		return p.latestAge < patience && own.Point == p.latest.Point && own.Stamp != p.latest &&
			own.above(s.confirmed.Point) && own.Epoch == r.log.tip().Epoch
	})
	if s.dissent.up(); dissenters == 0 {
		s.dissent = 0
	}
	if s.dissent > 2*retry && (m.reloads < maxReloads || r.othersStillTry(dissenters)) && !r.awaitsReplays(dissenters) {
		r.disown(NoteSplit, m.Stamp.Position)
	}
}

// othersStillTry reports whether some who differ have yet to replay twice. This
// replica's count may be as wrong as its state, so it does not give up before them.
// That is not asked while anybody gives no stamps, since they may be waiting for it.
func (r *Replica) othersStillTry(dissenters Seats) bool {
	trying := dissenters & r.where(func(_ Seat, p *peer) bool { return !p.status.Astray })
	mute := r.live() & r.where(func(seat Seat, p *peer) bool { return seat != r.self() && p.latestAge >= patience })
	return trying != 0 && mute == 0
}

// awaitsReplays reports whether this replica has just replayed, and those who are
// still at it may yet make a majority with it.
func (r *Replica) awaitsReplays(dissenters Seats) bool {
	present := r.present()
	replaying := present & r.where(func(_ Seat, p *peer) bool { return !p.status.Accepting })
	return r.machine.reloads > 0 && replaying != 0 && (present&^dissenters).Count() >= r.majority() && r.seals.dissent < grace
}
