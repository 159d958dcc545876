package server

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"cmp"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server/worker"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// allowance computes how much memory the worker tells the supervisor that it needs. The supervisor
// replaces a worker that holds more. The check is in another process because corruption of the Go
// runtime can leak memory that no figure in this process shows, and can stop the goroutine that
// would notice.
//
// The allowance is a little under the promised bound on memory, unless the worker can account for
// more. Otherwise many clients or a slow disk would restart every replica at once.
type allowance struct {
	// state, chunks and heap are peak values, because memory is not returned to the system at once.
	state, chunks, heap worker.Peak
}

// bytes returns the allowance. mapped is the memory that the store has mapped.
func (a *allowance) bytes(view *consensus.View, mapped uint64) uint64 {
	state := a.state.Raise(view.Size, worker.MaxState)
	// A replica that is loading does not know yet how large its state is, so mapped is taken as it
	// is. A serving replica has at most one old copy of each chunk, for the checkpoint being saved.
	if view.State == consensus.StateServing {
		mapped = min(mapped, state*9/4+worker.Spare)
	}
	return max(state*3/2, a.chunks.Raise(mapped, worker.MaxState)+a.heap.Raise(0, worker.MaxHeap)) + worker.Spare
}

func (s *server) memory() worker.Memory {
	held := s.access.Held()
	return worker.Memory{State: s.View().Size, Mapped: merkle.Mapped(), Held: held.Passing, Standing: held.Standing, MostStanding: s.access.Limits().Standing}
}

// reserveMemory maps memory for the store ahead of its use. While no state is loaded, it expects the
// size of the other replicas' states, or else half the size of the checkpoints on disk.
func (s *server) reserveMemory(ctx context.Context) {
	onDisk := checkpointBytes(filepath.Join(s.config.DataDir, CheckpointDirectory))
	ticker := time.NewTicker(protocol.TickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		var expected uint64
		if view := s.View(); view.Size == 0 {
			expected = min(cmp.Or(view.OthersSize, onDisk/2), uint64(s.config.Quota))
		}
		if !merkle.Reserve(expected) {
			<-ticker.C
		}
	}
}

// checkpointBytes returns about how much the checkpoints' files hold. A length may be corrupt, so no
// file counts for more than its blocks, or than a full file usually has. Files that were moved aside
// have an extension, and do not count.
func checkpointBytes(directory string) (total uint64) {
	const fullFile = 18 << 20
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if info, err := file.Info(); err == nil && filepath.Ext(file.Name()) == "" {
			total += min(uint64(info.Size()), uint64(info.Sys().(*syscall.Stat_t).Blocks)*512, fullFile)
		}
	}
	return total
}
