// Package watch delivers a replica's changes to watchers, for both APIs.
//
// There are two sources. The feed is what the replica applies: it is decoded
// once, and queued for the watchers whose keys it touches. History is read
// through the backend, in pages that watchers share. Each watcher has one
// number, live, that divides them: it takes revisions from live on from the
// feed, and those before it from history. Starting in the past, reading too
// slowly, a gap in the feed and a silent feed are all the same case: drop the
// queue, and move live up.
package watch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/gate"
	"github.com/keelhaul/keelhaul/internal/kv"
)

const (
	pollInterval = 100 * time.Millisecond
	// outageAfter outlasts an election, which should not cost clients their streams.
	outageAfter = time.Second
	// feedGrace is how long a barrier waits for the feed before turning to history.
	feedGrace = 25 * time.Millisecond
	// progressInterval is how often a quiet watch that asked for it is told the index.
	progressInterval = 5 * time.Second
)

// The reasons for which a hub ends a stream. The client should go on elsewhere.
var (
	ErrNotServing = errors.New("this replica is not serving")
	ErrDamaged    = errors.New("the watch's memory was damaged")
)

// The hub's goroutines.
const (
	dispatching = iota
	catchingUp
	polling
	monitoring
	goroutines
)

// A Hub serves all the watches of one replica.
type Hub struct {
	backend backend.Backend
	decode  func([]byte) (kv.Changes, error)
	life    context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	history history
	// unseen counts the calls of Check since each goroutine last went round, and
	// refused is whether a read has failed since the last.
	unseen  [goroutines]atomic.Uint32
	refused atomic.Bool

	// listening is false while there is no watch, and the feed is then ignored.
	listening atomic.Bool
	feed      chan []byte
	feedBytes atomic.Int64

	// mutex guards the rest, and all of every Stream and watcher.
	mutex sync.Mutex
	// Every change up to index is in the queues, or is known to be left to history.
	epoch    uint64
	index    int64
	seal     uint64        // of those two
	advanced chan struct{} // if not nil, is closed when index next moves
	fed      bool          // whether the feed spoke since the last poll
	watchers index
	streams  map[*Stream]struct{}
	// What all streams hold: queued events, and bytes of feed
	// that were queued from since the last sweep.
	queued, unswept int

	serving    context.Context
	endServing context.CancelCauseFunc
}

// NewHub starts a hub, which runs until Close.
func NewHub(b backend.Backend) *Hub { return newHub(b, kv.DecodeChanges) }

func newHub(b backend.Backend, decode func([]byte) (kv.Changes, error)) *Hub {
	h := &Hub{backend: b, decode: decode, feed: make(chan []byte, maxFeedEntries), streams: map[*Stream]struct{}{}}
	h.history.wake = make(chan struct{}, 1)
	h.life, h.stop = context.WithCancelCause(context.Background())
	h.serving, h.endServing = context.WithCancelCause(h.life)
	b.Follow(h.follow)
	h.running.Go(h.dispatch)
	h.running.Go(h.catchUp)
	h.running.Go(h.poll)
	h.running.Go(h.monitor)
	return h
}

// Close ends every stream with ErrNotServing.
func (h *Hub) Close() {
	h.stop(ErrNotServing)
	h.running.Wait()
}

// stuckChecks are far longer than a read takes, at a check every two seconds.
const stuckChecks = 7

// Check returns ErrDamaged if rot has stopped a goroutine or left the mutex locked,
// so that watches hang. Only a new hub cures that. A backend that refuses is an excuse.
func (h *Hub) Check() error {
	excused := h.refused.Swap(false)
	for i := range h.unseen {
		if excused {
			h.unseen[i].Store(0)
		} else if h.unseen[i].Add(1) > stuckChecks {
			return ErrDamaged
		}
	}
	return nil
}

// WhileServing derives a context for any long-lived call. It is cancelled, with
// ErrNotServing as its cause, once the backend has not been ready for a second;
// or with gate.ErrRevoked.
func (h *Hub) WhileServing(parent context.Context) (context.Context, context.CancelCauseFunc) {
	h.mutex.Lock()
	if h.serving.Err() != nil && h.backend.Ready() == nil {
		// The monitor has yet to notice, but a client may have seen /readyz.
		h.serving, h.endServing = context.WithCancelCause(h.life)
	}
	serving := h.serving
	h.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(parent)
	detach := context.AfterFunc(serving, func() { cancel(ErrNotServing) })
	forget := gate.From(parent).OnRevoked(cancel)
	return ctx, func(cause error) {
		detach()
		forget()
		cancel(cause)
	}
}

