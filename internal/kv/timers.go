package kv

import (
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Timers are one replica's own timing of the leases. They are not replicated or
// saved, and the zero value is ready for use.
//
// Invariant: each lease has one timer, which names its latest renewal and has at
// most its TTL left, less the age of its cohort.
// Restored: every tick checks some leases against the timers, and some timers
// against the store, so from any state a lease is voted on within its TTL and a
// lap of each. A timer that runs out early casts one vote, which ends nothing.
type Timers struct {
	timers []timer
	places map[int64]int // by lease id; checked at each use

	// Where the three laps have got to.
	nextLease          int64
	nextAudit, nextDue uint

	stopwatches []stopwatch
	sinceClaim  time.Duration
}

type timer struct {
	id, renewal, epoch int64
	// left runs down to the next vote.
	left time.Duration
	// running is false until the first tick, whose time passed before the start.
	running bool
	voted   bool
}

const (
	// These spread the work over ticks: at 40 a second, each takes about a
	// second over 20,000 leases, or eight for the audit.
	sweepsPerTick = 512
	auditsPerTick = 64
	votesPerTick  = 512

	// revoteAfter covers a vote that was lost on its way to the log.
	revoteAfter = time.Second
)

// Tick lets time pass, by a monotonic clock. If leases have run out here, it returns
// the data of a batch that votes to end them. The store is only read.
func (m *Machine) Tick(elapsed time.Duration) (data []byte) {
	m.begin()
	m.spentReading = expense{}
	t := m.Timers
	for i := range t.timers {
		timer := &t.timers[i]
		if timer.running {
			timer.left = max(max(timer.left, 0)-max(elapsed, 0), 0)
		}
		timer.running = true
	}
	list := m.cohorts()
	t.timeCohorts(list, m.meta.epoch, max(elapsed, 0))
	m.sweepLeases(list)
	m.auditTimers()
	votes := m.dueVotes()
	if len(votes) == 0 {
		return nil
	}
	return byTimers.append(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_ExpiryVotes{
		ExpiryVotes: &pb.ExpiryVotes{Epoch: uint64(m.meta.epoch), Votes: votes},
	}}))
}

// sweepLeases gives the next few leases a timer that fits them. Only a tick may
// shorten one: between ticks, the next would count some of the same time again.
func (m *Machine) sweepLeases(list []cohort) {
	t, count := m.Timers, 0
	from := t.nextLease
	t.nextLease = 0
	m.eachLease(from, func(id int64, l lease) bool {
		if count++; count > sweepsPerTick {
			t.nextLease = id
			return false
		}
		if timer := t.fit(id, l, m.meta.epoch); !timer.voted {
			timer.left = min(timer.left, l.mostLeft(list))
		}
		return true
	})
}

// auditTimers drops, of the next few timers, those that time nothing.
func (m *Machine) auditTimers() {
	t := m.Timers
	for range min(auditsPerTick, len(t.timers)) {
		t.nextAudit = (t.nextAudit + 1) % uint(len(t.timers))
		id := t.timers[t.nextAudit].id
		if _, found := m.lease(id); !found || t.find(id) != &t.timers[t.nextAudit] {
			t.removeAt(int(t.nextAudit))
		}
	}
}

// dueVotes goes on from where it stopped, or replicas that list their timers in
// different orders could vote for different leases for ever.
func (m *Machine) dueVotes() (votes []*pb.ExpiryVote) {
	t := m.Timers
	for i, due := 0, 0; i < len(t.timers) && due < votesPerTick; i++ {
		if t.nextDue++; t.nextDue >= uint(len(t.timers)) {
			t.nextDue = 0
		}
		if t.timers[t.nextDue].left > 0 {
			continue
		}
		due++
		id := t.timers[t.nextDue].id
		if l, found := m.lease(id); found {
			if timer := t.fit(id, l, m.meta.epoch); timer.left <= 0 {
				timer.left, timer.voted = revoteAfter, true
				votes = append(votes, &pb.ExpiryVote{Id: id, Renewal: uint64(l.renewal)})
			}
		}
	}
	return votes
}

// timeLeft is in whole seconds.
func (m *Machine) timeLeft(id int64) int64 {
	l, _ := m.lease(id)
	timer := m.Timers.fit(id, l, m.meta.epoch)
	if timer.voted {
		return 0
	}
	return int64(max(min(timer.left, l.mostLeft(m.cohorts())), 0) / time.Second)
}

func (l lease) mostLeft(list []cohort) time.Duration {
	return time.Duration(l.ttl)*time.Second - timeSince(l.renewal, list)
}

// fit returns a lease's timer, which starts afresh if it was timing something else.
func (t *Timers) fit(id int64, l lease, epoch int64) *timer {
	found := t.find(id)
	if found == nil || found.renewal != l.renewal || found.epoch != epoch {
		return t.restart(id, l, epoch)
	}
	found.left = min(found.left, time.Duration(l.ttl)*time.Second)
	return found
}

func (t *Timers) restart(id int64, l lease, epoch int64) *timer {
	found := t.find(id)
	if found == nil {
		if t.places == nil {
			t.places = make(map[int64]int)
		}
		t.places[id] = len(t.timers)
		t.timers = append(t.timers, timer{})
		found = &t.timers[len(t.timers)-1]
	}
	*found = timer{id: id, renewal: l.renewal, epoch: epoch, left: time.Duration(l.ttl) * time.Second}
	return found
}

func (t *Timers) find(id int64) *timer {
	if i, ok := t.places[id]; ok && uint(i) < uint(len(t.timers)) && t.timers[i].id == id {
		return &t.timers[i]
	}
	return nil
}

func (t *Timers) remove(id int64) {
	if t.find(id) != nil {
		t.removeAt(t.places[id])
	}
}

func (t *Timers) removeAt(i int) {
	last := len(t.timers) - 1
	gone, moved := t.timers[i].id, t.timers[last].id
	if t.find(gone) == &t.timers[i] {
		delete(t.places, gone)
	}
	if t.find(moved) == &t.timers[last] {
		t.places[moved] = i
	}
	t.timers[i] = t.timers[last]
	t.timers = t.timers[:last]
}
