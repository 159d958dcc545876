// Package watch delivers a replica's changes to watchers, for both APIs.
//
// There are two sources. The feed is what the replica applies: it is decoded
// once, and queued for the watchers whose keys it touches. History is read
// through the backend, in pages that watchers share. Each watcher has one
// number, live, that divides them: it takes revisions from live on from the
// feed, and those before it from history. Starting in the past, reading too
// slowly, a gap in the feed and a silent feed are all the same case: drop the
// queue, and move live up.
//
//	stream.go, watcher.go  what a client asks for, and what each watch is owed
//	feed.go, registry.go   from the feed to the queues of those who watch a key
//	history.go, page.go    from history, for those who are behind
//	next.go                from both to the client
//	barrier.go             finding out how far the group has got
//	verify.go, outage.go   when streams are ended: for rot, or for want of a group
package watch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/kv"
)

const (
	pollInterval = 100 * time.Millisecond
	// progressInterval is how often a quiet watch that asked for it is told the index.
	progressInterval = 5 * time.Second
)

// The reasons for which a broker ends a stream. The client should go on elsewhere.
var (
	ErrNotServing = errors.New("this replica is not serving")
	ErrDamaged    = errors.New("the watch's memory was damaged")
)

// The broker's goroutines.
const (
	dispatching = iota
	catchingUp
	polling
	monitoring
	goroutines
)

// A Broker serves all the watches of one replica.
type Broker struct {
	backend backend.Backend
	decode  func([]byte) (kv.Changes, error)
	life    context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	history history
	outage  outage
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
	checksum uint64        // of those two
	advanced chan struct{} // if not nil, is closed when index next moves
	fed      bool          // whether the feed spoke since the last poll
	watchers registry
	streams  map[*Stream]struct{}
	// What all streams hold: queued events, and bytes of feed
	// that were queued from since the last sweep.
	queued, unswept int
}

// NewBroker starts a broker, which runs until Close.
func NewBroker(source backend.Backend) *Broker { return newBroker(source, kv.DecodeChanges) }

func newBroker(source backend.Backend, decode func([]byte) (kv.Changes, error)) *Broker {
	b := &Broker{backend: source, decode: decode, feed: make(chan []byte, maxFeedEntries), streams: map[*Stream]struct{}{}}
	b.history.wake = make(chan struct{}, 1)
	b.life, b.stop = context.WithCancelCause(context.Background())
	b.outage.ready, b.outage.life = source.Ready, b.life
	b.outage.end()
	source.Follow(b.follow)
	b.running.Go(b.dispatch)
	b.running.Go(b.catchUp)
	b.running.Go(b.poll)
	b.running.Go(b.monitor)
	return b
}

// Close ends every stream with ErrNotServing.
func (b *Broker) Close() {
	b.stop(ErrNotServing)
	b.running.Wait()
}

// stuckChecks are far longer than a read takes, at a check every two seconds.
const stuckChecks = 7

// Check returns ErrDamaged if rot has stopped a goroutine or left the mutex locked,
// so that watches hang. Only a new broker cures that. A backend that refuses is an excuse.
func (b *Broker) Check() error {
	excused := b.refused.Swap(false)
	for i := range b.unseen {
		if excused {
			b.unseen[i].Store(0)
		} else if b.unseen[i].Add(1) > stuckChecks {
			return ErrDamaged
		}
	}
	return nil
}

// monitor keeps time for the outage and the pages, and has even an idle broker's
// goroutines go round, for Check.
func (b *Broker) monitor() {
	for sleep(b.life, pollInterval) == nil {
		b.outage.poll()
		b.wantHistory()
		if len(b.feed) == 0 {
			b.offer(nil)
		}
		b.unseen[monitoring].Store(0)
		b.mutex.Lock()
		b.history.kept.age()
		b.mutex.Unlock()
	}
}

// read tries until it has a response, or the error of a compacted one.
func (b *Broker) read(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	for {
		switch response, err := backend.Ask(ctx, b.backend, request); {
		case err != nil || response.Error == v1.Error_ERROR_BUSY:
			b.refused.Store(true)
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
