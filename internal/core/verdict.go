package core

import "slices"

// Testimony is what one seat says of itself, as far as a verdict needs it.
type Testimony struct {
	Present bool
	Stance
	Head, Tip Point
	// Roster is its tip's.
	Roster Roster
}

// Verdict is what a set of testimonies calls for.
type Verdict uint8

// The verdicts. Those from Doubt on can end in a reset.
const (
	// Wait: there is no majority, or somebody is still finding out what it has.
	Wait Verdict = iota
	// Elect: a majority of voters can choose a log that has every acknowledged write.
	Elect
	// Doubt: a majority is here, but only an absent replica can say whether it
	// lacks an acknowledged write.
	Doubt
	// Corrupt: a majority is corrupt, so no election will ever succeed.
	Corrupt
	// Hopeless: everybody is here, and it is not enough.
	Hopeless
	// Alarmed: a majority holds evidence that the epoch must end.
	Alarmed
)

func (v Verdict) String() string {
	return [...]string{"wait", "elect", "doubt", "corrupt", "hopeless", "alarmed"}[min(v, Alarmed)]
}

// Decide judges one testimony for each seat. Every replica runs it for itself,
// all the time, leader or not.
func Decide(group []Testimony) Verdict {
	var present Seats
	for seat := range group {
		if group[seat].Present {
			present = present.With(Seat(seat))
		}
	}
	var checking, corrupt, alarmed int
	for i := range group {
		t := &group[i]
		switch {
		case !t.Present:
			continue
		case t.Condition != Whole && (t.Condition != Lacking || !t.Asked.includes(present)):
			checking++
		case t.Condition == Lacking || !t.Voter:
			corrupt++
		}
		if t.Alarm {
			alarmed++
		}
	}

	majority := len(group)/2 + 1
	switch {
	case alarmed >= majority && (checking == 0 || electable(group, true)):
		return Alarmed
	case electable(group, false):
		return Elect
	case present.Count() < majority || checking > 0:
		return Wait
	case corrupt >= majority:
		return Corrupt
	case present.Count() == len(group):
		return Hopeless
	}
	return Doubt
}

// electable reports whether somebody's log would get the votes of a majority of
// the voters that its own roster names.
func electable(group []Testimony, despiteAlarms bool) bool {
	for i := range group {
		if wouldWin(group, &group[i], despiteAlarms) {
			return true
		}
	}
	return false
}

func wouldWin(group []Testimony, best *Testimony, despiteAlarms bool) bool {
	sound := func(t *Testimony) bool { return t.Present && t.Condition == Whole && (despiteAlarms || !t.Alarm) }
	votes := 0
	for seat := range group {
		t := &group[seat]
		if sound(t) && t.Voter && t.Incarnation == best.Roster[seat] &&
			!t.Head.above(best.Tip) && !best.Rivals.Has(Seat(seat)) {
			votes++
		}
	}
	return sound(best) && votes > len(group)/2
}

// grounds is how long the verdict has called for a reset.
//
// Invariant: ripe only after two rounds of the same testimony.
// Restored: any other verdict clears it, at the next tick. A forged count can
// only make this one replica endorse early, and a reset takes a majority.
type grounds struct {
	verdict Verdict
	// lossless is set when the log has every acknowledged write all the same.
	lossless bool
	// outnumbered is set when logs fork within one ballot, and this one cannot win.
	outnumbered bool
	// witnesses have testified without change for steady; the verdict has held
	// for held; and somebody has been checking for checked.
	witnesses             Roster
	steady, held, checked ticks
	ripe                  bool
}

func (r *Replica) testimonies() []Testimony {
	group, present := make([]Testimony, r.size()), r.present()
	for seat := range r.size() {
		s := &r.peers[seat].status
		// A reset needs no particular replica, not even one that never finishes checking.
		excused := r.grounds.checked >= forever && s.Condition != Whole && s.Condition != Lacking
		group[seat] = Testimony{present.Has(seat) && !excused, s.Stance, s.Head, s.Tip.Point(), s.Tip.Roster}
	}
	return group
}

func (r *Replica) tickGrounds() {
	g, group := &r.grounds, r.testimonies()
	verdict := Decide(group)
	if verdict == Doubt && g.verdict != Doubt && r.office.trust == 0 {
		r.note(NoteDoubt, "waiting for one of %v", r.all()&^r.present())
	}
	g.verdict, g.ripe = verdict, false
	switch verdict {
	case Elect:
		forked := slices.ContainsFunc(group, func(t Testimony) bool { return t.Present && t.Rivals != 0 })
		*g = grounds{verdict: Elect, outnumbered: forked && !wouldWin(group, &group[r.self()], false)}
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
	g.ripe = g.steady > max(oldest+1, retry) && g.held > r.wait(verdict)
}

// wait is how long a verdict must hold, in case those who are absent return.
func (r *Replica) wait(verdict Verdict) ticks {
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
