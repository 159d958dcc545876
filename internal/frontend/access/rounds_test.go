package access

import (
	"context"
	"crypto/x509"
	"math"
	"testing"
	"time"
)

func TestACrowdIsReviewedSeldomButAlwaysInTheEnd(t *testing.T) {
	for callers, want := range map[int64]int{math.MinInt64: 80, callersPerRest - 1: 80, callersPerRest: 40, 20_000: 10, math.MaxInt64: 10} {
		r, reviews := rounds{rested: math.MaxUint}, 0
		for range 81 {
			if r.isDue(callers) {
				reviews++
			}
		}
		if reviews != want && reviews != want+1 {
			t.Errorf("%d callers have %d reviews, and not %d", callers, reviews, want)
		}
	}
}

func TestInACrowdAConnectionStillEndsWithItsCertificate(t *testing.T) {
	withRevoker(t, func(r revoker) {
		ctl := r.replica(Config{Limits: Limits{Connections: 1 << 20}}, r.group)
		for range longestRest * callersPerRest {
			enter(ctl, 2)
		}
		for _, life := range []time.Duration{time.Second, 2 * time.Second, 9 * time.Second, 10 * time.Second} {
			device, watch := watching(ctl, func(c *x509.Certificate) { c.NotAfter = time.Now().Add(life) })
			if time.Sleep(life + time.Second + 2*reviewInterval); context.Cause(watch) != errExpired || !device.Closed() {
				t.Errorf("after a life of %v: %v, %v", life, context.Cause(watch), device.Closed())
			}
		}
	})
}

func TestAReplyThatLacksRoomBringsTheNextReview(t *testing.T) {
	ctl := New(Config{Limits: Limits{Passing: 100 << 20}})
	v := enter(ctl, 1)
	if v.Hold(90 << 20); ctl.rounds.isDue(20_000) || v.HasRoom(1<<20) || !ctl.rounds.isDue(20_000) {
		t.Error("it does not, or one was due before")
	}
}
