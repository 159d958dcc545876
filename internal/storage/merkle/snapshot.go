package merkle

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Snapshot is the store as it was at one moment, as blobs: the nodes of the
// tree, and the chunks. One goroutine may read it while the owner goes on
// writing. It must be closed, or the store keeps old chunks for ever.
//
// A blob is found by its height and its number at that height. Chunks are
// numbered by slot, and the children of node n are Fanout*n and those after it.
type Snapshot struct {
	tree   tree
	blocks []block
	arena  arena
	cold   coldPages // a cold chunk it does not have at all: that is on disk already

	released  atomic.Uint32 // the reader is done with the slots before this one
	reclaimed uint32        // the owner has freed what it could before this one
	// room is how many more bytes of replaced chunks the snapshot may retain before Costly reports
	// true.
	room atomic.Int64
}

// Snapshot copies the tree and shares the chunks. It returns nil after a failed check.
func (s *Store) Snapshot() *Snapshot {
	if s.Root(); s.err != nil {
		return nil
	}
	// Reuse the last snapshot's memory. Every replica takes its snapshot at the same log position,
	// so all requests wait for it, and faulting in fresh memory would take ten times as long as the
	// copying.
	used := s.closed
	if s.closed = nil; used == nil || used.released.Load() != math.MaxUint32 {
		used = new(Snapshot)
	}
	snapshot := &Snapshot{tree: s.tree.clone(&used.tree), blocks: copyOver(used.blocks, s.blocks), arena: s.arena.view(), cold: s.coldPages()}
	snapshot.room.Store(s.size/5 + 32<<20)
	s.snapshots = append(s.snapshots, snapshot)
	return snapshot
}

// LendChunks returns a snapshot that has no nodes, and is Costly at a twentieth of the store. It returns nil after a failed check.
func (s *Store) LendChunks() *Snapshot {
	if s.Root(); s.err != nil {
		return nil
	}
	snapshot := &Snapshot{tree: tree{key: s.tree.key}, blocks: slices.Clone(s.blocks), arena: s.arena.view()}
	snapshot.room.Store(s.size / 20)
	s.snapshots = append(s.snapshots, snapshot)
	return snapshot
}

// copyOver returns a copy in the memory of an old one, or else with room to grow.
func copyOver[T any](old, from []T) []T {
	if cap(old) < len(from) || cap(old) > 2*len(from) {
		old = make([]T, 0, len(from)+len(from)/16)
	}
	return append(old[:0], from...)
}

// Root returns the root that the store had.
func (p *Snapshot) Root() checksum.Hash { return p.tree.root }

// Costly reports that the old chunks kept for it come to a fifth of the store,
// so that its reader should hurry.
func (p *Snapshot) Costly() bool { return p.room.Load() < 0 }

// HasCostlySnapshot reports whether a snapshot that is still being read is Costly.
func (s *Store) HasCostlySnapshot() bool {
	defer ignoreBounds()
	return slices.ContainsFunc(s.snapshots, func(p *Snapshot) bool { return p.Costly() && uint(p.released.Load()) < uint(len(p.blocks)) })
}

// Overdrawn reports whether the old chunks that are kept for a snapshot have come to three tenths of the
// store and 64 MiB, which is all that the bound on memory has room for. It first frees those that have been read.
func (s *Store) Overdrawn() bool {
	if s.err != nil {
		return false
	}
	defer s.catch()
	overdrawn := func(p *Snapshot) bool { return p.room.Load() < -(s.size/10 + 32<<20) }
	if !slices.ContainsFunc(s.snapshots, overdrawn) {
		return false
	}
	s.endRun()
	for range len(s.blocks)/reclaimedAtOnce + 1 {
		s.reclaim()
	}
	return slices.ContainsFunc(s.snapshots, func(p *Snapshot) bool { return overdrawn(p) && uint(p.released.Load()) < uint(len(p.blocks)) })
}

// AppendBlob appends a blob to a buffer, and checks the copy against the hash
// that the caller has from the blob's parent.
func (p *Snapshot) AppendBlob(to []byte, height int, number uint32, hash checksum.Hash) ([]byte, error) {
	with := append(to, p.blob(height, number)...)
	if p.tree.key.Of(with[len(to):]) != hash {
		return to, fmt.Errorf("%w: a snapshot lacks piece %v", errCorrupt, hash)
	}
	return with, nil
}

// AppendBlob is [Snapshot.AppendBlob] for the store as it is now.
func (s *Store) AppendBlob(to []byte, height int, number uint32, hash checksum.Hash) ([]byte, error) {
	if s.Root(); s.err != nil {
		return to, s.err
	}
	now := Snapshot{tree: s.tree, blocks: s.blocks, arena: s.arena, cold: s.coldPages()}
	return now.AppendBlob(to, height, number, hash)
}

// Unchecked returns the bytes in a slot, or nil. They are good until the slot is released.
func (p *Snapshot) Unchecked(slot uint32) []byte {
	if uint(slot) >= uint(len(p.blocks)) {
		return nil
	}
	return p.blob(0, slot)
}

func (p *Snapshot) blob(height int, number uint32) []byte {
	defer ignoreBounds()
	switch released := p.released.Load(); {
	case released == math.MaxUint32 || height == 0 && number < released:
		return nil
	case height > 0:
		p.cold.warm(&p.tree, height, number)
		return p.tree.levels[height-1].node(number)
	}
	return p.arena.bytes(p.blocks[number])
}

// Release gives up the chunks in the slots before this one.
func (p *Snapshot) Release(slot uint32) { p.released.Store(max(p.released.Load(), slot)) }

// Close gives up all the chunks. It may be called twice.
func (p *Snapshot) Close() { p.Release(math.MaxUint32) }

// shared reports whether a snapshot holds a slot's block, which may then be
// neither changed nor freed.
func (s *Store) shared(slot uint32, b block) bool {
	for _, p := range s.snapshots {
		if slot >= p.reclaimed && uint(slot) < uint(len(p.blocks)) && p.blocks[slot] == b {
			return true
		}
	}
	return false
}

const reclaimedAtOnce = 1024

// reclaim frees old chunks that readers have released, a few at a time so that
// no write waits long.
func (s *Store) reclaim() {
	for i, p := range s.snapshots {
		end := min(p.released.Load(), p.reclaimed+reclaimedAtOnce, uint32(len(p.blocks)))
		for p.reclaimed < end {
			slot := p.reclaimed
			p.reclaimed++
			if b := p.blocks[slot]; b != s.blocks[slot] && !s.shared(slot, b) {
				s.arena.free(b)
				p.room.Add(int64(b.size))
			}
		}
		if uint(p.reclaimed) >= uint(len(p.blocks)) {
			if s.snapshots = slices.Delete(s.snapshots, i, i+1); p.Root() != (checksum.Hash{}) {
				s.closed = p
			}
			return
		}
	}
}

func (s *Store) revokeSnapshots() {
	for _, p := range s.snapshots {
		if p != nil {
			p.Close()
		}
	}
	s.snapshots = nil
}
