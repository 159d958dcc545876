package rpc

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// freshNews is for how long a read that emptied a socket vouches for its calls. It outlasts a round of the
// group, so a connection that is never silent still gets its writes run.
const freshNews = 50 * time.Millisecond

// origin lets a time be stored as a number. Zero is then too long ago to be fresh.
var origin = time.Now().Add(-freshNews)

// hearing tells other goroutines how much of what a client has sent is known to its calls.
//
// Invariant: heard <= polled <= now.
// Restored: the next read that empties the socket sets both, and a time in the future is not fresh.
type hearing struct {
	// polled is when the socket was last found ready. All that had arrived by heard has been handled.
	polled time.Duration
	heard  atomic.Int64
	// reading is set while bytes may have left the socket and not been handled.
	reading atomic.Bool
}

func (c *conn) finishReading(size int) {
	if c.over() || c.socket.Err() != nil {
		return // the rest will never be handled
	}
	if c.socket.Drained(size) {
		c.hearing.heard.Store(int64(c.hearing.polled))
	}
	c.hearing.reading.Store(false)
}

// Presence implements [backend.Sender]. It looks in the order in which news travels, so none slips by.
func (c *Call) Presence() backend.Presence {
	now, h := time.Now(), &c.conn.hearing
	age := now.Sub(origin) - time.Duration(h.heard.Load())
	informed := 0 <= age && age < freshNews || c.conn.socket.Quiet() && !h.reading.Load()
	switch {
	case c.gone.Load() || !c.deadline.IsZero() && now.After(c.deadline):
		return backend.Gone
	case informed:
		return backend.Waiting
	}
	return backend.Unheard
}
