package server

import (
	"math"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestThriftLastsWhileASmallMachinesCoresAreShort(t *testing.T) {
	has := func(policy uint32) bool {
		attributes, err := unix.SchedGetAttr(unix.Getpid(), 0)
		return err == nil && attributes.Policy == policy
	}
	if !has(unix.SCHED_NORMAL) {
		t.Skip("the process has a scheduling policy of its own")
	}
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(leastProcessors))
	th, now, used := thrift{score: math.MaxInt}, time.Duration(0), usage{}
	short, alone := usage{own: 0.7, unused: 0.5, cores: 2}, usage{own: 1.9, cores: 2}
	for i, c := range []struct {
		seconds int
		usage
		on bool
	}{
		{5, alone, false},
		{5, usage{own: 0.1, unused: 1, cores: 2}, false},
		{5, usage{own: 0.5, cores: 2}, false},
		{5, usage{own: 5, cores: 8}, false},
		{2, short, false},
		{9, short, true},
		{2, alone, true},
		{1, alone, false},
	} {
		for range c.seconds {
			now, used = now+time.Second, usage{used.own + c.own, used.unused + c.unused, c.cores}
			th.review(now, func() usage { return used })
		}
		if processors := runtime.GOMAXPROCS(0); th.on.Load() != c.on || has(unix.SCHED_BATCH) != c.on || (processors == 2) != c.on {
			t.Errorf("case %d: on is %v, and batch %v, with %d processors", i, th.on.Load(), has(unix.SCHED_BATCH), processors)
		}
	}
}
