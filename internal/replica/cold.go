package replica

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A process starts cold if its disk has a savepoint. The checkpointer tells the node what the map remembers,
// the state machine resumes from the savepoint, and each chunk is read when it is needed. Meanwhile
// the checkpointer opens its store and reads all the other chunks, in the disk's spare time.

// unresumedTicks is how long a savepoint waits to be resumed, once the node has given an order.
const unresumedTicks = 400

// coldStart is the checkpointer's part.
type coldStart struct {
	// tried is set once the disk has been searched for a savepoint.
	tried bool
	// start is nil unless a savepoint may be resumed, or is being read.
	start *checkpoint.Start
	// opening stands in for the store until that is open, and goes with a start. Meanwhile nothing is saved, cleaned or told to a peer.
	opening   *checkpoint.Opening
	unresumed uint16
	// relieved is the node's word that no request waits for this replica's disk, and serving that
	// the replay is over. Any goroutine may use them.
	relieved, serving atomic.Bool
}

func (c *coldStart) duty() checkpoint.Duty {
	switch relieved, serving := c.relieved.Load(), c.serving.Load(); {
	case relieved && c.opening == nil:
		return checkpoint.NoDuty
	case relieved, serving:
		return checkpoint.Serving
	}
	return checkpoint.Replaying
}

// findStart reports whether the store will be opened in the background.
func (k *checkpointer) findStart(options checkpoint.Options) bool {
	c := &k.cold
	if c.tried || k.loaded || options.Partly {
		return false
	}
	c.tried = true
	if c.start = checkpoint.FindStart(k.config.Checkpoints, options); c.start != nil {
		options.PreloadCache = nil
		c.opening = checkpoint.BeginOpen(k.config.Checkpoints, options, c.start)
	}
	if c.opening == nil {
		k.closeStart()
	}
	return c.opening != nil
}

// savepoint returns the state that can be resumed, or zero.
func (k *checkpointer) savepoint() protocol.AppliedState {
	switch start := k.cold.start; {
	case start != nil && !k.loaded:
		return stateOf(start.Summary)
	case start == nil && k.checkpoints != nil:
		return stateOf(k.checkpoints.Recorded())
	}
	return protocol.AppliedState{}
}

// presume handles mail while the store is being opened, and reports whether it could. If not, it finishes the opening.
func (k *checkpointer) presume(mail any, post func(any)) bool {
	switch mail := mail.(type) {
	case BlobsReceived: // silence proves nothing to a peer, as a refusal would
		return true
	case protocol.RetainCheckpoints:
		if k.order = mail; mail.Salvage == (checksum.Hash{}) {
			return true
		}
	case Tick:
		post(protocol.CheckpointReport{
			Order: k.order.Order, Held: slices.Concat([]checksum.Hash{merkle.EmptyRoot(&k.config.HashKey)}, k.cold.start.Held),
			Busy: k.unsaved.waits(), Progress: k.cold.opening.Steps, Presumed: true, Savepoint: k.savepoint(),
		})
		return true
	}
	k.finishOpening()
	return false
}

// stepOpening leaves an error to [checkpointer.open], which will meet it too.
func (k *checkpointer) stepOpening() {
	switch opened, err := k.cold.opening.Step(); {
	case err != nil:
		k.abandonOpening()
	case opened != nil:
		k.checkpoints, k.cold.opening = opened, nil
	}
}

func (k *checkpointer) finishOpening() {
	for k.cold.opening != nil {
		k.stepOpening()
		k.config.Working()
	}
}

func (k *checkpointer) abandonOpening() {
	if opening := k.cold.opening; opening != nil {
		k.cold.opening = nil
		opening.Close()
	}
}

// tendStart closes the savepoint when nothing needs it any more.
func (k *checkpointer) tendStart(mail any) {
	c := &k.cold
	if _, ticked := mail.(Tick); !ticked || c.start == nil {
		return
	}
	c.start.Tick(!k.loaded, c.duty())
	if !k.loaded && k.order.Order != 0 {
		c.unresumed = min(c.unresumed, unresumedTicks) + 1
	}
	if k.checkpoints == nil {
		return
	}
	k.checkpoints.Attend(c.start)
	if !k.loaded && c.unresumed > unresumedTicks {
		k.checkpoints.DropMap()
		k.closeStart()
	} else if c.start.Finished() && !k.checkpoints.NeedsStart() {
		k.closeStart()
	}
}

func (k *checkpointer) closeStart() {
	if k.checkpoints != nil {
		k.checkpoints.Attend(nil)
	}
	if start := k.cold.start; start != nil {
		k.cold.start = nil
		start.Close()
	}
}

// warm does a step of the reading and of the opening, and reports whether there is more to do at once.
func (k *checkpointer) warm() (more bool) {
	c := &k.cold
	more = c.start != nil && !c.start.Finished() && c.start.Step()
	return c.opening != nil && c.start.InSpareTime(k.stepOpening) || more
}

