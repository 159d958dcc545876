package client

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A late reply means either that home is slow or that the whole group is, and
// copying every late call helps in the first case and does harm in the second.
// So the client copies one call at a time, the scout. If the copy comes back
// quickly then home was at fault, and all calls move. If not, nothing else has
// been sent twice, and the client has learnt how long the group takes.
//
// Even one scout each is a storm of handshakes when a whole fleet sends them. So
// a call is late only after several times the usual wait, and until an answer is
// prompt again, the pause between copies doubles. And a replica that is alive and
// waiting for its group says so, and is excused once, for as long as an election takes.
//
// Every copy of a write crosses every replica's link. On thin links a large one
// takes most of a second, and holds up all behind it, and copies of those would
// leave no room for anything else. So a connection that carries a large call is
// judged by how long large calls have lately taken. Nor is a call copied while a large
// reply is arriving where it waits, or requests are slowly leaving: the copy would only share
// the link with those. Only a lease's renewal is.
type hedge struct {
	scout *call
	// next is the earliest time for another copy, and gap the last pause before one.
	next time.Time
	gap  time.Duration

	// groupWaiting is whether that was the last thing that any replica said.
	groupWaiting bool
	// excused is whether the excuse has been used. A prompt answer restores it.
	excused bool
	// lost is by how much the answers since the last prompt one were late, in all.
	lost time.Duration
	// spared is whether the last tick was so late that it sent no scout.
	spared bool

	minDelay time.Duration
	waits    waits

	// largeWait is about the longest that the last few large calls took, or zero.
	largeWait time.Duration
}

const (
	// A call is late after so many usual waits.
	usualWaits = 3
	// firstPatience is for a group that has not been timed, and the least for a connection to be made.
	firstPatience = 300 * time.Millisecond
	// connectAllowance multiplies patience while a connection is being made.
	connectAllowance = 4
	excuse           = 350 * time.Millisecond
	// A copy has at least shortestGap in which to connect and be answered.
	shortestGap, longestGap = 75 * time.Millisecond, 2 * time.Second
	overtakeGap             = 300 * time.Millisecond

	largeBytes = 16 << 10
	// A large call is given firstLargePatience until one has been timed. By
	// longestLargePatience a replica that is alive has given up on it.
	firstLargePatience   = 1500 * time.Millisecond
	longestLargePatience = 4 * time.Second
)

func (h *hedge) patience() time.Duration {
	return max(h.minDelay, usualWaits*h.waits.usual, h.waits.doubt)
}

func (h *hedge) patienceToConnect() time.Duration {
	return max(connectAllowance*max(h.minDelay, usualWaits*h.waits.usual), firstPatience)
}

// backOff is told that another replica is tried after a wait, and returns the pause before the next is.
func (h *hedge) backOff(waited time.Duration) time.Duration {
	h.gap = min(max(2*h.gap, waited, shortestGap), longestGap)
	return h.gap
}

// allowance is how long the calls on a connection may take for the sake of the
// large ones among them.
func (h *hedge) allowance(connection *connection) time.Duration {
	if connection.large == 0 {
		return 0
	}
	return min(cmp.Or(3*h.largeWait, firstLargePatience), longestLargePatience)
}

// notifyAfter has a replica's excuse arrive before patience runs out, since a round trip is less
// than a usual wait. Few calls take long enough to cost that message.
func (h *hedge) notifyAfter() time.Duration {
	if h.excused {
		return 0
	}
	return h.patience() / 2
}

// overslept keeps a client that was itself held up from blaming a replica whose
// replies it has yet to read.
func (h *hedge) overslept(by time.Duration, now time.Time) {
	h.spared = by > h.minDelay/4 && !h.spared
	if next := now.Add(min(by, firstPatience)); h.spared && next.After(h.next) {
		h.next = next
	}
}

