package watch

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// clientv3 asks for each watch only once the last has been created.
func TestKnownBugWatchesThatResumeInTurnEachWaitForTheGroup(t *testing.T) {
	tell(t, func(s *fixture) {
		const watches = 1000
		start := s.put(nil, "other")
		s.with(func() { s.roundTrip = 15 * time.Millisecond })
		began := time.Now()
		for i := range watches {
			s.watch(Spec{Key: fmt.Append(nil, i), StartRevision: start})
		}
		var wrong error
		if took := time.Since(began); took > progressInterval {
			wrong = fmt.Errorf("%d watches took %v to come back", watches, took)
		}
		knownbug.Shows(s.T, wrong)
	})
}

// Keelhaul's client has a stream for each watch. This runs in real time, since the cause is how long the
// mutex is held, and on one processor, which stands for a busy machine.
func TestKnownBugManyStreamsThatAreOwedHistoryWaitForTheMutex(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes too many goroutines for the race detector")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := &fixture{T: t, fakeBackend: newFakeBackend()}
	s.broker = newBroker(s.fakeBackend, decodeChanges)
	defer s.broker.Close()
	keys := numberedKeys("k", 20000)
	var heard atomic.Int64
	var opening, running sync.WaitGroup
	opening.Add(len(keys))
	for _, key := range keys {
		running.Go(func() {
			stream := s.openFrom(1)
			err := stream.Create(Spec{Key: []byte(key)})
			for opening.Done(); err == nil; {
				var responses []Response
				if responses, err = stream.Next(); err == nil && responses[len(responses)-1].Kind == Events {
					heard.Add(1)
				}
			}
		})
	}
	opening.Wait()
	s.broker.mutex.Lock() // so that the feed overflows, and all are owed history at once
	for _, key := range keys {
		s.put(nil, key)
	}
	s.broker.mutex.Unlock()
	began := time.Now()
	for int(heard.Load()) < len(keys) && time.Since(began) < progressInterval {
		time.Sleep(pollInterval)
	}
	var wrong error
	if silent := len(keys) - int(heard.Load()); silent > 0 {
		wrong = fmt.Errorf("%d of %d watches were still silent after %v", silent, len(keys), time.Since(began))
	}
	s.broker.Close()
	running.Wait()
	knownbug.MayShow(t, wrong)
}
