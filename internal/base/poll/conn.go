package poll

import (
	"bytes"
	"errors"
	"net"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

// ErrWouldBlock is what Read returns once it has given all that Fill took. It is temporary, so
// crypto/tls keeps a partial record and can be read again.
var ErrWouldBlock error = wouldBlock{}

type wouldBlock struct{}

func (wouldBlock) Error() string   { return "there is nothing to read yet" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }

var (
	errDamaged = corrupt.MemoryError("a socket's state has changed by itself")
	errAborted = errors.New("the connection has been shut down or reset")
)

// A driver moves a connection's bytes without blocking.
type driver interface {
	// receive and send return 0 and nil if they would block.
	receive(buffer []byte) (int, error)
	send(data []byte) (int, error)
	// await says what makes the connection ready, besides a failure.
	await(read, write bool) error
	// abort may be called from any goroutine. It makes the connection fail.
	abort()
	// quiet may be called from any goroutine too. It reports whether receive would block.
	quiet() bool
	// unread is how many bytes receive has yet to take.
	unread() (int, error)
	release()
}

// A Conn is the connection that it wraps, until it is added to a set. From then on only Close and Quiet may be
// called by other goroutines than the set's, and deadlines mean nothing.
type Conn struct {
	net.Conn
	// Owner is for the set's goroutine to use as it likes.
	Owner any

	// mutex keeps Close from meeting Add or Remove.
	mutex  sync.Mutex
	driver driver
	set    *Set

	err                        error
	readable, reading, writing bool
	// hungUp is set once the other end has closed, though bytes may be left to read.
	hungUp bool
	// in is what has been received and not read.
	in []byte
	// unsent is what the socket had no room for. It can wait for long, so it has a checksum.
	unsent    []byte
	unsentSum uint64
}

// Wrap returns a connection that can be added to a set.
func Wrap(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// Err returns why the connection is of no more use, or nil. Such a connection must be removed.
func (c *Conn) Err() error { return c.err }

// Readable reports whether Fill may find anything.
func (c *Conn) Readable() bool { return c.readable && c.reading && c.err == nil }

// Fill receives once, and returns how many bytes came. All of them must be read before the next Fill in the set.
func (c *Conn) Fill() int {
	if !c.Readable() {
		return 0
	}
	n, err := c.driver.receive(c.set.in)
	c.in, c.err, c.readable = c.set.in[:n], err, false
	return n
}

// Drained reports whether a Fill of so many bytes took all that had arrived when [Set.Ready] last returned the connection.
func (c *Conn) Drained(filled int) bool { return filled < ReadBytes && !c.hungUp }

// Unread is how many bytes Fill must yet take, to have all that had arrived when [Set.Ready] last returned the
// connection. That is not known of one whose other end has closed.
func (c *Conn) Unread() (size int, known bool) {
	size, err := c.driver.unread()
	return size, err == nil && !c.hungUp
}

// Control calls a function with the descriptor of a connection that is in a set, if it has one.
func (c *Conn) Control(use func(fd uintptr)) error {
	real, ok := c.driver.(interface{ control(func(fd uintptr)) error })
	if !ok {
		return errors.ErrUnsupported
	}
	return real.control(use)
}

// Quiet reports whether the connection is open, and has nothing for Fill.
func (c *Conn) Quiet() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.driver != nil && c.driver.quiet()
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if c.set == nil {
		return c.Conn.Read(buffer)
	} else if len(c.in) == 0 {
		return 0, ErrWouldBlock
	}
	n := copy(buffer, c.in)
	c.in = c.in[n:]
	return n, nil
}

// Write in a set takes everything and never fails, since crypto/tls survives no error of it. Flush must follow.
func (c *Conn) Write(data []byte) (int, error) {
	if c.set == nil {
		return c.Conn.Write(data)
	}
	c.set.out = append(c.set.out, data...)
	return len(data), nil
}

// keptBytes is how large a buffer for writes a set keeps.
const keptBytes = 512 << 10

// Flush sends what it can of all that was written, and returns how much that was. It keeps the rest,
// however much, so the caller must bound Unsent.
func (c *Conn) Flush() (sent int) {
	data, waited := c.set.out, len(c.unsent) > 0
	if c.set.out = data[:0]; cap(data) > keptBytes {
		c.set.out = nil
	}
	if c.err != nil || len(data) == 0 && !waited {
		return 0
	}
	if waited {
		if checksum.OfBytes(c.unsent) != c.unsentSum {
			c.err = errDamaged
			return 0
		}
		data = append(c.unsent, data...)
	}
	sent, c.err = c.driver.send(data)
	switch {
	case sent == len(data):
		c.unsent = nil
	case waited && sent == 0:
		c.unsent, c.unsentSum = data, checksum.OfBytes(data)
	default:
		c.unsent, c.unsentSum = bytes.Clone(data[sent:]), checksum.OfBytes(data[sent:])
	}
	c.await(c.reading, len(c.unsent) > 0)
	return sent
}

// Unsent is how many bytes wait for room in the socket. While any do, room makes the connection ready.
func (c *Conn) Unsent() int { return len(c.unsent) }

// SetReading says whether arrivals are wanted. At first they are.
func (c *Conn) SetReading(reading bool) { c.await(reading, c.writing) }

func (c *Conn) await(read, write bool) {
	if c.err == nil && (read != c.reading || write != c.writing) {
		c.reading, c.writing, c.err = read, write, c.driver.await(read, write)
	}
}

// Close in a set makes the connection ready, and fail. It does not wait for the set's goroutine.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.set == nil {
		return c.Conn.Close()
	} else if c.driver != nil {
		c.driver.abort()
	}
	return nil
}

// Remove closes a connection that is in a set. What the socket has taken is still delivered.
func (c *Conn) Remove() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.driver != nil {
		c.driver.release()
	}
	c.driver, c.err, c.in, c.unsent = nil, net.ErrClosed, nil, nil
}
