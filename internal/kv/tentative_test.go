package kv

import (
	"reflect"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
)

func TestClaimBuysTimeOnlyOnceItIsCommitted(t *testing.T) {
	g := newGroup(t, 1)
	g.run(time.Second)
	waiting := g.outage(time.Second)
	_, claims := g[0].ApplyTentatively(Entry{Rules: format.Current, Batches: waiting}, 0)
	if counted := g[0].Timers.timeToCount(tick); counted != 0 {
		t.Errorf("%v counts before the commit", counted)
	}
	g[0].Credit(claims)
	if counted := g[0].Timers.timeToCount(tick); counted != tick {
		t.Errorf("%v counts after the commit", counted)
	}
}

func TestNoTimerOutlivesTheRenewalOrTheCohortThatWasUndone(t *testing.T) {
	g := newGroup(t, 1)
	g.run(time.Second)
	r, serial := g[0], g[0].tx.meta.serial
	r.tx.store.BeginStep()
	g.apply(batchOf(&pb.LeaseRenewRequest{Id: 7}))
	g.run(2 * time.Second)
	r.tx.store.Undo()
	r.Timers.ForgetAfter(serial)
	if i, found := r.Timers.find(7); found && r.Timers.timers[i].renewal > serial {
		t.Errorf("the lease is timed by %+v", r.Timers.timers[i])
	}
	for _, watch := range r.Timers.stopwatches {
		if watch.last > serial {
			t.Errorf("a cohort is timed by %+v", watch)
		}
	}
}

func TestEarlyReadsAreAnsweredAsUsualOrNotAtAll(t *testing.T) {
	r := newRig(t, Limits{})
	r.Apply([]Batch{batchOf(put("small", "v"), put("large", strings.Repeat("v", 2*rationBytes)))}, 0)
	cheap, costly := batchOf(get("small", ""), get("absent", "")).Data, batchOf(get("small", ""), get("large", "")).Data
	if got := r.ReadIfCheap(costly); got != nil {
		t.Errorf("a large read gives %d replies", len(got))
	}
	if got, want := r.ReadIfCheap(cheap), r.ReadBatch(cheap); !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
