package replica

import (
	"cmp"
	"errors"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// storage is all that the state machine knows of the disk. A Merkle store and its snapshots must be
// closed, so they cannot travel by mail, which may be dropped. These are therefore calls, which the
// checkpointer serves on the state machine's goroutine.
type storage interface {
	// save begins to write a snapshot, in place of any other, and closes it in the end. It does not wait.
	save(snapshot *merkle.Snapshot)
	// setStateAside reports whether some history has all of a state. If none has, it gets on with making one, and does not wait.
	setStateAside(store *merkle.Store, state protocol.AppliedState, post func(any)) (done bool)
	// lend lets a peer's refill be served from the store's memory, if there is one. It does not wait.
	lend(store *merkle.Store)
	// boundSave keeps a save from retaining too much of the store's memory, by waiting for it or by
	// giving it up. A state machine that is rushed gives it up sooner.
	boundSave(store *merkle.Store, rushed bool)
	// release gives up every snapshot, so that the store may be closed.
	release()
	// load builds a store from a checkpoint, reusing and consuming the old store. The store that it
	// returns with an error is usable only as the old store of the next attempt.
	load(root checksum.Hash, old *merkle.Store) (*merkle.Store, error)
	// resume returns the store of a savepoint or of a later one, cold, with its state and whatever warms it.
	// That reuses and consumes the old store, which may be nil, and must have been released. If it cannot, it returns only the old store.
	resume(savepoint protocol.Checkpoint, old *merkle.Store) (*merkle.Store, protocol.AppliedState, *checkpoint.Start)
	// chunk returns a chunk if the disk has it, and else nil.
	chunk(hash checksum.Hash) []byte
	// cut makes a savepoint of the state of a load, if one is due. One is due at each checkpoint. It does not wait.
	cut(store *merkle.Store, load protocol.Nonce, state protocol.AppliedState, why occasion)
	// uncut takes back a savepoint that waits for a seal, if it is of an entry after a position.
	uncut(store *merkle.Store, after uint64)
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

func (h *handover) waits() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.snapshot != nil
}

func (h *handover) replace(next *merkle.Snapshot) {
	if old := h.swap(next); old != nil {
		old.Close()
	}
}

func (k *checkpointer) save(snapshot *merkle.Snapshot) { k.unsaved.replace(snapshot) }

func (k *checkpointer) lend(store *merkle.Store) {
	if !store.IsCold() && k.wouldBorrow.Swap(false) {
		k.lent.replace(store.LendChunks())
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
	if k.checkpoints.SaveIsCostly() {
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
	k.lent.replace(nil)
	if k.save(nil); k.checkpoints != nil {
		k.checkpoints.AbandonSave()
		k.checkpoints.Borrow(nil)
	}
}

func (k *checkpointer) load(root checksum.Hash, old *merkle.Store) (*merkle.Store, error) {
	opened := k.beginLoad()
	if opened == nil {
		return old, errNoCheckpointStore
	}
	return opened.Load(cmp.Or(root, merkle.EmptyRoot(&k.config.HashKey)), old, k.config.Store, &k.mu, k.config.Working)
}

// beginLoad gives up all that came from the state before, which may have been wrong, and returns the store or nil.
func (k *checkpointer) beginLoad() *checkpoint.Store {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.loaded = true
	k.save(nil)
	k.lent.replace(nil)
	k.cuts.drop()
	k.finishOpening()
	if k.closeStart(); k.checkpoints != nil {
		k.checkpoints.DropMap()
	}
	return k.checkpoints
}

// opened returns the store, once it has been opened, or nil.
func (k *checkpointer) opened() *checkpoint.Store {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.finishOpening()
	return k.checkpoints
}

func (k *checkpointer) compare(root checksum.Hash, older *merkle.Store) (missing, changed int64, err error) {
	opened := k.opened()
	if opened == nil {
		return 0, 0, errNoCheckpointStore
	}
	return opened.Compare(root, older, kv.KeysPrefix(), &k.mu, k.config.Working)
}
