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
	// wanted is set while a write waits for news.
	wanted atomic.Bool
}

// A sweep reads through the backlog of a connection that its client keeps full, so that no read empties it.
// That gets one more read in each of the loop's rounds, since the news must still be fresh at the end.
//
// Invariant: once left more bytes have been handled, so has all that arrived by began.
// Restored: a sweep that is not sound, or not fresh, ends and vouches for nothing.
type sweep struct {
	conn  *conn
	began time.Duration
	left  checked
}

func fresh(news time.Duration, now time.Time) bool {
	age := now.Sub(origin) - news
	return 0 <= age && age < freshNews
}

func (l *loop) serveSweep() {
	if c := l.sweep.conn; c == nil {
		return
	} else if !l.sweep.left.sound() || !fresh(l.sweep.began, time.Now()) {
		l.sweep = sweep{}
	} else if c.inLine {
		c.turn()
	}
}

func (c *conn) finishReading(size int) {
	if c.over() || c.socket.Err() != nil {
		return // the rest will never be handled
	}
	switch s := &c.loop.sweep; {
	case c.socket.Drained(size):
		c.hear(c.hearing.polled)
	case s.conn == c:
		if s.left.add(-size); s.left.value() <= 0 && s.left.sound() {
			c.hear(s.began)
		}
	case s.conn == nil && c.hearing.wanted.Load():
		if left, known := c.socket.Unread(); known {
			*s = sweep{conn: c, began: c.hearing.polled}
			s.left.add(left)
		}
	}
	c.hearing.reading.Store(false)
}

func (c *conn) hear(until time.Duration) {
	c.hearing.heard.Store(int64(until))
	if c.hearing.wanted.Store(false); c.loop.sweep.conn == c {
		c.loop.sweep = sweep{}
	}
}

// Presence implements [backend.Sender]. It looks in the order in which news travels, so none slips by.
func (c *Call) Presence() backend.Presence {
	now, h := time.Now(), &c.conn.hearing
	informed := fresh(time.Duration(h.heard.Load()), now) || c.conn.socket.Quiet() && !h.reading.Load()
	switch {
	case c.gone.Load() || !c.deadline.IsZero() && now.After(c.deadline):
		return backend.Gone
	case informed:
		return backend.Waiting
	}
	h.wanted.Store(true)
	return backend.Unheard
}

// Deadline implements [backend.Hurried].
func (c *Call) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }
