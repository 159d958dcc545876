// Package watch delivers a replica's changes to watchers, for every API. A replica has one
// [Broker]. An API opens a [Stream] for each client stream, adds watches with Create, and calls
// Next in a loop for the responses to send, or has the courier bring them: see [Broker.OpenFor].
//
// Events have two sources. The feed is the changes that the replica applies: they are decoded once,
// and queued for the watchers whose keys they touch. History is read through the backend, in pages
// that watchers share. Each watcher has a revision, live, that divides the two: revisions from live
// on come from the feed, and earlier revisions from history. A watch that starts in the past, a
// slow reader, a gap in the feed and a silent feed are therefore all handled alike: drop the
// watcher's queue, and raise live.
package watch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	pollInterval = 100 * time.Millisecond
	// progressInterval is how often a quiet watch that asked for it is told the index.
	progressInterval = 5 * time.Second
	// beatInterval takes its place in a stream that beats. The wait for a poll makes it up to half a second.
	beatInterval = 400 * time.Millisecond
)

// The reasons for which a broker ends a stream. The client should go on elsewhere.
var (
	ErrNotServing = errors.New("this replica is not serving")
	ErrDamaged    = errors.New("the watch's memory was damaged")
	ErrStalled    = errors.New("this replica cannot read the changes that the watch is owed")
)

// The broker's goroutines.
const (
	dispatching = iota
	catchingUp
	readingLarge
	polling
	monitoring
	delivering
	goroutines
)

// A Broker serves all the watches of one replica.
type Broker struct {
	// OnLostRevision may be set before the first call, and must not block: see [Broker.Named].
	OnLostRevision func(revision int64)

	backend backend.Backend
	remote  backend.Remote // nil in a replica
	decode  func([]byte) (kvapi.Changes, error)
	ask     func(context.Context, backend.Backend, *v1.Request) (_ *v1.Response, intact func() bool, _ error)
	life    context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	outage  outage
	// blackout is unused in a replica.
	blackout blackout
	// lagged counts the polls for which the replica has lagged.
	lagged uint

	reader, largeReader reader
	courier             courier

	// See epochs.go. readingGaps is held during their read, and newEpoch asks for a barrier.
	gaps                  atomic.Pointer[epochGaps]
	readingGaps, newEpoch chan struct{}

	// unseen counts the calls of Check since each goroutine last made progress. excused is set if,
	// since the last Check, a read has failed or a long publish has made progress.
	unseen  [goroutines]atomic.Uint32
	excused atomic.Bool

	// listening is false while there is no watch, and the feed is then ignored.
	listening atomic.Bool
	feed      chan []byte
	feedBytes atomic.Int64

	lobbies [lobbies]lobby
	// mutex guards the rest, and all of every Stream and watcher.
	mutex sync.Mutex
	// Every change up to index is either in the watchers' queues, or recorded as to be read from
	// history.
	epoch    uint64
	index    int64
	checksum uint64        // of those two
	advanced chan struct{} // if not nil, is closed when index next moves
	fed      bool          // whether the feed delivered changes since the last poll
	anyLarge bool          // whether the large reader has work; each plan of the other finds that anew
	watchers *registry
	streams  map[*Stream]struct{}
	rota     rota
	restless roster[Stream]
	shares   map[client]*share
	// debtors has the shares with a debt, and uncounted is the polls since the last census.
	debtors   roster[share]
	uncounted uint
	kept      keptPages
	intake    intake
	// queued counts the events in all streams' queues, and unswept the bytes of feed published
	// since the last sweep.
	queued, unswept int
}

// NewBroker starts a broker, which runs until Close.
func NewBroker(source backend.Backend) *Broker { return newBroker(source, kvapi.DecodeChanges) }

func newBroker(source backend.Backend, decode func([]byte) (kvapi.Changes, error)) *Broker {
	b := &Broker{backend: source, decode: decode, ask: backend.AskChecked, feed: make(chan []byte, maxFeedEntries), streams: map[*Stream]struct{}{}}
	b.reader = reader{goroutine: catchingUp, wake: make(chan struct{}, 1)}
	b.largeReader = reader{goroutine: readingLarge, wake: make(chan struct{}, 1)}
	b.courier.wake = make(chan struct{}, 1)
	b.readingGaps, b.newEpoch = make(chan struct{}, 1), make(chan struct{}, 1)
	b.watchers, b.shares, b.rota.origin = new(registry), map[client]*share{}, time.Now()
	for i := range b.lobbies {
		b.lobbies[i] = make(lobby, placesAtMutex)
	}
	b.life, b.stop = context.WithCancelCause(context.Background())
	b.outage.ready, b.outage.life = source.Ready, b.life
	if patient, ok := source.(backend.Patient); ok {
		b.outage.grace = patient.Grace
	}
	if b.remote, _ = source.(backend.Remote); b.remote != nil {
		b.waitOutBlackouts(b.remote)
	}
	b.outage.end()
	source.Follow(b.follow)
	b.running.Go(b.dispatch)
	b.running.Go(func() { b.catchUp(&b.reader) })
	b.running.Go(func() { b.catchUp(&b.largeReader) })
	b.running.Go(b.poll)
	b.running.Go(b.deliver)
	b.running.Go(b.monitor)
	return b
}

// Close ends every stream with ErrNotServing.
func (b *Broker) Close() {
	b.stop(ErrNotServing)
	b.running.Wait()
}

// stuckChecks is how many checks a goroutine may miss. At a check every two seconds, that is far
// longer than a read takes.
const stuckChecks = 7

// Check returns ErrDamaged if corruption has stopped a goroutine or left the mutex locked, so that
// watches hang. Only a new broker repairs that. Time during which the backend refuses reads, or
// has a long one on its way, does not count.
func (b *Broker) Check() error {
	excused := b.excused.Swap(false) || backend.Crosses(b.backend)
	for i := range b.unseen {
		if excused {
			b.unseen[i].Store(0)
		} else if b.unseen[i].Add(1) > stuckChecks {
			return ErrDamaged
		}
	}
	return nil
}

// monitor runs the periodic work: it detects outages, ages cached pages and renews the clients'
// shares. It also wakes the other goroutines, so that Check sees progress even in an idle broker.
func (b *Broker) monitor() {
	for polls := uint(0); sleep(b.life, pollInterval) == nil; polls++ {
		if b.outage.poll(); b.remote != nil {
			b.blackout.poll()
		}
		b.wantHistory()
		ring(b.largeReader.wake)
		ring(b.courier.wake)
		if len(b.feed) == 0 {
			b.offer(nil)
		}
		b.unseen[monitoring].Store(0)
		b.mutex.Lock()
		b.kept.age()
		b.renewShares()
		b.settle(time.Now())
		b.shedIfLagging()
		if b.remote != nil && polls%uint(beatInterval/pollInterval) == 0 && backend.InTouch(b.backend) {
			b.beatBehind()
		}
		b.mutex.Unlock()
	}
}

// read retries a request until it gets a response, which may be ERROR_COMPACTED. Before each try,
// compose makes the request afresh, or says why it is no longer needed.
func (b *Broker) read(ctx context.Context, via backend.Backend, compose func() (*v1.Request, error)) (_ *v1.Response, intact func() bool, _ error) {
	for {
		request, err := compose()
		if err != nil {
			return nil, nil, err
		}
		switch response, intact, err := b.ask(ctx, via, request); {
		case err != nil || response.Error == v1.Error_ERROR_BUSY:
			b.excused.Store(true)
		case response.Error == v1.Error_ERROR_COMPACTED:
			return response, intact, nil
		default:
			return response, intact, response.Err()
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return nil, nil, err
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

// Watches counts the open watches.
func (b *Broker) Watches() (count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for stream := range b.streams {
		count += len(stream.watchers)
	}
	return count
}
