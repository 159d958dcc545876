package transport

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

// A huge frame takes so long on a slow link that both ends treat it specially. The sender paces the
// frame so that it does not delay the control lane, and the receiver tracks its progress so that it
// is not presumed lost.

const (
	// hugeFrame is more than any batch of small requests.
	hugeFrame = 288 << 10
	// pieceBytes is how much of a huge frame is sent or received at a time.
	pieceBytes = 16 << 10
	// longestQueue is how much queueing delay a huge frame may add to a round trip.
	longestQueue = 40 * time.Millisecond
	// longestGap is how long one piece may take before its frame counts as stalled.
	longestGap = 250 * time.Millisecond
)

func (s summed) huge() bool { return len(s.frame) > hugeFrame }

// path is what the kernel knows of a connection.
type path struct {
	unacknowledged, segment int
	// queue is the current round trip time less the minimum.
	queue time.Duration
}

// paced is a connection that keeps no more bytes in flight than the path can carry. Unpaced, TCP
// fills the queue of the slowest link, and a heartbeat that is delayed or dropped there causes an
// election.
type paced struct {
	net.Conn
	// measure fails where the kernel does not tell, and once the connection is closed.
	measure func(net.Conn) (path, bool)
	on      bool
	window  int
}

func (p *paced) Write(data []byte) (written int, err error) {
	if !p.on {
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
// doubles in a round trip without queueing delay, and halves in a round trip with it.
func (p *paced) awaitRoom() int {
	for full := false; ; full = true {
		path, known := p.measure(p.Conn)
		if !known {
			return LargestFrame
		}
		// With fewer than two segments, the peer would put off its acknowledgement.
		p.window = min(max(p.window, 3*pieceBytes, 2*path.segment), LargestFrame)
		if path.unacknowledged > p.window {
			time.Sleep(time.Millisecond)
			continue
		}
		room := max(p.window-path.unacknowledged, pieceBytes)
		if path.queue > longestQueue {
			p.window -= room / 2
		} else if full {
			p.window += room
		}
		return room
	}
}

// inflow is when a piece of a huge frame last came, or nil between such frames.
type inflow struct{ last atomic.Pointer[time.Time] }

func (a *inflow) readFull(r io.Reader, frame []byte) (err error) {
	if len(frame) > hugeFrame {
		defer a.last.Store(nil)
		for ; len(frame) > pieceBytes; frame = frame[pieceBytes:] {
			a.last.Store(new(time.Now()))
			if _, err := io.ReadFull(r, frame[:pieceBytes]); err != nil {
				return err
			}
		}
	}
	_, err = io.ReadFull(r, frame)
	return err
}

// Arriving reports whether a huge frame from a seat has begun, and has not stalled.
func (n *Network) Arriving(from int, lane Lane) bool {
	l := n.link(from, lane)
	if l == nil {
		return false
	}
	last := l.inflow.last.Load()
	return last != nil && time.Since(*last).Abs() < longestGap
}

// Backlogged reports whether more than hugeFrame bytes are waiting to be sent to a seat.
func (n *Network) Backlogged(to int, lane Lane) bool {
	l := n.link(to, lane)
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytes+l.writing > hugeFrame
}
