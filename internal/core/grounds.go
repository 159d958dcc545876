package core

import "slices"

// grounds is how long the verdict has called for a reset.
//
// Invariant: ripe only after two rounds of the same testimony.
// Restored: any other verdict clears it, at the next tick. A forged count can
// only make this one replica endorse early, and a reset takes a majority.
type grounds struct {
	verdict Verdict
	// lossless is set when the log has every acknowledged write all the same.
	lossless bool
	// outnumbered is set when this log cannot win, and is not about to catch up with one that can.
	outnumbered bool
	// witnesses have testified without change for steady; the verdict has held
	// for held; and somebody has been checking for checked.
	witnesses             Roster
	steady, held, checked ticks
	ripe                  bool
}

func (r *Replica) testimonies() (group [MaxSeats]Testimony) {
	present := r.present()
	for seat := range r.size() {
		s := &r.peers[seat].status
		// A reset needs no particular replica, not even one that never finishes checking.
		excused := r.grounds.checked >= forever && s.Condition != Whole && s.Condition != Lacking
		group[seat] = Testimony{present.Has(seat) && !excused, s.Stance, s.Head, s.Tip.Point(), s.Tip.Roster}
	}
	return group
}

func (r *Replica) tickGrounds() {
	testimonies := r.testimonies()
	g, group := &r.grounds, testimonies[:r.size()]
	verdict := Decide(group)
	if verdict == Doubt && g.verdict != Doubt && r.office.trust == 0 {
		r.note(NoteDoubt, "waiting for one of %v", r.all()&^r.present())
	}
	g.verdict, g.ripe = verdict, false
	switch verdict {
	case Elect:
		forked := slices.ContainsFunc(group, func(t Testimony) bool { return t.Present && t.Rivals != 0 })
		// One that is behind mostly catches up while it stands. But once a ballot has come
		// to nothing, two such could take turns for ever.
		wasted := r.promised().above(r.log.tip().Certificate.Ballot)
		*g = grounds{verdict: Elect, outnumbered: (forked || wasted) && !wouldWin(group, &group[r.self()], false)}
		return
	case Wait:
		if g.steady = 0; r.present().Count() < r.majority() {
			*g = grounds{}
		}
		g.checked.up()
		return
	}

	// Testimonies from different moments can add up to a majority that never
	// existed. So the same witnesses must say the same again, in answer to a beat
	// from after the last of them first said it.
	var witnesses Roster
	var oldest ticks
	for seat := range r.size() {
		if group[seat].Present {
			witnesses[seat], oldest = group[seat].Incarnation, max(oldest, r.peers[seat].age)
		}
	}
	if witnesses != g.witnesses {
		g.witnesses, g.steady = witnesses, 0
	}
	g.steady.up()
	g.held = min(g.held, never-1) + 1
	g.lossless = verdict == Alarmed && electable(group, true)
	g.ripe = g.steady > max(oldest+1, retry) && g.held > r.ripensAfter(verdict)
}

// ripensAfter is how long a verdict must hold, in case those who are absent return.
func (r *Replica) ripensAfter(verdict Verdict) ticks {
	switch {
	case verdict == Doubt && r.config.GiveUpAfter == 0:
		return never
	case verdict == Doubt:
		return ticks(min(int64(r.config.GiveUpAfter/TickInterval), int64(never-1)))
	case r.present() == r.all() || r.grounds.lossless:
		return 0
	}
	return grace
}
