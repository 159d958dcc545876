package rpc

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/poll"
)

// The kernel does not say how long bytes have lain in a socket. But they came after the loop last found
// it empty, which bounds a call's age. All times here count from origin.
//
// Invariant: none is needed. A wrong time refuses calls, or admits late ones.
// Restored: each lap sets the loop's times, and each read that empties a socket those of its connection.

// A lap ends when every socket that was ready has been read, or has joined the line.
type lap struct {
	// cleared is when the last lap began. This one has had so many turns.
	cleared, began time.Duration
	turns          int
	// stale is the age of the first connection that is in line for that.
	stale time.Duration
	// busy is when a socket was last ready. pulse rings the bell, lightSleep after it was set.
	busy, set time.Duration
	pulse     *time.Timer
}

// A backlog is what one socket holds.
type backlog struct {
	// The latest read had bytes that came after read. Those that are in the socket came after since.
	read, since time.Duration
	// Those behind the next left bytes came after mark.
	mark time.Duration
	left int
}

func (l *loop) timeLap(turns int, more bool, polled time.Duration) {
	p := &l.lap
	if p.turns <= 0 {
		p.turns, p.began = 0, polled
	}
	if turns > 0 {
		p.busy = polled
	}
	if p.turns += turns; !more || p.turns >= len(l.conns) {
		p.cleared, p.turns = p.began, 0
	}
}

// A loop that has lately had calls sleeps for at most lightSleep, so that a pause of the process shows in their age.
const lightSleep, lately = 100 * time.Millisecond, time.Second

func (l *loop) sleep() {
	l.set.Arm()
	p, now := &l.lap, time.Since(origin)
	if now-p.busy > lately {
		<-l.bell
		p.cleared = time.Since(origin)
		return
	}
	if p.pulse == nil {
		p.set, p.pulse = now, time.AfterFunc(lightSleep, l.bell.Wake)
	} else if (now - p.set).Abs() >= lightSleep {
		p.set = now
		p.pulse.Reset(lightSleep)
	}
	<-l.bell
}

// noteRead also follows a socket that one read does not empty.
func (c *conn) noteRead(size int) {
	b := &c.backlog
	c.bulky = size >= min(bulkBytes*int(max((c.hearing.polled-b.since)/stale, 1)), poll.ReadBytes)
	if b.read = b.since; c.socket.Drained(size) {
		b.left = 0
	} else if b.left -= size; b.left <= 0 {
		b.since, b.mark = max(b.since, b.mark), time.Since(origin)
		b.left, _ = c.socket.Unread()
	}
}

func (c *conn) arrived() time.Time {
	return origin.Add(min(c.backlog.read, c.hearing.polled-c.loop.lap.stale))
}

// Arrived is the earliest time at which the connection's latest bytes can have reached its socket.
func (c *Call) Arrived() time.Time { return c.conn.arrived() }
