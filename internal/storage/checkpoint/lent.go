package checkpoint

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// lent is the chunks of a recent state, from which a peer's refill is served. On disk a chunk lies in
// several pieces, and a cheap disk cannot find those as fast as a link carries them.
//
// Invariant: none is needed. A chunk is sent only if it has the hash that was asked for, and is else read from disk.
type lent struct {
	snapshot *merkle.Snapshot
	ticks    int // for which a refill counts as going on
}

func (l *lent) end() {
	if l.snapshot != nil {
		l.snapshot.Close()
		l.snapshot = nil
	}
}

func (l *lent) tick() {
	l.ticks = max(min(l.ticks, peerPinTicks), 1) - 1
	l.bound()
}

// bound gives the chunks back once nobody asks for them, or they hold much memory.
func (l *lent) bound() {
	if l.snapshot != nil && (l.ticks == 0 || l.snapshot.Costly()) {
		l.end()
	}
}

// WouldBorrow reports whether a peer's refill is being served from disk alone.
func (s *Store) WouldBorrow() bool { return s.err == nil && s.lent.ticks > 0 && s.lent.snapshot == nil }

// Borrow takes the chunks of any state, in place of those that it has, and closes them in time. They may be nil.
func (s *Store) Borrow(chunks *merkle.Snapshot) {
	defer s.catch()
	s.lent.end()
	s.lent.snapshot = chunks
}

// appendFromMemory adds a chunk to a response, if it has been lent, or has just been fetched.
func (s *Store) appendFromMemory(reply []byte, slot uint32, hash checksum.Hash) (_ []byte, found bool) {
	chunk := merkle.Preloaded(s.preloadCache.store, slot)
	if chunk == nil && s.lent.snapshot != nil {
		chunk = s.lent.snapshot.Unchecked(slot)
	}
	// The copy is checked, since that is what leaves.
	if with := appendBlob(reply, chunk); len(chunk) > 0 && s.blobs.Key().Of(with[len(with)-len(chunk):]) == hash {
		return with, true
	}
	return reply, false
}
