package kv

import (
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// leaseWatch keeps this replica's [Timers] in step with the leases, and makes its votes and claims. It only reads the store.
type leaseWatch struct {
	*transaction
	spells  *spellKeeper
	cohorts *cohortKeeper
	graces  *graceKeeper
	history *historyKeeper
	endings *endingKeeper
	audit   *auditor
	leases  *leaseKeeper
}

func (w *leaseWatch) tick(elapsed time.Duration) (data []byte) {
	t := w.host.Timers
	t.ticked += elapsed
	served := t.timeToCount(elapsed)
	t.census.take(t, served, w.meta.epoch)
	withheld := t.standstill.withhold(served, w.spells.current(), w.missing(), &w.meta)
	if t.sinceRevote = min(max(t.sinceRevote, 0), revoteAfter) + withheld; t.sinceRevote >= revoteAfter {
		t.revote()
	}
	return w.count(t.slow(served - withheld))
}

// missing returns the holders for whom time may stand still. A closed state waits for none: it refuses their renewals
// itself, it opens only once the restore's lease has run out, and that reset gives each lease its whole TTL.
func (w *leaseWatch) missing() absences {
	if w.meta.restoring != 0 {
		return absences{}
	}
	found := w.host.Timers.census.found
	// However few they are, those who are overdue may be among the crowd at the port.
	found.many = found.many || found.earliest != 0 && w.host.TurnsAway != nil && w.host.TurnsAway()
	return found
}

// count lets time pass for the leases, and returns the data of a batch that votes to end those that have run out.
func (w *leaseWatch) count(counted time.Duration) (data []byte) {
	t := w.host.Timers
	t.advance(counted)
	list := w.cohorts.list()
	t.timeCohorts(list, w.meta.epoch, w.members(), counted)
	sweeps := max(sweepsPerTick, int(min(max(w.meta.leases, 0), w.limits.Leases)/sweepTicks))
	w.sweepLeases(sweeps, list)
	w.auditTimers(sweeps / sweepsPerAudit)
	votes := slices.Concat(w.dueVotes(), w.endings.voteToSweep(), w.history.voteToTrim())
	if len(votes) == 0 {
		return nil
	}
	return ByTimers.Append(nil, w.audit.timed(pb.WrapRequest(&pb.Request{Op: &pb.Request_ExpiryVotes{
		ExpiryVotes: &pb.ExpiryVotes{Epoch: uint64(w.meta.epoch), Votes: votes},
	}})))
}

// sweepLeases makes sure that the next few leases each have a matching timer, which runs, and of which its bucket knows.
func (w *leaseWatch) sweepLeases(count int, list []cohort) {
	t := w.host.Timers
	from := t.nextLease
	t.nextLease = 0
	w.leases.each(from, func(id int64, l lease) bool {
		if count--; count < 0 {
			t.nextLease = id
			return false
		}
		i := t.fit(id, l, w.meta.epoch)
		timer := &t.timers[i]
		limit := l.maxLeft(list) + timer.reprieve
		if timer.swept = true; timer.voted {
			limit = min(time.Duration(l.ttl)*time.Second, revoteAfter)
		}
		t.set(i, max(min(timer.left(t.now), limit), 0))
		return true
	})
}

// auditTimers checks the next few timers, and drops any that is a duplicate or whose lease is gone.
func (w *leaseWatch) auditTimers(count int) {
	t := w.host.Timers
	for range min(count, len(t.timers)) {
		t.nextAudit = (t.nextAudit + 1) % uint(len(t.timers))
		if timer := &t.timers[t.nextAudit]; timer.swept {
			timer.swept = false
		} else if _, found := w.leases.find(timer.id); !found || !t.isListed(int(t.nextAudit)) {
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
	for place := range t.due(t.nextDue + 1) {
		votes, id, owner := &outOfTurn, t.timers[place].id, t.timers[place].owner
		if w.meta.restoring != 0 && id != RestoreLease {
			continue // its holder cannot renew it, and the reset will restart it
		}
		if due < votesPerTick {
			votes, t.nextDue = &inTurn, uint(place)
		} else if taken[owner] >= fewVotes {
			continue
		}
		taken[owner]++
		if l, found := w.leases.find(id); found {
			if i := t.fit(id, l, w.meta.epoch); t.timers[i].left(t.now) <= 0 {
				t.timers[i].voted = true
				t.set(i, revoteAfter)
				*votes = append(*votes, &pb.ExpiryVote{Id: id, Renewal: uint64(l.renewal)})
			}
		}
		if due++; due == 2*votesPerTick {
			break
		}
	}
	return append(outOfTurn, inTurn...) // an entry may have work for only the first of them
}

// timeLeft is in whole seconds.
func (w *leaseWatch) timeLeft(id int64) int64 {
	l, _ := w.leases.find(id)
	t := w.host.Timers
	t.checkClock()
	i := t.fit(id, l, w.meta.epoch)
	timer := &t.timers[i]
	if timer.voted {
		return 0
	}
	return int64(max(min(timer.left(t.now)-timer.reprieve, l.maxLeft(w.cohorts.list())), 0) / time.Second)
}
