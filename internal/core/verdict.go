package core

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
