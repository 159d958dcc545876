package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Savepoint is a state from which a [Start] may resume, given as the changes since the last.
// It is this replica's own, and no promise: only checkpoints are reported, served and repaired.
type Savepoint struct {
	*merkle.Changes
	// Label is the owner's name for the state.
	Label []byte
	// Checkpoint is the root of the last checkpoint that lies among the changes, or zero.
	Checkpoint checksum.Hash
}

// Then joins a savepoint to the next, and consumes both. The earlier may be zero.
func (p Savepoint) Then(next Savepoint) Savepoint {
	if next.Changes = p.Changes.Then(next.Changes); next.Changes == p.Changes && next.Checkpoint == (checksum.Hash{}) {
		next.Checkpoint = p.Checkpoint
	}
	return next
}

// maxWaited is how many checkpoints may pass while a savepoint lacks one and the same chunk.
const maxWaited = 3

// saveTurn is how many steps a Save has to itself after each savepoint. Their chunks have its pin,
// so on a slow disk one savepoint after another would keep it from ever ending.
const saveTurn = 8

// savepoints keeps the map up to date. A savepoint is recorded there when all of its chunks are
// durable. It may bring them along, or else they come with the Save of a checkpoint.
//
// Those chunks get the pin of the last checkpoint before them, which has all the others. So while that
// checkpoint is whole and kept, it covers the savepoint: the cleaner deletes nothing of either.
//
// Invariant: the map leads to every chunk of the state that it names, unless it names no base.
// Restored: a start that finds otherwise loads the anchor, and each load begins a new map.
type savepoints struct {
	writer *slotmap.Writer
	// recorded is what the map says, and pending the next savepoint, of which so many slots have been pinned.
	recorded slotmap.Summary
	pending  Savepoint
	pinned   int
	// lacked is the chunk at which pinning last stopped, and waited counts the checkpoints since it first did.
	// pinning is set while it has not stopped.
	lacked  checksum.Hash
	waited  uint8
	pinning bool
	// yielded is what is left of the saveTurn.
	yielded uint8
	// covers numbers the checkpoints among the savepoints, and mapped is the last that the map has reached.
	covers, mapped uint32
}

// SaveChanges records a savepoint, in time. One that does not follow the last ends the map.
func (s *Store) SaveChanges(next Savepoint) {
	if s.err != nil || next.Changes == nil {
		return
	}
	defer s.catch()
	v := &s.savepoints
	if next.Checkpoint != (checksum.Hash{}) {
		v.waited++
	}
	joined := v.pending.Then(next)
	if next.Whole() || v.waited > maxWaited || !joined.Whole() && (!v.writer.Active() || joined.From != v.recorded.Root) {
		if s.DropMap(); !next.Whole() {
			return
		}
	}
	if v.pending, v.pinned = joined, 0; joined.Changes == next.Changes && len(next.Chunks) > 0 {
		v.pinned = len(next.Slots) // as they are staged
	}
	if c := s.checkpoint(next.Checkpoint); c != nil {
		v.covers++
		c.cover = v.covers
	}
}

// DropMap deletes the map, and forgets the savepoint that waits.
func (s *Store) DropMap() {
	defer s.catch()
	s.savepoints = savepoints{writer: s.savepoints.writer}
	s.savepoints.writer.Drop()
	s.uncover()
}

// endPending records the savepoint that waits if that takes no Save, and else forgets it.
func (s *Store) endPending() {
	const maxSteps = 256
	v := &s.savepoints
	for step, more := 0, true; step < maxSteps && more && v.pending.Changes != nil; step++ {
		more = s.stageChanges()
		written := s.blobs.Flush(blobs.Dry)
		mapped, pinning := s.keepMap()
		s.counters.BytesWritten += uint64(written + mapped)
		more = more || pinning || written > 0
	}
	v.pending, v.pinned, v.waited, v.covers = Savepoint{}, 0, 0, v.mapped
	for c := range s.tracked {
		if c.cover > v.mapped {
			c.cover = 0
		}
	}
}

// Recorded returns what the map says of its savepoint, or zero if no start could use that.
func (s *Store) Recorded() (summary slotmap.Summary) {
	if v := &s.savepoints; s.err == nil && v.recorded.Base != (checksum.Hash{}) {
		return v.recorded
	}
	return summary
}

// uncover is for when the pins are lost, or no longer needed.
func (s *Store) uncover() {
	for c := range s.tracked {
		c.cover = 0
	}
}

// Mapping reports whether there is a map or will be one, so that a savepoint need not be whole, and
// whether the disk has no time for a savepoint's chunks: those of the last still wait, or checkpoints do.
func (s *Store) Mapping() (active, busy bool) {
	v := &s.savepoints
	saveWaits := s.save.late || s.save.snapshot != nil && v.yielded > 0
	return v.writer.Active() || v.pending.Changes != nil, v.pending.Changes != nil && (len(v.pending.Chunks) > 0 || v.pinning) || saveWaits
}

// Aged returns up to so many slots whose chunks lie in the oldest files. If the next savepoint brings
// those chunks, the files need not be read to be emptied.
func (s *Store) Aged(limit int) []uint32 {
	if s.err != nil || s.savepoints.pending.Changes != nil || s.diskIsBusy() {
		return nil
	}
	defer s.catch()
	return s.blobs.Aged(limit)
}

func (s *Store) coveringPins() (pins blobs.Pins) {
	for c := range s.tracked {
		if c.cover != 0 {
			pins |= c.pin
		}
	}
	return pins
}

