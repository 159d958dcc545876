package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Records returns the log of a history.
func (h History) Records(config *Config) ([]protocol.Record, error) {
	_, records, err := h.read(disk.ReadOnly(config.Superseded))
	return records, err
}

// Log is Records, and also returns the position up to which the log has no hole. If whole is false, writes after that may be missing.
func (h History) Log(config *Config) (records []protocol.Record, through uint64, whole bool, err error) {
	anchor, records, err := h.readBounded(config)
	through = anchor.Position
	if chain := longestChain(anchor, records); len(chain) > 0 {
		through = chain[len(chain)-1].Position
	}
	return records, through, h.Position > 0 && through >= h.Position && !anyBeyond(records, through), err
}

// readBounded is read, but believes no anchor beyond the history's end. The anchor has no checksum,
// and such a position would say that no record is missing.
func (h History) readBounded(config *Config) (protocol.Checkpoint, []protocol.Record, error) {
	anchor, records, err := h.read(disk.ReadOnly(config.Superseded))
	if h.Position > 0 && anchor.Position > h.Position {
		anchor.Position = 0
	}
	return anchor, records, err
}

func anyBeyond(records []protocol.Record, position uint64) bool {
	return slices.ContainsFunc(records, func(record protocol.Record) bool { return record.Position > position })
}

// IsOf reports whether a history has a record that was signed in a replica's group.
func (h History) IsOf(config *Config) bool {
	records, _ := h.Records(config)
	signer := config.Signer()
	return slices.ContainsFunc(records, func(r protocol.Record) bool { return signer.Authenticates(&r.Entry) })
}

// Replayed is the state of a history: its checkpoint with its log applied. It must be closed.
type Replayed struct {
	// Position is that of the last record that was applied in full. It is below the history's
	// position if a record is damaged, or if the replay needed a blob that is lost.
	Position uint64
	// Beyond is set if there are records of later positions. They were only fetched ahead, or the replica had lost
	// its mark, and so named the history for the last record before a hole. The file does not tell which.
	Beyond bool
	// Ballot is that of the last record of the log, as far as that has no hole. Histories of one epoch rank by it
	// first, since a deposed leader's can be the longer. It is zero if no record follows the checkpoint.
	Ballot protocol.Ballot
	// Index is that of the last write that the state has. If AtLeast is set, the checkpoint has lost it, and this is the latest of any key.
	Index   uint64
	AtLeast bool
	// Lost is set if blobs of the checkpoint are lost, and says what they held.
	Lost *pb.Epoch

	machine stateMachine
	// first is the checkpoint's index, and steps are the records that raised it.
	first uint64
	steps []indexStep
	// refused says of each write, in each record that was applied in full, whether it was refused.
	refused map[checksum.Hash][]bool
}

type indexStep struct{ position, index uint64 }

// Complete reports whether the state is sure to have all of the history that it was replayed from.
func (r *Replayed) Complete(h History) bool {
	return r.Lost == nil && r.Position >= h.Position && !r.Beyond
}

// KeptThrough returns the last position of which an epoch that kept an index is sure to have every write. The epoch's own
// positions do not tell, since its log may be a deposed leader's. inLog is false if the checkpoint has later writes too.
func (r *Replayed) KeptThrough(index uint64) (position uint64, inLog bool) {
	for _, step := range r.steps {
		if step.index <= index {
			position = step.position
		}
	}
	return position, r.first <= max(index, 1) && !r.AtLeast // no write has the index 1
}

// Refused reports whether the replay saw one of a record's writes refused. They are counted as [kvapi.Writes] yields them, from zero.
func (r *Replayed) Refused(record checksum.Hash, write int) bool {
	return write < len(r.refused[record]) && r.refused[record][write]
}

