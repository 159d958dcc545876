package server

import (
	"runtime"
	"testing"
	"time"
)

func TestBackgroundWorkGivesWayOnlyWhileTheProcessIsBusyAndOthersAreNot(t *testing.T) {
	usual, err := niceness()
	if err != nil || usual == 19 {
		t.Skip("there is no lower priority", err)
	}
	b := startBackground()
	defer b.stop()
	now, used := time.Duration(0), usage{cores: 2}
	b.read = func() usage { return used }
	isLow := func() bool {
		own, _ := niceness()
		return own > usual
	}
	for i, c := range []struct {
		passed      time.Duration
		own, unused float64
		low         bool
	}{
		{time.Second, 0.1, 1.9, false},
		{time.Second, 0.8, 0.4, true},
		{time.Millisecond, 0, 0, true},
		{time.Second, 0.6, 0, false},
		{time.Second, 2, 0, true},
		{-time.Hour, 0, 0, false},
	} {
		now, used.own, used.unused = now+c.passed, used.own+c.own, used.unused+c.unused
		if low := b.run(now, isLow); low != c.low || isLow() {
			t.Errorf("case %d: the work's priority is low: %v; the caller's: %v", i, low, isLow())
		}
	}
}

func TestUsageCoversTheCoresOfTheProcess(t *testing.T) {
	if u := readUsage(); u.cores < 1 || u.cores > runtime.NumCPU() || u.own <= 0 {
		t.Errorf("%+v, on %d cores", u, runtime.NumCPU())
	}
}
