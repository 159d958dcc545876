package consensus

import (
	"fmt"
	"slices"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// witness is one class of report. There are two logs: an old one whose roster
// has incarnation 1 in every seat, and a new one that has admitted 2 to seat 0.
type witness struct {
	present, voter, returned, alarm bool
	condition                       Condition
	// unasked is set if a lacking replica has yet to hear from the others.
	unasked bool
	// newHead and newTip say which log its mark names, and which it holds.
	newHead, newTip bool
	// successor is incarnation 2, and a rival diverges from every other log.
	successor, rival bool
}

func (w witness) whole() bool { return w.present && w.condition == Whole }

// checking and corrupt are the design's definitions.
func (w witness) checking() bool {
	return w.present && (w.condition < Whole || w.condition > Lacking || w.condition == Lacking && w.unasked)
}

func (w witness) corrupt() bool {
	return w.present && !w.checking() && (!w.voter && !w.returned || w.condition == Lacking)
}

func testify(witnesses []witness, group []Report) []Report {
	logs := map[bool]Point{false: {Ballot: Ballot{Era: 1}, Position: 9}, true: {Ballot: Ballot{Era: 1, Round: 1}, Position: 5}}
	var present, rivals Seats
	for seat, w := range witnesses {
		if w.present {
			present = present.With(Seat(seat))
		}
		if w.rival {
			rivals = rivals.With(Seat(seat))
		}
	}
	group = group[:0]
	for seat, w := range witnesses {
		t := Report{
			Present: w.present, Head: logs[w.newHead], Tip: logs[w.newTip], Roster: Roster{1, 1, 1, 1, 1, 1, 1, 1, 1},
			StatusSummary: StatusSummary{Incarnation: 1, Voter: w.voter, Returned: w.returned, Condition: w.condition, Alarm: w.alarm, Asked: present, Diverged: rivals},
		}
		if w.newTip {
			t.Roster[0] = 2
		}
		if w.successor {
			t.Incarnation = 2
		}
		if w.unasked {
			t.Asked &= t.Asked - 1
		}
		if w.rival {
			t.Diverged = ^Seats(1 << seat)
		}
		group = append(group, t)
	}
	return group
}

// couldWin holds the election that each whole replica would call.
func couldWin(witnesses []witness, despiteAlarms bool) bool {
	for candidate, c := range witnesses {
		votes := 0
		for seat, v := range witnesses {
			listed := v.successor == (seat == 0 && c.newTip)
			covered := (c.newTip || !v.newHead) && (seat == candidate || !c.rival && !v.rival)
			if c.whole() && v.whole() && v.voter && listed && covered && (despiteAlarms || !c.alarm && !v.alarm) {
				votes++
			}
		}
		if 2*votes > len(witnesses) {
			return true
		}
	}
	return false
}

// brokenPromise returns the first promise that a decision breaks, if any.
func brokenPromise(witnesses []witness, decision Decision) string {
	var present, starting, checking, corrupt, alarmed, kept, survivors int
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	for _, w := range witnesses {
		count(&present, w.present)
		count(&starting, w.present && w.condition == Starting)
		count(&checking, w.checking())
		count(&corrupt, w.corrupt())
		count(&kept, w.whole() && !w.alarm && (w.voter || w.returned))
		count(&survivors, w.whole() && (w.voter || w.returned))
		count(&alarmed, w.present && w.alarm)
	}
	majority := func(n int) bool { return 2*n > len(witnesses) }
	everybody, winner, resets := present == len(witnesses), couldWin(witnesses, false), decision >= Doubt
	switch {
	case !majority(present) && decision != Wait:
		return "a minority only waits"
	case everybody && decision == Doubt:
		return "everybody's answers never give doubt"
	case winner != (decision == Elect):
		return "there is an election exactly when somebody could win it"
	case checking > 0 && resets && !(decision == Alarmed && couldWin(witnesses, true)):
		return "nothing is given up while somebody is checking"
	case decision == RollCall && !everybody:
		return "a roll call asks every seat"
	case decision == RollCall && starting > 0:
		return "a roll call needs every seat to have read its disk"
	case decision == Precaution && everybody && starting == 0:
		return "a precaution is for seats that are absent or have not read their disks"
	case (decision == RollCall || decision == Precaution) && !majority(kept):
		return "a roll call or a precaution needs a majority that has kept its marks"
	case decision == Corrupt && !majority(corrupt):
		return "only a majority that has finished checking is corrupt"
	case decision == Alarmed && !majority(alarmed):
		return "a minority's alarm ends no epoch"
	case decision == Hopeless && !everybody:
		return "there is hope while somebody is absent"
	case majority(present) && checking == 0 && decision == Wait:
		return "a majority that has answered for good gets a verdict"
	case (majority(corrupt) || majority(alarmed)) && survivors > 0 && decision == Doubt:
		return "a reset from a whole state waits for no particular replica"
	case survivors == 0 && !everybody && decision > Doubt:
		return "a reset from no whole state waits for every replica"
	case majority(alarmed) && couldWin(witnesses, true) && decision != Alarmed:
		return "an alarm with whole data waits for nobody"
	}
	return ""
}

// judge checks one group after another, and counts the decisions.
type judge struct {
	*testing.T
	group   []Report
	reached [Alarmed + 1]int
}

func (j *judge) check(witnesses []witness) {
	j.group = testify(witnesses, j.group)
	decision := Decide(Founding(len(j.group)), Founding(len(j.group)), j.group, len(witnesses)/4)
	if promise := brokenPromise(witnesses, decision); promise != "" {
		j.Fatalf("the verdict is %v, but %s: %+v", decision, promise, witnesses)
	}
	j.reached[decision]++
}

func (j *judge) reachedAll() {
	j.Logf("wait, elect, roll call, precaution, doubt, corrupt, hopeless, alarmed: %v", j.reached)
	for decision, count := range j.reached {
		if count == 0 {
			j.Errorf("no group got the verdict %v", Decision(decision))
		}
	}
}

func TestVerdictsForAllGroupsOfThree(t *testing.T) {
	t.Parallel()
	// What an absent replica last said must not matter, so it says the most tempting things.
	all := []witness{{condition: Whole, voter: true}, {condition: Lacking, alarm: true}}
	for bits := range 1 << 6 {
		bit := func(i int) bool { return bits>>i&1 == 1 }
		w := witness{present: true, voter: bit(0), alarm: bit(1), newHead: bit(2), newTip: bit(3), successor: bit(4), rival: bit(5)}
		w.condition = Whole
		all = append(all, w)
		if !w.voter && w.successor {
			returned := w
			returned.returned = true
			all = append(all, returned)
		}
		// Only a whole replica's log can count, so for the others one log will do.
		if bits < 4 {
			for _, w.condition = range []Condition{Starting, Checking, 255, Lacking} {
				all = append(all, w)
			}
			w.unasked = true
			all = append(all, w)
		}
	}
	j := judge{T: t}
	for _, a := range all {
		for _, b := range all {
			for _, c := range all {
				j.check([]witness{a, b, c})
			}
		}
	}
	j.reachedAll()
}

// Only seat 0 is special, so for the others it is enough to try every mix of classes.
func TestVerdictsForEveryMixOfClasses(t *testing.T) {
	classes := []witness{
		{condition: Whole, voter: true},
		{present: true, condition: Whole, voter: true},
		{present: true, condition: Whole, voter: true, newHead: true, newTip: true},
		{present: true, condition: Whole, voter: true, newHead: true, newTip: true, successor: true},
		{present: true, condition: Whole, voter: true, rival: true},
		{present: true, condition: Whole, voter: true, alarm: true},
		{present: true, condition: Whole, successor: true},
		{present: true, condition: Whole, successor: true, returned: true},
		{present: true, condition: Checking},
		{present: true, condition: Lacking, voter: true, newHead: true},
		{present: true, condition: Lacking, voter: true, newHead: true, unasked: true},
	}
	for _, size := range []int{5, 7, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			j := judge{T: t}
			var mix func(group []witness, from int)
			mix = func(group []witness, from int) {
				if len(group) == size {
					j.check(group)
					return
				}
				for i := from; i < len(classes); i++ {
					mix(append(group, classes[i]), i)
				}
			}
			for _, first := range classes {
				mix(append(make([]witness, 0, size), first), 0)
			}
			j.reachedAll()
		})
	}
}

