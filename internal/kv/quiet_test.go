package kv

import (
	"math"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// calmGroup has one lease, 8, which has just been renewed after two minutes of timely renewals.
func calmGroup(t *testing.T, ttl int64) group {
	g := newGroup(t, 3)
	g.serving(true)
	g.apply(batchOf(&pb.LeaseRevokeRequest{Id: 7}, grant(8, ttl), leased("lock", 8)))
	g.renewing(2*time.Minute, min(time.Duration(ttl)*time.Second/3, time.Minute))
	return g
}

func (g group) serving(so bool) {
	for _, r := range g {
		r.Serving = so
	}
}

// claimsIn is run, and counts the first seat's claims.
func (g group) claimsIn(duration time.Duration) (count int) {
	for range duration / tick {
		batches, claims := g.tick(), g.claim()
		if len(claims) > 0 && claims[0].Seat == 0 {
			count++
		}
		if batches = append(batches, claims...); len(batches) > 0 {
			g.apply(batches...)
		}
	}
	return count
}

func (g group) renewing(duration, every time.Duration) (claims int) {
	for range duration / every {
		claims += g.claimsIn(every)
		g.apply(batchOf(&pb.LeaseRenewRequest{Id: 8}))
	}
	return claims
}

func TestALeaseThatIsRenewedOnTimeNeedsFewClaims(t *testing.T) {
	slow.Test(t)
	const period = 20 * time.Minute
	for ttl, most := range map[int64]int{5: 0, 10: 0, 60: 0, 3600: int(period / maxUnclaimed)} {
		g := calmGroup(t, ttl)
		if claims := g.renewing(period, time.Duration(ttl)*time.Second/3); claims > most || g[0].totals().Leases != 1 {
			t.Errorf("a lease of %d s took %d claims", ttl, claims)
		}
	}
}

func TestALeaseEndsOnTimeInAQuietGroup(t *testing.T) {
	for _, ttl := range []int64{minTTL, 10, 60, 600} {
		calmGroup(t, ttl).endsAfter(time.Duration(ttl)*time.Second, 2*tick)
	}
}

func TestRequestsBringBackTheClaims(t *testing.T) {
	g, claims := calmGroup(t, 600), 0
	for i := range 30 * time.Second / tick {
		for range 100 * tick / time.Second {
			g.apply(batchOf(put("k", "v")))
		}
		if count := g.claimsIn(tick); i >= 20*time.Second/tick {
			claims += count
		}
	}
	if claims < int(10*time.Second/claimInterval)-1 {
		t.Errorf("%d claims in the last 10 s", claims)
	}
}

func TestAnOutageCostsAQuietLeaseLittle(t *testing.T) {
	const ttl, age = 20 * time.Second, 3 * time.Second
	for noticed, left := range map[bool]time.Duration{true: ttl - age - claimInterval, false: ttl/2 - tick} {
		g := calmGroup(t, int64(ttl/time.Second))
		g.run(age)
		g.serving(!noticed)
		waiting := g.outage(time.Minute)
		g.serving(true)
		g.apply(waiting...)
		g.endsAfter(left-tick, claimInterval)
	}
}

func TestARestartOfAQuietGroupMakesALeaseLateButNotEarly(t *testing.T) {
	slow.Test(t)
	for ttl, lateness := range map[time.Duration]time.Duration{10 * time.Second: 6 * time.Second, 10 * time.Minute: 2 * maxUnclaimed} {
		for age := ttl / 10; age < ttl; age += ttl / 7 {
			g := calmGroup(t, int64(ttl/time.Second))
			age = age.Round(tick)
			g.run(age)
			g.restart()
			g.endsAfter(ttl-age, lateness+claimInterval)
		}
	}
}

func TestALeaseEndsInAQuietGroupThatKeepsRestarting(t *testing.T) {
	const ttl = 5 * time.Minute
	for _, uptime := range []time.Duration{3 * time.Second, 20 * time.Second, 50 * time.Second} {
		g := calmGroup(t, int64(ttl/time.Second))
		for range 2*ttl/uptime + 1 {
			g.restart()
			g.run(uptime)
		}
		if g[0].totals().Leases > 0 {
			t.Errorf("with a restart every %v, the lease has outlasted twice its TTL", uptime)
		}
	}
}

// A lock's holder renews its lease while it waits for that time.
func TestTheTimeSinceALossPassesInAQuietGroup(t *testing.T) {
	g := calmGroup(t, 10)
	for _, r := range g {
		r.Reset(Reset{Epoch: 5, Index: 1000, Horizon: horizon, Lossy: true})
	}
	const every = 3 * time.Second
	claims := 0
	for passed := every; passed <= 20*time.Minute; passed += every {
		claims += g.renewing(every, every)
		if known := time.Duration(g[0].intactMillis()) * time.Millisecond; known > passed || known < passed-passed/graceSteps-2*claimInterval {
			t.Fatalf("after %v, %v are known to have passed", passed, known)
		}
	}
	if claims > 120 {
		t.Errorf("that took %d claims", claims)
	}
}

func TestFalseVotesLapseInAQuietGroup(t *testing.T) {
	g := calmGroup(t, 3600)
	for _, r := range g {
		r.Timers.timers[0].shorten(0)
		g.run(tick)
		r.Timers.timers = nil
		if g.run(2 * r.voteLife()); r.totals().Leases == 0 {
			t.Fatal("the votes have added up")
		}
	}
}

func TestCorruptCalmEndsNoLeaseEarlyOrLate(t *testing.T) {
	for _, wrong := range []time.Duration{math.MinInt64, math.MaxInt64} {
		g := calmGroup(t, 10)
		for _, r := range g {
			r.Timers.calm, r.Timers.sinceClaim, r.Timers.timers[0].ttl = wrong, wrong, -wrong
		}
		g.endsAfter(10*time.Second, claimInterval)
	}
}
