package watch

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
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

// A stuckSender takes no parcel.
type stuckSender struct{ blamesClient bool }

func (stuckSender) Wake()                {}
func (s stuckSender) AwaitsClient() bool { return s.blamesClient }

func TestAParcelThatDoesNotMoveEndsItsConnectionUnlessTheClientIsSlow(t *testing.T) {
	for _, slowClient := range []bool{false, true} {
		tell(t, func(s *fixture) {
			caller := access.New(access.Config{}).Enter(io.NopCloser(nil), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}, 0)
			stream := s.broker.OpenFor((&access.Address{Caller: caller}).Context(s.Context()), stuckSender{slowClient})
			defer stream.End(nil)
			s.must(stream.Create(Spec{Key: keyA}))
			time.Sleep(10 * time.Second)
			s.must(stream.Err())
			time.Sleep(10 * time.Second)
			if synctest.Wait(); (stream.Err() == nil) != slowClient || caller.Closed() == slowClient {
				t.Error(slowClient, stream.Err(), caller.Closed())
			}
		})
	}
}