func (k *checkpointer) resume(savepoint protocol.Checkpoint, old *merkle.Store) (*merkle.Store, protocol.AppliedState, *checkpoint.Start) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// One that has been recorded since the node was told has been sealed since.
	suits := func(found protocol.Checkpoint) bool { return found == savepoint || found.Position > savepoint.Position }
	if !suits(k.savepoint().Checkpoint()) {
		return old, protocol.AppliedState{}, nil
	}
	k.loaded = true
	unsaved := k.cuts.withdraw()
	if k.cold.start == nil {
		options := k.config.CheckpointStore
		options.Clock = k.config.Uptime
		k.cold.start = k.checkpoints.Rewind(k.config.Checkpoints, options)
	}
	start := k.cold.start
	if start == nil || !suits(stateOf(start.Summary).Checkpoint()) {
		return old, protocol.AppliedState{}, nil
	}
	store, err := start.Resume(k.config.Store, k.chunk, k.config.Working)
	if err != nil {
		return old, protocol.AppliedState{}, nil
	}
	if old != nil {
		store.Inherit(old, unsaved)
	}
	return store, stateOf(start.Summary), start
}

func (k *checkpointer) chunk(hash checksum.Hash) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.finishOpening(); k.checkpoints == nil {
		return nil
	}
	return k.checkpoints.MendBlob(hash, k.config.Working) // without this chunk the store fails, and the whole state is loaded
}

// The rest is the state machine's part.

// resume reports whether the state machine has gone on from a savepoint.
func (m *stateMachine) resume(savepoint protocol.Checkpoint, disk storage) bool {
	if m.unproven > 0 || savepoint == (protocol.Checkpoint{}) {
		return false
	}
	disk.release()
	store, state, start := disk.resume(savepoint, m.store)
	if start == nil {
		return false
	}
	m.store, m.unproven = store, math.MaxUint16
	m.begin(state.Checkpoint())
	if m.State.Ballot = state.Ballot; m.State != state || store.Err() != nil {
		m.Progress = protocol.Progress{LoadID: m.LoadID, Origin: m.Origin}
		return false
	}
	m.start, m.checksum, m.lookout = start, m.sum(), lookout{}
	return true
}

// historyAhead is how many of history's oldest chunks are kept warm. Entries trim a few dozen in a tick.
const historyAhead = 512

// warm takes in the chunks that have been read in the background.
func (m *stateMachine) warm(mail any, post func(any)) {
	if m.start != nil {
		m.start.TakeFetched(m.store)
	}
	if _, ticked := mail.(Tick); !ticked && (m.start == nil || !m.start.Starves()) {
		return
	}
	defer m.tickGate(post)
	if m.start == nil {
		if m.sound() {
			m.unproven = max(min(m.unproven, m.passTicks()), 1) - 1
		}
		return
	}
	m.lookout.tick(m.store)
	if m.start.Feed(m.store); m.start.Finished() {
		m.start = nil
		return
	}
	var parts []checkpoint.Part
	from, to := kv.HistoryBounds()
	for _, slot := range m.store.ColdSlots(from, to, historyAhead) {
		parts = append(parts, checkpoint.Part(slot))
	}
	if len(parts) >= historyAhead/8 { // so that neighbors share a read
		m.start.Ask(checkpoint.ForScan, parts)
	}
}

// The gate has nearly all chunks read before their requests come, and to look at each request twice would cost a sixth
// of applying it. So the state machine looks ahead only in a replay, and for lookTicks after a tick in which it has met manyMisses.
const lookTicks, manyMisses = 8, 16

// lookout is whether to look ahead. Invariant: none is needed, since that changes no answer.
type lookout struct {
	misses uint64 // the store's, at the last tick
	calm   uint8  // ticks since it met many
}

func (l *lookout) tick(store *merkle.Store) {
	if l.calm = min(l.calm, lookTicks) + 1; store.Misses()-l.misses >= manyMisses {
		l.calm = 0
	}
	l.misses = store.Misses()
}

func (l *lookout) looks(store *merkle.Store) bool {
	return store.IsCold() && (l.calm < lookTicks || store.Misses()-l.misses >= manyMisses)
}

// expect reads the cold chunks that a record will need, all at once.
func (m *stateMachine) expect(record *protocol.Apply) {
	if m.lookout.looks(m.store) || m.store.IsCold() && record.Replayed {
		var reach kv.Reach
		for _, batch := range record.Bodies {
			reach.AddWrites(batch.Data)
		}
		m.store.Expect(reach.Keys)
	}
}

// expectReads is the same for a batch of reads.
func (m *stateMachine) expectReads(data []byte) {
	if m.lookout.looks(m.store) {
		var reach kv.Reach
		reach.AddReads(data)
		m.store.Expect(reach.Keys)
	}
}

// lateTick is a delay that can cost a renewal its answer. A shorter one only puts off every renewal alike.
const lateTick = 500 * time.Millisecond

// lived returns how much of a tick's time counts against the leases. While
// the state machine is held up by cold chunks, so are the renewals, and their holders are not to blame.
func (m *stateMachine) lived(elapsed time.Duration) time.Duration {
	var waited time.Duration
	if m.start != nil {
		waited = min(max(m.start.Waited(), 0), max(elapsed, 0))
	}
	if elapsed < lateTick {
		return elapsed
	}
	return elapsed - waited
}
