package pace

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
)

// detours returns in how many of a second's milliseconds a replica prefers its peers, who apply an entry every 10 ms.
func detours(l *Lag, from, behind, latency time.Duration) (count int) {
	const round = 10 * time.Millisecond
	for now := from; now < from+time.Second; now += time.Millisecond {
		view := consensus.View{Reached: uint64(now / round)}
		if view.Confirmed.Position = uint64((now - behind) / round); view.Confirmed.Position < view.Reached {
			view.Front = 0b110
		}
		if l.Review(&view, latency, now); l.Quicker(&view) == 0b110 {
			count++
		}
	}
	return count
}

func TestRequestsGoToPeersOnlyWhileThatIsQuicker(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		behind, latency time.Duration
		quicker         bool
	}{{0, 0, false}, {15 * ms, ms, false}, {35 * ms, ms, true}, {35 * ms, 100 * ms, false}, {70 * ms, 100 * ms, true}, {time.Minute, 240 * ms, true}} {
		for _, start := range []Lag{{}, {goal: 1 << 62, late: true}, {goal: 1, since: 9 * time.Hour}} {
			first := detours(&start, time.Hour, c.behind, c.latency)
			second := detours(&start, time.Hour+time.Second, c.behind, c.latency)
			if c.quicker && (first < 870 || second != 1000) || !c.quicker && (first > 40 || second != 0) {
				t.Errorf("%+v: it prefers them for %d and %d ms of two seconds", c, first, second)
			}
			if left := detours(&start, time.Hour+2*time.Second, 5*ms, c.latency); left > 10 {
				t.Errorf("%+v: it prefers them for %d ms after it has caught up", c, left)
			}
		}
	}
}

func TestTheNodesOwnChoiceOfPeersComesFirst(t *testing.T) {
	late := Lag{late: true}
	if got := late.Quicker(&consensus.View{Ahead: 0b011, Front: 0b110}); got != 0b011 {
		t.Error(got)
	}
}
