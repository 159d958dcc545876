package replica

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// maxHeld bounds the batches that wait for one entry. Each tick makes three at most, and the node soon gives the entry up.
const maxHeld = 64

// unsettled is an entry that the state machine has applied tentatively; see tentative.go in package consensus.
//
// Invariant: the state machine has one for each step that the store can undo.
// Restored: the next committed entry drops them all. What an undo gives is checked like any other state.
type unsettled struct {
	point protocol.Point
	// The state machine's fields from before the entry.
	state                       protocol.AppliedState
	before                      checksum.Hash
	work, backupEpoch, checksum uint64
	serial                      int64
	// claims are this replica's own in the entry, and held has the batches that it has made from the entry's state.
	claims, held [][]byte
}

// mayTry reports whether a record can be applied tentatively. Nothing uncommitted may reach a checkpoint or open an epoch.
func (m *stateMachine) mayTry(record *protocol.Apply) bool {
	continues := len(m.unsettled) == 0 || record.Attempt == m.Attempt
	return continues && len(m.unsettled) < 2*m.config.Consensus.Pipeline && !record.Saves() && !record.Resets()
}

// beginTry notes what an undo of a record needs.
func (m *stateMachine) beginTry(record *protocol.Apply) {
	m.store.KeepSteps(len(m.unsettled))
	m.store.BeginStep()
	m.Attempt = record.Attempt
	m.unsettled = append(m.unsettled, unsettled{
		point: record.Point(), state: m.State, before: m.Before, work: m.Work, backupEpoch: m.BackupEpoch, checksum: m.checksum,
		serial: m.kv.Serial(),
	})
}

// settle makes the entries final through a point.
func (m *stateMachine) settle(through protocol.Point, post func(any)) {
	count := len(m.unsettled)
	if through != m.State.Point {
		count = 1 + slices.IndexFunc(m.unsettled, func(u unsettled) bool { return u.point == through })
	}
	for _, u := range m.unsettled[:count] {
		m.kv.Credit(u.claims)
		for _, data := range u.held {
			m.send(data, post)
		}
	}
	if m.unsettled = slices.Delete(m.unsettled, 0, count); len(m.unsettled) == 0 {
		m.Attempt = 0
	}
	m.store.KeepSteps(len(m.unsettled))
}

// undo takes back the entries that are not final. The undo is not trusted: unless
// the root is again what it was before them, the state is not sound, and is loaded afresh.
func (m *stateMachine) undo() {
	if m.Attempt = 0; len(m.unsettled) == 0 {
		return
	}
	first := m.unsettled[0]
	m.unsettled = nil
	m.State, m.Before, m.Work, m.BackupEpoch, m.checksum = first.state, first.before, first.work, first.backupEpoch, first.checksum
	m.store.Undo()
	m.kv.Timers.ForgetAfter(first.serial)
}

// tentative reports whether the state may be one that is never committed.
func (m *stateMachine) tentative() bool { return m.Attempt != 0 || len(m.unsettled) > 0 }

// submit proposes a write that this replica generates itself, once the state from which it was made is final.
func (m *stateMachine) submit(data []byte, post func(any)) {
	if len(m.unsettled) == 0 {
		m.send(data, post)
	} else if last := &m.unsettled[len(m.unsettled)-1]; len(last.held) < maxHeld {
		last.held = append(last.held, data)
	}
}

// send has nobody wait for the reply.
func (m *stateMachine) send(data []byte, post func(any)) {
	post(protocol.Submit{Ticket: protocol.Nonce(m.config.Random() | 1), Data: data})
}
