package watch

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// openFrom opens a stream of a plain-text client at an address.
func (s *fixture) openFrom(host byte) *Stream {
	caller := access.New(access.Config{}).Enter(io.NopCloser(nil), &net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}, 0)
	return s.broker.Open((&access.Address{Caller: caller}).Context(s.Context()))
}

// create adds a watch to a stream that has nothing else to say, and returns the answer.
func (s *fixture) create(stream *Stream, spec Spec) Response {
	s.must(stream.Create(spec))
	responses, err := stream.Next()
	s.must(err)
	return responses[0]
}

func numberedKeys(prefix string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint(prefix, i))
	}
	return keys
}

func TestWorkForOneClientIsBoundedAndOthersStayOnTheFeed(t *testing.T) {
	const watches, events = 2000, 5000 // ten million matches
	tell(t, func(s *fixture) {
		greedy, sameHost := s.openFrom(1), s.openFrom(1)
		defer greedy.Close()
		defer sameHost.Close()
		for range watches {
			s.create(greedy, Spec{Key: []byte("b/"), RangeEnd: []byte("b0"), NoPut: true})
		}
		s.create(sameHost, Spec{Key: keyA})
		s.watch(Spec{Key: keyA})
		began := time.Now()
		revision := s.put(nil, append(numberedKeys("b/", events), "a")...)
		synctest.Wait()
		s.broker.mutex.Lock()
		if work := greedy.share.debt; work > 2*workPerPoll {
			s.Errorf("one entry cost %d units for one client", work)
		}
		if sameHost.queued != 1 || s.stream.queued != 1 {
			s.Error("a light stream lost its place on the feed")
		}
		s.broker.mutex.Unlock()
		if s.expectRevisions(revision, revision); time.Since(began) > 0 {
			s.Error("another client had to wait")
		}

		// Looking through history for the parked watchers is rationed as well.
		s.must(greedy.RequestProgress())
		responses, err := greedy.Next()
		if s.must(err); responses[0].Kind != Progress || responses[0].Index != revision {
			s.Errorf("got %+v", responses[0])
		}
		if polls := int(time.Since(began) / pollInterval); polls < watches*events/workPerPoll/2 {
			s.Errorf("it was given all that work in %d polls", polls)
		}
	})
}

func TestThrottledWatchesSeeExactlyTheirHistory(t *testing.T) {
	slow.Test(t)
	randomWatches(t, func(s *fixture, step int64) {
		if step%97 == 0 {
			s.broker.mutex.Lock()
			defer s.broker.mutex.Unlock()
			s.stream.charge(int(step%7+1) * workPerPoll)
		}
	})
}

func TestWatchesOfOneClientAreLimitedAcrossStreams(t *testing.T) {
	tell(t, func(s *fixture) {
		spec := Spec{Key: make([]byte, 1<<20)}
		for range maxWatchBytesOfClient/spec.size() + 1 {
			stream := s.openFrom(1)
			defer stream.Close()
			if errors.Is(s.create(stream, spec).Reason, ErrTooManyWatches) {
				s.watch(spec)
				return
			}
		}
		s.Error("no watch was rejected")
	})
}

func TestDamagedShareHeals(t *testing.T) {
	for _, wrong := range []int{-(math.MinInt / 2), math.MinInt / 2} {
		tell(t, func(s *fixture) {
			s.watch(Spec{Key: keyA})
			s.broker.mutex.Lock()
			*s.stream.share, s.stream.debt = share{wrong, wrong, wrong, wrong, uint(wrong)}, wrong
			clear(s.broker.shares)
			s.broker.mutex.Unlock()
			revision := s.put(nil, "a")
			s.expectRevisions(revision, revision)
			time.Sleep(2 * pollInterval)
			s.watch(Spec{Key: keyA})
		})
	}
}

func TestBurstReachesAWatcherThoughSlowReadersHoldTheRoomForIt(t *testing.T) {
	tell(t, func(s *fixture) {
		controller := access.New(access.Config{})
		enter := func(host byte) *access.Caller {
			return controller.Enter(io.NopCloser(nil), &net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}, 0)
		}
		enter(1).Hold(100 << 20)
		s.stream.Close()
		s.stream = s.broker.Open((&access.Address{Caller: enter(2)}).Context(s.Context()))
		first := s.watch(Spec{Key: keyA}).Index + 1
		for range 12 {
			s.put(make([]byte, 1<<20), "a")
			synctest.Wait()
		}
		s.expectRevisions(first, first+11)
	})
}

// A stream that blocks while it sends a batch keeps that batch for as long as its client likes.
func TestQueueThatWaitedForHistoryIsChargedWhenItIsTaken(t *testing.T) {
	tell(t, func(s *fixture) {
		first := s.put(nil, "a")
		s.watch(Spec{Key: []byte("other")})
		s.with(func() { s.roundTrip = 100 * time.Millisecond })
		s.watch(Spec{Key: keyA, StartRevision: first})
		s.put(make([]byte, 1<<20), "a")
		synctest.Wait()
		s.expectRevisions(first, first)
		if s.stream.held < 1<<20 {
			s.Errorf("a batch with a value of 1 MiB is charged %d bytes", s.stream.held)
		}
		s.expectRevisions(first+1, first+1)
	})
}
