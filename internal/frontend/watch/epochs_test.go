package watch

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// rollCall opens an epoch that keeps history. It loses the revisions after last, and vouches for those up to kept.
func (b *fakeBackend) rollCall(kept, last int64) (opened int64) {
	b.with(func() {
		for ; b.index > last; b.index-- {
			delete(b.revisions, b.index)
		}
		b.epoch, b.index = b.epoch+1, b.index+1000
		opened = b.index
		b.records = append(b.records, &v1.Epoch{
			Epoch: b.epoch, Index: uint64(b.index), PreviousEpoch: b.epoch - 1, PreviousIndex: uint64(kept), LastIndex: uint64(last), RollCall: true,
		})
	})
	return opened
}

func (s *fixture) expectExactly(revisions ...int64) {
	s.Helper()
	var got []int64
	for len(got) < len(revisions) {
		for _, event := range s.expect(Events).Events {
			got = append(got, event.Kv.ModRevision)
		}
	}
	if !slices.Equal(got, revisions) {
		s.Fatalf("got revisions %d, want %d", got, revisions)
	}
}

func TestAConnectedWatchGoesOnAcrossARollCallWithoutTheLostEventsThatItHadQueued(t *testing.T) {
	for _, feed := range []string{"live", "silent"} {
		t.Run(feed, func(t *testing.T) {
			tell(t, func(s *fixture) {
				s.watch(Spec{Key: keyA})
				seen := s.put(nil, "a")
				s.expectExactly(seen)
				unsealed := s.put(nil, "a")
				s.put(nil, "a")
				synctest.Wait()
				s.rollCall(seen, unsealed)
				s.with(func() { s.silent = feed == "silent" })
				later := s.put(nil, "a")
				time.Sleep(time.Second)
				s.expectExactly(unsealed, later)
				s.expectExactly(s.put(nil, "a"))
			})
		})
	}
}

func TestAConnectedWatchThatDeliveredARevisionInTheGapEnds(t *testing.T) {
	tell(t, func(s *fixture) {
		s.watch(Spec{Key: keyA})
		kept, lost := s.put(nil, "a"), s.put(nil, "a")
		s.expectExactly(kept, lost)
		opened := s.rollCall(kept, kept)
		if r := s.expect(Compacted); r.Epoch != 2 || r.CompactRevision != opened {
			s.Errorf("got %+v", r)
		}
	})
}

func TestAWatchThatIsReadingHistoryGetsNoPageFromBeforeARollCall(t *testing.T) {
	tell(t, func(s *fixture) {
		kept := s.put(nil, "a")
		s.put(nil, "a")
		s.with(func() { s.roundTrip = 10 * time.Millisecond })
		s.watch(Spec{Key: keyA, StartRevision: kept})
		time.Sleep(50 * time.Millisecond) // its page has come
		s.rollCall(kept, kept)
		later := s.put(nil, "a")
		time.Sleep(time.Second)
		s.expectExactly(kept, later)
	})
}

func TestAResumedWatchGoesOnUnlessItComesFromAGap(t *testing.T) {
	tell(t, func(s *fixture) {
		var witnessed []int64
		s.broker.OnLostRevision = func(revision int64) { witnessed = append(witnessed, revision) }
		kept, last, lost := s.put(nil, "a"), s.put(nil, "a"), s.put(nil, "a")
		opened := s.rollCall(kept, last)
		later := s.put(nil, "a")
		for _, epoch := range []uint64{0, 1} {
			s.watch(Spec{Key: keyA, StartRevision: kept + 1, Epoch: epoch})
			s.expectExactly(last, later)
			for _, seen := range []int64{last, lost} {
				s.watch(Spec{Key: keyA, StartRevision: seen + 1, Epoch: epoch})
				if r := s.expect(Compacted); r.CompactRevision != opened {
					s.Errorf("got %+v", r)
				}
			}
		}
		s.watch(Spec{Key: keyA, StartRevision: opened})
		s.expectExactly(later)
		if !slices.Equal(witnessed, []int64{lost, lost}) {
			s.Errorf("witnesses of %d were reported, want two of %d", witnessed, lost)
		}
	})
}

func TestGapsAreReadOnceInAnEpochUnlessTheyRot(t *testing.T) {
	tell(t, func(s *fixture) {
		var reads atomic.Int64
		s.broker.mutex.Lock()
		s.broker.ask = func(ctx context.Context, b backend.Backend, request *v1.Request) (*v1.Response, func() bool, error) {
			if request.GetEpochs() != nil {
				reads.Add(1)
			}
			return backend.AskChecked(ctx, b, request)
		}
		s.broker.mutex.Unlock()
		kept, lost := s.put(nil, "b"), s.put(nil, "b")
		s.rollCall(kept, kept)
		for range 10 {
			s.watch(Spec{Key: keyA, StartRevision: kept})
		}
		synctest.Wait()
		s.broker.gaps.Load().gaps[0].Kept++
		s.watch(Spec{Key: keyA, StartRevision: lost + 1})
		if s.expect(Compacted); reads.Load() != 2 {
			s.Errorf("%d reads of the records", reads.Load())
		}
	})
}