// stageChanges stages a slice of the pending savepoint's chunks, and reports whether there were any. That
// comes on top of a Save's slice, so that no checkpoint takes more steps for it.
func (s *Store) stageChanges() (more bool) {
	p, pins, room := s.savepoints.pending, s.coveringPins(), 1
	if s.save.snapshot != nil {
		room++
	}
	for ; p.Changes != nil && len(p.Chunks) > 0 && !s.blobs.Backlog(room); p.Chunks = p.Chunks[1:] {
		if len(p.Chunks)%blobs.Abreast == 0 {
			s.blobs.Prefetch(blobs.Abreast, func(i int) checksum.Hash { return p.Chunks[i].Hash })
			s.blobs.Prefetch(blobs.Abreast, func(i int) checksum.Hash { return p.Chunks[i].BeforeHash })
		}
		c := &p.Chunks[0]
		merkle.Prefetch(p.Chunks[min(1, len(p.Chunks)-1)].Before)
		s.save.scratch = c.AppendChunk(s.save.scratch[:0])
		s.blobs.AddChange(c.Hash, s.save.scratch, c.BeforeHash, c.Before)
		s.blobs.Pin(c.Hash, c.Number, pins)
		more = true
	}
	v := &s.savepoints
	if v.yielded = max(v.yielded, 1) - 1; more {
		v.yielded = saveTurn
	}
	return more
}

// keepMap records what has become of the pending savepoint and of the checkpoints, and works on the map's next file.
func (s *Store) keepMap() (written int, more bool) {
	v := &s.savepoints
	if p := v.pending; p.Changes != nil && len(p.Chunks) == 0 {
		p.ReleaseChunks()
		if more = s.pinPending(); v.pinned >= len(p.Slots) && s.blobs.Flushed() {
			written = s.recordPending()
		}
	}
	if !v.writer.Active() {
		return written, more
	}
	if now := s.summary(); now.Base != v.recorded.Base || !slices.Equal(now.Held, v.recorded.Held) {
		written += s.record(&slotmap.Record{Summary: now})
	}
	if s.blobs.Flushed() { // or a chunk that is being moved would have no place
		written += v.writer.Step()
	}
	return written, more
}

// pinPending pins some of the pending savepoint's chunks, up to the first that is not here, and reports whether it got on.
func (s *Store) pinPending() (more bool) {
	v, pins := &s.savepoints, s.coveringPins()
	slots := v.pending.Slots
	v.pinning = true
	for end := min(len(slots), v.pinned+s.blobs.Slice()/32); v.pinned < end; v.pinned, more = v.pinned+1, true {
		s.prefetchLeaves(slots[v.pinned:])
		if hash := slots[v.pinned].Hash; hash != (checksum.Hash{}) {
			if _, found := s.blobs.Pin(hash, slots[v.pinned].Number, pins); !found {
				if hash != v.lacked {
					v.lacked, v.waited = hash, 0
				}
				v.pinning = false
				break
			}
		}
	}
	return more
}

// prefetchLeaves is called for each leaf, with those that follow it.
func (s *Store) prefetchLeaves(rest []merkle.Leaf) {
	if len(rest)%blobs.Abreast == 0 {
		s.blobs.Prefetch(blobs.Abreast, func(i int) checksum.Hash { return rest[i].Hash })
	}
}

func (s *Store) recordPending() (written int) {
	v := &s.savepoints
	p := v.pending
	r := slotmap.Record{Pages: p.Pages, Slots: p.Slots, Links: p.Links}
	for i := 0; i < len(p.Slots) && !p.Whole(); i++ {
		s.prefetchLeaves(p.Slots[i:])
		if r.Places = append(r.Places, s.blobs.Place(p.Slots[i].Hash)); r.Places[i] == 0 && p.Slots[i].Hash != (checksum.Hash{}) {
			v.pinned = i // it has been lost since
			return 0
		}
	}
	v.recorded.Label, v.recorded.Root, v.recorded.Size = p.Label, p.Root, p.Size
	v.pending, v.pinned, v.waited, v.mapped = Savepoint{}, 0, 0, v.covers
	if r.Summary = s.summary(); !p.Whole() {
		return s.record(&r)
	}
	r.Files = s.blobs.Extents()
	v.recorded = r.Summary
	v.writer.Begin(r.Summary, p.Changes, s.blobs.Place)
	return 0
}

// summary returns what the map should say now, but for the files. Once a later checkpoint covers the
// map, the earlier ones are let go, or they would gather pins for as long as they are kept.
func (s *Store) summary() slotmap.Summary {
	u, base := s.savepoints.recorded, s.mapBase()
	u.Held, u.Files = nil, nil
	for c := range s.tracked {
		if base != nil && c.cover < base.cover {
			c.cover = 0
		}
		if c.whole() && !c.lost() {
			u.Held = append(u.Held, c.root)
		}
	}
	if base != nil {
		u.Base = base.root
	}
	return u
}

// mapBase returns the latest checkpoint that covers the map, or nil.
func (s *Store) mapBase() (base *checkpoint) {
	for c := range s.tracked {
		if 0 < c.cover && c.cover <= s.savepoints.mapped && c.whole() && (base == nil || c.cover > base.cover) {
			base = c
		}
	}
	return base
}

func (s *Store) record(r *slotmap.Record) (written int) {
	if r.Files == nil {
		r.Files = s.blobs.Extents()
	}
	s.savepoints.recorded = r.Summary
	return s.savepoints.writer.Append(r)
}

// releaseFile tells the map that a file is about to go, and where its chunks are.
func (s *Store) releaseFile(file uint32, moves []blobs.Move) {
	if !s.savepoints.writer.Active() {
		return
	}
	r := slotmap.Record{Summary: s.summary(), Moves: moves}
	r.Files = slices.DeleteFunc(s.blobs.Extents(), func(e blobs.Extent) bool { return e.File == file })
	if s.mapBase() == nil {
		r.Base = checksum.Hash{}
	}
	s.counters.BytesWritten += uint64(s.record(&r))
}
