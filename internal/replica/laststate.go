package replica

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A replica whose disk is damaged may have the last copy of a superseded write in memory. Its state then
// becomes a history of its own, a checkpoint without a log, before the new epoch's is loaded in its place.

// mayUnload reports whether a load may replace the state. If not, the node asks again.
// A state that is cold has just come from the disk, and has nothing that the disk lacks.
func (m *stateMachine) mayUnload(load protocol.Load, disk storage, post func(any)) bool {
	if load.Superseded != m.State.Epoch || !m.sound() || m.store.IsCold() {
		return true
	}
	if m.undo(); !m.sound() || m.State.Root == load.Checkpoint.Root {
		return true
	}
	return m.kv.IsEmpty() || disk.setStateAside(m.store, m.State, post)
}

func (k *checkpointer) setStateAside(store *merkle.Store, state protocol.AppliedState, post func(any)) (done bool) {
	histories, err := historiesLeadingTo(k.config, state)

	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil {
		k.rescuer.note(err)
		post(Trouble{fmt.Errorf("setting a superseded state aside: %w", err)})
		return false
	}
	if k.finishOpening(); k.checkpoints == nil {
		return false
	}
	switch k.checkpoints.LookOver(); {
	case k.holdsAny(histories):
		return true
	case k.holds(state.Root):
		return k.setStrayAside([]checksum.Hash{state.Root}, state.Epoch, post)
	case k.checkpoints.Report().Saving != state.Root:
		k.save(store.Snapshot())
	}
	return false
}

func (k *checkpointer) holds(root checksum.Hash) bool {
	return root == checksum.Hash{} || slices.Contains(k.checkpoints.Report().Held, root)
}

// holdsAny reports whether the checkpoint of one of some histories is whole.
func (k *checkpointer) holdsAny(histories []History) bool {
	return slices.ContainsFunc(histories, func(h History) bool { return k.holds(h.root) })
}

func historiesLeadingTo(config *Config, state protocol.AppliedState) ([]History, error) {
	histories, err := Histories(config.Superseded)
	return slices.DeleteFunc(histories, func(h History) bool { return h.Epoch != state.Epoch || !h.leadsTo(config, state) }), err
}

// leadsTo reports whether a history's records lead from its checkpoint to a state. It reads one at a time.
func (h History) leadsTo(config *Config, state protocol.AppliedState) bool {
	if h.root == state.Root {
		return true
	}
	file, err := config.Superseded.Open(h.Name)
	if err != nil {
		return false
	}
	defer file.Close()
	in := bufio.NewReader(io.NewSectionReader(file, 0, 1<<62))
	var anchor protocol.Checkpoint
	if _, err := binary.Decode(nextPart(in), binary.BigEndian, &anchor); err != nil || anchor.Root != h.root {
		return false
	}
	reached := map[checksum.Hash]bool{anchor.Entry: true}
	for part := nextPart(in); len(part) > 0 && !reached[state.Hash]; part = nextPart(in) {
		var record protocol.Record
		if config.Working(); protocol.Decode(part, &record) == nil && record.Intact() && reached[record.Prev] {
			reached[record.Hash] = true
		}
	}
	return reached[state.Hash] || anchor.Position > state.Position
}
