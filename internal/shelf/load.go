package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/shelf/pieces"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	loadTicks = 1200 // for which the scrubber and the cleaner leave the disk to a Load
	loadBatch = 256  // pieces that are looked for again at a time
)

// Load builds the store that has this root; see store.Load for what becomes of
// old, and for what is returned on failure. A piece that turns out to be rotten
// makes the root not held. The Save in progress is given up if there is an old
// store, whose memory it may be reading.
//
// A load takes seconds, so it may run beside the shelf's other calls. It holds
// their lock to find out where pieces are, and to deal with those that were not there.
// It calls progress for as long as it gets on.
func (s *Shelf) Load(root sum.Hash, old *store.Store, options store.Options, lock sync.Locker, progress func()) (*store.Store, error) {
	l := loader{shelf: s, lock: lock, progress: progress}
	l.locked(func() {
		if old != nil {
			s.AbandonSave()
		}
		// A disk that is nearly new loads the empty state before it learns how far
		// behind it is, and the stash is for the load after that.
		if root != store.EmptyRoot() {
			old = s.stash.replace(old)
		}
	})
	loaded, err := store.Load(options, root, old, l.source)
	l.locked(func() {
		switch s.loading = 0; {
		case errors.Is(err, store.ErrIncomplete):
			s.doubt(root)
		case err == nil && l.read >= loaded.Size() && s.counters.PiecesLost == 0:
			if c := s.checkpoint(root); c != nil && c.whole() {
				s.pieces.JustRead(c.pin)
			}
		}
	})
	// If the shelf fell over, the disk is not to blame, and the old store may be.
	return loaded, cmp.Or(l.err, err)
}

type loader struct {
	shelf    *Shelf
	lock     sync.Locker
	progress func()
	err      error // the shelf's
	read     int64 // bytes of chunks that were where the shelf said
}

func (l *loader) locked(do func()) {
	l.lock.Lock()
	defer l.lock.Unlock()
	defer func() { l.err = l.shelf.err }()
	defer l.shelf.catch()
	l.progress()
	do()
}

// source is a store.Source that reads without the lock.
func (l *loader) source(hashes []sum.Hash, found func(int, []byte)) {
	var plan pieces.Plan
	l.locked(func() {
		if s := l.shelf; s.err == nil {
			s.loading, plan = loadTicks, s.pieces.Plan(hashes)
		}
	})
	var missed []int
	plan.Read(func(i, height int, piece []byte) {
		if l.progress(); piece == nil {
			missed = append(missed, i)
		} else if found(i, piece); height == 0 {
			l.read += int64(len(piece))
		}
	})
	for places := range slices.Chunk(missed, loadBatch) {
		again, copies := make([]sum.Hash, len(places)), make([][]byte, len(places))
		for j, i := range places {
			again[j] = hashes[i]
		}
		l.locked(func() { l.shelf.source(again, func(j int, piece []byte) { copies[j] = slices.Clone(piece) }) })
		for j, piece := range copies {
			if piece != nil {
				found(places[j], piece)
			}
		}
	}
}

// source is a store.Source for whoever holds the lock.
func (s *Shelf) source(hashes []sum.Hash, found func(int, []byte)) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.pieces.Read(hashes, found)
	s.noteLosses()
}

// Salvage makes a whole checkpoint out of what is here of another, with the
// rest recorded as lost; see store.Salvage. The new root is held after a few
// steps, and is kept until Keep has named it or the next Save or Salvage begins.
// If it meets rot that was not known it fails, since a peer may have that piece.
func (s *Shelf) Salvage(root sum.Hash) (salvaged sum.Hash, err error) {
	if s.err != nil || root == store.EmptyRoot() {
		return root, s.err
	}
	defer func() { err = errors.Join(err, s.err) }()
	defer s.catch()
	lost := s.counters.PiecesLost
	// What has just been fetched is still in memory, and no longer in the page cache.
	recall := func(slot uint32, hash sum.Hash) []byte {
		if !s.pieces.Has(hash) {
			return nil
		}
		return store.Stashed(s.stash.store, slot)
	}
	salvaged, err = store.Salvage(root, s.source, recall, func(height int, piece []byte) { s.pieces.Add(sum.Of(piece), height, piece) })
	if s.counters.PiecesLost != lost {
		return sum.Hash{}, fmt.Errorf("%w: more of %v was found rotten", store.ErrIncomplete, root)
	}
	s.keep.salvaged = salvaged
	s.track()
	return salvaged, err
}

// stash keeps in memory the chunks that are fetched before the first Load, which
// then need not read them back. Load checks all that it finds there, so nothing
// here needs to be right.
type stash struct {
	options *store.Options // nil once there is no use for it
	store   *store.Store
}

// put passes over a slot that is beyond what so many nodes could name.
func (t *stash) put(slot uint32, chunk []byte, nodes int) {
	if t.options != nil && int(slot) < store.Fanout*nodes {
		t.store = store.Stash(t.store, *t.options, slot, chunk)
	}
}

// replace ends the stashing. If there is a stash, it takes the place of an old store.
func (t *stash) replace(old *store.Store) *store.Store {
	stashed := t.store
	if *t = (stash{}); stashed == nil {
		return old
	}
	if old != nil {
		old.Close()
	}
	return stashed
}

func (t *stash) close() {
	if stashed := t.replace(nil); stashed != nil {
		stashed.Close()
	}
}
