package listener

import (
	"cmp"
	"errors"
	"io"
	"syscall"

	"google.golang.org/grpc/mem"
)

// A bareMeter is a meter on plain TCP. gRPC lends it a buffer only while there is
// something to read, as it does for a connection that is not wrapped.
type bareMeter struct {
	*meter
	// Fields, so that a read allocates nothing.
	try    func(descriptor uintptr) bool
	paced  bool
	pool   mem.BufferPool
	size   int
	buffer *[]byte
	n      int
	err    error
}

func newBareMeter(meter *meter) *bareMeter {
	m := &bareMeter{meter: meter}
	m.try = func(descriptor uintptr) bool {
		if m.buffer, m.err = nil, nil; !m.paced && m.caller.Paused() {
			return true // and it waits with no buffer
		}
		m.buffer = m.pool.Get(m.size)
		for m.err = syscall.EINTR; errors.Is(m.err, syscall.EINTR); {
			m.n, m.err = syscall.Read(int(descriptor), *m.buffer)
		}
		if m.err == nil && m.n == 0 {
			m.err = io.EOF
		}
		if m.err != nil {
			m.pool.Put(m.buffer)
			m.buffer = nil
		}
		return !errors.Is(m.err, syscall.EAGAIN)
	}
	return m
}

// ReadOnReady implements an optional interface that gRPC checks for.
func (m *bareMeter) ReadOnReady(size int, pool mem.BufferPool) (buffer *[]byte, n int, err error) {
	m.size, m.pool, m.paced = size, pool, false
	if err = m.raw.Read(m.try); err == nil && m.err == nil && m.buffer == nil {
		m.caller.Pace()
		m.paced = true
		err = m.raw.Read(m.try)
	}
	err = cmp.Or(err, m.err)
	if buffer, m.buffer = m.buffer, nil; err != nil {
		return nil, 0, err
	}
	if err := m.received((*buffer)[:m.n]); err != nil {
		pool.Put(buffer)
		return nil, 0, err
	}
	return buffer, m.n, nil
}
