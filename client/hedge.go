package client

import "time"

// A late reply means either that home is slow or that the whole group is, and
// copying every late call helps in the first case and does harm in the second.
// So the client copies one call at a time, the scout. If the copy comes back
// quickly then home was at fault, and all calls move. If not, nothing else has
// been sent twice, and the client grows more patient.
type hedge struct {
	scout *call
	// next is the earliest time for another copy, and gap the last wait for one.
	next time.Time
	gap  time.Duration

	// Patience is least, made half as long again for each fruitless scout. One
	// of those is forgiven for each forgiveAfter since the last.
	least     time.Duration
	fruitless int
	last      time.Time
}

const (
	maxFruitless = 10
	forgiveAfter = 10 * time.Second
	// longestGap keeps a scout looking when several replicas are silent.
	longestGap = 300 * time.Millisecond
	// connectAllowance multiplies patience while a connection is being made.
	connectAllowance = 4
)

func (h *hedge) patience(now time.Time) time.Duration {
	patience := h.least
	for range h.unforgiven(now) {
		patience += patience / 2
	}
	return patience
}

func (h *hedge) unforgiven(now time.Time) int {
	if h.fruitless == 0 {
		return 0
	}
	return max(h.fruitless-int(now.Sub(h.last)/forgiveAfter), 0)
}

// settle is told of each attempt that brings an answer, and reports whether it
// was a scout's copy that outran the original.
func (h *hedge) settle(winner *attempt, now time.Time) bool {
	if winner.call != h.scout {
		return false
	}
	original := h.scout.attempts[0]
	// When a stall of the whole group ends, the copy may come first by chance,
	// but it has then waited nearly as long.
	if winner != original && 2*now.Sub(winner.sent) < now.Sub(original.queued) {
		h.next = now
		return true
	}
	h.fruitless, h.last = min(h.unforgiven(now)+1, maxFruitless), now
	h.next = now
	if winner == original {
		h.next = now.Add(h.patience(now))
	}
	return false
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
	if h.scout == nil {
		if h.scout = c.overdue(now); h.scout == nil {
			return
		}
		h.gap = h.patience(now)
	}
	for rank, one := range c.replicas.order {
		if one.available(now) && !h.scout.tried(one, now) {
			if rank > 0 {
				c.replicas.demote(one, now) // The next scout tries another.
			}
			c.send(h.scout, one, now)
			break
		}
	}
	h.gap = min(3*h.gap, max(longestGap, h.patience(now)))
	h.next = now.Add(h.gap)
	c.wakeBy(h.next)
}

// overdue returns the oldest call whose latest attempt is late, if any is.
func (c *Client) overdue(now time.Time) *call {
	patience := c.hedge.patience(now)
	for call := c.calls.oldest; call != nil; call = call.newer {
		if len(call.attempts) == 0 {
			continue
		}
		latest := call.attempts[len(call.attempts)-1]
		due := latest.sent.Add(patience)
		if latest.sent.IsZero() {
			due = latest.queued.Add(connectAllowance * patience)
		}
		if !now.Before(due) {
			return call
		}
		c.wakeBy(due)
	}
	return nil
}
