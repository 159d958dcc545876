package core

// A replica whose stamp differs from a majority's is wrong, and replays. When no
// stamp has a majority nobody can tell who is wrong, so all who differ replay.
// They start from one checkpoint and one log, and so come to one state. Only if
// that fails again and again does it take a reset.

// dispute is this replica's difference with others over the state.
//
// Invariant: it lasts only while stamps differ.
// Restored: a tick without dissenters ends the dissent, and a seal ends the count.
type dispute struct {
	// dissent is how long stamps have differed with no majority for any.
	dissent ticks
	// reloads is how often the state has been disowned since a majority agreed with
	// it, the last time at position.
	reloads  ticks
	position uint64
}

// onAgreed ends the count, unless the seal is below the disputed position. Every
// replay passes through that.
func (d *dispute) onAgreed(sealed uint64) {
	if sealed >= d.position {
		d.reloads = 0
	}
}

// maxReloads is how often a state is replayed before a split is beyond cure.
const maxReloads = 3

// disown has the state loaded again, because others do not agree with it.
func (r *Replica) disown(kind NoteKind, position uint64) {
	r.note(kind, "at position %d", position)
	r.forgetStamps()
	r.machine.wrong, r.dispute.position = true, position
	r.dispute.reloads.up()
}

// split reports whether replaying has failed to bring the digests together.
func (r *Replica) split() bool { return r.dispute.reloads >= maxReloads && r.dispute.dissent > 0 }

// astray reports whether this replica needs a new checkpoint, because neither
// replaying nor fetching gives it the group's state.
func (r *Replica) astray() bool {
	base := r.log.tip().Base
	return r.dispute.reloads > 1 || !r.holds(base) && r.stuck(base)
}

func (r *Replica) tickSplit() {
	d, confirmed := &r.dispute, &r.seals.confirmed
	d.position = min(d.position, r.log.best().Position)
	if confirmed.Position != 0 && confirmed.Stamp == r.machine.Stamp {
		d.onAgreed(confirmed.Position)
	}
	dissenters := r.where(func(_ Seat, p *peer) bool {
		own := &r.said(p.latest.Position)[r.self()]
		return p.latestAge < patience && own.Point == p.latest.Point && own.Stamp != p.latest &&
			own.above(confirmed.Point) && own.Epoch == r.log.tip().Epoch
	})
	if d.dissent.up(); dissenters == 0 {
		d.dissent = 0
	}
	if d.dissent > 2*retry && (d.reloads < maxReloads || r.othersStillTry(dissenters)) && !r.awaitsReplays(dissenters) {
		r.disown(NoteSplit, r.machine.Stamp.Position)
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
	return r.dispute.reloads > 0 && replaying != 0 && (present&^dissenters).Count() >= r.majority() && r.dispute.dissent < grace
}