// monitor counts polls, not time, so a process that wakes from a pause gives
// its backend the same second to recover.
func (h *Hub) monitor() {
	for unready := time.Duration(0); sleep(h.life, pollInterval) == nil; {
		ready := h.backend.Ready() == nil
		// So that even an idle hub's goroutines go round.
		h.wantHistory()
		if len(h.feed) == 0 {
			h.offer(nil)
		}
		h.unseen[monitoring].Store(0)
		h.mutex.Lock()
		h.history.kept.age()
		if unready += pollInterval; ready {
			unready = 0
			if h.serving.Err() != nil {
				h.serving, h.endServing = context.WithCancelCause(h.life)
			}
		} else if unready >= outageAfter {
			h.endServing(ErrNotServing)
		}
		h.mutex.Unlock()
	}
}

// poll passes a barrier when the feed is silent, since silence may mean either
// no changes or a repair, and before reporting progress, which must not be stale.
func (h *Hub) poll() {
	for sleep(h.life, pollInterval) == nil {
		h.unseen[polling].Store(0)
		silent, due := h.survey(time.Now())
		if !h.listening.Load() || !silent && len(due) == 0 || h.backend.Ready() != nil {
			continue
		}
		// If it fails, the next poll tries again.
		_ = h.barrier(h.life, func(*v1.StatusResponse) {
			for _, s := range due {
				s.reportAt = time.Now().Add(progressInterval)
				s.reportDue = true
				s.signal()
			}
		})
	}
}

// survey also works the hub's totals out afresh, so a wrong one lasts one poll.
func (h *Hub) survey(now time.Time) (silent bool, due []*Stream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	silent, h.fed = !h.fed, false
	h.listening.Store(!h.watchers.empty())
	if len(h.feed) == 0 {
		h.feedBytes.Store(0)
	}
	h.queued = 0
	for s := range h.streams {
		h.queued += s.queued
		if wait := s.reportAt.Sub(now); s.reporting > 0 && (wait <= 0 || wait > 2*progressInterval) {
			due = append(due, s)
		}
	}
	return silent, due
}

// barrier brings the hub up to every write that was acknowledged before the
// call, and then runs then under the mutex.
func (h *Hub) barrier(ctx context.Context, then func(*v1.StatusResponse)) error {
	h.listening.Store(true)
	h.mutex.Lock()
	epochBefore, indexBefore := h.epoch, h.index
	h.mutex.Unlock()

	response, err := h.read(ctx, &v1.Request{Op: &v1.Request_Status{Status: &v1.StatusRequest{}}})
	if err != nil {
		return err
	}
	epoch, index := response.GetHeader().GetEpoch(), int64(response.GetHeader().GetIndex())

	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.verify(); epoch < epochBefore || epoch == epochBefore && index < indexBefore {
		// The group never goes back, so our own numbers were wrong.
		h.startOver()
	}
	h.enter(epoch, index)
	for h.verify() && epoch == h.epoch && h.index < index {
		if h.watchers.empty() || !h.awaitFeed() {
			h.skipTo(index)
		}
	}
	then(response.GetStatus())
	return nil
}

// awaitFeed releases the mutex for a moment, and reports whether the feed is alive.
func (h *Hub) awaitFeed() bool {
	if h.advanced == nil {
		h.advanced = make(chan struct{})
	}
	advanced := h.advanced
	h.mutex.Unlock()
	defer h.mutex.Lock()
	select {
	case <-advanced:
		h.unseen[polling].Store(0) // to wait for a feed that is far behind is not to be stuck
		return true
	case <-time.After(feedGrace):
		return len(h.feed) > 0 && h.life.Err() == nil
	}
}

// read tries until it has a response, or the error of a compacted one.
func (h *Hub) read(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	for {
		switch response, err := backend.Ask(ctx, h.backend, request); {
		case err != nil || response.Error == v1.Error_ERROR_BUSY:
			h.refused.Store(true)
		case response.Error == v1.Error_ERROR_COMPACTED:
			return response, nil
		default:
			return response, response.Err()
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
