package kv

import (
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A ticket keeps the turn of a lease that may not put its key yet. Only the order of waiters depends on it.
//
// Invariant: a ticket holds others up only while its lease lives, and if it can lapse, for at most ticketMillis.
// Restored: each is checked when it is read, and every loss drops them all.
type ticket struct {
	lease, grace int64
	// lapses is a time since the loss, or zero.
	lapses int64
}

const (
	// ticketMillis is more than three of a caller's longest pauses.
	ticketMillis = 10_000
	// maxLine bounds the tickets of one lock, and maxTickets all that are issued after one loss. Whoever gets none waits for those who have one.
	maxLine, maxTickets = 256, 1 << 16
	// maxPlainLine is lower, since a whole fleet may register under one name, and would do so in turn.
	maxPlainLine = 16
)

// A line is the tickets of one lock, oldest first.
type line struct {
	key     []byte
	tickets []ticket
	// own is the position of the claim's, or else the length. changed says that the store has others.
	own     int
	changed bool
	now     int64
}

// ticketKeeper owns the lines, and the count of tickets.
type ticketKeeper struct {
	*transaction
	graces *graceKeeper
	leases *leaseKeeper
}

func (k *ticketKeeper) clear() { k.drop(tickets.all()) }

func (k *ticketKeeper) load(c *claim) *line {
	name := k.store.Hash(c.Name)
	l := &line{key: name[:], own: -1}
	row, found := k.store.Get(k.key(tickets, l.key))
	if found {
		l.now = k.graces.intactMillis()
	}
	for in := (Reader{Rest: row}); in.More() && len(l.tickets) < maxLine; {
		t := ticket{in.Number(), in.Number(), in.Number()}
		if t.lease == c.Lease {
			l.own = len(l.tickets)
		} else if t.lapses != 0 && (t.lapses <= l.now || t.lapses > l.now+ticketMillis) {
			l.changed = true
			continue
		}
		l.tickets = append(l.tickets, t)
	}
	if k.store.Charge(int64(len(l.tickets))); l.own < 0 {
		l.own = len(l.tickets)
	}
	return l
}

// ahead returns the lease of the nearest ticket that goes first, or zero. One with a longer grace does not.
func (k *ticketKeeper) ahead(l *line, c *claim) int64 {
	for i := l.own - 1; i >= 0; i-- {
		if t := l.tickets[i]; t.grace > c.grace {
			continue
		} else if lease, _ := k.leases.find(t.lease); lease.ttl > 0 {
			return t.lease
		}
		l.tickets, l.own, l.changed = slices.Delete(l.tickets, i, i+1), l.own-1, true
	}
	return 0
}

// hold issues or prolongs the claim's ticket, and says what to wait for.
func (k *ticketKeeper) hold(l *line, c *claim, ahead int64) {
	room := maxLine
	if c.MayBePlain() {
		room = maxPlainLine * int(min(c.left, 1))
	}
	if l.own == len(l.tickets) && l.own < room && k.issue() {
		l.tickets = append(l.tickets, ticket{})
	}
	c.response.WaitMillis = cmp.Or(c.left, longestPause)
	if l.own < len(l.tickets) {
		own := ticket{lease: c.Lease, grace: c.grace}
		if c.Claimant != pb.Claimant_CLAIMANT_POLLER {
			own.lapses = k.graces.intactMillis() + ticketMillis
		}
		l.tickets[l.own], l.changed = own, l.changed || l.tickets[l.own] != own
		if c.MayBePlain() {
			c.response.WaitMillis = cmp.Or(c.left, shortestPause)
		}
	}
	if ahead != 0 && !c.MayBePlain() {
		c.response.Ahead = pb.QueueStem(c.Name, ahead)
		c.response.AheadEnd = AfterNonces(c.response.Ahead)
	}
	k.save(l)
}

func (k *ticketKeeper) issue() bool {
	row, _ := k.store.Get(k.key(tickets, nil))
	in := Reader{Rest: row}
	issued := max(in.Number(), 0)
	if issued >= maxTickets || k.crowded() || k.abandoned() {
		return false
	}
	k.store.Put(k.key(tickets, nil), AppendNumbers(nil, issued+1))
	return true
}

// giveUp drops the claim's ticket. The line may be nil.
func (k *ticketKeeper) giveUp(l *line) {
	if l == nil || k.failed() {
		return
	} else if l.own < len(l.tickets) {
		l.tickets, l.changed = slices.Delete(l.tickets, l.own, l.own+1), true
	}
	k.save(l)
}

func (k *ticketKeeper) save(l *line) {
	if !l.changed || k.abandoned() {
		return
	}
	var row []byte
	for _, t := range l.tickets {
		row = AppendNumbers(row, t.lease, t.grace, t.lapses)
	}
	if row == nil {
		k.store.Delete(k.key(tickets, l.key))
	} else {
		k.store.Put(k.key(tickets, l.key), row)
	}
}
