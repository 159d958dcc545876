package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A vote does not outlive a boot. A disk can go back in time without a trace, so a
// replica whose machine has booted cannot know that its mark has all that it promised and
// acknowledged. Such a replica has *returned*: it keeps its log and its promise, but takes
// a new incarnation, which the leader admits like a blank replica's.
//
// When a majority has booted, no voters are left to elect that leader. A roll call then
// takes the place of the election, and keeps the epoch. It asks every seat in place of
// a majority. That is safe because an acknowledged write had a majority of holders, and
// at most a minority is damaged, so at least one holder still has the write under its head.

// canCallRoll reports whether the seats that are present are enough for a roll call on somebody's log.
func canCallRoll(group []Report) bool {
	for i := range group {
		if wouldWinRollCall(group, &group[i]) {
			return true
		}
	}
	return false
}

// wouldWinRollCall reports whether a sound log covers every head whose log can be had, and a
// majority that is sound and not blank can take that log.
func wouldWinRollCall(group []Report, best *Report) bool {
	supporters := 0
	for seat := range group {
		r := &group[seat]
		if r.Present && r.Condition != Lacking && r.Head.Above(best.Tip) {
			return false
		}
		if r.sound(false) && !r.Blank() && !best.Diverged.Has(Seat(seat)) {
			supporters++
		}
	}
	return best.sound(false) && supporters > len(group)/2
}

// absentWereReplaced reports whether the seats that have lost what they held have together kept some replica in
// doubt for longer than a boot takes. The group waited because they might hold a write that an old
// disk hides. Empty machines in their place settle nothing, so the wait must end in a new epoch.
func absentWereReplaced(group []Report) bool {
	var emptied Seats
	for seat := range group {
		r := &group[seat]
		covers := func(other Report) bool { return other.Present && !r.Head.Above(other.Tip) }
		if r.Blank() || r.Condition == Lacking && !slices.ContainsFunc(group, covers) {
			emptied = emptied.With(Seat(seat))
		}
	}
	for i := range group {
		var waited ticks
		for seat := range group {
			if group[i].Present && emptied.Has(Seat(seat)) {
				waited += ticks(group[i].Waits[seat]) * waitUnit
			}
		}
		if waited > bootGrace {
			return true
		}
	}
	return false
}

// wonRollCall reports whether this candidate may lead without a majority of voters.
//
// Every seat must have promised, through the incarnation that it had before the ballot:
// a younger incarnation may be an old disk's second return. A majority must also hold
// exactly the candidate's log, since a head that is merely covered may be an old disk's
// whose seat has been admitted again and has gone on acknowledging.
func (l *leadership) wonRollCall(env *environment, peers *peerTable, mark *markState, log *chainLog) bool {
	tip, level := log.tip().Point(), 0
	for seat := range env.size() {
		vote, status := peers.vote(env, seat), &peers.seats[seat].status
		if vote == nil || vote.Promise != mark.promised() {
			return false
		}
		if vote.Incarnation != l.witnesses[seat] || vote.Incarnation != status.Incarnation {
			return false
		}
		if vote.Head.Above(tip) && status.Condition != Lacking {
			return false
		}
		sound := status.Condition == Whole && !status.Alarm && !status.Overtaken
		if vote.Head == tip && sound && !status.Blank() {
			level++
		}
	}
	return level >= env.majority()
}

// awaitsSlowDisk reports whether this candidate's roll call lacks a promise that is on its way to
// a disk. The candidate does not time out meanwhile, since another ballot would need that
// disk too, and would only put another write in its queue. A reset ends the wait.
func (l *leadership) awaitsSlowDisk(env *environment, peers *peerTable, resets *resetTimer) bool {
	rollCallPossible := (resets.decision == RollCall || resets.decision.waitsForAbsent()) && !resets.due
	sameWitnesses := peers.present(env) == env.all() && resets.witnesses == l.witnesses
	return rollCallPossible && sameWitnesses && peers.where(env, func(_ Seat, p *peer) bool { return p.promising() }) != 0
}
