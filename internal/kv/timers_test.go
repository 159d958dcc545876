package kv

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestBucketsFindExactlyTheTimersThatAreDue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, start := range []time.Duration{0, math.MaxInt64 - time.Minute} {
		timers, found := &Timers{now: start, nowCheck: checkOfClock(start)}, 0
		for range 5000 {
			for range 5 {
				timers.restart(random.Int64N(1000), lease{ttl: []int64{0, 2, 10, MaxTTL}[random.IntN(4)]}, 1, renewed)
			}
			timers.remove(random.Int64N(1000))
			timers.advance(tick)
			var want []int
			from := random.Uint()
			for step := range uint(len(timers.timers)) {
				i := (from%uint(len(timers.timers)) + step) % uint(len(timers.timers))
				if timer := timers.timers[i]; !timer.running {
					t.Fatalf("%+v does not run", timer)
				} else if timer.left(timers.now) <= 0 {
					want = append(want, int(i))
				}
			}
			if got := slices.Collect(timers.due(from)); !slices.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
			for _, i := range want {
				timers.set(i, revoteAfter)
			}
			found += len(want)
		}
		if found < 1000 {
			t.Fatalf("only %d were due", found)
		}
	}
}

func TestATickPassesOverTimersThatAreNotDue(t *testing.T) {
	r := newRig(t, Limits{})
	for id := range int64(1000) {
		r.must(grant(id+1, 60))
	}
	r.pass(time.Second)
	for i, bucket := range r.Timers.buckets {
		if left := bucket.soonest - r.Timers.now; left < 58*time.Second || bucket.waiting != 0 {
			t.Errorf("bucket %d is looked at in %v, and waits for %b", i, left, bucket.waiting)
		}
	}
}

// The damage is on every replica, so no vote of a sound one hides it.
func TestCorruptBucketsAndClocksEndLeasesOnTime(t *testing.T) {
	eachBucket := func(wrong timerBucket) func(*Timers) {
		return func(t *Timers) { t.buckets = slices.Repeat([]timerBucket{wrong}, 2*len(t.buckets)) }
	}
	for name, damage := range map[string]func(*Timers){
		"late buckets":     eachBucket(timerBucket{soonest: time.Hour}),
		"early buckets":    eachBucket(timerBucket{math.MinInt64 / 2, math.MaxUint64}),
		"no buckets":       func(t *Timers) { t.buckets = nil },
		"a clock ahead":    func(t *Timers) { t.now += time.Hour },
		"a clock behind":   func(t *Timers) { t.now -= time.Hour },
		"a zeroed clock":   func(t *Timers) { t.now, t.nowCheck = 0, 0 },
		"a stopped timer":  func(t *Timers) { t.timers[0].running = false },
		"a timer that ran": func(t *Timers) { t.timers[0].end, t.buckets[0].soonest = 0, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 3)
			var list []any
			for id := range int64(3 * sweepsPerTick) {
				list = append(list, grant(100+id, 5))
			}
			g.apply(batchOf(list...))
			g.run(2 * time.Second)
			for _, r := range g {
				damage(r.Timers)
			}
			g.endsAfter(3*time.Second, 3*claimInterval)
		})
	}
}
