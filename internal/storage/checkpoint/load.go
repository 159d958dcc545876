package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	loadTicks = 1200 // for which the scrubber and the cleaner leave the disk to a Load
	loadBatch = 256  // blobs that are looked for again at a time
)

// Load builds the merkle store that has this root; see merkle.Load for what becomes of old, and for
// what is returned on failure. The root stops being held if a blob turns out to be corrupt, or the
// chunks do not fit together. If old is not nil, the Save in progress is abandoned and what was
// borrowed is given back, since they may be old's memory.
//
// A load takes seconds, so it may run beside the Store's other calls. It holds their lock to find
// out where blobs are, and to deal with blobs that were not there.
func (s *Store) Load(root checksum.Hash, old *merkle.Store, options merkle.Options, lock sync.Locker, progress func()) (*merkle.Store, error) {
	l := loader{owner: s, lock: lock, progress: progress}
	l.locked(func() {
		if old != nil {
			s.AbandonSave()
			s.lent.end()
		}
		// A disk that is nearly new loads the empty state before it learns how far
		// behind it is, and the preload cache is for the load after that.
		if root != s.emptyRoot() {
			old = s.preloadCache.replace(old)
		}
	})
	loaded, err := merkle.Load(options, root, old, l.source)
	unloadable := err != nil && !errors.Is(err, merkle.ErrIncomplete) && merkle.Unloadable(options.Key, root, l.source)
	l.locked(func() {
		switch s.loading = 0; {
		case unloadable:
			if c := s.checkpoint(root); c != nil {
				c.unloadable = newDecision(root, ownDecision, unloadableTicks)
			}
		case errors.Is(err, merkle.ErrIncomplete):
			s.doubt(root)
		case err == nil && l.read >= loaded.Size() && s.counters.BlobsLost == 0:
			if c := s.checkpoint(root); c != nil && c.whole() {
				s.blobs.JustRead(c.pin)
			}
		}
	})
	// If the checkpoint Store failed, the disk is not to blame, and the old merkle store may be.
	return loaded, cmp.Or(l.err, err)
}

// Compare sets a store against what is here of a later checkpoint; see [merkle.Store.Compare].
// Like Load, it may run beside the store's other calls.
func (s *Store) Compare(root checksum.Hash, older *merkle.Store, prefix []byte, lock sync.Locker, progress func()) (missing, changed int64, err error) {
	l := loader{owner: s, lock: lock, progress: progress}
	missing, changed = older.Compare(root, l.source, prefix)
	l.locked(func() { s.loading = 0 })
	return missing, changed, l.err
}

// Search does a tick's share of a search; see [merkle.Search.Step].
func (s *Store) Search(search *merkle.Search) (value []byte, done bool) {
	defer s.catch()
	value, done = search.Step(s.source, s.blobs.Slice()/2)
	return value, done && s.err == nil
}

type loader struct {
	owner    *Store
	lock     sync.Locker
	progress func()
	err      error // the store's
	read     int64 // bytes of chunks that were where the store said
}

func (l *loader) locked(do func()) {
	l.lock.Lock()
	defer l.lock.Unlock()
	defer func() { l.err = l.owner.err }()
	defer l.owner.catch()
	l.progress()
	do()
}

// source is a merkle.Source that reads without the lock.
func (l *loader) source(hashes []checksum.Hash, found func(int, []byte)) {
	var plan blobs.Plan
	l.locked(func() {
		if s := l.owner; s.err == nil {
			s.loading, plan = loadTicks, s.blobs.Plan(hashes)
		}
	})
	var missed []int
	plan.Read(l.progress, func(i, height int, blob []byte) {
		if blob == nil {
			missed = append(missed, i)
		} else if found(i, blob); height == 0 {
			l.read += int64(len(blob))
		}
	})
	for places := range slices.Chunk(missed, loadBatch) {
		again, copies := make([]checksum.Hash, len(places)), make([][]byte, len(places))
		for j, i := range places {
			again[j] = hashes[i]
		}
		l.locked(func() { l.owner.source(again, func(j int, blob []byte) { copies[j] = slices.Clone(blob) }) })
		for j, blob := range copies {
			if blob != nil {
				found(places[j], blob)
			}
		}
	}
}

// source is a merkle.Source for whoever holds the lock.
func (s *Store) source(hashes []checksum.Hash, found func(int, []byte)) {
	if s.err != nil {
		return
	}
	defer s.catch()
	s.blobs.Read(hashes, found)
	s.recordLosses()
}

// Mend restores from parity what it can of the blobs that are known to be lost.
func (s *Store) Mend() {
	defer s.catch()
	s.blobs.Mend()
}

// MendBlob is [Store.Blob], but tries parity for a blob that is damaged. It calls progress after each file.
func (s *Store) MendBlob(hash checksum.Hash, progress func()) (blob []byte) {
	defer s.catch()
	for blob = s.Blob(hash); blob == nil && s.err == nil && s.blobs.MendNext(); blob = s.Blob(hash) {
		progress()
	}
	return blob
}

// Salvage makes a whole checkpoint out of what is here of another, with the
// rest recorded as lost; see merkle.Salvage. The new root is held after a few
// steps, and is kept until Keep has named it or the next Save or Salvage begins.
// If it meets corruption that was not known it fails, since a peer may have that blob.
func (s *Store) Salvage(root checksum.Hash) (salvaged checksum.Hash, err error) {
	if s.err != nil {
		return root, s.err
	}
	if err := s.blobs.Unread(); err != nil {
		return checksum.Hash{}, err
	}
	defer func() { err = errors.Join(err, s.err) }()
	defer s.catch()
	if root == s.emptyRoot() {
		return root, nil
	}
	lost := s.counters.BlobsLost
	// What has just been fetched is still in memory, and no longer in the page cache.
	recall := func(slot uint32, hash checksum.Hash) []byte {
		if !s.blobs.Has(hash) {
			return nil
		}
		return merkle.Preloaded(s.preloadCache.store, slot)
	}
	key := s.blobs.Key()
	salvaged = merkle.Salvage(*key, root, s.source, recall, func(height int, blob []byte) { s.blobs.Add(key.Of(blob), height, blob) })
	if s.counters.BlobsLost != lost {
		return checksum.Hash{}, fmt.Errorf("%w: more of %v was found rotten", merkle.ErrIncomplete, root)
	}
	s.keep.salvaged = salvaged
	s.track()
	return salvaged, nil
}

// preloadCache keeps in memory the chunks that are fetched before the first Load, which
// then need not read them back. Load checks all that it finds there, so nothing
// here needs to be right.
type preloadCache struct {
	options *merkle.Options // nil once there is no use for it
	store   *merkle.Store
}

// put passes over a slot that is beyond what so many nodes could name.
func (t *preloadCache) put(slot uint32, chunk []byte, nodes int) {
	if t.options != nil && int64(slot) < merkle.Fanout*int64(nodes) {
		t.store = merkle.PreloadCache(t.store, *t.options, slot, chunk)
	}
}

// replace ends the preloading. If there is a preload cache, it takes the place of an old store.
func (t *preloadCache) replace(old *merkle.Store) *merkle.Store {
	cached := t.store
	if *t = (preloadCache{}); cached == nil {
		return old
	}
	if old != nil {
		old.Close()
	}
	return cached
}

func (t *preloadCache) close() {
	if cached := t.replace(nil); cached != nil {
		cached.Close()
	}
}
