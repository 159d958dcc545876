package server

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"cmp"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/store"
)

// allowance is how much memory the worker says that it needs. The supervisor holds
// it to that, since rot in the runtime can leak where no figure in here shows it,
// and can stop whatever in here would notice.
//
// It is a little under the promised bound, unless the worker can account for more:
// many clients or a slow disk would restart every replica at once.
type allowance struct {
	// state, chunks and heap are the most that each has been; none is given back at once.
	state, chunks, heap peak
}

const (
	// spare is the promised 512 MiB, less what may leak before the supervisor acts.
	spare = 384 << 20
	// Larger figures are rot.
	mostState, mostHeap = 1 << 40, 8 << 30
)

// bytes takes the memory that the store has mapped.
func (a *allowance) bytes(view *core.View, mapped uint64) uint64 {
	state := a.state.raise(view.Size, mostState)
	// A replica that is loading does not know yet how large its state is. One that
	// serves has at most an old copy of each chunk, for the checkpoint in hand.
	if view.State == core.StateServing {
		mapped = min(mapped, state*9/4+spare)
	}
	return max(state*3/2, a.chunks.raise(mapped, mostState)+a.heap.raise(0, mostHeap)) + spare
}

// peak is the highest sane value so far.
type peak struct{ atomic.Uint64 }

func (p *peak) raise(to, sane uint64) uint64 {
	was := p.Load()
	if to > sane {
		to = 0
	}
	if to <= was && was <= sane {
		return was
	}
	p.CompareAndSwap(was, to)
	return to
}

// reserveMemory gets memory ready for the store. While there is no state, that
// is as much as the others have, or else half of what the checkpoints take.
func (s *server) reserveMemory(ctx context.Context) {
	var onDisk uint64
	files, _ := os.ReadDir(filepath.Join(s.config.DataDir, CheckpointDirectory))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			onDisk += uint64(info.Size())
		}
	}
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		var expected uint64
		if view := s.View(); view.Size == 0 {
			expected = min(cmp.Or(view.OthersSize, onDisk/2), uint64(s.config.Quota))
		}
		if !store.Reserve(expected) {
			<-ticker.C
		}
	}
}
