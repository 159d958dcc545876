package client

import (
	"net"
	"sync"
	"time"
)

// departures is arrivals for the other direction: it tells requests that are still crossing a thin
// link from those that a silent replica has, or never gets.
type departures struct {
	mutex  sync.Mutex
	socket net.Conn
	// written counts the socket's bytes. unwritten is about how many gRPC has still to write, and never more.
	written, unwritten int

	// The client's mutex guards the rest. All that waited at since will have left when goal bytes have.
	// mark had left at the last step, and grew is the last step that came late.
	goal, mark          int
	since, looked, grew time.Time
}

// lateAfter is how long bytes must have waited before those that leave show a thin link. What a
// dead link or a paused replica takes, it takes at once.
const lateAfter = 250 * time.Millisecond

func (d *departures) attach(socket net.Conn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.socket == nil {
		d.socket = socket
	}
}

func (d *departures) attached() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.socket != nil
}

func (d *departures) handed(bytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unwritten += bytes
}

func (d *departures) wrote(bytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.written, d.unwritten = d.written+bytes, max(d.unwritten-bytes, 0)
}

// look notes how far the bytes have got, given the attempts that gRPC has not been handed yet.
func (d *departures) look(queue []*attempt, now time.Time) {
	if now.Sub(d.looked) < longestSleep/2 {
		return
	}
	d.mutex.Lock()
	socket, written, unwritten := d.socket, d.written, d.unwritten
	d.mutex.Unlock()
	left, late := written-unacknowledged(socket), d.looked.Sub(d.since) >= lateAfter
	all := written + unwritten
	for _, a := range queue {
		if a.call != nil {
			all += len(a.call.request)
		}
	}
	switch d.looked, d.goal = now, min(d.goal, all); { // since calls may end unsent
	case left >= d.goal:
		d.goal, d.mark, d.since = all, left, now
	case !late:
		d.mark = left
	case left >= d.mark+stepBytes:
		d.mark, d.grew = left, now
	}
}

// underWay reports whether requests are leaving, though slowly.
func (d *departures) underWay(now time.Time) bool { return now.Sub(d.grew) < stepTime }
