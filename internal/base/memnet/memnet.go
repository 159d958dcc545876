// Package memnet has connections in memory, for tests in simulated time.
//
// It stands in for gRPC's bufconn, whose every dial sets timers that are already due. Two of those at
// once crash the race detector under testing/synctest. Unlike [net.Pipe], a connection has a buffer.
package memnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// A Listener is reached only by its own Dial.
type Listener struct {
	size     int
	arrivals chan net.Conn
	closed   chan struct{}
	once     sync.Once
}

// Listen returns a listener whose connections buffer size bytes each way.
func Listen(size int) *Listener {
	return &Listener{size: size, arrivals: make(chan net.Conn), closed: make(chan struct{})}
}

// Dial returns a connection once it has been accepted.
func (l *Listener) Dial(ctx context.Context) (net.Conn, error) {
	up, down := newStream(l.size), newStream(l.size)
	select {
	case l.arrivals <- conn{in: up, out: down}:
		return conn{in: down, out: up}, nil
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Accept waits for a Dial.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arrivals:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close leaves open connections alone.
func (l *Listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

// Addr is the same for every listener and connection.
func (*Listener) Addr() net.Addr { return address{} }

type address struct{}

func (address) Network() string { return "memory" }
func (address) String() string  { return "memory" }

// A stream is one direction of a connection.
type stream struct {
	mutex          sync.Mutex
	changed        sync.Cond
	size           int
	buffer         bytes.Buffer
	reader, writer end
}

type end struct {
	closed   bool
	deadline time.Time
	// alarm wakes those who wait, when the deadline comes.
	alarm *time.Timer
}

func (e *end) late() bool { return !e.deadline.IsZero() && !time.Now().Before(e.deadline) }

func newStream(size int) *stream {
	s := &stream{size: size}
	s.changed.L = &s.mutex
	return s
}

func (s *stream) change(do func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	do()
	s.changed.Broadcast()
}

func (s *stream) setDeadline(e *end, deadline time.Time) {
	s.change(func() {
		if e.alarm != nil {
			e.alarm.Stop()
		}
		e.deadline = deadline
		if wait := time.Until(deadline); wait > 0 {
			e.alarm = time.AfterFunc(wait, func() { s.change(func() {}) })
		}
	})
}

type conn struct{ in, out *stream }

func (c conn) Read(data []byte) (int, error) {
	s := c.in
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; ; s.changed.Wait() {
		switch {
		case s.reader.closed:
			return 0, io.ErrClosedPipe
		case s.buffer.Len() > 0:
			s.changed.Broadcast()
			return s.buffer.Read(data)
		case s.writer.closed:
			return 0, io.EOF
		case s.reader.late():
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func (c conn) Write(data []byte) (written int, err error) {
	s := c.out
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; ; s.changed.Wait() {
		if s.reader.closed || s.writer.closed {
			return written, io.ErrClosedPipe
		}
		if fits := min(len(data)-written, s.size-s.buffer.Len()); fits > 0 {
			s.buffer.Write(data[written : written+fits])
			written += fits
			s.changed.Broadcast()
		}
		if written == len(data) {
			return written, nil
		}
		if s.writer.late() {
			return written, os.ErrDeadlineExceeded
		}
	}
}

func (c conn) Close() error {
	c.in.change(func() { c.in.reader.closed = true })
	c.out.change(func() { c.out.writer.closed = true })
	return nil
}

func (c conn) SetDeadline(deadline time.Time) error {
	c.in.setDeadline(&c.in.reader, deadline)
	return c.SetWriteDeadline(deadline)
}

func (c conn) SetReadDeadline(deadline time.Time) error {
	c.in.setDeadline(&c.in.reader, deadline)
	return nil
}

func (c conn) SetWriteDeadline(deadline time.Time) error {
	c.out.setDeadline(&c.out.writer, deadline)
	return nil
}

func (conn) LocalAddr() net.Addr  { return address{} }
func (conn) RemoteAddr() net.Addr { return address{} }
