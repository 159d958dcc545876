package rpc

import (
	"context"
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

// Corruption of one connection's state could leave its calls neither answered nor refused, while the
// replica serves all others. So each loop looks at all its connections once a second.
//
// Invariant: a connection's numbers and flags are sound, its lists have every call with something to do, and each
// request is answered.
// Restored: a look makes the lists anew. It ends a connection that is not sound, or that has owed
// an answer for [Patience] looks, and the client reconnects. If a loop itself hangs, Run fails.
const (
	// LookInterval is the time between two looks.
	LookInterval = time.Second
	// HungLooks outlasts the backend's longest wait. Looks are counted, not timed, so that a pause
	// of the process does not make connections seem hung.
	HungLooks = 8
	// MaxHung bounds the connections that one look ends as hung. Corruption affects only a
	// few. If all seem hung the replica is overloaded, and a wave of new handshakes would not help.
	MaxHung = 16
	// crowdLooks replaces HungLooks while more than MaxHung connections wait.
	crowdLooks = 3 * HungLooks
	// A loop with over restingCrowd connections passes over one for restingLooks, if the last look found it
	// owing nothing and it has been silent since. A quiet fleet's looks would otherwise take a tenth of a core.
	restingCrowd, restingLooks = 512, 4
)

// Patience is the looks after which a connection has hung, when so many have waited for half of HungLooks. A crowd
// most likely waits for the processor, and to end its connections would only add their handshakes.
func Patience(waiting int) int {
	if waiting > MaxHung {
		return crowdLooks
	}
	return HungLooks
}

// A checked number keeps its negative beside it. Adding changes both, so damage to either stays visible.
type checked struct{ number, negative int32 }

func (c *checked) add(n int)  { c.number, c.negative = c.number+int32(n), c.negative-int32(n) }
func (c checked) value() int  { return int(c.number) }
func (c checked) sound() bool { return c.number+c.negative == 0 }

var errLoopHangs = corrupt.MemoryError("the client port's loop has hung")

// supervise orders the looks, and gives a loop the next only once it has shown life.
func (s *Server) supervise(ctx context.Context) error {
	turns, idle := make([]uint64, len(s.loops)), make([]int, len(s.loops))
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.damaged:
			return err
		case <-time.After(LookInterval):
		}
		for i, l := range s.loops {
			if now := l.turns.Load(); now != turns[i] {
				turns[i], idle[i] = now, 0
				l.orderLook()
			} else if idle[i]++; idle[i] >= HungLooks {
				return errLoopHangs
			}
		}
	}
}

// orderLook keeps a slow loop from taking several looks in a row.
func (l *loop) orderLook() {
	if !l.lookDue.Swap(true) {
		l.post(l.look)
	}
}

// looking is the latest look. It has yet to see the rest, and has found so many that have long owed an answer, and so many hung.
type looking struct {
	rest                    []*conn
	patience, waiting, hung int
	// excused is set if it counts against no call.
	excused bool
}

func (l *loop) look() {
	l.looking = looking{rest: make([]*conn, 0, len(l.conns)), patience: Patience(l.looking.waiting)}
	l.looking.excused = l.server.config.Excused != nil && l.server.config.Excused()
	l.pulse()
	inLine := map[*conn]bool{}
	for _, c := range l.line {
		inLine[c] = true
	}
	for c := range l.conns {
		if c.closed { // it would have left the map
			c.closed, c.rests = false, 0
			c.damaged()
		}
		if c.inLine = inLine[c]; c.rests > 0 && len(l.conns) > restingCrowd {
			c.rests = min(c.rests, restingLooks) - 1
		} else {
			l.looking.rest = append(l.looking.rest, c)
		}
	}
	l.lookDue.Store(l.lookOn())
}

// lookOn takes the look's next slice, and reports whether more are left.
func (l *loop) lookOn() (more bool) {
	k := &l.looking
	if len(k.rest) == 0 {
		return false
	}
	now := time.Now()
	for _, c := range takeSlice(&k.rest) {
		if c.closed {
			continue
		}
		waited := c.look(now)
		if waited >= HungLooks/2 {
			k.waiting++
		}
		if waited >= k.patience && k.hung < MaxHung {
			k.hung++
			c.damaged()
		}
		c.answer()
	}
	l.lookDue.Store(len(k.rest) > 0)
	return len(k.rest) > 0
}

// damaged ends the connection, and sends nothing of this turn.
func (c *conn) damaged() {
	if report := c.loop.server.config.Hung; report != nil && !c.broken {
		report(1)
	}
	c.broken, c.mute = true, true
}

func (c *Call) sound() bool {
	return c.id.sound() && c.credit.sound() && c.missing.sound() && c.window.sound()
}

// consistent holds each flag that would silence a call against what is set with it.
func (c *Call) consistent() bool {
	return c.closed == c.gone.Load() && c.finished == (c.handler == nil)
}

// MustEnd says that a stream has no more reason to last, so that its connection has hung if it does. It is for any goroutine.
func (c *Call) MustEnd() { c.lasting.Store(false) }

// AwaitsClient reports whether, at the last look, the call's connection waited for its client. It is for any goroutine.
func (c *Call) AwaitsClient() bool { return c.conn.awaited.Load() }

// look returns for how many looks the connection has owed an answer.
func (c *conn) look(now time.Time) (waited int) {
	if !c.latest.sound() || !c.window.sound() || !c.firstWindow.sound() || !c.received.sound() || c.mute {
		c.damaged()
	}
	c.paused = c.paused && c.address.Caller.Paused()
	if len(c.calls) < c.most/8 { // a map never shrinks
		calls := make(map[uint32]*Call, len(c.calls))
		maps.Copy(calls, c.calls)
		c.calls, c.most = calls, len(calls)
	}
	awaited, timed := c.held > 0, false
	c.due, c.sending, c.gathered = dropFirst(c.due, len(c.due)), nil, false
	for stream, call := range c.calls {
		if !call.sound() || !call.consistent() || call.id.value() != int(stream) || call.conn != c {
			c.damaged()
		}
		if !call.closed && !call.deadline.IsZero() && now.After(call.deadline) {
			call.abort(errDeadline)
		}
		call.due, call.listed, call.queued = false, false, 0
		for _, m := range call.outbox {
			call.queued += m.cost()
		}
		call.woken.Store(false)
		call.schedule()
		if call.enlist(); call.pulsing && !call.finished {
			call.StartPulse()
		}
		lasting := call.lasting.Load()
		if call.begun && !call.finished && !lasting && call.inflated == nil && !c.loop.looking.excused {
			call.waited = min(call.waited, crowdLooks) + 1
		}
		if !lasting && !call.finished {
			waited = max(waited, int(call.waited))
		}
		awaited = awaited || call.missing.value() > 0 || len(call.outbox) > 0 || lasting && call.held.Load() > 0
		timed = timed || !lasting || !call.deadline.IsZero()
	}
	if c.awaited.Store(awaited); awaited || timed {
		c.rests = 0
	} else {
		c.rests = restingLooks
	}
	return waited
}
