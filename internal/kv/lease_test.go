package kv

import (
	"fmt"
	"math"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestLeases(t *testing.T) {
	r := newRig(t, Limits{Leases: 2})
	r.must(grant(7, 10), leased("a", 7), leased("b", 7), leased("c", 7), put("b", "free"))
	r.expect(grant(7, 10), "LEASE_EXISTS")
	r.expect(grant(8, MaxTTL+1), "LEASE_TTL_TOO_LARGE")
	if chosen := r.must(grant(0, -5)).GetLeaseGrant(); chosen.Id <= 0 || chosen.Ttl != 2 {
		t.Fatal(chosen)
	}
	r.expect(grant(9, 10), "NO_SPACE")
	r.Tick(0)
	r.elapse(3500 * time.Millisecond)
	left := r.must(&pb.LeaseTimeToLiveRequest{Id: 7, Keys: true}).GetLeaseTimeToLive()
	if left.Ttl != 6 || left.GrantedTtl != 10 || fmt.Sprintf("%s", left.Keys) != "[a c]" {
		t.Fatal(left)
	}
	if r.must(&pb.LeaseRenewRequest{Id: 7}).Header.Index != 5 || r.must(&pb.LeaseRevokeRequest{Id: 7}).Header.Index != 6 {
		t.Fatal("a renewal is no revision, and a revocation is one")
	}
	r.expect(get(noEnd, noEnd), "b=free@5 of 1")
	r.expect(&pb.LeaseRenewRequest{Id: 7}, "LEASE_NOT_FOUND")
	if ids := r.must(&pb.LeaseListRequest{}).GetLeaseList().Ids; len(ids) != 1 {
		t.Fatal(ids)
	}
}

// group is replicas that apply the same entries, each with timers of its own.
type group []rig

const tick = 25 * time.Millisecond

func newGroup(t *testing.T, seats int) (g group) {
	for range seats {
		g = append(g, rig{New(merkle.New(merkle.Options{Key: testKey}), &Limits{Members: protocol.Founding(seats)}), t})
	}
	g.apply(batchOf(grant(7, 5), leased("lock", 7)))
	return g
}

func (g group) apply(batches ...Batch) {
	for seat, r := range g {
		if r.Apply(batches, seat); r.tx.store.Root() != g[0].tx.store.Root() {
			r.t.Fatal("replicas differ")
		}
	}
}

// tick returns the votes that are cast.
func (g group) tick() (batches []Batch) {
	for seat, r := range g {
		if votes := r.Tick(tick); votes != nil {
			batches = append(batches, Batch{Seat: seat, Data: votes})
		}
	}
	return batches
}

// claim returns the claims that are due.
func (g group) claim() (batches []Batch) {
	for seat, r := range g {
		if claim := r.Claim(); claim != nil {
			batches = append(batches, Batch{Seat: seat, Data: claim})
		}
	}
	return batches
}

// run lets time pass in a group that serves.
func (g group) run(duration time.Duration) {
	for range duration / tick {
		if batches := append(g.tick(), g.claim()...); len(batches) > 0 {
			g.apply(batches...)
		}
	}
}

// elapse is one Tick of any length that counts in full, as if claims had come back throughout.
func (m *Machine) elapse(duration time.Duration) (votes []byte) {
	m.Timers.timeToCount(duration)
	m.Timers.counted = 0
	m.begin()
	m.spentReading, m.spentReadingCopy = expense{}, expense{}
	m.budget.repayReads(duration)
	return m.watch.count(duration)
}

// endsAfter checks that every lease lasts this long, and not much longer.
func (g group) endsAfter(duration, slack time.Duration) {
	g[0].t.Helper()
	leases := g[0].totals().Leases
	if g.run(duration); leases == 0 || g[0].totals().Leases != leases {
		g[0].t.Fatal("a lease ended early")
	}
	if g.run(slack); g[0].totals().Leases+g[0].totals().Keys != 0 {
		g[0].t.Fatalf("leases did not end: %v", g[0].totals())
	}
}

func TestLeaseEndsOnTime(t *testing.T) {
	for name, damage := range map[string]func(group){
		"sound":            func(group) {},
		"a minority early": func(g group) { g[0].Timers.timers[0].end, g[1].Timers.timers[0].end = 0, math.MinInt64 },
		"a minority jumps": func(g group) { g[0].Tick(0); g[0].elapse(math.MaxInt64); g[1].Tick(0); g[1].elapse(time.Hour) },
		"all late": func(g group) {
			for _, r := range g {
				r.Timers.timers[0].end = math.MaxInt64
			}
		},
		"all missing": func(g group) {
			for _, r := range g {
				r.Timers = new(Timers)
			}
		},
		"all nonsense": func(g group) {
			for _, r := range g {
				r.Timers.timers[0] = timer{id: 99, end: math.MaxInt64}
				r.Timers.places[7], r.Timers.nextDue, r.Timers.nextAudit = -3, math.MaxUint, math.MaxUint
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 5)
			damage(g)
			g.endsAfter(5*time.Second, 2*tick)
			if n := len(g[0].Timers.timers); n != 0 {
				t.Fatalf("%d timers are left", n)
			}
		})
	}
}

func TestTimeBeforeRenewalDoesNotCount(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(grant(7, 2))
	if r.elapse(3*time.Second) != nil {
		t.Fatal("a pause before the grant ran the lease out")
	}
}

func TestRenewalVoidsVotesOnTheirWay(t *testing.T) {
	g := newGroup(t, 3)
	g.run(5 * time.Second)
	votes := g.tick()
	if len(votes) != 3 {
		t.Fatalf("%d votes", len(votes))
	}
	g.apply(votes[0], votes[0], batchOf(&pb.LeaseRenewRequest{Id: 7}), votes[1], votes[2])
	g.endsAfter(5*time.Second, 2*tick)
}

func TestLostVotesAreRepeated(t *testing.T) {
	g := newGroup(t, 3)
	g.run(5 * time.Second)
	g.tick()
	g.endsAfter(0, revoteAfter+tick)
}

func TestResetRestartsTimersAndVoidsVotes(t *testing.T) {
	g := newGroup(t, 3)
	g.run(5 * time.Second)
	votes := g.tick()
	g.apply(votes[0])
	for _, r := range g {
		r.Reset(Reset{Epoch: 2, Horizon: horizon})
	}
	g.apply(votes[1:]...)
	g.run(tick)
	g[1].Timers.timers[0].end = 0
	g.endsAfter(5*time.Second-tick, 2*tick)
}

func TestManyLeasesEndAFewAtATime(t *testing.T) {
	g := newGroup(t, 3)
	var list []any
	for id := range int64(20_000) {
		list = append(list, grant(100+id, 5), leased(fmt.Sprint(id), 100+id))
	}
	g.apply(batchOf(list...))
	g[1].Timers, g[2].Timers = new(Timers), new(Timers)
	g.endsAfter(5*time.Second, 2500*time.Millisecond)
}
