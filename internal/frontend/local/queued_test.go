package local

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
)

func TestOnlyEntriesThatAlwaysWaitToBeAppliedMakeAQueue(t *testing.T) {
	const round = 10 * time.Millisecond
	for name, test := range map[string]struct {
		behind func(step uint64) uint64
		view   consensus.View
		want   time.Duration
	}{
		"it keeps up":       {func(uint64) uint64 { return 0 }, consensus.View{Accepting: true}, 0},
		"it catches up":     {func(step uint64) uint64 { return step % 8 }, consensus.View{Accepting: true}, 0},
		"it stays behind":   {func(uint64) uint64 { return 6 }, consensus.View{Accepting: true}, 5 * round},
		"it forwards calls": {func(uint64) uint64 { return 60 }, consensus.View{Accepting: true, Ahead: 0b110}, 0},
	} {
		u, now, view, got := unsealed{commits: []commit{{position: 1 << 60}}}, time.Unix(1000, 0), test.view, time.Duration(0)
		for step := uint64(100); step < 200; step++ {
			now, view.Committed, view.Reached, view.Confirmed.Position = now.Add(round), step, step, step-test.behind(step)
			if u.look(&view, now); step%10 == 9 {
				got = u.take(now)
			}
		}
		if got != test.want {
			t.Errorf("%s: the queue is %v", name, got)
		}
		if stuck := u.take(now.Add(time.Second)); test.want > 0 && stuck != test.want+time.Second {
			t.Errorf("%s: after a second with no look, the queue is %v", name, stuck)
		}
	}
}

func TestAPathThatHasBecomeLongerIsNoQueueForLong(t *testing.T) {
	const longer, queue = 200 * time.Millisecond, 80 * time.Millisecond
	floor := linkFloor(-1 << 62)
	after := func(periods int, wait time.Duration, overloaded bool) (above time.Duration) {
		for range periods {
			above = floor.above(wait, overloaded)
		}
		return above
	}
	if got := after(100, longer, false); got > longer/20 {
		t.Error("after ten calm seconds it counts for", got)
	}
	if got := after(100, longer+queue, true); got < queue*3/4 {
		t.Error("after ten seconds of overload a queue counts for", got)
	}
	if after(1, 0, true); after(1, queue, true) != queue {
		t.Error("the floor does not fall")
	}
}