// Replay builds a history's state in memory. It writes nothing, so the replica may be running.
func (h History) Replay(config *Config) (*Replayed, error) {
	config.complete()
	anchor, records, err := h.readBounded(config)
	if err != nil {
		return nil, err
	}
	state, err := loadReadOnly(config, anchor.Root)
	if err != nil {
		return nil, fmt.Errorf("loading its checkpoint: %w", err)
	}
	r := &Replayed{Position: anchor.Position, machine: stateMachine{config: config, store: state, exporting: true}}
	m := &r.machine
	m.begin(anchor)
	r.first = m.State.Index
	salvaged := anchor.Root != checksum.Hash{} && state.Root() != anchor.Root
	chain := longestChain(anchor, records)
	if len(chain) > 0 {
		r.Ballot = chain[len(chain)-1].Certificate.Ballot
	}
	var refused []bool
	before := r.first // A state that awaits a reset, as at the end of a restore, has no index.
	r.refused, m.kv.OnWrite = map[checksum.Hash][]bool{}, func(was bool) { refused = append(refused, was) }
	for _, record := range chain {
		if salvaged && record.Reset.Salvaged {
			break // it would hide the lost parts of the state, as if they had been empty
		}
		refused = nil
		m.apply(&protocol.Apply{Record: record, Outdated: true}, new(checkpointer), nil)
		if m.State.Point == record.Point() && m.State.Index != math.MaxUint64 {
			r.refused[record.Hash] = refused
			if r.Position = record.Position; m.State.Index > before {
				r.steps = append(r.steps, indexStep{record.Position, m.State.Index})
			}
			before = m.State.Index
		}
	}
	r.Beyond = anyBeyond(records, r.Position)
	if r.Index = m.State.Index; state.Incomplete() {
		// A reset is what turns a state with gaps into a consistent one. It takes an index of its own,
		// and gives that to every key whose revision is higher.
		highest := m.kv.HighestRevision()
		m.kv.Reset(kv.Reset{Epoch: h.Epoch, Index: highest + 1, Horizon: math.MaxInt64, Rules: format.Current})
		response, err := r.Ask(&pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: h.Epoch - 1}}})
		if epochs := response.GetEpochs().GetEpochs(); err == nil && len(epochs) > 0 {
			r.Lost, r.Index, r.AtLeast = epochs[0], max(epochs[0].PreviousIndex, highest), epochs[0].PreviousIndex == 0
		}
	}
	m.kv.DropRestore()
	return r, nil
}

// Ask answers a read-only request.
func (r *Replayed) Ask(request *pb.Request) (*pb.Response, error) {
	m, wrapped := &r.machine, pb.WrapRequest(request)
	m.kv.Tick(0) // reads are rationed by the tick
	response, err := pb.UnwrapResponse(m.kv.ReadBatch(kvapi.AppendRequest(nil, wrapped))[0], wrapped)
	if err == nil && response.Error != 0 {
		err = response.Error
	}
	return response, errors.Join(m.store.Err(), err)
}

// Close frees the state.
func (r *Replayed) Close() { r.machine.store.Close() }

// loadReadOnly loads a checkpoint from a checkpoint store that a running replica may be changing.
// Blobs can move while they are read, so it tries several times before it treats any blob as lost.
func loadReadOnly(config *Config, root checksum.Hash) (state *merkle.Store, err error) {
	if root == (checksum.Hash{}) {
		return merkle.New(config.Store), nil
	}
	const triesForWhole, tries = 4, 8
	for try := range tries {
		var opened *checkpoint.Store
		if opened, err = checkpoint.Open(disk.ReadOnly(config.Checkpoints), config.CheckpointStore); err != nil {
			break
		}
		wanted := root
		// A salvage fails if it finds new damage, and each node that is mended may lead to more.
		for level := 0; try >= triesForWhole && level <= merkle.Height+1; level++ {
			opened.Mend()
			if wanted, err = opened.Salvage(root); err == nil {
				break
			}
		}
		if err == nil {
			state, err = opened.Load(wanted, state, config.Store, new(sync.Mutex), func() {})
		}
		if opened.Close(); err == nil {
			return state, nil
		}
	}
	if state != nil {
		state.Close()
	}
	return nil, err
}

// longestChain returns the records that lead from a checkpoint to the best entry that can be reached.
func longestChain(anchor protocol.Checkpoint, records []protocol.Record) (chain []protocol.Record) {
	reached := map[checksum.Hash]*protocol.Record{anchor.Entry: nil}
	var best *protocol.Record
	for i := range records {
		record := &records[i]
		if _, ok := reached[record.Prev]; ok {
			if reached[record.Hash] = record; best == nil || record.Point().Compare(best.Point()) > 0 {
				best = record
			}
		}
	}
	for ; best != nil; best = reached[best.Prev] {
		chain = append(chain, *best)
	}
	slices.Reverse(chain)
	return chain
}
