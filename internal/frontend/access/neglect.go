package access

import (
	"sync"
	"time"
)

// A port turns clients away if, within neglectSpan, it has kept neglectedNames waiting for a handshake or has had no seat
// for them. That is more than a few clients can do to themselves. It is said to do so until neglectSpan later.
const neglectedNames, neglectSpan = 100, 5 * time.Second

// neglect lets leases' time stand still for holders who are in that queue, and so have no name yet.
//
// Invariant: names were all noted within neglectSpan of began.
// Restored: neither time counts for longer than that.
type neglect struct {
	mutex        sync.Mutex
	names        map[string]struct{}
	began, shown time.Time
}

// NoteNeglected is for a caller that has shown its certificate, and has waited long for its handshake or found no seat.
func (c *Caller) NoteNeglected() {
	b := c.badge.Load()
	if b == nil {
		return
	}
	n, now := &c.controller.neglect, time.Now()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.names == nil || now.Sub(n.began).Abs() > neglectSpan {
		n.names, n.began = map[string]struct{}{}, now
	}
	if n.names[b.Name] = struct{}{}; len(n.names) >= neglectedNames {
		n.names, n.shown = nil, now
	}
}

// TurnsAway reports whether many clients have lately been neglected.
func (ctl *Controller) TurnsAway() bool {
	ctl.neglect.mutex.Lock()
	defer ctl.neglect.mutex.Unlock()
	return time.Since(ctl.neglect.shown).Abs() <= neglectSpan
}
