package transport

import (
	"net"
	"time"
)

// Unpaced, TCP fills the queue of the slowest link. Clients' requests wait in that queue too, and
// a heartbeat that is delayed or dropped there causes an election.

// A pace says how much of a link a bulk transfer may take. The zero pace leaves that to TCP.
type pace struct {
	// queue is how much queueing delay it may add to a round trip.
	queue time.Duration
	// piece is the least that is written at a time. Three pieces may be in flight, whatever the delay.
	piece int
}

// longestQueue is the delay that a huge batch may add.
const longestQueue = 40 * time.Millisecond

func hugePace() pace { return pace{longestQueue, pieceBytes} }

// repairPace takes only what the other traffic leaves. The least that it takes is shared by the peers under repair.
func repairPace(peers int) pace {
	return pace{longestQueue / 5, pieceBytes / 4 / min(max(peers, 1), 4)}
}

// resetPace is for repairs that only heartbeats share the link with.
func resetPace() pace { return pace{longestQueue, pieceBytes / 4} }

// A busy machine's own delays look like a queue. So repairs rest now and then, and the delay that remains is not theirs.
// They go by the wall clock, so that all who share a link rest together. If clocks differ, they take each
// other's queue for the machine's, up to longestQueue.
const restPeriod, restLength = 10 * time.Second, 300 * time.Millisecond

func (p pace) resting() bool {
	return p.queue < longestQueue && time.Duration(time.Now().UnixNano())%restPeriod >= restPeriod-restLength
}

// path is what the kernel knows of a connection.
type path struct {
	unacknowledged, segment int
	// least is the shortest round trip, and queue how much longer the current one is.
	least, queue time.Duration
}

// paced is a connection that keeps no more bytes in flight than its pace allows.
//
// Invariant: none is needed.
// Restored: each write clamps the window, and each rest measures the usual delay anew.
type paced struct {
	net.Conn
	// measure fails where the kernel does not tell, and once the connection is closed.
	measure func(net.Conn) (path, bool)
	pace    pace
	window  int
	// usual is the path's queue at the end of the last rest.
	usual time.Duration
}

func (p *paced) Write(data []byte) (written int, err error) {
	if p.pace == (pace{}) {
		return p.Conn.Write(data)
	}
	for written < len(data) && err == nil {
		var n int
		n, err = p.Conn.Write(data[written:min(written+p.awaitRoom(), len(data))])
		written += n
	}
	return written, err
}

// awaitRoom waits for room in the window, and returns how much may be written. A full window
// doubles in a round trip without queueing delay, grows less as the delay nears its limit, and beyond that halves.
func (p *paced) awaitRoom() int {
	for full := false; ; full = true {
		path, known := p.measure(p.Conn)
		if !known {
			return LargestFrame
		}
		// With fewer than two segments, the peer would put off its acknowledgement.
		p.window = min(max(p.window, 3*p.pace.piece, 2*path.segment), LargestFrame)
		if path.unacknowledged > p.window {
			time.Sleep(time.Millisecond)
			continue
		}
		room := max(p.window-path.unacknowledged, p.pace.piece)
		// A long path has jitter of its own, and so has a busy machine.
		switch limit := max(p.pace.queue, path.least/2, min(3*p.usual/2, longestQueue)); {
		case p.pace.resting():
			p.window, p.usual = 0, path.queue
		case path.queue >= limit:
			p.window -= room / 2
		case full:
			p.window += int(time.Duration(room) * (limit - max(path.queue, 0)) / limit)
		}
		return room
	}
}
