package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Savepoints says when a replica saves its state for a quick start. They need not be the same on all replicas.
type Savepoints struct {
	// From is the size in bytes below which a state gets none, since it is soon loaded.
	From int64
	// Chunks is how many chunks change between two savepoints, and so about how many a start must read to
	// replay the log. If it is zero, there is a savepoint only at each checkpoint.
	Chunks int
}

var defaultSavepoints = Savepoints{From: 64 << 20}

// occasion is why the state machine offers to cut a savepoint.
type occasion int

const (
	afterEntry occasion = iota
	atCheckpoint
	afterLoad
)

// cuts passes savepoints from the state machine to the checkpointer. One waits here until its state
// is sealed, so that a start never brings back a state that a majority has not had. Its entry may still be
// tentative. If that is undone so is the cut, or a seal on another entry at its position would vouch for it.
//
// Invariant: none is needed. A savepoint that is lost or damaged ends the map, or gives one that a start gives up.
type cuts struct {
	mu       sync.Mutex
	waiting  checkpoint.Savepoint
	load     protocol.Nonce
	position uint64 // that must be sealed
	// unmapped, busy and saving are what the checkpoint store last said of itself.
	unmapped, busy, saving bool
	// lead is by how many chunks the next savepoint is early.
	lead int
	// aged are slots that the next should bring, changed or not.
	aged []uint32
	// overdue says that the next has come to the size of three.
	overdue atomic.Bool
	// late says that it is half as large again as it should be.
	late atomic.Bool
}

func (k *checkpointer) cut(store *merkle.Store, load protocol.Nonce, state protocol.AppliedState, why occasion) {
	c, rule := &k.cuts, k.config.Savepoints
	c.mu.Lock()
	defer c.mu.Unlock()
	c.late.Store(2*store.Changed() > 3*rule.Chunks && !c.unmapped)
	idle := c.waiting.Changes == nil
	whole := why == afterLoad || c.unmapped && idle
	due := rule.Chunks > 0 && store.Changed()+c.lead >= rule.Chunks && idle && !c.busy && !whole
	c.overdue.Store(store.Changed() > 3*rule.Chunks && !c.unmapped)
	if why == afterEntry && !due || whole && store.Size() < rule.From {
		return
	}
	maxBytes := 4 * rule.Chunks * k.config.Store.ChunkSize
	if rule.Chunks > 0 { // changes that do not fit wait for the next checkpoint, which is minutes away if the state is large
		maxBytes = max(maxBytes, int(store.Size()/32))
	}
	// A checkpoint's savepoint may queue behind others, or the Save would write its chunks whole. But no second one does.
	if c.busy && c.saving || c.waiting.Checkpoint != (checksum.Hash{}) {
		maxBytes = 0
	} else {
		store.Touch(c.aged)
		c.aged = nil
	}
	next := checkpoint.Savepoint{Changes: store.Cut(whole, maxBytes), Label: label(state)}
	if next.Changes == nil {
		return
	}
	// The seats save out of step, so that after a power cut some have little to replay.
	if c.lead = 0; why != afterEntry {
		next.Checkpoint, c.lead = state.Root, rule.Chunks*int(k.config.Seat)/k.config.Seats
	}
	c.waiting, c.load, c.position = c.waiting.Then(next), load, state.Position
	if why == afterLoad {
		c.position = 0 // the anchor needs no seal
	}
}

func (k *checkpointer) uncut(store *merkle.Store, after uint64) {
	c := &k.cuts
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting.Changes != nil && c.position > after {
		store.Uncut(c.waiting.Changes)
		c.waiting = checkpoint.Savepoint{}
	}
}

// take returns the savepoint that waits if an order vouches for it, and else zero.
func (c *cuts) take(order *protocol.RetainCheckpoints) (sealed checkpoint.Savepoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting.Changes != nil && c.load == order.LoadID && c.position <= order.Sealed {
		sealed, c.waiting, c.unmapped, c.busy = c.waiting, checkpoint.Savepoint{}, false, true
	}
	return sealed
}

func (c *cuts) note(store *checkpoint.Store, rule Savepoints) {
	active, busy := store.Mapping()
	saving := store.Saving()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unmapped, c.busy, c.saving = !active, busy, saving
	if len(c.aged) == 0 && c.waiting.Changes == nil && active {
		c.aged = store.Aged(rule.Chunks / 2)
	}
}

// withdraw takes back the savepoint that waits, and returns its changes or nil.
func (c *cuts) withdraw() (changes *merkle.Changes) {
	c.mu.Lock()
	defer c.mu.Unlock()
	changes, c.waiting = c.waiting.Changes, checkpoint.Savepoint{}
	return changes
}

func (c *cuts) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting, c.unmapped = checkpoint.Savepoint{}, true
}

// label names a state in the map. It has its own checksum, since it waits in memory.
func label(state protocol.AppliedState) []byte {
	encoded := protocol.Encode(nil, &protocol.Seal{AppliedState: state})
	sum := checksum.Of(encoded)
	return slices.Concat(sum[:], encoded)
}

// stateOf returns the state that a map names, or zero.
func stateOf(summary slotmap.Summary) protocol.AppliedState {
	var seal protocol.Seal
	err := protocol.Decode(summary.Label[min(len(summary.Label), len(checksum.Hash{})):], &seal)
	if err != nil || !slices.Equal(label(seal.AppliedState), summary.Label) || seal.Root != summary.Root {
		return protocol.AppliedState{}
	}
	return seal.AppliedState
}
