package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// fleet is controllers that each renew a lease of 30 s every 10 s, in turns, unless they are away.
type fleet struct {
	group
	holders []Owner
	now     time.Duration
	// away says until when a controller is out of touch. It renews as soon as it is back.
	away []time.Duration
}

const (
	fleetTTL, fleetPeriod = 30 * time.Second, 10 * time.Second
	never                 = 1000 * time.Hour
	lockLease             = 7
)

func fleetLease(controller int) int64 { return int64(1000 + controller) }

func newFleet(t *testing.T, controllers, names int) *fleet {
	return newFleetOf(t, controllers, func(i int) Owner { return OwnerOf(fmt.Sprint(i % names)) })
}

func newFleetOf(t *testing.T, controllers int, holder func(controller int) Owner) *fleet {
	f := &fleet{group: newGroup(t, 3), away: make([]time.Duration, controllers)}
	f.apply(batchOf(&pb.LeaseRevokeRequest{Id: lockLease}))
	for i := range controllers {
		f.holders = append(f.holders, holder(i))
		f.apply(Batch{Data: f.holders[i].AppendRequest(nil, encoded(grant(fleetLease(i), int64(fleetTTL/time.Second))))})
	}
	f.run(2 * fleetPeriod)
	return f
}

func (f *fleet) run(duration time.Duration) {
	for range duration / tick {
		f.now += tick
		var renewals []byte
		for i, back := range f.away {
			if f.now == back || f.now > back && (int(f.now/tick)+i)%int(fleetPeriod/tick) == 0 {
				renewals = f.holders[i].AppendRequest(renewals, encoded(&pb.LeaseRenewRequest{Id: fleetLease(i)}))
			}
		}
		f.apply(append(append(f.tick(), f.claim()...), Batch{Data: renewals})...)
	}
}

// lose takes every so-manyth controller out of touch.
func (f *fleet) lose(every int, duration time.Duration) {
	for i := 0; i < len(f.away); i += every {
		f.away[i] = f.now + duration
	}
}

func (f *fleet) lost() int { return len(f.away) - int(f.group[0].totals().Leases) }

func (f *fleet) losesAfter(duration time.Duration, want int) {
	f.group[0].t.Helper()
	if f.run(duration); f.lost() != want {
		f.group[0].t.Fatalf("at %v, %d leases are lost, and not %d", f.now, f.lost(), want)
	}
}

// lifeOfALock returns how long a lease of 5 s lasts, whose holder dies after one renewal.
func (f *fleet) lifeOfALock() (life time.Duration) {
	f.apply(batchOf(grant(lockLease, 5), &pb.LeaseRenewRequest{Id: lockLease}))
	for ; life < 5*time.Minute; life += tick {
		if f.group[0].do(&pb.LeaseTimeToLiveRequest{Id: lockLease}).Err() != nil {
			break
		}
		f.run(tick)
	}
	return life
}

func (f *fleet) freesALockOnTime() {
	f.group[0].t.Helper()
	if life := f.lifeOfALock(); life < 5*time.Second || life > 5*time.Second+2*tick {
		f.group[0].t.Fatalf("a lease of 5 s ended after %v", life)
	}
}

func TestNoLeaseEndsWhileManyHoldersAreOutOfTouch(t *testing.T) {
	for name, c := range map[string]struct{ controllers, every int }{"all": {400, 1}, "a third": {1200, 3}, "a thirteenth": {4000, 13}} {
		t.Run(name, func(t *testing.T) {
			slow.Test(t)
			f := newFleet(t, c.controllers, c.controllers)
			f.lose(c.every, 75*time.Second)
			f.losesAfter(2*time.Minute, 0)
		})
	}
}

func TestTheLastHolderToComeBackIsWaitedFor(t *testing.T) {
	slow.Test(t)
	f := newFleet(t, 400, 400)
	f.lose(1, 20*time.Second)
	f.away[1] = f.now + 65*time.Second // it had only just renewed, and is not overdue when time stops
	f.away[399] = f.now + 65*time.Second
	f.losesAfter(80*time.Second, 0)
}

