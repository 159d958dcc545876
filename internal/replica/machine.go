package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// scrubTicks is how long the scrubber takes to get round the whole store.
const scrubTicks = 400

// scrubSlice takes about a tenth of a millisecond.
const scrubSlice = 384 << 10

// lastRoot is the key under which each state keeps the root of the one before.
// A seal on one root then vouches for all before it, and for what was read there.
const lastRoot = "p"

// machine applies the log to the store, and reads from it.
//
// Invariant: the store's root is the stamp's, and the stamp is as it was made.
// Restored: it is compared before anything is done. If they differ the machine
// says that it is not loaded, and the core has it load a checkpoint.
type machine struct {
	config *Config
	core.Progress
	// checksum is of the stamp's numbers, which the root does not cover.
	checksum uint64
	store    *store.Store
	kv       *kv.Machine
	// infancy counts down the ticks until the last load is known to have been sound.
	infancy uint16
	// owed is what the scrubber has yet to read for this tick.
	owed int
	// replaying is set if it has been far behind since the last tick, and rushed if
	// it has been since the last snapshot.
	replaying, rushed bool

	unapplied unapplied
	proposer  proposer
}

func (m *machine) handle(mail any, keeper *keeper, post func(any)) {
	if load, ok := mail.(core.Load); ok && load.Life != m.Life {
		m.load(load, keeper, post)
	}
	var results []core.Result
	if m.sound() {
		switch mail := mail.(type) {
		case Tick:
			m.tick(mail, post)
		case core.Apply:
			results = m.apply(&mail, keeper, post)
		case core.Read:
			results = m.read(mail)
		case core.Save:
			keeper.offer(m.store.Snapshot())
		}
	}
	progress := m.Progress
	if progress.Loaded = m.sound(); progress.Loaded {
		progress.Results, progress.Size, progress.Restoring = results, uint64(m.store.Size()), m.kv.Restoring()
	}
	post(progress)
	m.scrub(scrubSlice)
}

// scrub pays off some of what the ticks have asked for. Under load that happens a
// slice at a time, after each result has left, so that no request waits long for it.
func (m *machine) scrub(most int) {
	if budget := min(m.owed, most); budget > 0 && m.Loaded {
		m.store.Scrub(budget)
		m.owed -= budget
	}
}

func (m *machine) sound() bool {
	m.Loaded = m.Loaded && m.kv != nil && m.store.Err() == nil && m.store.Root() == m.Stamp.Root && m.checksum == m.sum()
	return m.Loaded
}

func (m *machine) sum() uint64 {
	s := &m.Stamp
	return sum.OfNumbers(s.Ballot.Era, s.Ballot.Round, uint64(s.Ballot.Seat), uint64(s.Ballot.Nonce), s.Position, s.Epoch, s.Index)
}

func (m *machine) load(load core.Load, keeper *keeper, post func(any)) {
	// The old store saves reading most chunks again, but it may be what is wrong.
	if m.infancy > 0 && m.store != nil && !m.sound() {
		keeper.forget()
		m.store.Close()
		m.store, m.kv = nil, nil
	}
	m.Progress = core.Progress{Life: load.Life, Origin: load.Checkpoint}
	m.infancy, m.unapplied = scrubTicks, unapplied{}
	var err error
	if m.store, err = keeper.load(load.Checkpoint.Root, m.store); err != nil {
		if errors.Is(err, store.ErrIncomplete) {
			m.infancy = 0 // the disk is to blame, so what was read of it is kept for the next try
		}
		post(Trouble{fmt.Errorf("loading the checkpoint at position %d: %w", load.Checkpoint.Position, err)})
		return
	}
	old := m.kv
	if m.kv = kv.New(m.store, &m.config.KV); old != nil {
		m.kv.Timers = old.Timers
	}
	m.Loaded = true
	m.Stamp = core.Stamp{
		Point: core.Point{Position: load.Checkpoint.Position, Hash: load.Checkpoint.Entry},
		Epoch: m.kv.Epoch(), Index: m.kv.Index(), Root: m.store.Root(),
	}
	m.checksum = m.sum()
}

