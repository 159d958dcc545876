package batcher

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// trail shows a lag two seconds of a group that makes an entry each millisecond. It returns how soon
// the replica began to lag for good, or a negative time if it does not lag at the end.
func trail(l *lag, now *time.Time, behind uint64, tick time.Duration) (noticed time.Duration) {
	noticed = -1
	for passed := time.Duration(0); passed < 2*time.Second; passed, *now = passed+tick, now.Add(tick) {
		view := consensus.View{Reached: uint64(now.UnixMilli())}
		if view.Confirmed.Position = view.Reached - behind; behind > 32 {
			view.Ahead = 0b110
		}
		if l.review(&view, *now); !l.lagging.Load() {
			noticed = -1
		} else if noticed < 0 {
			noticed = passed
		}
	}
	return noticed
}

func TestLagGoesByTimeAndNotByEntriesOrTicks(t *testing.T) {
	for _, tick := range []time.Duration{25 * time.Millisecond, 300 * time.Millisecond} {
		l, now := lag{goal: math.MaxUint64}, time.Now()
		for _, behind := range []uint64{0, 200, 1000, 200, 1000, 5} {
			if noticed := trail(&l, &now, behind, tick); (noticed >= 0) != (behind == 1000) || noticed > lagTime+tick {
				t.Errorf("%d ms behind, with ticks of %v: noticed after %v", behind, tick, noticed)
			}
		}
	}
}

func TestReplicaThatLagsAndForwardsSlowlySendsItsClientsElsewhere(t *testing.T) {
	f, _ := newBatcher(3)
	f.lag.lagging.Store(true)
	f.load = load{requests: minRequests}
	if full, _ := f.Shed(false); full {
		t.Fatal("it refuses although it forwards quickly")
	}
	for range 32 {
		f.latency.Store(int64(pace.Average(f.Latency(), time.Second)))
	}
	for range 2 * minRetries {
		if full, retry := f.Shed(false); !full || !retry {
			t.Fatal("full and retry are", full, retry)
		}
	}
	if _, err := f.enqueue(backend.Request{Renewal: true}, nil); !errors.Is(err, backend.ErrRefused) || errors.Is(err, backend.ErrOverloaded) {
		t.Error(err)
	}
}