// A crowd loses its connections over ten seconds. Most are soon back, so few are overdue at any one time, but some back off for long.
func TestTheStragglersOfAWaveAreWaitedFor(t *testing.T) {
	slow.Test(t)
	f := newFleet(t, 1600, 1600)
	wave := func(straggle time.Duration) {
		for i := 0; i < len(f.away); i += 7 {
			turn := int(fleetPeriod / tick)
			due := f.now + time.Duration(turn-(int(f.now/tick)+i)%turn)*tick
			if f.away[i] = due + 7*time.Second; i%100 == 0 {
				f.away[i] = due + straggle
			}
		}
	}
	wave(40 * time.Second)
	f.losesAfter(55*time.Second, 0)
	f.freesALockOnTime()
	wave(25 * time.Second) // in the same spell
	f.losesAfter(40*time.Second, 0)
}

// turnAway has some replicas say, for a time, that they keep many clients out.
func (f *fleet) turnAway(replicas int, duration time.Duration) {
	until := f.now + duration
	for _, r := range f.group[:replicas] {
		r.TurnsAway = func() bool { return f.now < until }
	}
}

func TestAFleetOfAnySizeIsWaitedForWhileTheReplicasTurnClientsAway(t *testing.T) {
	for _, controllers := range []int{1, 5, 90} {
		f := newFleet(t, controllers, controllers)
		f.lose(1, 70*time.Second)
		f.turnAway(2, 20*time.Second) // and then the last back off
		f.losesAfter(72*time.Second, 0)
		f.freesALockOnTime()
	}
}

func TestAMinorityThatTurnsClientsAwayHoldsNoTimeUp(t *testing.T) {
	f := newFleet(t, 5, 5)
	f.lose(1, never)
	f.turnAway(1, never)
	f.losesAfter(fleetTTL+2*tick, 5)
}

// They may as well be waiting at a gateway. To wait for them would let one replica delay everybody's locks.
func TestKnownBugAFewHoldersThatOneReplicaTurnsAwayLoseTheirLeases(t *testing.T) {
	f := newFleet(t, 5, 5)
	f.lose(1, 40*time.Second)
	f.turnAway(1, 40*time.Second)
	var wrong error
	if f.run(45 * time.Second); f.lost() > 0 {
		wrong = fmt.Errorf("%d leases have ended", f.lost())
	}
	knownbug.Shows(t, wrong)
}

// To wait for longer would break the bound on a dead holder's lease.
func TestKnownBugAWaveThatOutlastsASpellEndsLeases(t *testing.T) {
	f := newFleet(t, 5, 5)
	f.lose(1, fleetTTL+longestSpell+5*time.Second)
	f.turnAway(3, never)
	var wrong error
	if f.run(fleetTTL + longestSpell + 6*time.Second); f.lost() > 0 {
		wrong = fmt.Errorf("%d leases have ended", f.lost())
	}
	knownbug.Shows(t, wrong)
}

func TestReplicasThatAlwaysTurnClientsAwayHoldTimeUpForAMinute(t *testing.T) {
	f := newFleet(t, 5, 5)
	f.turnAway(3, never)
	if f.run(fleetTTL); f.group[0].spells.current() != (spell{}) {
		t.Fatal("a spell has opened, though nobody is overdue")
	}
	f.lose(1, never)
	f.losesAfter(fleetTTL+longestSpell+2*tick, 5)
}

func TestTimeRunsAgainOnceAllAreBack(t *testing.T) {
	f := newFleet(t, 400, 400)
	f.lose(1, 25*time.Second)
	if f.run(20 * time.Second); !f.group[0].Figures().LeasesStandStill {
		t.Fatal("time is not shown to stand still")
	}
	if f.losesAfter(7*time.Second, 0); f.group[0].Figures().LeasesStandStill {
		t.Fatal("time is shown to stand still")
	}
	f.freesALockOnTime()
	f.lose(1, 50*time.Second) // the spell has time left for this
	f.losesAfter(time.Minute, 0)
}

