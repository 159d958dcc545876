package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// newSharingFleet has 600 controllers with one name, and then some with their own.
func newSharingFleet(t *testing.T, named int) *fleet {
	return newFleetOf(t, 600+named, func(i int) Owner { return OwnerOf(fmt.Sprint(max(i, 599))) })
}

// trickle takes the first 600 out of touch, and brings them back at an even rate.
func (f *fleet) trickle(first, last time.Duration) {
	for i := range 600 {
		f.away[i] = f.now + (first + (last-first)*time.Duration(i)/600).Truncate(tick)
	}
}

func TestAFleetThatSharesANameIsWaitedFor(t *testing.T) {
	slow.Test(t)
	f := newSharingFleet(t, 0)
	f.trickle(5*time.Second, 65*time.Second)
	f.away[7] = f.now + 75*time.Second
	f.run(18 * time.Second)
	f.freesALockOnTime() // of another name
	f.losesAfter(time.Minute, 0)
}

func TestTheDeadOfAFleetThatSharesANameEndAMinuteLate(t *testing.T) {
	for name, c := range map[string]struct {
		named int
		// From then on the named are out of touch, for so long, which opens a spell.
		from, length time.Duration
	}{"alone": {}, "in a spell": {400, 0, never}, "before a spell": {400, 25 * time.Second, never}, "beside a short spell": {400, 0, 30 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			slow.Test(t)
			f := newSharingFleet(t, c.named)
			f.trickle(5*time.Second, 35*time.Second)
			f.away[7] = never
			for i := 100; i < 600; i += 2 { // these keep coming back late
				f.away[i] += 30 * time.Second
			}
			f.run(c.from)
			for i := 600; i < len(f.away); i++ {
				f.away[i] = f.now + c.length
			}
			lives := func() bool { _, found := f.group[0].Timers.find(fleetLease(7)); return found }
			if f.run(fleetTTL - fleetPeriod + longestSpell - 2*time.Second - c.from); !lives() {
				t.Fatal("it was not waited for")
			}
			if f.run(fleetPeriod + 3*time.Second); lives() {
				t.Fatal("it is over a minute late")
			}
		})
	}
}

// The whole fleet dies as it is coming back, so no later renewal has a cohort.
func TestARestartAddsNoTimeToAReprieve(t *testing.T) {
	slow.Test(t)
	f := newSharingFleet(t, 0)
	f.trickle(5*time.Second, 35*time.Second)
	f.run(22 * time.Second)
	f.lose(1, never)
	if f.run(fleetTTL + longestSpell/2); f.lost() == len(f.away) {
		t.Fatal("none had a reprieve")
	}
	f.restart()
	f.losesAfter(2*time.Second, len(f.away))
}

func TestLeasesThatOneNameGivesUpEndOnTime(t *testing.T) {
	f := newSharingFleet(t, 0)
	f.lose(2, never)
	f.losesAfter(fleetTTL+2*tick, 300)
}

func TestANameThatAlwaysRenewsUnevenlyGetsNoReprieve(t *testing.T) {
	slow.Test(t)
	f, random := newFleet(t, 1600, 1), rand.New(rand.NewPCG(1, 2))
	for ; f.now < 4*time.Minute; f.run(tick) {
		for i, back := range f.away {
			if back == f.now || back == 0 {
				f.away[i] = f.now + 5*time.Second + time.Duration(random.IntN(int(20*time.Second/tick)))*tick
			}
		}
	}
	for _, timer := range f.group[0].Timers.timers {
		if timer.reprieved {
			t.Fatalf("%+v, though nobody is out of touch", timer)
		}
	}
}

func TestAReprieveIsAMinuteAtMostFromAnyState(t *testing.T) {
	for _, wrong := range []int{math.MinInt, -1, math.MaxInt} {
		slow.Test(t)
		f := newSharingFleet(t, 0)
		f.lose(1, never)
		f.run(16 * time.Second)
		for _, r := range f.group {
			r.Timers.census.shared = sharedNames{f.holders[0]: {late: wrong, usual: wrong, returning: true}}
		}
		f.losesAfter(3*time.Second, 0)
		f.losesAfter(fleetTTL+longestSpell-18*time.Second, 600)
	}
}
