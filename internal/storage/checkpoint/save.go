package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// save is the latest Save. It is one round of its checkpoint, which walks the
// snapshot in place of the disk, and takes from there what is missing.
type save struct {
	root        checksum.Hash    // until Keep has named it
	snapshot    *merkle.Snapshot // while it is in progress
	late        bool             // the Save before did not finish, and this one has not yet
	lastWritten int64
	visited     uint64 // nodes of all snapshots
	scratch     []byte
}

func (v *save) end() {
	if v.snapshot != nil {
		v.snapshot.Close()
		v.snapshot = nil
	}
}

// blob returns a checked copy that is good until the next call, or nil.
func (v *save) blob(w want) []byte {
	blob, err := v.snapshot.AppendBlob(v.scratch[:0], int(w.height), w.number, w.hash)
	if v.scratch = blob; err != nil {
		return nil
	}
	return blob
}

func (s *Store) saving(c *checkpoint) bool { return s.save.snapshot != nil && s.save.root == c.root }

// Save begins to write the blobs of a snapshot that are not on disk yet, in place of any Save in
// progress. The Store closes the snapshot. The checkpoint is kept until Keep has named it or the
// next Save begins.
func (s *Store) Save(snapshot *merkle.Snapshot) {
	if snapshot == nil {
		return
	}
	defer s.catch()
	s.save.late = s.save.snapshot != nil
	s.save.end()
	s.preloadCache.close() // there is a state in memory, and no room for two
	s.save.snapshot, s.save.root, s.keep.salvaged = snapshot, snapshot.Root(), checksum.Hash{}
	if s.err == nil {
		s.track()
	}
	if s.err != nil || s.holds(s.save.root) {
		s.save.end()
		return
	}
	s.restart(s.checkpoint(s.save.root))
}

// AbandonSave gives up the Save in progress. What it has written stays.
func (s *Store) AbandonSave() {
	defer s.catch()
	if s.save.snapshot != nil {
		s.save.end()
		s.doubt(s.save.root)
	}
}

// Saving reports whether a Save is in progress.
func (s *Store) Saving() bool { return s.save.snapshot != nil }

// SaveIsCostly reports whether the Save in progress holds much memory.
func (s *Store) SaveIsCostly() bool { return s.save.snapshot != nil && s.save.snapshot.Costly() }

// Pressed reports whether the store should write as fast as it can: it lacks what is wanted, or its Save is
// late, holds much memory, or has to write much of a large state.
func (s *Store) Pressed() bool {
	defer s.catch()
	c := s.checkpoint(s.save.root)
	large := c != nil && s.saving(c) && c.copied > c.bytes/8+64*int64(s.blobs.Slice())
	fetches := slices.ContainsFunc(s.keep.wanted, func(root checksum.Hash) bool { return root != s.save.root && !s.holds(root) })
	return large || fetches || s.save.late || s.SaveIsCostly()
}

// visitSnapshot visits a node of the Save, and leaves the writing of it to
// saveSome. If the snapshot is damaged here the round fails, but the rest is still
// worth writing: a peer can then fill the gap.
func (s *Store) visitSnapshot(c *checkpoint, w want) {
	s.save.visited++
	switch node := s.save.blob(w); {
	case s.visit(c, w, node):
	case len(node) == merkle.NodeSize:
		c.unsaved = append(c.unsaved, w)
		s.visitChildren(c, w, node)
	default:
		c.blind, c.lacked = true, true
		c.change()
	}
}

// saveSome stages a slice of the blobs that the Save lacks, once its walk is done.
// Chunks come in order of slot, so the merkle store can have the memory of those before them back.
//
// Each seat writes the nodes at another point among them. A node is worth all
// that lies under it, so a fault that takes the same file from every disk must
// not take every copy of one. For a lone survivor's sake, each node is
// written once more, half of the chunks away.
func (s *Store) saveSome() (more bool) {
	c := s.checkpoint(s.save.root)
	if s.save.snapshot == nil || len(c.todo) > 0 || len(c.chunks)+len(c.unsaved) == 0 || s.blobs.Backlog(1) {
		return false
	}
	if p := s.savepoints.pending; p.Checkpoint == c.root && len(p.Chunks) > 0 { // they come as patches
		return false
	}
	const places = 9
	if len(c.unsaved) > 0 {
		first := len(c.chunks) * (s.seat * 4 % places) / (places - 1)
		second := (first + len(c.chunks)/2) % (len(c.chunks) + 1)
		c.chunks = slices.Insert(c.chunks, max(first, second), c.unsaved...)
		c.chunks = slices.Insert(c.chunks, min(first, second), c.unsaved...)
		for _, w := range c.unsaved {
			c.balance += w.weight()
		}
		c.unsaved = nil
	}
	for len(c.chunks) > 0 && !s.blobs.Backlog(1) {
		w := c.chunks[0]
		c.chunks = c.chunks[1:]
		if c.copied += int64(s.copyBlob(w)); !s.settle(c, w) {
			c.lacked = true
			c.change()
		}
		if !w.isNode() {
			s.save.snapshot.Release(w.number + 1)
		}
	}
	return true
}

// copyBlob stages a blob that the snapshot has and the disk lacks.
func (s *Store) copyBlob(w want) (copied int) {
	blob := s.save.blob(w)
	switch {
	case blob == nil:
		return 0
	case w.isNode():
		s.blobs.AddCopy(w.hash, int(w.height), blob)
	case !s.blobs.Add(w.hash, 0, blob):
		return 0
	}
	return len(blob)
}

// afterSave lets other checkpoints use what the Save repaired. And with a newer
// state safe, blobs that might be under a missing node need not be hoarded.
func (s *Store) afterSave() {
	s.keep.hoarding = false
	s.blobs.Recount()
	for c := range s.tracked {
		if !c.whole() && !s.requests.waiting(c.root) {
			if len(c.todo) == 0 {
				c.explored = c.root
			}
			s.restart(c)
		}
	}
}