func TestEachSpellHasItsOwnMinute(t *testing.T) {
	slow.Test(t)
	f := newFleet(t, 400, 400)
	for range 3 {
		f.lose(1, 75*time.Second)
		f.losesAfter(75*time.Second+longestSpell+2*time.Second, 0)
	}
}

func TestLeasesOfAFleetThatHasDiedEndAMinuteLate(t *testing.T) {
	slow.Test(t)
	f := newFleet(t, 400, 400)
	f.lose(1, never)
	f.losesAfter(fleetTTL-fleetPeriod+longestSpell-tick, 0)
	f.losesAfter(fleetPeriod+3*tick, 400)
}

func TestFewHoldersCannotHoldTimeUp(t *testing.T) {
	for name, c := range map[string]struct{ controllers, names, every int }{
		"one client with many leases": {400, 1, 1},
		"a small group":               {90, 90, 1},
		"few of a large fleet":        {6000, 6000, 47},
		"leases that were given up":   {800, 400, 0},
	} {
		t.Run(name, func(t *testing.T) {
			if c.controllers > 1000 {
				slow.Test(t)
			}
			f := newFleet(t, c.controllers, c.names)
			gone := 0
			for i := range f.away {
				if c.every == 0 && i < c.names || c.every > 0 && i%c.every == 0 {
					f.away[i], gone = never, gone+1
				}
			}
			f.losesAfter(fleetTTL+2*tick, gone)
		})
	}
}

func TestLeasesThatAreNeverRenewedEndOnTime(t *testing.T) {
	g := newGroup(t, 3)
	for i := range 400 {
		g.apply(Batch{Data: OwnerOf(fmt.Sprint(i)).AppendRequest(nil, encoded(grant(0, 5)))})
	}
	g.endsAfter(5*time.Second, 2*tick)
}

func TestHoldersThatAlwaysRenewLateAreNotMissing(t *testing.T) {
	g := newGroup(t, 3)
	var grants, renewals []byte
	for i := range 400 {
		grants = OwnerOf(fmt.Sprint(i)).AppendRequest(grants, encoded(grant(fleetLease(i), 10)))
		renewals = OwnerOf(fmt.Sprint(i)).AppendRequest(renewals, encoded(&pb.LeaseRenewRequest{Id: fleetLease(i)}))
	}
	g.apply(Batch{Data: grants})
	for range 3 {
		g.run(8 * time.Second)
		g.apply(Batch{Data: renewals})
	}
	if s := g[0].spells.current(); s != (spell{}) {
		t.Errorf("there is a spell: %+v", s)
	}
}

// renewUnevenly has each holder pause for a random time. It fails if time stands still once that has become usual.
func renewUnevenly(t *testing.T, shortest, longest time.Duration) error {
	slow.Test(t)
	f, random := newFleet(t, 1600, 1600), rand.New(rand.NewPCG(1, 2))
	for f.now < 4*time.Minute {
		for i, back := range f.away {
			if back == f.now || back == 0 && (int(f.now/tick)+i)%int(fleetPeriod/tick) == 0 {
				f.away[i] = f.now + shortest + time.Duration(random.IntN(int((longest-shortest)/tick)))*tick
			}
		}
		if f.run(tick); f.now > 3*time.Minute && f.group[0].Timers.standstill.still {
			return fmt.Errorf("time stands still at %v, though nobody is out of touch", f.now)
		}
	}
	return nil
}

func TestAFleetThatRenewsAtAboutHalfItsTTLIsNoWave(t *testing.T) {
	if err := renewUnevenly(t, 12*time.Second, 18*time.Second); err != nil {
		t.Error(err)
	}
}

func TestKnownBugAFleetThatRenewsUnevenlyPassesForAWave(t *testing.T) {
	knownbug.Shows(t, renewUnevenly(t, 5*time.Second, 25*time.Second))
}

