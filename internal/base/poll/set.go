// Package poll lets one goroutine serve many sockets, in plain text or beneath crypto/tls.
//
// [Wrap] a connection, make the handshake on it as on any other, and [Set.Add] it. The set's goroutine
// then calls [Set.Ready], and for each connection [Conn.Fill], Read until [ErrWouldBlock], Write, and
// [Conn.Flush]. None of those blocks. Before it sleeps it calls [Set.Arm].
//
// On Linux a TCP connection moves into epoll. Any other gets two goroutines that imitate that.
package poll

import "sync"

// ReadBytes is the most that one Fill takes.
const ReadBytes = 64 << 10

// A Set belongs to one goroutine. Its connections share its buffers, so that goroutine must finish
// with one connection before it turns to another.
type Set struct {
	wake   func()
	kernel kernel
	in     []byte
	out    []byte
	ready  []*Conn

	mutex sync.Mutex
	// noted has the connections whose goroutines have something to tell.
	noted []*Conn
}

// NewSet returns a set that calls wake, from any goroutine, when Ready may have news. wake must not block.
func NewSet(wake func()) *Set { return &Set{wake: wake, in: make([]byte, ReadBytes)} }

// Add takes a connection over. Nothing else may be reading or writing it. If Add fails, the
// connection has been closed.
func (s *Set) Add(c *Conn) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	driver, err := s.kernel.take(s, c)
	if err != nil {
		c.Conn.Close()
		return err
	} else if driver == nil {
		driver = imitate(s, c)
	}
	c.set, c.driver, c.reading = s, driver, true
	return nil
}

// Ready returns connections that can be read, can be flushed, or have failed; one may be there twice. It does not
// wait. The slice lasts until the next call, and more reports whether it may have left some out.
func (s *Set) Ready() (_ []*Conn, more bool) {
	clear(s.ready)
	s.mutex.Lock()
	s.ready = append(s.ready[:0], s.noted...)
	s.noted = nil
	s.mutex.Unlock()
	for _, c := range s.ready {
		if d, imitated := c.driver.(*imitation); imitated && c.err == nil {
			c.readable, c.err = true, d.failure()
		}
	}
	s.ready, more = s.kernel.ready(s.ready)
	return s.ready, more
}

// Arm has wake called once a connection is ready. Until it is armed, arrivals wake no thread.
func (s *Set) Arm() { s.kernel.arm() }

// Close frees a set whose connections have all been removed.
func (s *Set) Close() { s.kernel.close() }

func (s *Set) note(c *Conn) {
	s.mutex.Lock()
	s.noted = append(s.noted, c)
	s.mutex.Unlock()
	s.wake()
}
