package watch

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestGraceLengthensAnOutageOnlyWhileItLasts(t *testing.T) {
	grace := 3 * time.Second
	o := outage{life: t.Context(), ready: func() error { return context.Canceled }, grace: func() time.Duration { return grace }}
	ended := func(after time.Duration) bool {
		for range after / pollInterval {
			o.poll()
		}
		return o.serving.Err() != nil
	}
	if o.end(); ended(3900*time.Millisecond) || !ended(pollInterval) {
		t.Error("a slow election does not get 4 s")
	}
	if o.end(); ended(2 * time.Second) {
		t.Error("the second one does not")
	}
	if grace = 0; !ended(pollInterval) {
		t.Error("a replica that has been cut off meanwhile keeps its clients")
	}
}

// The replica applies one change in the time of ten, and forwards its reads.
func TestAWatchThatStaysOnAReplicaThatLagsIsNotHeldUpByItsFeed(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		s.with(func() { s.silent, s.lagging = true, true })
		first := s.put(nil, "other")
		for range 1000 {
			s.put(nil, "other")
		}
		last := s.put(nil, "a")
		done := make(chan struct{})
		go func() {
			defer close(done)
			for revision := first; revision <= last; revision++ {
				s.with(func() { s.follower(encodeChanges(s.epoch, revision, s.revisions[revision])) })
				time.Sleep(10 * time.Millisecond)
			}
		}()
		began := time.Now()
		responses, err := s.stream.Next()
		if s.must(err); time.Since(began) > time.Second || responses[0].Events[0].Kv.ModRevision != last {
			t.Error("the event took", time.Since(began))
		}
		next := s.put(nil, "a")
		if s.must(s.stream.Create(Spec{Key: []byte("b")})); time.Since(began) > time.Second {
			t.Error("a new watch took", time.Since(began))
		}
		<-done
		s.with(func() { s.silent, s.lagging = false, false })
		var seen []int64
		for final := s.put(nil, "a"); !slices.Contains(seen, final); {
			responses, err = s.stream.Next()
			s.must(err)
			for _, r := range responses {
				for _, event := range r.Events {
					seen = append(seen, event.Kv.ModRevision)
				}
			}
		}
		if !slices.Equal(seen, []int64{next, next + 1}) {
			t.Error("it then had", seen)
		}
	})
}
