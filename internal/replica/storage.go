package replica

import (
	"cmp"
	"errors"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// storage is all that the state machine knows of the disk. A Merkle store and its snapshots must be
// closed, so they cannot travel by mail, which may be dropped. These are therefore calls, which the
// checkpointer serves on the state machine's goroutine.
type storage interface {
	// save begins to write a snapshot, in place of any other, and closes it in the end. It does not wait.
	save(snapshot *merkle.Snapshot)
	// boundSave keeps a save from retaining too much of the store's memory, by waiting for it or by
	// giving it up. A state machine that is rushed gives it up sooner.
	boundSave(store *merkle.Store, rushed bool)
	// release gives up every snapshot, so that the store may be closed.
	release()
	// load builds a store from a checkpoint, reusing and consuming the old store. The store that it
	// returns with an error is usable only as the old store of the next attempt.
	load(root checksum.Hash, old *merkle.Store) (*merkle.Store, error)
	// compare sets the clients' keys in a store against what is left of a later checkpoint; see [merkle.Store.Compare].
	compare(root checksum.Hash, older *merkle.Store) (missing, changed int64, err error)
}

// maxSaveSteps bounds the wait for a save after one entry. A step writes about a megabyte.
const maxSaveSteps = 128

var errNoCheckpointStore = errors.New("the checkpoints cannot be read")

// handover passes a snapshot from the state machine to the checkpointer.
type handover struct {
	mu       sync.Mutex
	snapshot *merkle.Snapshot
}

func (h *handover) swap(next *merkle.Snapshot) (old *merkle.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	old, h.snapshot = h.snapshot, next
	return old
}

func (k *checkpointer) save(snapshot *merkle.Snapshot) {
	if old := k.unsaved.swap(snapshot); old != nil {
		old.Close()
	}
}

func (k *checkpointer) boundSave(store *merkle.Store, rushed bool) {
	// A replay changes chunks faster than any disk can save their old versions, and keeping those
	// versions would exceed the bound on memory. What an abandoned save lacks can be fetched from
	// peers.
	if rushed && store.HasCostlySnapshot() {
		k.abandon()
	}
	// Otherwise the entries wait for the disk. The leader then orders fewer, or else this replica
	// falls so far behind that it replays, unless it needs this checkpoint to trim an overgrown log.
	for step := 0; store.Overdrawn(); step++ {
		if k.config.Working(); step == maxSaveSteps || !k.help() {
			k.release()
			break
		}
	}
}

// abandon gives up the save in progress if its snapshot holds too much memory.
func (k *checkpointer) abandon() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.checkpoints == nil {
		return
	}
	if _, costly := k.checkpoints.Unsaved(); costly {
		k.checkpoints.AbandonSave()
	}
}

// help does a step of the save for a state machine that waits for it, and reports whether it got on.
func (k *checkpointer) help() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.checkpoints == nil {
		return false
	}
	k.checkpoints.Save(k.unsaved.swap(nil))
	_, more := k.checkpoints.Step()
	return more
}

func (k *checkpointer) release() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.save(nil); k.checkpoints != nil {
		k.checkpoints.AbandonSave()
	}
}

func (k *checkpointer) load(root checksum.Hash, old *merkle.Store) (*merkle.Store, error) {
	k.mu.Lock()
	opened := k.checkpoints
	k.loaded = true
	k.save(nil)
	k.mu.Unlock()
	if opened == nil {
		return old, errNoCheckpointStore
	}
	return opened.Load(cmp.Or(root, merkle.EmptyRoot(&k.config.HashKey)), old, k.config.Store, &k.mu, k.config.Working)
}

func (k *checkpointer) compare(root checksum.Hash, older *merkle.Store) (missing, changed int64, err error) {
	k.mu.Lock()
	opened := k.checkpoints
	k.mu.Unlock()
	if opened == nil {
		return 0, 0, errNoCheckpointStore
	}
	return opened.Compare(root, older, kv.KeysPrefix(), &k.mu, k.config.Working)
}
