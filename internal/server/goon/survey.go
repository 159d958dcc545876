package goon

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// answer is a replica's latest report, or why there is none. It is zero until the first call has ended.
type answer struct {
	report *Report
	err    error
	// free is set if the seat has no voter.
	free bool
}

// survey has an answer for each seat.
type survey []answer

func (s survey) where(test func(*Report) bool) (seats protocol.Seats) {
	for seat, a := range s {
		if a.report != nil && test(a.report) {
			seats = seats.With(protocol.Seat(seat))
		}
	}
	return seats
}

func (s survey) answering() protocol.Seats { return s.where(func(*Report) bool { return true }) }

func (s survey) in(state consensus.State) protocol.Seats {
	return s.where(func(r *Report) bool { return r.State == state })
}

func (s survey) members() protocol.Membership {
	var voters protocol.Seats
	for seat, a := range s {
		if !a.free {
			voters = voters.With(protocol.Seat(seat))
		}
	}
	return protocol.NewMembership(0, voters, 0)
}

func (s survey) isMajority(seats protocol.Seats) bool { return s.members().IsMajority(seats) }

// doubters returns the reports of the replicas in doubt.
func (s survey) doubters() (reports []*Report) {
	for _, a := range s {
		if a.report != nil && a.report.State == consensus.StateDoubt {
			reports = append(reports, a.report)
		}
	}
	return reports
}

// refusal says why the seats cannot be declared dead, or is nil. up is the seats that have answered at any time.
func (s survey) refusal(dead, up protocol.Seats) error {
	var heard, diskless, awaited protocol.Seats
	var disputed bool
	for _, r := range s.doubters() {
		heard, awaited, disputed = heard|r.Heard, awaited|r.Awaited, disputed || r.ClocksDisputed
		diskless |= r.Diskless
	}
	present := s.members().Seats() & s.answering() &^ s.in(consensus.StateIsolated)
	const advice = "mend its disk or its links, or stop it for good and name it"
	switch up = heard | (up|s.answering())&^diskless; {
	case dead&up&^awaited != 0:
		return fmt.Errorf("%s, so not dead", are(dead&up&^awaited, "up"))
	case !s.isMajority(present):
		return errors.Join(fmt.Errorf("no majority is present: %d of %d replicas answer and hear a majority, and it takes %d",
			present.Count(), s.members().Size(), s.members().Majority()), s.silences(dead))
	case awaited&up != 0:
		return fmt.Errorf("%s but still awaited: wait for it, %s", are(awaited&up, "up"), advice)
	case awaited&^dead != 0:
		return fmt.Errorf("%s too, and not named: bring back what you can, and name the rest, as in --dead %s",
			are(awaited&^dead, "awaited"), strings.Join(awaited.Names(), ","))
	case disputed:
		return errors.New(consensus.DisputedClocks)
	}
	return nil
}

// silences says why seats that should answer do not.
func (s survey) silences(dead protocol.Seats) (all error) {
	for i, a := range s {
		if seat := protocol.Seat(i); a.err != nil && !dead.Has(seat) {
			all = errors.Join(all, fmt.Errorf("%v: %w", seat, a.err))
		}
	}
	return all
}

// risk says what the order may cost, by the most anxious of the replicas in doubt.
func (s survey) risk(dead protocol.Seats) string {
	disks := len(s)
	for _, r := range s.doubters() {
		disks = min(disks, r.OldDisksToHide)
	}
	without := "Going on without " + names(dead) + ". "
	if slices.ContainsFunc(s.doubters(), func(r *Report) bool { return r.NoWholeState }) {
		return without + "None of the others has a whole state: any key may be missing, or all, even with 0 old disks."
	}
	switch disks {
	case 0:
		return without + "Too many are dead or damaged: a confirmed write may be missing even with 0 old disks."
	case 1:
		return without + "It would take 1 old disk among the others to hide a confirmed write."
	}
	return without + fmt.Sprintf("It would take %d old disks among the others to hide a confirmed write.", disks)
}

func names(seats protocol.Seats) string { return strings.Join(seats.Names(), ", ") }

func are(seats protocol.Seats, what string) string {
	if seats.Count() == 1 {
		return names(seats) + " is " + what
	}
	return names(seats) + " are " + what
}
