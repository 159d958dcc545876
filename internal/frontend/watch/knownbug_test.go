package watch

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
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

// This is one way in which corruption of the runtime can silence a watch. Which way an injection took is not known.
func TestKnownBugAStreamWhoseGoroutineIsNeverWokenStaysSilent(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		spoke := make(chan struct{})
		go func() {
			defer close(spoke)
			_, _ = s.stream.Next()
		}()
		synctest.Wait()
		s.broker.mutex.Lock()
		s.stream.wake = make(chan struct{}, 1) // a channel that has lost its waiter
		s.broker.mutex.Unlock()
		s.put(nil, "a")
		var wrong error
		select {
		case <-spoke:
		case <-time.After(time.Minute):
			wrong = errors.New("the stream has neither sent its event nor ended")
		}
		knownbug.Shows(s.T, wrong)
	})
}
