package core

import (
	"github.com/keelhaul/keelhaul/internal/sum"
)

// A reset is an election in a new era. It counts seats where an election counts
// voters, and its opening entry names a new epoch, a new roster and the state to
// go on from. It needs no particular replica, and since resets are ordered by
// their ballots, those that overlap collapse into one.

// founding is the part of an office that only a reset's candidate has.
type founding struct {
	// witnesses are the incarnations whose testimony the ballot rests on.
	witnesses Roster
	// salvaging and salvaged are its work on a checkpoint, which has lasted for preparing.
	salvaging sum.Hash
	salvaged  Checkpoint
	preparing ticks
}

// turnToReset leaves a second to each replica that can save more than this one.
func (r *Replica) turnToReset() (turn ticks) {
	reach := r.reach()
	for seat := range r.others(r.live()) {
		if order := r.peers[seat].status.Reach.Compare(reach); order > 0 {
			turn += oneSecond
		} else if order == 0 && seat < r.self() {
			turn += stagger
		}
	}
	return turn
}

// reset opens the candidate's era, once it has all that can be had.
func (r *Replica) reset() {
	founders, ok := r.founders()
	switch {
	case !ok || r.grounds.verdict == Elect || r.log.best().Epoch == r.promised().Era:
		return
	case r.grounds.verdict == Wait || !r.settled():
		// Nobody has a better claim, so the term does not run while data is on its way.
		r.office.idle = 0
		return
	case !r.grounds.ripe:
		return
	}
	e := r.salvage()
	if e == nil {
		if r.office.preparing.up(); r.shelf.Busy || r.office.preparing < grace {
			r.office.idle = 0
		}
		return
	}

	e.Epoch, e.Founders, e.Roster = r.promised().Era, founders, r.log.best().Roster
	for seat := range r.size() {
		if founders.Has(seat) {
			e.Roster[seat] = r.peers[seat].status.Incarnation
		}
	}
	r.announce(e)
	kind := map[Verdict]NoteKind{Doubt: NoteResetGaveUp, Corrupt: NoteResetCorrupt, Hopeless: NoteResetHopeless, Alarmed: NoteResetAlarm}
	r.note(kind[r.grounds.verdict], "epoch %d from position %d, founded by %v", e.Epoch, e.Position-1, founders)
	r.dispute.dissent = 0 // or it would find itself unfit at the next tick, and another reset would follow
	r.open(e)
}

// founders returns the seats that a reset would fill, and whether a majority of all
// seats is among them and has promised. An incarnation that is younger than the
// ballot does not know whether its predecessor promised a higher one. It waits to
// be admitted like any other.
func (r *Replica) founders() (founders Seats, enough bool) {
	founders = r.present() & r.where(func(seat Seat, p *peer) bool {
		return p.status.Incarnation == r.office.witnesses[seat]
	})
	promised := founders & r.where(func(seat Seat, p *peer) bool {
		return p.word.Promise == r.promised() && r.word(seat) != nil && p.status.Head == p.word.Head
	})
	return founders, promised.Count() >= r.majority()
}

// faithfulFounders returns those that still follow a new epoch's leader. Until one
// has the new log, it is alarmed by whatever this epoch is the answer to.
func (r *Replica) faithfulFounders() Seats {
	tip := r.log.tip()
	return tip.Founders & r.where(func(seat Seat, p *peer) bool {
		return p.word.Promise == r.promised() && p.word.Incarnation == tip.Roster[seat] &&
			(!p.status.Alarm || p.status.Tip.Epoch < tip.Epoch)
	})
}

// announce puts in an epoch's first entry what clients will be told: where its
// index starts, and what may have been lost.
func (r *Replica) announce(e *Entry) {
	// The era is a majority's reading of the clock, which this replica's is not.
	e.Reset.Index, e.Reset.Horizon = e.Epoch*uint64(second), uint64(r.clock.horizon())
	for seat := range r.size() {
		status := &r.peers[seat].status
		for _, seal := range []*Seal{&status.Seal, &status.Ahead} {
			if seal.Index >= e.Reset.Index && seal.Index < e.Reset.Horizon && r.validSeal(seal) {
				e.Reset.Index = seal.Index + 1
			}
		}
	}
	e.Reset.Forked = r.belies(&r.disk.mark.Seal)
	e.Reset.Lossy = !r.grounds.lossless || e.Reset.Forked || e.Reset.Salvaged || r.log.best() != r.log.tip()
	if best := r.log.best(); best.Position >= e.Position {
		e.Reset.LostThrough = best.Position
	}
}
