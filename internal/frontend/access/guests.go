package access

import (
	"net/netip"
	"time"
)

// A client that a full port refuses backs off, each time for longer, and soon for longer than its lease lasts. So the port
// takes a few as guests: each can renew, and is then sent on with its back-off forgotten. See journal/clients/a-full-port-takes-guests.md.

const (
	// Guests may pass the seats by 1/guestsShare of a pool.
	guestsShare = 128
	// Visit is how long a guest stays.
	Visit = 2 * time.Second
	// A client is a guest only once in each guestSpan, since gRPC dials the same port again at once.
	guestSpan = 10 * time.Second
)

// A guestbook has the clients that have been guests since it began. It needs the controller's mutex.
//
// Restored: it begins anew within guestSpan.
type guestbook struct {
	signed map[guest]struct{}
	began  time.Time
}

type guest struct {
	name   string
	source netip.Prefix
}

// sign reports false if the caller has been a guest lately.
func (b *guestbook) sign(c *Caller) bool {
	if b.signed == nil || time.Since(b.began).Abs() > guestSpan {
		*b = guestbook{map[guest]struct{}{}, time.Now()}
	}
	g := guest{c.principal.Load().name, c.source}
	_, again := b.signed[g]
	b.signed[g] = struct{}{}
	return !again
}

// hasRoomForGuest counts the newcomer. It needs the mutex.
func (ctl *Controller) hasRoomForGuest() bool {
	limits := &ctl.config.Limits
	for p := range passing {
		if ctl.taken(p) > limits.seated(p)+limits.of(p)/guestsShare {
			return false
		}
	}
	return true
}

// Guests is about how many a port that is full has room for.
func (ctl *Controller) Guests() int64 { return max(ctl.Held().Connections/guestsShare, 1) }

// IsGuest reports whether the caller may soon be sent away, so that it should begin no call that waits.
func (c *Caller) IsGuest() bool {
	return time.Since(time.Unix(0, c.hosted.Load())).Abs() < Visit+Visit/4
}

// MayStay reports whether a seat has come free for a guest.
func (c *Caller) MayStay() bool {
	ctl := c.controller
	ctl.mutex.Lock()
	defer ctl.mutex.Unlock()
	return ctl.taken(connections) <= ctl.config.Limits.seated(connections) && ctl.taken(standing) <= ctl.config.Limits.seated(standing)
}
