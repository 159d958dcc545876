package core

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// shelf is what the core knows of the checkpoints on disk.
//
// Invariant: a checkpoint counts as held only while the keeper has been told to
// keep it. A report that is older than the last order may name one that has gone.
// Restored: order and report are both sent again each tick.
type shelf struct {
	Shelved
	// reported is set once the keeper has said whether it holds the mark's anchor.
	reported bool
	// order names the list of checkpoints last sent, which is listed.
	order  Nonce
	listed []sum.Hash
	// mending is how long the anchor has lacked a piece.
	mending ticks
}

func (r *Replica) holds(c Checkpoint) bool {
	return c.Root == sum.Hash{} || slices.Contains(r.shelf.Held, c.Root)
}

// stuck reports whether some seats have refused pieces of a checkpoint.
func (r *Replica) stuck(c Checkpoint) bool { return r.shelf.remains(c) != Stuck{} }

// remains returns the keeper's report on a checkpoint that is stuck.
func (s *shelf) remains(c Checkpoint) Stuck {
	if i := slices.IndexFunc(s.Stuck, func(stuck Stuck) bool { return stuck.Root == c.Root }); i >= 0 {
		return s.Stuck[i]
	}
	return Stuck{}
}

func (s *shelf) holdOnly(roots []sum.Hash) {
	s.Held = slices.DeleteFunc(slices.Clone(s.Held), func(root sum.Hash) bool { return !slices.Contains(roots, root) })
}

func (r *Replica) onShelved(report Shelved) {
	g, s := &r.log, &r.shelf
	before := s.Held
	if s.Shelved = report; s.order != 0 {
		s.holdOnly(s.listed)
		if report.Order != s.order {
			s.holdOnly(before)
		}
	}
	g.changed = g.changed || !slices.Equal(s.Held, before)
	if r.disk.recovered() && !r.shelf.reported {
		r.onFirstReport(report.Sought)
	}
	if !r.holds(g.anchor) && !r.mends() {
		r.note(NoteAnchorLost, "the checkpoint at position %d", g.anchor.Position)
		g.cut(0)
		// Most of what the disk has lost is still in memory.
		r.emit(Save{})
	}
}

// onFirstReport ends the reading of the disk: the log can now be put on its checkpoint.
func (r *Replica) onFirstReport(sought sum.Hash) {
	mark := &r.disk.mark
	if !r.holds(mark.Anchor) && sought != mark.Anchor.Root {
		// Unasked, the keeper looks only at the newest checkpoints.
		r.emit(Seek{mark.Anchor.Root})
		return
	}
	r.shelf.reported = true
	r.review()
	// A new group's first mark may be installed without a log, and names only itself.
	if !r.whole() && mark.Head.Position != 1 {
		r.note(NoteRecordLost, "its disk does not reach its mark, at %v", mark.Head.Point())
	}
}

// mends reports whether a damaged anchor is given a little time to be repaired
// before it counts as lost. That is as safe as having found the damage a little
// later, and it lets a group serve on while rot is mended on all its disks.
func (r *Replica) mends() bool {
	// One that has no state yet, and is refused the pieces, had better go for a newer checkpoint.
	hopeful := r.leaderHeard() && !r.stuck(r.log.anchor)
	return r.shelf.mending < slack && (r.machine.loaded() || hopeful) && r.grounds.verdict <= Elect
}

// shelve tells the keeper which checkpoints matter.
func (r *Replica) shelve() {
	g, d, s := &r.log, &r.disk, &r.shelf
	base := g.tip().Base
	order := Shelve{Present: r.present().without(r.self()), Salvage: r.office.salvaging}
	for _, c := range []Checkpoint{g.anchor, base, d.mark.Head.Base, d.mark.Anchor, d.mark.Saved, d.anchor, d.next, d.saved, r.office.salvaged} {
		order.Keep = append(order.Keep, c.Root)
	}
	if s.mending.up(); r.holds(g.anchor) {
		s.mending = 0
	} else {
		if s.mending == 1 {
			r.note(NoteAnchorDamaged, "the checkpoint at position %d", g.anchor.Position)
		}
		order.Want = append(order.Want, g.anchor.Root)
	}
	for _, c := range r.pursue() {
		order.Want = append(order.Want, c.Root)
	}
	if !r.holds(base) && r.mustFetch(base) {
		order.Want = append(order.Want, base.Root)
	}
	if listed := slices.Concat(order.Keep, order.Want); !slices.Equal(listed, s.listed) || s.order == 0 {
		s.order, s.listed = r.nonce(), listed
		s.holdOnly(listed)
	}
	order.Order = s.order
	r.emit(order)
}

// mustFetch reports whether the base is to come from the others. A replica makes its
// own checkpoints, and fetches one only if it failed to, if replaying does not give it
// the group's state, or if that would take longer: it has not even reached the one before.
func (r *Replica) mustFetch(base Checkpoint) bool {
	m, ordered := &r.machine, r.log.at(base.Position)
	failed := m.Stamp.Position > base.Position && !r.shelf.Busy && m.sinceSave > retry
	far := ordered != nil && max(r.log.anchor.Position, m.Stamp.Position) < ordered.Base.Position
	return failed || r.dispute.reloads > 1 || far
}