// settle is told of each attempt that brings an answer, and reports whether it
// was a scout's copy that outran the original.
func (h *hedge) settle(winner *attempt, now time.Time) bool {
	if winner.large {
		h.largeWait = max(now.Sub(winner.queued), h.largeWait-h.largeWait/8)
	}
	if winner.call != h.scout {
		late := now.Sub(winner.sent) - h.patience()
		if h.lost += late; late < 0 {
			if h.lost = 0; h.scout == nil {
				h.next, h.gap = now, 0
			}
		}
		// A late answer may be home's fault, and only a scout can show that it is not. That is worth
		// a handshake once it has cost as much as an excuse.
		if h.lost < excuse {
			if h.excused && h.gap == 0 {
				h.next = now // or the rest of this excuse would add to the next
			}
			h.excused = false
		}
		if h.lost < excuse || h.waits.usual == 0 {
			h.learn(winner, now)
		}
		return false
	}
	original := h.scout.attempts[0]
	// When a stall of the whole group ends, the copy may come first by chance,
	// but it has then waited nearly as long.
	if winner != original && (!original.connection.waiting || 2*now.Sub(winner.sent) < now.Sub(original.queued)) {
		h.next, h.gap = now, 0
		return true
	}
	h.learn(winner, now)
	if h.next = now; winner == original {
		h.next = now.Add(h.gap)
	}
	return false
}

// learn takes a wait for the group's. Much of a very long one may have been an outage, or a large reply.
func (h *hedge) learn(winner *attempt, now time.Time) {
	if winner.connection.large == 0 {
		h.waits.add(min(now.Sub(winner.sent), 2*h.patience()), now)
	}
}

// leaves reports whether to leave a replica that has only refused calls for a while, as too busy.
func (h *hedge) leaves(refusing time.Duration, now time.Time) bool {
	if refusing < h.patience()+excuse || now.Before(h.next) {
		return false
	}
	h.next = now.Add(h.backOff(refusing))
	return true
}

// dismiss is told of each call that has no attempts left.
func (h *hedge) dismiss(call *call) {
	if h.scout == call {
		h.scout = nil
	}
}

// scout sends the next copy if one is due.
func (c *Client) scout(now time.Time) {
	h := &c.hedge
	if now.Before(h.next) {
		if c.calls.count > 0 {
			c.wakeBy(h.next)
		}
		return
	}
	scout := h.scout
	if scout == nil {
		if scout = c.overdue(now, true); scout == nil {
			return
		}
	} else if scout.refused {
		// Its copies may all be refused too, and then it would never show that home is at fault.
		scout = cmp.Or(c.overdue(now, false), scout)
	}
	if slices.ContainsFunc(scout.attempts, func(a *attempt) bool { return a.awaitsLink(now) }) {
		c.closeRivals(scout, now)
		return
	}
	if c.awaitsUplink(scout, now) {
		return
	}
	if c.sparesHandshake(now) {
		c.wakeBy(now.Add(h.patience()))
		return
	}
	if h.groupWaiting && !h.excused {
		h.excused, h.next = true, now.Add(excuse+rand.N(excuse/4))
		c.wakeBy(h.next)
		return
	}
	h.scout = scout
	to, asked := c.replicas.nextFor(scout, now)
	if to != nil {
		if to != c.replicas.order[0] {
			c.replicas.demote(to, now) // The next scout tries another.
		}
		c.send(scout, to, now)
		asked++
	}
	gap := h.backOff(now.Sub(scout.attempts[0].queued))
	if majority := len(c.replicas.order)/2 + 1; asked < majority {
		// The scout must be past any minority before a call fails, or a lease lapses.
		gap = min(gap, max(c.calls.shortestLifetime()/time.Duration(majority+1), shortestGap))
	}
	h.next = now.Add(max(gap, h.patience(), h.allowance(scout.attempts[len(scout.attempts)-1].connection)))
	c.wakeBy(h.next)
}

// awaitsLink reports whether its reply may be arriving, or be behind one that is. If the bytes may
// be a watch's, that is believed for only half of the time that the call has.
func (a *attempt) awaitsLink(now time.Time) bool {
	return a.connection.arrivals.underWay(now) && (!a.connection.watched() || now.Sub(a.queued) < a.lifetime()/2)
}

// lifetime is how long its call had left when it was queued.
func (a *attempt) lifetime() time.Duration { return a.call.end().Sub(a.queued) }

func (call *call) end() time.Time {
	if deadline, limited := call.ctx.Deadline(); limited {
		return deadline
	}
	return call.deadline
}

func (t *callTable) shortestLifetime() time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, a := range t.attempts {
		if a == a.call.attempts[0] {
			shortest = min(shortest, a.lifetime())
		}
	}
	return shortest
}

