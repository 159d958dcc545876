package replica

import (
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// execute runs a record on the store. In a group of one no peer would notice a bit that flips meanwhile,
// so its batches are undone and run again, and repeatable says whether that gave the same root.
func (m *stateMachine) execute(record *protocol.Record) (outcome kv.Outcome, repeatable bool) {
	if record.Founds() {
		m.chainRoot()
		return m.kv.Found(record.Epoch), true
	}
	if reset := record.Reset; record.Resets() {
		m.chainRoot()
		return m.kv.Reset(kv.Reset{
			Epoch: record.Epoch, Index: reset.Index, Horizon: reset.Horizon,
			From: record.Position, To: reset.LostThrough, Lossy: reset.Lossy, Kept: reset.Kept,
			RollCall: reset.RollCall, Ordinary: !reset.Salvaged, Sealed: record.Sealed, Rules: record.Rules,
		}), true
	}
	batches := make([]kv.Batch, len(record.Bodies))
	for i, body := range record.Bodies {
		batches[i] = kv.Batch{Seat: int(body.Seat), Data: body.Data}
	}
	entry := kv.Entry{
		Position: record.Position, Rules: record.Rules, Batches: batches,
		Queued: record.Queued, Opens: record.Opened == record.Position, Sealed: record.Sealed,
	}
	var claims [][]byte
	run := func() {
		if m.chainRoot(); m.store.Incomplete() {
			outcome = m.kv.Replay(entry, int(m.config.Seat))
			return
		}
		outcome, claims = m.kv.ApplyTentatively(entry, int(m.config.Seat))
	}
	if repeatable = true; m.exporting || m.config.Signer().Members().Size() > 1 {
		run()
	} else {
		repeatable = m.runTwice(run)
	}
	if n := len(m.unsettled); n > 0 {
		m.unsettled[n-1].claims = claims
	} else {
		m.kv.Credit(claims)
	}
	return outcome, repeatable
}

func (m *stateMachine) chainRoot() {
	m.store.Put([]byte(lastRoot), m.State.Root[:])
}

// runTwice reports whether both runs gave one root. What is too large to be undone runs once.
// A flip beside what the first run wrote outlasts the undo, so that must give the root from before.
func (m *stateMachine) runTwice(run func()) bool {
	if len(m.unsettled) == 0 { // a tentative entry has its step already
		m.store.BeginStep()
		defer m.store.KeepSteps(0)
	}
	run()
	first := m.store.Root()
	if !m.store.UndoLast() {
		return true
	}
	if m.store.Root() != m.State.Root {
		return false
	}
	m.store.BeginStep()
	run()
	return m.store.Root() == first
}