func (m *machine) tick(tick Tick, post func(any)) {
	m.infancy = max(min(m.infancy, scrubTicks), 1) - 1
	share := int(min(max(m.store.Size(), 0), 1<<36)/scrubTicks) + m.config.Store.ChunkSize
	m.scrub(share)
	m.owed = share
	if m.replaying { // it gains on the group only with the time that it has to spare
		m.owed, m.replaying = share/8+1, false
	}
	if votes := m.kv.Tick(tick.Elapsed); votes != nil && m.sound() {
		m.submit(votes, post)
	}
	if claims := m.kv.Claim(); claims != nil && m.sound() {
		m.submit(claims, post)
	}
	m.propose(post)
}

// submit puts something of this replica's own in the log. Nobody waits for the reply.
func (m *machine) submit(data []byte, post func(any)) {
	post(core.Submit{Ticket: core.Nonce(m.config.Random() | 1), Data: data})
}

// apply runs the next record, and returns the results that this replica is to pass on.
func (m *machine) apply(record *core.Apply, keeper *keeper, post func(any)) []core.Result {
	if record.Position != m.Stamp.Position+1 || record.Prev != m.Stamp.Hash || !record.Intact() {
		return nil
	}
	m.store.Put([]byte(lastRoot), m.Stamp.Root[:])
	outcome := m.execute(&record.Record)
	stamp := core.Stamp{Point: record.Point(), Epoch: record.Epoch, Index: outcome.Index, Root: m.store.Root()}
	if outcome.Epoch != record.Epoch || outcome.NeedsReset {
		// No reply may come from this state. If a majority says so, it takes a reset.
		stamp.Index = math.MaxUint64
	}
	// A group of one has nobody else to notice an index that falls.
	fell := !record.Resets() && stamp.Index < m.Stamp.Index && m.Stamp.Index <= math.MaxInt64
	if fell || m.store.Err() != nil {
		m.Loaded = false
		return nil
	}
	m.Before, m.Stamp = m.Stamp.Root, stamp
	m.checksum = m.sum()
	m.checkpoint(record, keeper)
	if outcome.NeedsReset && m.store.Incomplete() && len(record.Bodies) > 0 {
		m.unapplied.add(&record.Record)
	} else if record.Resets() && len(m.unapplied.records) > 0 {
		post(unapplied{epoch: record.Epoch, from: m.unapplied.from, records: m.unapplied.records})
		m.unapplied = unapplied{}
	}
	return m.results(record.Bodies, &outcome)
}

func (m *machine) execute(record *core.Record) kv.Outcome {
	if reset := record.Reset; record.Resets() {
		return m.kv.Reset(kv.Reset{
			Epoch: record.Epoch, Index: reset.Index, Horizon: reset.Horizon,
			From: record.Position, To: reset.LostThrough, Lossy: reset.Lossy, Forked: reset.Forked,
		})
	}
	batches := make([]kv.Batch, len(record.Bodies))
	for i, body := range record.Bodies {
		batches[i] = kv.Batch{Seat: int(body.Seat), Data: body.Data}
	}
	return m.kv.Apply(batches, int(m.config.Seat))
}

// checkpoint starts the save that a record orders, or gives up one that a replay has made too dear.
func (m *machine) checkpoint(record *core.Apply, keeper *keeper) {
	if record.Saves() && !record.Outdated {
		m.Saved, m.rushed = m.Stamp.Checkpoint(), false
		keeper.offer(m.store.Snapshot())
	}
	// A replay changes chunks faster than any disk saves their old versions, which
	// would break the bound on memory. What the save lacks can be fetched.
	m.replaying, m.rushed = record.Replayed, m.rushed || record.Replayed
	if m.rushed && m.store.HasCostlySnapshot() {
		keeper.abandon()
	}
}

// results returns an entry's changes, for watches, and the replies to this seat's batches.
func (m *machine) results(bodies []core.Batch, outcome *kv.Outcome) (results []core.Result) {
	if outcome.Changes != nil {
		results = append(results, core.NewResult(0, m.Stamp, [][]byte{outcome.Changes}))
	}
	responses := outcome.Responses
	for _, body := range bodies {
		if body.Seat == m.config.Seat && len(responses) > 0 {
			results = append(results, core.NewResult(body.Ticket, m.Stamp, responses[0]))
			responses = responses[1:]
		}
	}
	return results
}

func (m *machine) read(read core.Read) []core.Result {
	if read.After.Compare(m.Stamp.Point) > 0 {
		return nil
	}
	return []core.Result{core.NewResult(read.Ticket, m.Stamp, m.kv.ReadBatch(read.Data))}
}
