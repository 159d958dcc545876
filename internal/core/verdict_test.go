package core

import (
	"fmt"
	"testing"
)

// witness is one class of testimony. There are two logs: an old one whose roster
// has incarnation 1 in every seat, and a new one that has admitted 2 to seat 0.
type witness struct {
	present, voter, alarm bool
	condition             Condition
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
	return w.present && !w.checking() && (!w.voter || w.condition == Lacking)
}

func testify(witnesses []witness, group []Testimony) []Testimony {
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
		t := Testimony{
			Present: w.present, Head: logs[w.newHead], Tip: logs[w.newTip], Roster: Roster{1, 1, 1, 1, 1, 1, 1, 1, 1},
			Stance: Stance{Incarnation: 1, Voter: w.voter, Condition: w.condition, Alarm: w.alarm, Asked: present, Rivals: rivals},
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
			t.Rivals = ^Seats(1 << seat)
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

// brokenPromise returns the first promise that a verdict breaks, if any.
func brokenPromise(witnesses []witness, verdict Verdict) string {
	var present, checking, corrupt, alarmed int
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	for _, w := range witnesses {
		count(&present, w.present)
		count(&checking, w.checking())
		count(&corrupt, w.corrupt())
		count(&alarmed, w.present && w.alarm)
	}
	most := func(n int) bool { return 2*n > len(witnesses) }
	everybody, winner, resets := present == len(witnesses), couldWin(witnesses, false), verdict >= Doubt
	switch {
	case !most(present) && verdict != Wait:
		return "a minority only waits"
	case everybody && verdict == Doubt:
		return "everybody's answers never give doubt"
	case winner != (verdict == Elect):
		return "there is an election exactly when somebody could win it"
	case checking > 0 && resets && !(verdict == Alarmed && couldWin(witnesses, true)):
		return "nothing is given up while somebody is checking"
	case verdict == Corrupt && !most(corrupt):
		return "only a majority that has finished checking is corrupt"
	case verdict == Alarmed && !most(alarmed):
		return "a minority's alarm ends no epoch"
	case verdict == Hopeless && !everybody:
		return "there is hope while somebody is absent"
	case most(present) && checking == 0 && verdict == Wait:
		return "a majority that has answered for good gets a verdict"
	case (most(corrupt) || most(alarmed)) && verdict == Doubt:
		return "a reset waits for no particular replica"
	case most(alarmed) && couldWin(witnesses, true) && verdict != Alarmed:
		return "an alarm with whole data waits for nobody"
	}
	return ""
}

// judge checks one group after another, and counts the verdicts.
type judge struct {
	*testing.T
	group   []Testimony
	reached [Alarmed + 1]int
}

func (j *judge) check(witnesses []witness) {
	j.group = testify(witnesses, j.group)
	verdict := Decide(j.group)
	if promise := brokenPromise(witnesses, verdict); promise != "" {
		j.Fatalf("the verdict is %v, but %s: %+v", verdict, promise, witnesses)
	}
	j.reached[verdict]++
}

func (j *judge) reachedAll() {
	j.Logf("wait, elect, doubt, corrupt, hopeless, alarmed: %v", j.reached)
	for verdict, count := range j.reached {
		if count == 0 {
			j.Errorf("no group got the verdict %v", Verdict(verdict))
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
