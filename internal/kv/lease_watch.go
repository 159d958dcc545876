package kv

import (
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// leaseWatch keeps this replica's [Timers] in step with the leases, and makes its votes and claims. It only reads the store.
type leaseWatch struct {
	*transaction
	cohorts *cohortKeeper
	graces  *graceKeeper
	audit   *auditor
	leases  *leaseKeeper
}

func (w *leaseWatch) tick(elapsed time.Duration) (data []byte) {
	w.host.Timers.ticked += elapsed
	return w.count(w.host.Timers.slow(w.host.Timers.timeToCount(elapsed)))
}

// count lets time pass for the leases, and returns the data of a batch that votes to end those that have run out.
func (w *leaseWatch) count(counted time.Duration) (data []byte) {
	t := w.host.Timers
	due := false
	for i := range t.timers {
		timer := &t.timers[i]
		if timer.running {
			timer.shorten(max(max(timer.left, 0)-counted, 0))
		}
		timer.running, due = true, due || timer.left <= 0
	}
	list := w.cohorts.list()
	t.timeCohorts(list, w.meta.epoch, w.limits.Members, counted)
	due = w.sweepLeases(list) || due
	if w.auditTimers(); !due {
		return nil
	}
	votes := w.dueVotes()
	if len(votes) == 0 {
		return nil
	}
	return ByTimers.Append(nil, w.audit.timed(pb.WrapRequest(&pb.Request{Op: &pb.Request_ExpiryVotes{
		ExpiryVotes: &pb.ExpiryVotes{Epoch: uint64(w.meta.epoch), Votes: votes},
	}})))
}

// sweepLeases makes sure that the next few leases each have a matching timer. Only a tick may
// shorten a timer: if that happened between ticks, the next tick would count some of the same time
// again. It reports whether one of those timers has run out.
func (w *leaseWatch) sweepLeases(list []cohort) (due bool) {
	t, count := w.host.Timers, 0
	from := t.nextLease
	t.nextLease = 0
	w.leases.each(from, func(id int64, l lease) bool {
		if count++; count > sweepsPerTick {
			t.nextLease = id
			return false
		}
		timer := t.fit(id, l, w.meta.epoch)
		if !timer.voted {
			timer.shorten(l.maxLeft(list))
		}
		timer.swept, due = true, due || timer.left <= 0
		return true
	})
	return due
}

// auditTimers checks the next few timers, and drops any that is a duplicate or whose lease is gone.
func (w *leaseWatch) auditTimers() {
	t := w.host.Timers
	for range min(auditsPerTick, len(t.timers)) {
		t.nextAudit = (t.nextAudit + 1) % uint(len(t.timers))
		if timer := &t.timers[t.nextAudit]; timer.swept {
			timer.swept = false
		} else if _, found := w.leases.find(timer.id); !found || t.find(timer.id) != timer {
			t.removeAt(int(t.nextAudit))
		}
	}
}

// dueVotes returns votes for the leases whose timers have run out. It continues from where the last
// call stopped. Otherwise replicas that list their timers in different orders could vote for
// different leases for ever.
//
// If more are due than one tick takes, a few leases of each other owner go out of turn.
// Otherwise one client's many leases would delay the release of everybody's locks.
func (w *leaseWatch) dueVotes() []*pb.ExpiryVote {
	t := w.host.Timers
	var inTurn, outOfTurn []*pb.ExpiryVote
	taken, due := map[Owner]int{}, 0
	for i, place := 0, t.nextDue; i < len(t.timers) && due < 2*votesPerTick; i++ {
		if place++; place >= uint(len(t.timers)) {
			place = 0
		}
		votes, timer := &outOfTurn, &t.timers[place]
		if due < votesPerTick {
			votes, t.nextDue = &inTurn, place
		}
		if w.meta.restoring != 0 && timer.id != RestoreLease {
			continue // its holder cannot renew it, and the reset will restart it
		}
		if timer.left > 0 || due >= votesPerTick && taken[timer.owner] >= fewVotes {
			continue
		}
		due++
		taken[timer.owner]++
		if l, found := w.leases.find(timer.id); found {
			if timer = t.fit(timer.id, l, w.meta.epoch); timer.left <= 0 {
				timer.left, timer.voted = revoteAfter, true
				timer.sum = timer.checksum()
				*votes = append(*votes, &pb.ExpiryVote{Id: timer.id, Renewal: uint64(l.renewal)})
			}
		}
	}
	return append(outOfTurn, inTurn...) // an entry may have work for only the first of them
}

// timeLeft is in whole seconds.
func (w *leaseWatch) timeLeft(id int64) int64 {
	l, _ := w.leases.find(id)
	timer := w.host.Timers.fit(id, l, w.meta.epoch)
	if timer.voted {
		return 0
	}
	return int64(max(min(timer.left, l.maxLeft(w.cohorts.list())), 0) / time.Second)
}
