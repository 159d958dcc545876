package kv

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// outage lets time pass while nothing is ordered, and returns the votes and claims that wait.
func (g group) outage(duration time.Duration) (waiting []Batch) {
	for range duration / tick {
		waiting = append(append(waiting, g.tick()...), g.claim()...)
	}
	return waiting
}

// The replicas run, but are cut off from each other or wait for an absent one.
func TestAnOutageDoesNotCountAgainstALease(t *testing.T) {
	g := newGroup(t, 5)
	g.run(time.Second)
	g.outage(time.Minute)
	for _, r := range g {
		if left := r.watch.timeLeft(7); left != 3 {
			t.Fatalf("%d s are left", left)
		}
	}
	g.endsAfter(4*time.Second-claimCredit, claimInterval+3*tick)
}

func TestOnlyTheStartOfAnOutageCountsAgainstALease(t *testing.T) {
	const ttl = MinTTL * time.Second
	for phase := time.Duration(0); phase < claimInterval; phase += tick {
		g := newGroup(t, 3)
		g.run(phase)
		g.apply(batchOf(&pb.LeaseRevokeRequest{Id: 7}, grant(8, MinTTL), leased("lock", 8)))
		g.run(ttl / 3) // its holder is about to renew it
		g.apply(g.outage(1500 * time.Millisecond)...)
		g.endsAfter(ttl*2/3-claimCredit, claimInterval+3*tick)
	}
}

func TestEntriesThatAreAppliedInAnOutageBuyNoTime(t *testing.T) {
	for name, entry := range map[string]func(old []Batch) []Batch{
		"empty":         func([]Batch) []Batch { return nil },
		"a write":       func([]Batch) []Batch { return []Batch{batchOf(put("k", "v"))} },
		"claims, again": func(old []Batch) []Batch { return old },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 3)
			g.run(time.Second)
			old := g.outage(claimInterval)
			g.apply(old...)
			var waiting []Batch
			for range 10 * time.Second / tick {
				waiting = append(waiting, g.outage(tick)...)
				g.apply(entry(old)...)
			}
			if g.apply(waiting...); g[0].totals().Leases == 0 {
				t.Fatal("a lease ended while no renewal could be ordered")
			}
		})
	}
}

// A dead client's lock must not stay for good, however slow the group is.
func TestALeaseEndsInAGroupThatSeldomAnswers(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 2 * time.Second, 2 * recentClaims * claimInterval} {
		g := newGroup(t, 3)
		for range 5*time.Second/claimCredit + 1 {
			if g[0].totals().Leases == 0 {
				t.Fatalf("with an entry every %v, the lease ended early", gap)
			}
			g.apply(g.outage(gap)...)
		}
		if g[0].totals().Leases > 0 {
			t.Errorf("with an entry every %v, the lease did not end", gap)
		}
	}
}

func TestAReplicaThatWasCutOffCatchesUpWithALease(t *testing.T) {
	g := newGroup(t, 3)
	g.run(4 * time.Second)
	g[0].Timers = &Timers{claimant: claimant{counted: claimCredit}}
	g.run(claimInterval)
	if left := g[0].watch.timeLeft(7); left > 1 {
		t.Fatalf("%d s are left", left)
	}
}

func TestCorruptCreditCostsALeaseAtMostOneInterval(t *testing.T) {
	for _, wrong := range []time.Duration{math.MinInt64, math.MaxInt64} {
		g := newGroup(t, 3)
		g.run(time.Second)
		for _, r := range g {
			r.Timers.claimant = claimant{sinceClaim: -wrong, counted: wrong, sent: [recentClaims]uint64{1, 2, 3}}
		}
		g.endsAfter(4*time.Second, claimInterval+2*tick)
	}
}

func TestARestartOfAnIdleGroupMakesALeaseOnlyASecondLate(t *testing.T) {
	const ttl, age = time.Minute, 27 * time.Second
	g := newGroup(t, 3)
	g.apply(batchOf(&pb.LeaseRevokeRequest{Id: 7}, grant(8, int64(ttl/time.Second)), leased("lock", 8)))
	for range 6 {
		g.run(ttl / 3)
		g.apply(batchOf(&pb.LeaseRenewRequest{Id: 8}))
	}
	g.run(age)
	g.restart()
	g.endsAfter(ttl-age, 2*claimInterval+2*tick)
}

func TestClaimsMoveByNoMoreThanTheLeewayWhateverTheClockSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var c claimant
	for range 10_000 {
		if c.timeToCount(tick); c.isDue(time.Duration(random.Uint64()), true) {
			if (c.sinceClaim - claimInterval).Abs() > claimLeeway {
				t.Fatalf("a claim comes %v after the last", c.sinceClaim)
			}
			c.sinceClaim = 0
		} else if c.sinceClaim >= claimInterval+claimLeeway {
			t.Fatalf("there is no claim after %v", c.sinceClaim)
		}
	}
}

func TestReplicasComeToClaimTogetherBesideAWrongClock(t *testing.T) {
	g := newGroup(t, 5)
	g.apply(batchOf(grant(8, 60)))
	for seat, r := range g {
		r.Timers.ticked, r.Timers.sinceClaim = time.Duration(seat)*1234*time.Millisecond, time.Duration(seat)*claimInterval/5
	}
	for step := range 10 * time.Second / tick {
		g[0].Timers.ticked += time.Hour / 7
		votes, claims := g.tick(), g.claim()
		sound := slices.DeleteFunc(slices.Clone(claims), func(b Batch) bool { return b.Seat == 0 })
		if step*tick > 5*time.Second && len(sound) != 0 && len(sound) != 4 {
			t.Fatalf("after %v, %d claim by themselves", step*tick, len(sound))
		}
		g.apply(append(votes, claims...)...)
	}
}