// A write had a majority of holders. It is hidden if each is absent, blank, or has
// returned on an old disk. The epoch must be kept exactly when a minority of damaged disks cannot
// hide one, and a precaution taken exactly when oldDisks old disks cannot.
func TestVerdictsForEveryCountOfVotersReturnedBlankAndAbsent(t *testing.T) {
	for size := 1; size <= MaxSeats; size++ {
		majority, minority := size/2+1, (size-1)/2
		for code := range (size + 1) * (size + 1) * (size + 1) * (minority + 1) {
			digit := func(base int) (d int) { code, d = code/base, code%base; return d }
			voters, returned, blank, oldDisks := digit(size+1), digit(size+1), digit(size+1), digit(minority+1)
			absent := size - voters - returned - blank
			if absent < 0 {
				continue
			}
			witnesses := slices.Concat(
				slices.Repeat([]witness{{present: true, condition: Whole, voter: true}}, voters),
				slices.Repeat([]witness{{present: true, condition: Whole, successor: true, returned: true}}, returned),
				slices.Repeat([]witness{{present: true, condition: Whole, successor: true}}, blank),
				make([]witness, absent))
			hides := func(old int) bool { return absent+blank+min(returned, old) >= majority }
			want := Doubt
			switch {
			case absent > minority:
				want = Wait
			case blank >= majority && (absent == 0 || voters+returned > 0):
				want = Corrupt
			case voters >= majority:
				want = Elect
			case size%2 == 0 && absent == 0 && 2*blank == size:
				want = Hopeless
			case size%2 == 0 && voters+returned < majority: // too few are left to take the best log
			case 2*voters == size && absent > 0 && absent+blank+oldDisks >= majority: // it waits, though every write is on a voter
			case !hides(minority-blank) && (size%2 == 1 || absent == 0):
				want = RollCall
			case !hides(oldDisks):
				want = Precaution
			}
			if got := Decide(Founding(len(witnesses)), Founding(len(witnesses)), testify(witnesses, nil), oldDisks); got != want {
				t.Errorf("%d voters, %d returned, %d blank and %d absent, with old_disks %d: %v, not %v",
					voters, returned, blank, absent, oldDisks, got, want)
			}
		}
	}
}
