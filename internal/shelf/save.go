package shelf

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// save is the latest Save. It is one round of its checkpoint, which walks the
// snapshot in place of the disk, and takes from there what is missing.
type save struct {
	root        sum.Hash        // until Keep has named it
	snapshot    *store.Snapshot // while it is in progress
	lastWritten int64
	scratch     []byte
}

func (v *save) end() {
	if v.snapshot != nil {
		v.snapshot.Close()
		v.snapshot = nil
	}
}

// piece returns a checked copy that is good until the next call, or nil.
func (v *save) piece(w want) []byte {
	piece, err := v.snapshot.AppendPiece(v.scratch[:0], int(w.height), w.number, w.hash)
	if v.scratch = piece; err != nil {
		return nil
	}
	return piece
}

func (s *Shelf) saving(c *checkpoint) bool { return s.save.snapshot != nil && s.save.root == c.root }

// Save begins to write the pieces of a snapshot that the shelf lacks, in place
// of any Save in progress. The shelf closes the snapshot. The checkpoint is kept
// until Keep has named it or the next Save begins.
func (s *Shelf) Save(snapshot *store.Snapshot) {
	if snapshot == nil {
		return
	}
	defer s.catch()
	s.save.end()
	s.stash.close() // there is a state in memory, and no room for two
	s.save.snapshot, s.save.root, s.keep.salvaged = snapshot, snapshot.Root(), sum.Hash{}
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
func (s *Shelf) AbandonSave() {
	defer s.catch()
	if s.save.snapshot != nil {
		s.save.end()
		s.doubt(s.save.root)
	}
}

// Unsaved returns about how many bytes the Save in progress has yet to write, and
// whether its snapshot is so Costly that they should not be paced.
func (s *Shelf) Unsaved() (bytes int, costly bool) {
	if s.save.snapshot == nil {
		return 0, false
	}
	if c := s.checkpoint(s.save.root); c != nil {
		bytes = len(c.chunks) * store.DefaultChunkSize * 3 / 4
	}
	return bytes, s.save.snapshot.Costly()
}

// visitSnapshot visits a node of the Save, and leaves the writing of it to
// saveSome. If the snapshot is damaged here the round fails, but the rest is still
// worth writing: a peer can then fill the gap.
func (s *Shelf) visitSnapshot(c *checkpoint, w want) {
	switch node := s.save.piece(w); {
	case s.visit(c, w, node):
	case len(node) == store.NodeSize:
		c.unsaved = append(c.unsaved, w)
		s.visitChildren(c, w, node)
	default:
		c.blind, c.lacked = true, true
		c.change()
	}
}

// saveSome stages a slice of the pieces that the Save lacks, once its walk is done.
// Chunks come in order of slot, so the store can have the memory of those before them back.
//
// Each seat writes the nodes at another point among them. A node is worth all
// that lies under it, so a fault that takes the same file from every disk must
// not take every copy of one.
func (s *Shelf) saveSome() (more bool) {
	c := s.checkpoint(s.save.root)
	if s.save.snapshot == nil || len(c.todo) > 0 || len(c.chunks)+len(c.unsaved) == 0 || s.pieces.Backlog(1) {
		return false
	}
	const places = 9
	c.chunks, c.unsaved = slices.Insert(c.chunks, len(c.chunks)*(s.seat*4%places)/(places-1), c.unsaved...), nil
	for len(c.chunks) > 0 && !s.pieces.Backlog(1) {
		w := c.chunks[0]
		c.chunks = c.chunks[1:]
		if c.copied += int64(s.copyPiece(w)); !s.settle(c, w) {
			c.lacked = true
			c.change()
		}
		if !w.isNode() {
			s.save.snapshot.Release(w.number + 1)
		}
	}
	return true
}

// copyPiece stages a piece if the snapshot has it, and the shelf does not.
func (s *Shelf) copyPiece(w want) (copied int) {
	if piece := s.save.piece(w); piece != nil && s.pieces.Add(w.hash, int(w.height), piece) {
		return len(piece)
	}
	return 0
}

// afterSave lets other checkpoints use what the Save mended. And with a newer
// state safe, pieces that might be under a missing node need not be hoarded.
func (s *Shelf) afterSave() {
	s.keep.hoarding = false
	s.pieces.Recount()
	for c := range s.tracked {
		if !c.whole() && !s.asks.waiting(c.root) {
			c.explored = c.explored || len(c.todo) == 0
			s.restart(c)
		}
	}
}
