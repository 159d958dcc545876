package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

func TestCheckpointerWaitsForTheStateMachineButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrecedence()
		for _, busy := range []time.Duration{0, 3 * time.Millisecond, time.Minute, 7 * time.Millisecond} {
			p.setApplying(true)
			time.AfterFunc(busy, func() { p.setApplying(false) })
			if waited := timed(p.awaitIdle); waited != min(busy, longestDeference) {
				t.Errorf("it waited %v for %v of work", waited, busy)
			}
			time.Sleep(busy)
			synctest.Wait()
		}
	})
}

func TestStateMachineRestsOnlyIfStarvedAndBypassed(t *testing.T) {
	const ms = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		p := newPrecedence()
		p.lateness.Store(1 << 62)
		for _, c := range []struct {
			late, work, rest time.Duration
			bypassed         bool
		}{
			{12 * ms, 5 * ms, 0, true},
			{30 * ms, 5 * ms, 0, false},
			{30 * ms, 5 * ms, 20 * ms, true},
			{30 * ms, ms / 2, 2 * ms, true},
			{time.Hour, time.Second, longestRest, true},
			{0, 5 * ms, 0, true},
		} {
			for range 80 {
				p.noteTick(c.late)
			}
			machine := p.resting(func() bool { return c.bypassed }, func([]any) { time.Sleep(c.work) })
			took := timed(func() {
				for range 100 {
					machine(nil)
				}
			})
			if rest := took/100 - c.work; rest != c.rest {
				t.Errorf("%+v: it rests %v", c, rest)
			}
		}
	})
}
