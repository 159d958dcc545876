package core

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// reach is how far this replica could carry the old history into a new epoch.
func (r *Replica) reach() Point {
	tip := r.log.tip().Point()
	if m := &r.machine; m.loaded() && m.Stamp.above(tip) && !r.refuted() {
		return m.Stamp.Point
	}
	return tip
}

// refuted reports whether anybody has a seal on another state at the same point. Without
// a log nothing else compares the two, and a reset would make wrong values the group's.
func (r *Replica) refuted() bool {
	stamp := &r.machine.Stamp
	refutes := func(s *Seal) bool { return s.Point == stamp.Point && s.Root != stamp.Root && r.validSeal(s) }
	return refutes(&r.disk.mark.Seal) ||
		r.where(func(_ Seat, p *peer) bool { return refutes(&p.status.Seal) || refutes(&p.status.Ahead) }) != 0
}

// salvage returns an entry that follows the most history that can be saved, or
// nil while the checkpoint for it is being made. With whole data that is simply
// the tip, and nothing moves.
func (r *Replica) salvage() *Entry {
	var kind NoteKind
	var source string
	if c, ok := r.furtherCheckpoint(); ok {
		kind, source = NoteSalvagedPart, "checkpoint"
		r.salvageCheckpoint(c)
	} else if r.memoryIsBest() {
		kind, source = NoteSalvagedState, "state"
		r.salvageMemory()
	} else {
		return r.successor()
	}
	base := r.office.salvaged
	if base.Root == (sum.Hash{}) || !r.holds(base) {
		return nil
	}
	r.note(kind, "the %s at position %d", source, base.Position)
	last := r.log.furthest(base)
	return &Entry{
		Certificate: r.disk.mark.Promise, Position: last.Position + 1, Prev: last.Hash,
		Base: base, Saving: base.Position, Reset: Reset{Salvaged: true},
		Weight: r.saveBytes(), // a checkpoint is due, so that the old log need not be replayed again
	}
}

// furtherCheckpoint returns the newest of which anything survives, if it lies beyond
// both log and memory.
func (r *Replica) furtherCheckpoint() (Checkpoint, bool) {
	reach := r.reach().Position
	for _, c := range r.log.wants {
		if (c.Position > reach || reach == 0) && c.Root != (sum.Hash{}) && (r.holds(c) || r.shelf.remains(c).Partial) {
			return c, true
		}
	}
	return Checkpoint{}, false
}

// memoryIsBest reports whether the state in memory goes further than the log, or
// is all that there is to go on from, as it is when replays do not agree.
func (r *Replica) memoryIsBest() bool {
	m := &r.machine
	return r.reach() != r.log.tip().Point() || m.loaded() && (len(r.log.chain) == 0 && m.Stamp.Position > 0 && !r.refuted() || r.split())
}

// salvageCheckpoint has the keeper put together what is left of one, unless it is whole.
func (r *Replica) salvageCheckpoint(c Checkpoint) {
	o := &r.office
	if o.salvaged = c; !r.holds(c) {
		o.salvaging, o.salvaged.Root = c.Root, r.shelf.remains(c).Salvaged
	}
}

// salvageMemory has the state saved as it is.
func (r *Replica) salvageMemory() {
	o, stamp := &r.office, r.machine.Stamp
	if o.salvaged = stamp.Checkpoint(); !r.clock.sanePoint(stamp.Point) {
		o.salvaged.Position, o.salvaged.Entry = 0, stamp.Root
	}
	if !r.holds(o.salvaged) && !r.shelf.Busy && r.beat%retry == 0 {
		r.emit(Save{})
	}
}

// furthest returns the best entry that complete records lead to from a checkpoint.
// It stops before an earlier reset, which would put down what is lost in a record that
// clients have read already.
func (g *log) furthest(from Checkpoint) Point {
	best := Point{Position: from.Position, Hash: from.Entry}
	reached := map[Point]bool{best: true}
	items := slices.Concat(g.chain, g.strays)
	slices.SortFunc(items, func(a, b *item) int { return compareItem(a, b.Point()) })
	for _, l := range items {
		if reached[Point{Position: l.Position - 1, Hash: l.Prev}] && l.complete() && !l.Resets() {
			reached[Point{Position: l.Position, Hash: l.Hash}] = true
			if l.Point().above(best) {
				best = l.Point()
			}
		}
	}
	return best
}
