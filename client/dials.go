package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// dials has the clients of a process take turns to connect. A connection costs as much as twenty calls. So if
// thousands began at once they would make every call late, and every late call would begin another.
// Waiting for a turn costs nothing, and most late calls are answered meanwhile.
//
// Each address has its own line, so a silent replica holds up only those who want it.
type dials struct {
	mutex sync.Mutex
	lines map[string]*line
}

type line struct {
	// turns has an item for each connection that is being made.
	turns chan struct{}
	// unreachable is why one of a crowd has just got no socket, which spares the rest the attempt.
	unreachable atomic.Pointer[error]
	// users needs the mutex.
	users int
}

const (
	// dialsAtOnce keep a replica busy with handshakes across a region's round trip.
	dialsAtOnce = 16
	// A client that finds so many under way is in a crowd.
	crowd          = 2
	unreachableFor = 250 * time.Millisecond
)

var processDials = newDials()

func newDials() *dials { return &dials{lines: map[string]*line{}} }

// join returns an address's line, which is kept until all have left it.
func (d *dials) join(address string) (_ *line, leave func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lines[address] == nil {
		d.lines[address] = &line{turns: make(chan struct{}, dialsAtOnce)}
	}
	l := d.lines[address]
	l.users++
	return l, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if l.users--; l.users == 0 {
			delete(d.lines, address)
		}
	}
}

// inTurn makes a connection, unless that is no longer wanted when its turn comes.
func (c *Client) inTurn(connection *connection, dial func() error) error {
	line, leave := c.dials.join(connection.replica.address)
	defer leave()
	crowded := len(line.turns) >= crowd
	if crowded && !c.needs(connection) {
		_ = sleep(connection.ctx, excuse)
	}
	select {
	case line.turns <- struct{}{}:
		defer func() { <-line.turns }()
	case <-connection.ctx.Done():
		return context.Cause(connection.ctx)
	}
	if why := line.unreachable.Load(); why != nil {
		return *why
	} else if crowded && !c.needs(connection) {
		c.forgo(connection)
		return errSilent
	}
	err := dial()
	if err != nil && crowded && connection.ctx.Err() == nil && !connection.departures.attached() && line.unreachable.CompareAndSwap(nil, &err) {
		_, leave := c.dials.join(connection.replica.address)
		time.AfterFunc(unreachableFor, func() {
			line.unreachable.Store(nil)
			leave()
		})
	}
	return err
}

// needs reports whether a connection is worth making in a crowd, whose doing a late call probably is. A client
// then makes one at a time, and only for its home or for a call that is very late.
func (c *Client) needs(connection *connection) bool {
	c.mutex.Lock()
	defer c.unlock()
	isNew := func(one *replica) bool {
		return one.connection != nil && one.connection.arrivals.beganWithin(time.Second)
	}
	veryLate := func(a *attempt) bool { return a.call != nil && time.Since(a.queued) >= excuse }
	return !slices.ContainsFunc(c.replicas.order, isNew) &&
		(connection.replica == c.replicas.order[0] || slices.ContainsFunc(connection.queue, veryLate))
}

// forgo gives up a connection that was never made. That says nothing of its replica, and hastens no other copy.
func (c *Client) forgo(connection *connection) {
	c.mutex.Lock()
	defer c.unlock()
	if next := c.hedge.next; connection.replica.connection == connection {
		c.disconnect(connection, errSilent, time.Now())
		c.hedge.next = next
	}
}
