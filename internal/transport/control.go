package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/poll"
)

// The control lanes carry a frame to and from each peer in every round. So they have no goroutines that read or
// write, which would each have to be woken. [Network.Send] writes at once, and [Network.Poll] reads. Two replicas share one
// connection, which the lower seat dials, so that their frames also carry TCP's acknowledgements.

// unsentBytes is how much the kernel may hold that it has yet to send. It would take megabytes, and hide the backlog.
const unsentBytes = 64 << 10

var (
	errSilent   = errors.New("nothing arrives")
	errReplaced = errors.New("the peer has connected again")
)

// control is the connections of the control lanes.
//
// Invariant: a conversation carries frames both ways.
// Restored: each end sends a ping after a second without a frame, and hangs up if it has read nothing for echoTimeout.
// The lower seat then dials again. Nothing outlives a connection.
type control struct {
	mutex sync.Mutex
	set   *poll.Set
	with  []*conversation // by seat
	// record is where a frame is put behind its header, so that both go in one TLS record.
	record []byte
}

type conversation struct {
	link    *link
	socket  *poll.Conn
	secure  *tls.Conn
	frames  frameReader
	losses  lossWatch
	revoked func() bool
	hangUp  context.CancelCauseFunc
	// silence is how many pings have been due since this end last read anything, and spoke is set if it has sent a frame since the last.
	silence uint8
	spoke   bool
}

// dials reports whether this replica makes a link's connection.
func (n *Network) dials(l *link) bool { return l.lane != Control || n.config.Seat < l.to }

// converse hands a connection over to Send and Poll, and watches over it until it fails.
func (n *Network) converse(ctx context.Context, l *link, socket *poll.Conn, secure *tls.Conn, revoked func() bool) error {
	c := &conversation{link: l, socket: socket, secure: secure, frames: frameReader{inflow: &l.inflow}, revoked: revoked}
	c.losses.socket = &tuned{control: socket.Control}
	if tcp, ok := socket.Conn.(*net.TCPConn); ok {
		limitWaiting(tcp)
		_ = tcp.SetLinger(0) // if this fails, stale frames are sent
	}
	ctx, c.hangUp = context.WithCancelCause(ctx)
	defer c.hangUp(nil)
	if err := n.control.begin(c); err != nil {
		return err
	}
	for ping := time.Tick(pingInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ping:
			c.link.idle.Store(0)
			n.control.ping(c)
		}
	}
	n.control.mutex.Lock()
	n.control.end(c, nil)
	n.control.mutex.Unlock()

	// The other lanes share the path, but their own timers are slower.
	err := context.Cause(ctx)
	for _, other := range n.links[c.link.to] {
		other.disconnect(err)
	}
	return err
}

func (all *control) begin(c *conversation) error {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if earlier := all.with[c.link.to]; earlier != nil {
		all.end(earlier, errReplaced)
	}
	if err := all.set.Add(c.socket); err != nil {
		return err
	}
	c.socket.Owner, all.with[c.link.to] = c, c
	all.set.Arm() // an empty set could not be
	return nil
}

// end needs the mutex.
func (all *control) end(c *conversation, cause error) {
	c.hangUp(cause)
	if c.socket.Remove(); all.with[c.link.to] == c {
		all.with[c.link.to] = nil
	}
}

func (all *control) ping(c *conversation) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if c.silence++; time.Duration(c.silence)*pingInterval > echoTimeout {
		all.end(c, errSilent)
	} else if !c.spoke {
		all.write(c, nil)
	}
	c.spoke = false
}

func (all *control) send(to int, frame []byte) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return all.with[to] != nil && all.write(all.with[to], frame)
}

// write needs the mutex. What the kernel has no room for waits in the socket's wrapper, and goes at a later Poll.
func (all *control) write(c *conversation, frame []byte) bool {
	if c.revoked() {
		all.end(c, errRevoked)
		return false
	}
	if unsent := c.socket.Unsent(); unsent > 0 && unsent+len(frame) > queueLimits[Control] {
		return false
	}
	c.spoke = true
	c.losses.wrote()
	all.record = append(withSum(frame).appendHeader(all.record[:0]), frame...)
	var err error
	for rest, flushed := all.record, time.Now(); len(rest) > 0 && err == nil; rest = rest[min(len(rest), unsentBytes):] {
		// A slow machine can take so long to encrypt a large frame that the peer would hang up on its silence.
		if _, err = c.secure.Write(rest[:min(len(rest), unsentBytes)]); len(rest) > unsentBytes && time.Since(flushed) > pingInterval {
			c.socket.Flush()
			flushed = time.Now()
		}
	}
	return all.flush(c, err)
}

// flush needs the mutex. It must follow each use of TLS, which may write even while it reads.
func (all *control) flush(c *conversation, err error) (ok bool) {
	c.socket.Flush()
	if err = errors.Join(err, c.socket.Err()); err != nil {
		all.end(c, err)
	}
	return err == nil
}

func (all *control) isUp(seat int) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return all.with[seat] != nil
}

func (all *control) backlogged(seat int) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return all.with[seat] != nil && all.with[seat].socket.Unsent() > 0
}

// reaches reports whether this replica can dial a seat. If it cannot, it is also silent on a connection that the seat
// has dialled, so that a wrong address shows as a broken link, and not only when there is much to send.
func (n *Network) reaches(seat int) bool {
	links := &n.links[seat]
	return n.dials(links[Control]) || links[Data].isUp() || links[Repair].isUp() || links[Forward].isUp()
}

// Poll gives the Handler the frames that have arrived on the control lanes, and reports whether anything has. It never
// waits, and reads at most 64 KiB from each peer, so that no peer's burst delays another's heartbeat.
func (n *Network) Poll() (found bool) {
	all := &n.control
	all.mutex.Lock()
	defer all.mutex.Unlock()
	ready, _ := all.set.Ready()
	for _, socket := range ready {
		c := socket.Owner.(*conversation)
		if c.revoked() {
			all.end(c, errRevoked)
			continue
		}
		if socket.Readable() {
			c.silence = 0
		}
		socket.Fill()
		err := c.frames.read(c.secure, func(frame []byte) { n.handler(c.link.to, Control, frame) })
		if errors.Is(err, poll.ErrWouldBlock) {
			err = nil
		}
		all.flush(c, err)
	}
	return len(ready) > 0
}

// Arm has [Config.Wake] called once Poll has something to do.
func (n *Network) Arm() {
	n.control.mutex.Lock()
	defer n.control.mutex.Unlock()
	n.control.set.Arm()
}
