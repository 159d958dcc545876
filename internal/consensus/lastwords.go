package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// After a blackout, those who return cannot tell "we all lost power" from "a majority went on, and those of
// it that are here have old disks". A machine that is warned can leave the difference on its disk. Its *last words*
// say that an incarnation has ended, and acknowledged nothing beyond the mark's head. They are written once
// nothing can vote for that incarnation again, so they stay true whatever the disk does later.
//
// A seat is *accounted for* if the incarnation that a log's roster names has left last words, or still votes and has
// promised. If a majority is accounted for, that roster has committed nothing beyond the log, and never will.
// A *short roll call* then need not hear every seat. It must still hear enough to learn of any
// other roll call that has replaced the roster meanwhile: see notes.go.

// allowsShortRollCall reports whether the votes of some seats let a roll call on a log do without the others.
func (t *peerTable) allowsShortRollCall(env *environment, seats Seats, tip *Entry) bool {
	heard := seats & t.within(env, tip)
	if env.oldDisks() < env.members().Minority() { // a precaution then awaits too few notes to allow for lost marks as well
		heard &^= t.where(env, func(_ Seat, p *peer) bool { return p.status.Blank() })
	}
	accounted := heard & t.where(env, func(seat Seat, p *peer) bool {
		holder := tip.Roster[seat]
		return holder != 0 && (p.vote.Ended == holder || p.vote.Counts && p.vote.Incarnation == holder)
	})
	// A write of an earlier manifest may be on a majority of that manifest only.
	return env.current(tip.Certificate.Ballot) && heard.Count() >= env.members().ShortRoll() && env.isMajority(accounted)
}

// within returns the seats whose votes show nothing beyond a log: no higher head, and no note of a later ballot.
func (t *peerTable) within(env *environment, tip *Entry) Seats {
	return t.where(env, func(_ Seat, p *peer) bool {
		return !p.vote.Head.Above(tip.Point()) && !p.vote.Noted.Above(tip.Certificate.Ballot)
	})
}

// shortWait is the time before a short roll call. One that hears every seat outlives more old disks, so the absent get a while to boot.
//
// Invariant: it times only when a candidate stands. The votes decide whether that candidate wins.
// Restored: each tick looks at the votes again.
type shortWait struct {
	// possible is set while somebody's log would win a short roll call, and waited is how long that has been so.
	possible bool
	waited   ticks
}

func (w *shortWait) tick(env *environment, peers *peerTable, group []Report, decision Decision, clocksDisputed bool) {
	if w.possible = false; decision != Wait && !decision.waitsForAbsent() {
		return
	}
	able := ableToPromise(env, group)
	for seat := range able.Each() {
		w.possible = w.possible || peers.allowsShortRollCall(env, able, &peers.seats[seat].status.Tip) && wouldWinRollCall(env.members(), group, &group[seat])
	}
	if w.possible {
		w.waited.up()
	}
	for seat := range able.Each() {
		if fetching := !group[seat].Asked.Includes(able); fetching {
			w.waited = min(w.waited, shortGrace+1)
		}
	}
	if clocksDisputed {
		w.possible, w.waited = false, min(w.waited, shortGrace+1)
	}
}

func (w *shortWait) due() bool { return w.possible && w.waited > shortGrace }

// expected reports whether the group should go on by itself. If it long fails to, it is in doubt after all, and takes an order.
func (w *shortWait) expected() bool { return w.possible && w.waited <= shortGrace+bootGrace }

// ableToPromise returns the seats that are present, have read their disks, and can write to them.
func ableToPromise(env *environment, group []Report) (able Seats) {
	for seat := range env.seats() {
		if r := &group[seat]; r.Present && !r.Stalled && r.Condition != Starting {
			able = able.With(seat)
		}
	}
	return able
}
