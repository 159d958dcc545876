package rpc

import "time"

// gRPC for Go, and so etcd's client, sizes its window with a ping after each reply, unless its last
// ping is still unanswered. For a client with one call at a time, that doubles the packets and the
// system calls at both ends, for no benefit. The client waits for the ping's answer indefinitely,
// so the answer is withheld until the replies grow large. Keepalive pings have another
// payload, and are not affected.
var windowPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

const (
	// The answer goes with a write of this size, or the first after this long.
	largeWrite, longestHold = 4 << 10, time.Second
	// A ping is hasty if it comes within shortestGap of the last, with no reply between.
	shortestGap, maxHasty = 100 * time.Millisecond, 2
)

type pings struct {
	// last is when the latest ping came, and withheld when the one that has not been answered did.
	last, withheld time.Time
	hasty          uint8
	// replied is set when a call is sent anything.
	replied bool
}

// answer reports false if the client pings too much.
func (p *pings) answer(l *loop, payload [8]byte) bool {
	now := time.Now()
	if p.replied {
		p.hasty = 0
	} else if now.Sub(p.last) < shortestGap {
		p.hasty++
	}
	if p.last, p.replied = now, false; payload == windowPing && p.withheld.IsZero() {
		p.withheld = now
	} else {
		_ = l.framer.WritePing(true, payload)
	}
	return p.hasty <= maxHasty
}

// release adds the answer that was withheld to a write, if that is due.
func (p *pings) release(l *loop) {
	if !p.withheld.IsZero() && (l.out.Len() >= largeWrite || time.Since(p.withheld).Abs() > longestHold) {
		p.withheld = time.Time{}
		_ = l.framer.WritePing(true, windowPing)
	}
}
