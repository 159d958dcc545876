package local

import (
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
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

// The others have died, or have been restarted and are replaying too.
func TestALagEndsWhenNoMajorityIsAhead(t *testing.T) {
	l, now := new(lag), time.Now()
	trail(l, &now, 1000, 25*time.Millisecond)
	view := consensus.View{Reached: uint64(now.UnixMilli())}
	view.Confirmed.Position = view.Reached - 2000
	if l.review(&view, now.Add(time.Second)); l.lagging.Load() {
		t.Error("it still sends its clients away")
	}
}
