package watch

import (
	"testing"
	"testing/synctest"
	"time"
)

// This is one way in which corruption of the runtime can silence a watch. Which way an injection took is not known.
func TestAStreamWhoseGoroutineIsNeverWokenEnds(t *testing.T) {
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
		select {
		case <-spoke:
		case <-time.After(time.Minute):
			t.Error("the stream has neither sent its event nor ended")
		}
	})
}