// awaitsUplink reports whether a call may still be leaving. The thin link may be only that replica's,
// so a small call is copied all the same once the oldest is about to fail.
func (c *Client) awaitsUplink(scout *call, now time.Time) bool {
	failing := func(a *attempt) bool { return now.Sub(a.queued) > a.lifetime()/4*3 }
	leaving := func(a *attempt) bool { return a.connection.departures.underWay(now) }
	return slices.ContainsFunc(scout.attempts, leaving) && (scout.attempts[0].large || !slices.ContainsFunc(c.calls.oldest.attempts, failing))
}

// mayOvertake reports whether it is a renewal that waits on a busy connection. That may take longer
// than the lease has, and a copy takes no room from it.
func (call *call) mayOvertake(now time.Time) bool {
	return call.renewal && slices.ContainsFunc(call.attempts, func(a *attempt) bool { return a.connection.busy(now) })
}

// overtake copies such a renewal to one more replica, or else to a second connection, if that is due. It does not wait for its turn
// as the scout, which the large call may be.
func (c *Client) overtake(call *call, now time.Time) {
	copies := len(call.attempts)
	gap := time.Duration(copies) * max(overtakeGap, c.hedge.patience())
	if copies > len(c.replicas.order) || now.Sub(call.attempts[copies-1].queued) < gap || !call.mayOvertake(now) {
		return
	}
	has := func(one *replica) bool {
		return slices.ContainsFunc(call.attempts, func(a *attempt) bool { return a.connection.replica == one })
	}
	to, _ := c.replicas.nextFor(call, now)
	if to == nil || to.failures > 0 || has(to) {
		if twin := c.replicas.twinOf(call.attempts[0].connection.replica); !has(twin) && twin.available(now) {
			to = twin
		}
	}
	if to != nil && !has(to) {
		c.send(call, to, now)
	}
}

// closeRivals is for copies that were sent before the first bytes of a large reply had come. If their
// replies take long too, they share a thin link, and only one is left to arrive: home's, if it has one.
func (c *Client) closeRivals(scout *call, now time.Time) {
	var rivals []*connection
	for _, one := range c.replicas.order {
		late := func(a *attempt) bool { return a.connection == one.connection && now.Sub(a.queued) > stepTime }
		if slices.ContainsFunc(scout.attempts, late) && one.connection.arrivals.underWay(now) {
			rivals = append(rivals, one.connection)
		}
	}
	for _, rival := range rivals[min(len(rivals), 1):] {
		c.disconnect(rival, errSilent, now)
	}
}

// overdue returns the newest call whose latest attempt is late, if any is. On a
// slow replica an older one is about to be answered, and no copy could outrun it.
func (c *Client) overdue(now time.Time, evenRefused bool) *call {
	for call := c.calls.newest; call != nil; call = call.older {
		if len(call.attempts) == 0 || call.refused && !evenRefused {
			continue
		}
		due := c.hedge.due(call.attempts[len(call.attempts)-1])
		if !now.Before(due) {
			return call
		}
		c.wakeBy(due)
	}
	return nil
}

// due returns the time at which an attempt is late.
func (h *hedge) due(a *attempt) time.Time {
	since, patience := a.sent, h.patience()
	if since.IsZero() {
		since, patience = a.queued, h.patienceToConnect()
	}
	patience = max(patience, h.allowance(a.connection))
	// Calls that end too soon to be late are judged together, by how long the replica has answered none.
	if owing := a.connection.owing; a.lifetime() < 2*patience && !owing.IsZero() {
		since = owing
	}
	return since.Add(patience)
}

// nextFor chooses the replica for a scout's next copy: one that has none, or else
// one that may have lost its copy. It also counts the others that have one.
func (r *replicas) nextFor(scout *call, now time.Time) (next *replica, asked int) {
	var again *replica
	for _, one := range r.order {
		has := slices.ContainsFunc(scout.attempts, func(a *attempt) bool { return a.connection.replica == one })
		switch {
		case has:
			if asked++; again == nil && !scout.tried(one, now) {
				again = one
			}
		case next == nil && one.available(now):
			next = one
		}
	}
	if next == nil && again != nil {
		return again, asked - 1
	}
	return next, asked
}
