package watch

import (
	"context"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A watch outlives an epoch only if a roll call opened it, and the watch had nothing from its gap: see [kvapi.Gap].
// The gaps are read once in each epoch. Only a barrier takes the broker into an epoch, since it can wait for that read.

// epochGaps are the gaps that history has during one epoch. Nobody may change them.
type epochGaps struct {
	epoch    uint64
	gaps     kvapi.Gaps
	checksum uint64
}

func (e *epochGaps) sum() uint64 {
	sum := e.epoch
	for _, g := range e.gaps {
		sum = checksum.OfNumbers(sum, g.PreviousEpoch, g.Epoch, uint64(g.Kept), uint64(g.Last), uint64(g.Opened))
	}
	return sum
}

func (e *epochGaps) describes(epoch uint64) bool {
	return e != nil && e.epoch == epoch && e.checksum == e.sum()
}

// gapsIn returns the gaps of an epoch in which the group has answered, or those of a later one if it has moved on.
func (b *Broker) gapsIn(ctx context.Context, epoch uint64) (*epochGaps, error) {
	if epoch == 1 {
		return &epochGaps{epoch: 1}, nil
	}
	if known := b.gaps.Load(); known.describes(epoch) {
		return known, nil
	}
	select {
	case b.readingGaps <- struct{}{}:
		defer func() { <-b.readingGaps }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if known := b.gaps.Load(); known.describes(epoch) {
		return known, nil
	}
	response, _, err := b.read(ctx, b.backend, func() (*v1.Request, error) {
		return &v1.Request{Op: &v1.Request_Epochs{Epochs: &v1.EpochsRequest{}}}, nil
	})
	if err != nil {
		return nil, err
	}
	found := &epochGaps{epoch: response.GetHeader().GetEpoch(), gaps: kvapi.GapsOf(response.GetEpochs().GetEpochs())}
	found.checksum = found.sum()
	b.gaps.Store(found)
	return found, nil
}

// StampOf returns the epoch that made a revision which a watch has reached in some later one, and the revision itself.
// One that no change has, since the index jumped over it, gives way to the last that does.
func (b *Broker) StampOf(ctx context.Context, reachedIn uint64, revision int64) (epoch uint64, index int64, err error) {
	known, err := b.gapsIn(ctx, reachedIn)
	if err != nil {
		return 0, 0, err
	}
	if known.epoch != reachedIn && (len(known.gaps) == 0 || known.gaps[0].PreviousEpoch > reachedIn) {
		return 0, 0, v1.Error_ERROR_COMPACTED // a reset has overtaken the watch
	}
	for _, g := range known.gaps {
		if g.Epoch <= reachedIn && revision < g.Opened {
			return g.PreviousEpoch, min(revision, g.Last), nil
		}
	}
	return reachedIn, revision, nil
}

// enter takes the broker to an index of an epoch, if that is new. It ends the watches that may have
// delivered lost events. The others read what they have not delivered from the new epoch's history.
func (b *Broker) enter(e *epochGaps, index, compacted int64) {
	if b.verify(); e.epoch <= b.epoch {
		return
	}
	before, reached := b.epoch, b.index
	b.spillAll(reached + 1)
	b.moveTo(e.epoch, index)
	for s := range b.streams {
		for _, w := range s.watchers {
			if w.compacted != 0 {
				continue
			}
			next := w.rewound(e.gaps, before)
			// An epoch of zero is a broker's that has started over, and has ended its streams.
			if again, ok := e.gaps.Resume(min(next, reached+1), before, e.epoch); !ok || before == 0 {
				w.compact(max(again, compacted, 1))
				continue
			}
			w.pages = nil
			w.oweHistory(next, index+1)
		}
	}
}

func (s *Stream) tell() { s.told, s.toldSum = s.broker.index, checksumOf(s.broker.index, 1) }

// rewound returns the revision from which a watcher goes on after an epoch. The feed may have taken it into the
// gap without a word to its client, which has then seen nothing there.
func (w *watcher) rewound(gaps kvapi.Gaps, after uint64) int64 {
	for _, g := range gaps {
		if s := w.stream; g.PreviousEpoch == after && s.toldSum == checksumOf(s.told, 1) && max(s.told, w.spec.StartRevision-1) <= g.Kept {
			return min(w.next, g.Kept+1)
		}
	}
	return w.next
}

// Named takes note of a revision that a client has seen, in a request that the group answered in an epoch, or in an unknown
// one if that is zero. If only a lost write can have had the revision, the client is a witness of that loss.
func (b *Broker) Named(ctx context.Context, epoch uint64, revision int64) {
	if b.NamedAtOnce(epoch, revision) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, namedTimeout)
	defer cancel()
	if epoch == 0 {
		response, _, err := b.read(ctx, b.backend, askStatus)
		if epoch = response.GetHeader().GetEpoch(); err != nil {
			return
		}
	}
	if e, err := b.gapsIn(ctx, epoch); err == nil {
		b.noteIfLost(e.gaps, revision)
	}
}

// NamedAtOnce is Named if that need not wait, and reports whether it was.
func (b *Broker) NamedAtOnce(epoch uint64, revision int64) bool {
	if revision <= 0 || epoch == 1 {
		return true
	}
	known := b.gaps.Load()
	if known.describes(epoch) {
		b.noteIfLost(known.gaps, revision)
	}
	return known.describes(epoch)
}

// namedTimeout bounds how long a client's answer waits for Named.
const namedTimeout = time.Second

func (b *Broker) noteIfLost(gaps kvapi.Gaps, revision int64) {
	if gaps.Lost(revision) && b.OnLostRevision != nil {
		b.OnLostRevision(revision)
	}
}
