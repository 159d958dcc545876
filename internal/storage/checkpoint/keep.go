package checkpoint

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
)

// Keep and Want take at most this many roots. Each root needs one of the first maxTracked bits of [blobs.Pins], and
// so do the root being saved, the salvaged root and those that are kept for peers, as far as any are left.
const (
	maxKept    = 21
	maxWanted  = 8
	maxTracked = 31
)

// keep is the reasons to have a checkpoint, besides a Save.
type keep struct {
	kept, wanted []checksum.Hash
	salvaged     checksum.Hash // until Keep has named it, or the next Save or Salvage
	peerPins     [maxPeerPins]peerPin

	sum uint64 // of kept and told, on which the cleaner acts before the owner says them again

	told     bool // Keep has been called
	hoarding bool // a fetch was given up, and no other has begun
}

func (k *keep) checksum() (sum uint64) {
	if k.told {
		sum++
	}
	for _, root := range k.kept {
		sum = checksum.OfNumbers(sum, le.Uint64(root[:]), le.Uint64(root[8:]))
	}
	return sum
}

// keepIsSound checks the list of what to keep, and the pin of each checkpoint. If they are damaged it stops the store.
func (s *Store) keepIsSound() bool {
	sound := s.keep.sum == s.keep.checksum()
	for i, c := range s.checkpoints {
		sound = sound && (c == nil || c.pin == 1<<i)
	}
	if !sound {
		s.err = cmp.Or(s.err, ErrConfused)
	}
	return sound
}

// Keep names the checkpoints whose blobs must stay. Until the first call all do.
func (s *Store) Keep(roots []checksum.Hash) {
	defer s.catch()
	k := &s.keep
	k.kept, k.told = append(k.kept[:0], roots[:min(len(roots), maxKept)]...), true
	k.sum = k.checksum()
	if slices.Contains(k.kept, s.save.root) && s.save.snapshot == nil {
		s.save.root = checksum.Hash{}
	}
	if slices.Contains(k.kept, k.salvaged) {
		k.salvaged = checksum.Hash{}
	}
	s.track()
}

// Want names, in order of priority, the checkpoints to keep and also to repair
// or fetch from peers.
func (s *Store) Want(roots []checksum.Hash) {
	defer s.catch()
	k := &s.keep
	// What was fetched for a root that is given up will mostly serve the next.
	k.hoarding = len(roots) == 0 && (k.hoarding || s.lacksWanted())
	// A replica that has just started wants a root before a tick has said who is there.
	s.requests.ticked = s.requests.ticked && (s.requests.reachable != 0 || len(k.wanted) > 0)
	k.wanted = append(k.wanted[:0], roots[:min(len(roots), maxWanted)]...)
	s.track()
}

// Seek finds out at once whether checkpoints are held, and keeps them until the next Keep.
func (s *Store) Seek(roots ...checksum.Hash) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.keepFirst(roots)
	for s.walk() {
	}
	s.endRounds()
}

// keepFirst puts roots before the others that are kept.
func (s *Store) keepFirst(roots []checksum.Hash) {
	if !s.keepIsSound() {
		return
	}
	kept := slices.Concat(roots, slices.DeleteFunc(s.keep.kept, func(root checksum.Hash) bool { return slices.Contains(roots, root) }))
	s.keep.kept = kept[:min(len(kept), maxKept)]
	s.keep.sum = s.keep.checksum()
	s.track()
}

// Size returns the bytes that are here of a kept checkpoint's chunks, once they have been counted.
func (s *Store) Size(root checksum.Hash) (bytes int64, counted bool) {
	defer s.catch()
	if c := s.checkpoint(root); c != nil {
		return max(c.surviving, c.bytes), len(c.todo) == 0
	}
	return 0, root == checksum.Hash{} || root == s.emptyRoot()
}

// roots lists what must be looked after, in order of need.
func (s *Store) roots() (roots []checksum.Hash) {
	k := &s.keep
	empty := s.emptyRoot()
	all := slices.Concat([]checksum.Hash{s.save.root, k.salvaged}, k.wanted, k.kept)
	for _, pin := range k.peerPins {
		all = append(all, pin.root)
	}
	for _, root := range all {
		if root != (checksum.Hash{}) && root != empty && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots[:min(len(roots), len(s.checkpoints))]
}

// track gives each root a checkpoint, and takes the pins of others away.
func (s *Store) track() {
	roots := s.roots()
	for i, c := range s.checkpoints {
		if c == nil {
			continue
		}
		if j := slices.Index(roots, c.root); j >= 0 && c.pin == 1<<i {
			roots = slices.Delete(roots, j, j+1)
			continue
		}
		s.requests.disown(c.root)
		s.checkpoints[i] = nil
		s.blobs.Unpin(1 << i)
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
func (s *Store) tracked(yield func(*checkpoint) bool) {
	for _, c := range s.checkpoints {
		if c != nil && !yield(c) {
			return
		}
	}
}

func (s *Store) checkpoint(root checksum.Hash) *checkpoint {
	for c := range s.tracked {
		if c.root == root {
			return c
		}
	}
	return nil
}

// holds is true of the empty store without a blob on the disk.
func (s *Store) holds(root checksum.Hash) bool {
	c := s.checkpoint(root)
	return c != nil && c.whole() || root == s.emptyRoot()
}

// Complete reports whether every checkpoint that is to be kept is whole, so that no other blob is of any use.
func (s *Store) Complete() bool {
	defer s.catch()
	return s.err == nil && s.keep.told && s.archive.safe() && !s.archive.lacking &&
		!slices.ContainsFunc(s.roots(), func(root checksum.Hash) bool { return !s.holds(root) })
}

func (s *Store) lacksWanted() bool {
	return slices.ContainsFunc(s.keep.wanted, func(root checksum.Hash) bool { return !s.holds(root) })
}

// clean takes back some space, if a blob without a pin is sure to be of no use. It
// is not while it might be under a node that has yet to be walked or fetched. But
// on a full disk such hopes give way, if something whole is safe and every file has been read.
func (s *Store) clean() (more bool) {
	full := s.blobs.WriteErr() != nil && s.blobs.Unread() == nil && slices.ContainsFunc(s.roots(), s.holds)
	needs := blobs.Needs{Busy: s.diskIsBusy() && !(full && s.start != nil), Release: s.releaseFile}
	for c := range s.tracked {
		if c.explored != c.root && !(full && (s.saving(c) || len(c.todo) == 0)) {
			return false
		}
		if needs.Largest = max(needs.Largest, c.surviving); c.whole() {
			needs.Whole |= c.pin
		} else if !s.saving(c) && !slices.Contains(s.keep.wanted, c.root) {
			needs.Damaged |= c.pin
		}
	}
	s.archive.addTo(&needs)
	return s.keep.told && s.archive.safe() && (full || !s.keep.hoarding && !s.NeedsStart()) && s.blobs.Clean(needs)
}
