package shelf

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/shelf/pieces"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// Keep and Want heed only so many roots. With the saved, the salvaged and the lent,
// they must not outnumber the pins.
const (
	maxKept   = 16
	maxWanted = 8
)

// keep is the reasons to have a checkpoint, besides a Save.
type keep struct {
	kept, wanted []sum.Hash
	salvaged     sum.Hash // until Keep has named it, or the next Save or Salvage
	loan         loan

	told     bool // Keep has been called
	hoarding bool // a fetch was given up, and no other has begun
}

// Keep names the checkpoints whose pieces must stay. Until the first call all do.
func (s *Shelf) Keep(roots []sum.Hash) {
	defer s.catch()
	k := &s.keep
	k.kept, k.told = append(k.kept[:0], roots[:min(len(roots), maxKept)]...), true
	if slices.Contains(k.kept, s.save.root) && s.save.snapshot == nil {
		s.save.root = sum.Hash{}
	}
	if slices.Contains(k.kept, k.salvaged) {
		k.salvaged = sum.Hash{}
	}
	s.track()
}

// Want names, in order of priority, the checkpoints to keep and also to repair
// or fetch from peers.
func (s *Shelf) Want(roots []sum.Hash) {
	defer s.catch()
	k := &s.keep
	// What was fetched for a root that is given up will mostly serve the next.
	k.hoarding = len(roots) == 0 && (k.hoarding || s.lacksWanted())
	// A replica that has just started wants a root before a tick has said who is there.
	s.asks.ticked = s.asks.ticked && (s.asks.reachable != 0 || len(k.wanted) > 0)
	k.wanted = append(k.wanted[:0], roots[:min(len(roots), maxWanted)]...)
	s.track()
}

// Seek finds out at once whether checkpoints are held, and keeps them until the next Keep.
func (s *Shelf) Seek(roots ...sum.Hash) {
	if s.err != nil {
		return
	}
	defer s.catch()
	kept := slices.Concat(roots, slices.DeleteFunc(s.keep.kept, func(root sum.Hash) bool { return slices.Contains(roots, root) }))
	s.keep.kept = kept[:min(len(kept), maxKept)]
	s.track()
	for s.walk() {
	}
	s.endRounds()
}

// roots lists what must be looked after, in order of need.
func (s *Shelf) roots() (roots []sum.Hash) {
	k := &s.keep
	for _, root := range slices.Concat([]sum.Hash{s.save.root, k.salvaged}, k.wanted, k.kept, []sum.Hash{k.loan.root}) {
		if root != (sum.Hash{}) && root != store.EmptyRoot() && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// track gives each root a checkpoint, and takes the pins of others away.
func (s *Shelf) track() {
	roots := s.roots()
	for i, c := range s.checkpoints {
		if c == nil {
			continue
		}
		if j := slices.Index(roots, c.root); j >= 0 && c.pin == 1<<i {
			roots = slices.Delete(roots, j, j+1)
			continue
		}
		s.asks.disown(c.root)
		s.checkpoints[i] = nil
		s.pieces.Unpin(1 << i)
	}
	for _, root := range roots {
		i := slices.Index(s.checkpoints[:], nil)
		s.checkpoints[i] = &checkpoint{root: root, pin: 1 << i}
		s.restart(s.checkpoints[i])
	}
	if s.save.snapshot != nil && s.save.snapshot.Root() != s.save.root {
		s.AbandonSave()
	}
}

// tracked yields the checkpoints.
func (s *Shelf) tracked(yield func(*checkpoint) bool) {
	for _, c := range s.checkpoints {
		if c != nil && !yield(c) {
			return
		}
	}
}

func (s *Shelf) checkpoint(root sum.Hash) *checkpoint {
	for c := range s.tracked {
		if c.root == root {
			return c
		}
	}
	return nil
}

// holds is true of the empty store without a piece on the disk.
func (s *Shelf) holds(root sum.Hash) bool {
	c := s.checkpoint(root)
	return root == store.EmptyRoot() || c != nil && c.whole()
}

func (s *Shelf) lacksWanted() bool {
	return slices.ContainsFunc(s.keep.wanted, func(root sum.Hash) bool { return !s.holds(root) })
}

// clean takes back some space, if a piece without a pin is sure to be of no use. It
// is not while it might be under a node that has yet to be walked or fetched. But
// on a full disk such hopes give way, if something whole is safe.
func (s *Shelf) clean() (more bool) {
	full := s.pieces.WriteErr() != nil && slices.ContainsFunc(s.roots(), s.holds)
	needs := pieces.Needs{Busy: s.diskIsBusy()}
	for c := range s.tracked {
		if !c.explored && !(full && (s.saving(c) || len(c.todo) == 0)) {
			return false
		}
		if needs.Largest = max(needs.Largest, c.surviving); c.whole() {
			needs.Whole |= c.pin
		}
	}
	return s.keep.told && (full || !s.keep.hoarding) && s.pieces.Clean(needs)
}
