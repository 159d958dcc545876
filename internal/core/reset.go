package core

import (
	"slices"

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
	// salvaging and salvaged are its work on a checkpoint.
	salvaging sum.Hash
	salvaged  Checkpoint
}

// reach is how far this replica could carry the old history into a new epoch.
func (r *Replica) reach() Point {
	tip := r.log.tip().Point()
	if m := &r.machine; m.loaded() && m.Stamp.above(tip) {
		return m.Stamp.Point
	}
	return tip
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
	// An incarnation that is younger than the ballot does not know whether its
	// predecessor promised a higher one. It waits to be admitted like any other.
	ballot := r.promised()
	founders := r.present() & r.where(func(seat Seat, p *peer) bool {
		return p.status.Incarnation == r.office.witnesses[seat]
	})
	promised := founders & r.where(func(seat Seat, p *peer) bool {
		return p.word.Promise == ballot && r.word(seat) != nil && p.status.Head == p.word.Head
	})
	if promised.Count() < r.majority() || r.grounds.verdict == Elect || r.best().Epoch == ballot.Era {
		return
	}
	// Nobody has a better claim, so the term does not run while data is on its way.
	if r.grounds.verdict == Wait || !r.settled() {
		r.office.idle = 0
		return
	}
	if !r.grounds.ripe {
		return
	}
	e := r.salvage()
	if e == nil {
		if r.office.saving.up(); r.shelf.Busy || r.office.saving < grace {
			r.office.idle = 0
		}
		return
	}

	e.Epoch, e.Founders, e.Roster = ballot.Era, founders, r.best().Roster
	// The era is a majority's reading of the clock, which this replica's is not.
	e.Reset.Index, e.Reset.Horizon = ballot.Era*uint64(second), uint64(r.horizon())
	e.Reset.Forked = r.belies(&r.disk.mark.Seal)
	e.Reset.Lossy = !r.grounds.lossless || e.Reset.Forked || e.Reset.Salvaged || r.best() != r.log.tip()
	if best := r.best(); best.Position >= e.Position {
		e.Reset.LostThrough = best.Position
	}
	for seat := range r.size() {
		status := &r.peers[seat].status
		if founders.Has(seat) {
			e.Roster[seat] = status.Incarnation
		}
		for _, seal := range []*Seal{&status.Seal, &status.Ahead} {
			if seal.Index >= e.Reset.Index && seal.Index < e.Reset.Horizon && r.validSeal(seal) {
				e.Reset.Index = seal.Index + 1
			}
		}
	}
	kind := map[Verdict]NoteKind{Doubt: NoteResetGaveUp, Corrupt: NoteResetCorrupt, Hopeless: NoteResetHopeless, Alarmed: NoteResetAlarm}
	r.note(kind[r.grounds.verdict], "epoch %d from position %d, founded by %v", e.Epoch, e.Position-1, founders)
	r.seals.dissent = 0 // or it would find itself unfit at the next tick, and another reset would follow
	r.open(e)
}

// salvage returns an entry that follows the most history that can be saved, or
// nil while the checkpoint for it is being made. With whole data that is simply
// the tip, and nothing moves.
func (r *Replica) salvage() *Entry {
	g, m, o := &r.log, &r.machine, &r.office
	memory := r.reach() != g.tip().Point() || m.loaded() && (len(g.chain) == 0 && m.Stamp.Position > 0 || r.split())
	reach := r.reach().Position

	// The newest checkpoint of which anything survives, if it is further on.
	i := slices.IndexFunc(g.wants, func(c Checkpoint) bool {
		return (c.Position > reach || reach == 0) && c.Root != sum.Hash{} && (r.holds(c) || r.shelf.remains(c).Partial)
	})
	switch {
	case i >= 0:
		o.salvaged = g.wants[i]
		if !r.holds(o.salvaged) {
			o.salvaging, o.salvaged.Root = o.salvaged.Root, r.shelf.remains(o.salvaged).Salvaged
		}
	case memory:
		o.salvaged = m.Stamp.Checkpoint()
		if !r.sanePoint(m.Stamp.Point) {
			o.salvaged.Position, o.salvaged.Entry = 0, o.salvaged.Root
		}
		if !r.holds(o.salvaged) && !r.shelf.Busy && r.beat%retry == 0 {
			r.emit(Save{})
		}
	default:
		return r.successor()
	}
	base := o.salvaged
	if base.Root == (sum.Hash{}) || !r.holds(base) {
		return nil
	}
	if i >= 0 {
		r.note(NoteSalvagedPart, "the checkpoint at position %d", base.Position)
	} else {
		r.note(NoteSalvagedState, "the state at position %d", base.Position)
	}
	last := g.furthest(base)
	return &Entry{
		Certificate: r.disk.mark.Promise, Position: last.Position + 1, Prev: last.Hash,
		Base: base, Saving: base.Position, Reset: Reset{Salvaged: true},
	}
}

// furthest returns the best entry that complete records lead to from a checkpoint.
func (g *log) furthest(from Checkpoint) Point {
	best := Point{Position: from.Position, Hash: from.Entry}
	reached := map[Point]bool{best: true}
	links := slices.Concat(g.chain, g.strays)
	slices.SortFunc(links, func(a, b *link) int { return compareLink(a, b.Point()) })
	for _, l := range links {
		if reached[Point{Position: l.Position - 1, Hash: l.Prev}] && l.complete() && !l.Reset.Salvaged {
			reached[Point{Position: l.Position, Hash: l.Hash}] = true
			if l.Point().above(best) {
				best = l.Point()
			}
		}
	}
	return best
}
