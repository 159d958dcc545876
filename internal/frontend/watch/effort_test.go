package watch

import (
	"context"
	"testing"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// highestEffort returns that of the reads which bring some watches up to date, if a unit takes so long.
// It fails if they leave the state machine no time for others.
func highestEffort(t *testing.T, watches int, unit, roundTrip time.Duration) (highest uint32) {
	tell(t, func(s *fixture) {
		var busy time.Duration
		s.broker.mutex.Lock()
		s.broker.ask = func(ctx context.Context, via backend.Backend, request *v1.Request) (*v1.Response, func() bool, error) {
			if r := request.GetHistory(); r != nil {
				work := time.Duration(max(r.Effort, 1)) * unit
				s.with(func() { highest, busy = max(highest, r.Effort), busy+work })
				time.Sleep(work)
			}
			return backend.AskChecked(ctx, via, request)
		}
		s.broker.mutex.Unlock()
		for _, key := range append(numberedKeys("quiet", watches-1), "a") {
			s.watch(Spec{Key: []byte(key)})
		}
		s.with(func() { s.silent, s.roundTrip = true, roundTrip })
		first, last := s.put(nil, "a"), int64(0)
		for range 24_000 {
			last = s.put(nil, "a")
		}
		began := time.Now()
		if s.expectRevisions(first, last); unit > briefRead && busy > time.Since(began)*3/4 {
			s.Errorf("history took %v of %v", busy, time.Since(began))
		}
		s.with(func() { s.roundTrip = 0 })
		time.Sleep(2 * roundTrip)
	})
	return highest
}

func TestReadsOfHistoryStayShortOnASlowMachine(t *testing.T) {
	if effort := highestEffort(t, 1, 500*time.Millisecond, time.Millisecond); effort > 1 {
		t.Errorf("a read held the state machine for %d units of 0.5 s", effort)
	}
}

func TestReadsOfHistoryAreLongOnASlowLink(t *testing.T) {
	if effort := highestEffort(t, 1, 2*time.Millisecond, 400*time.Millisecond); effort != kvapi.MaxHistoryEffort {
		t.Error("no read had more units than", effort)
	}
}

func TestReadsOfHistoryAreLongForManyWatchers(t *testing.T) {
	if effort := highestEffort(t, 4*watchersPerUnit, time.Millisecond, time.Millisecond); effort < 4 {
		t.Error("no read had more units than", effort)
	}
}