func TestRestartsDoNotProlongASpell(t *testing.T) {
	slow.Test(t)
	const restarts = 10
	f := newFleet(t, 400, 400)
	f.lose(1, never)
	for range restarts {
		f.run((fleetTTL + longestSpell) / restarts)
		f.restart()
	}
	f.losesAfter(restarts*claimInterval, 400)
}

// Each wave comes back, and goes missing again, just as time is about to have run for long enough.
func TestSpellsDoNotFollowEachOtherClosely(t *testing.T) {
	slow.Test(t)
	f := newFleet(t, 400, 400)
	var stood, ran time.Duration
	for range 8 * time.Minute / tick {
		if f.now%(30*time.Second) == 0 {
			f.lose(1, 18*time.Second)
		}
		if f.run(tick); !f.group[0].Figures().LeasesStandStill {
			ran += tick
			continue
		}
		if ran >= longestSpell {
			stood = 0
		}
		if stood, ran = stood+tick, 0; stood > longestSpell+tick {
			t.Fatalf("at %v, time has stood still for %v with no minute's break", f.now, stood)
		}
	}
	if stood == 0 {
		t.Fatal("time never stood still")
	}
}

func TestAMinorityOpensNoSpell(t *testing.T) {
	f := newFleet(t, 400, 400)
	for range 5 * time.Second / tick {
		f.group[0].Timers.census = census{found: absences{many: true}}
		if f.run(tick); f.group[1].spells.current().opened != 0 {
			t.Fatal("one replica has opened a spell")
		}
	}
	f.freesALockOnTime()
}

func TestTimeStandsStillForAMinuteAtMostFromAnyState(t *testing.T) {
	for _, wrong := range []int64{math.MinInt64, -1, 1, math.MaxInt64} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			slow.Test(t)
			f := newFleet(t, 400, 400)
			for _, r := range f.group {
				r.tx.store.Put(r.spells.rowKey(), AppendNumbers(nil, wrong, wrong, wrong))
				s := &r.Timers.standstill
				*s = standstill{opened: wrong, epoch: 1, since: wrong, stood: time.Duration(wrong), ran: -time.Duration(wrong)}
				s.sum = s.checksum()
				r.Timers.census = census{at: time.Duration(wrong), found: absences{true, true, int(wrong), wrong, wrong, true}, usual: int(wrong)}
			}
			f.lose(1, never)
			f.losesAfter(fleetTTL-fleetPeriod-tick, 0)
			f.losesAfter(fleetPeriod+longestSpell+4*claimInterval, 400)
		})
	}
}

// Else a lease that ran out just before, or a large one that is half cleared away, would wait with the rest.
func TestLostVotesAreRepeatedWhileTimeStandsStill(t *testing.T) {
	f := newFleet(t, 400, 400)
	f.lose(1, never)
	f.run(20 * time.Second)
	f.apply(batchOf(grant(lockLease, 5)))
	f.tick()
	for _, r := range f.group {
		i, _ := r.Timers.find(lockLease)
		r.Timers.set(i, 0)
	}
	if len(f.tick()) != len(f.group) || !f.group[0].Figures().LeasesStandStill {
		t.Fatal("no votes were lost in a spell")
	}
	f.losesAfter(revoteAfter+tick, 0)
}

func TestNoTimeStandsStillForARestoreThatWasCutShort(t *testing.T) {
	for _, awayBefore := range []time.Duration{0, 20 * time.Second} { // in which a spell has opened
		f := newFleet(t, 400, 400)
		f.lose(1, awayBefore)
		f.run(awayBefore)
		f.apply(batchOf(begin(1, &pb.Summary{Epoch: 1, Index: 1})))
		if f.run((restoreTTL - 1) * time.Second); f.group[0].restore.ended() {
			t.Fatal("the restore has ended early")
		}
		if f.losesAfter(2*time.Second, 0); !f.group[0].restore.ended() {
			t.Error("the state is still closed")
		}
	}
}
