package etcdapi

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"reflect"
	"sync"
	"syscall"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/keelhaul/keelhaul/internal/gate"
)

// A meter charges a connection's caller for what gRPC holds on its behalf. gRPC
// bounds each stream but not their sum, and tells nobody of a message that is half
// received, or of a reply that is queued for a client who does not read. So the
// meter follows the headers of HTTP/2's frames, both ways.
type meter struct {
	net.Conn
	caller *gate.Caller
	// ping belongs to gRPC's one writer.
	ping heldPing

	mutex   sync.Mutex
	in, out frames
	latest  uint32
	tabs    map[uint32]tab
	// While a write is stuck gRPC frees nothing, so what ends meanwhile is owed
	// until it returns.
	writing bool
	owed    charge
}

type charge struct{ standing, passing int }

// A tab is what one stream is charged.
type tab struct {
	charge
	// unread is the bytes that have come and not been dealt with, and unreadCost
	// the part of the charge that is for them.
	unread, unreadCost int
	// reply is for the largest that the handler has had. It has one at a time.
	reply int
	// unsent has the sizes of the messages that are queued, of which written bytes have left.
	unsent  []int
	written int
}

const (
	// queuedBytes is about what gRPC takes to queue a frame or a message.
	queuedBytes = 192
	// messagePrefix comes before each message.
	messagePrefix = 5
)

func newMeter(conn net.Conn, address *gate.Address) *meter {
	m := &meter{Conn: conn, caller: address.Caller, in: frames{skip: len(http2.ClientPreface)}, tabs: map[uint32]tab{}}
	address.Transport = m
	return m
}

// frames finds the frames in a stream of bytes.
type frames struct {
	header       [9]byte
	filled, skip int
}

type frame struct {
	kind   http2.FrameType
	flags  http2.Flags
	stream uint32
	size   int
}

// next takes bytes up to the end of the next header, and reports whether there was one.
func (f *frames) next(data *[]byte) (_ frame, found bool) {
	skipped := min(f.skip, len(*data))
	taken := copy(f.header[f.filled:], (*data)[skipped:])
	f.skip, f.filled, *data = f.skip-skipped, f.filled+taken, (*data)[skipped+taken:]
	if f.filled < len(f.header) {
		return frame{}, false
	}
	f.filled, f.skip = 0, int(binary.BigEndian.Uint32(f.header[:])>>8)
	return frame{http2.FrameType(f.header[3]), http2.Flags(f.header[4]), binary.BigEndian.Uint32(f.header[5:]) &^ (1 << 31), f.skip}, true
}

func (m *meter) Read(buffer []byte) (int, error) {
	n, err := m.Conn.Read(buffer)
	m.received(buffer[:n])
	return n, err
}

func (m *meter) received(data []byte) {
	var more charge
	m.mutex.Lock()
	for f, found := m.in.next(&data); found; f, found = m.in.next(&data) {
		t, open := m.tabs[f.stream]
		before := t.charge
		switch {
		case f.kind == http2.FrameHeaders && f.stream > m.latest:
			m.latest, t.standing = f.stream, callBytes+headerCost(f.size)
		case !open:
			continue
		case f.kind == http2.FrameContinuation:
			t.standing += headerCost(maxHeaderBytes)
		case f.kind == http2.FrameData && f.size > 0:
			cost := frameCost(f.size)
			t.unread, t.unreadCost, t.passing = t.unread+f.size, t.unreadCost+cost, t.passing+cost
		case f.kind == http2.FrameRSTStream:
			m.end(f.stream)
			continue
		}
		m.tabs[f.stream] = t
		more.standing, more.passing = more.standing+t.standing-before.standing, more.passing+t.passing-before.passing
	}
	m.unlock(more)
}

// headerCost allows for compression, by which one byte can stand for a whole field.
func headerCost(size int) int { return min(max(size-256, 0)*8, 2*maxHeaderBytes) }

// frameCost follows the sizes of gRPC's pooled buffers.
func frameCost(size int) int {
	switch {
	case mem.IsBelowBufferPoolingThreshold(size):
		return queuedBytes + size
	case size <= 4<<10:
		return queuedBytes + 4<<10
	}
	return queuedBytes + 16<<10
}

func (m *meter) end(stream uint32) {
	t := m.tabs[stream]
	m.owed.standing, m.owed.passing = m.owed.standing+t.standing, m.owed.passing+t.passing
	delete(m.tabs, stream)
}

// unlock also brings the caller's account up to date.
func (m *meter) unlock(more charge) {
	if !m.writing {
		more.standing, more.passing, m.owed = more.standing-m.owed.standing, more.passing-m.owed.passing, charge{}
	}
	m.mutex.Unlock()
	m.caller.Occupy(more.standing)
	m.caller.Hold(more.passing)
}

func (m *meter) Write(data []byte) (n int, err error) {
	m.mutex.Lock()
	m.writing = true
	betweenFrames := m.out.filled == 0 && m.out.skip == 0
	m.mutex.Unlock()
	if betweenFrames {
		n, err = m.ping.write(m.Conn, data)
	} else {
		n, err = m.Conn.Write(data)
	}
	m.mutex.Lock()
	m.writing = false
	for f, found := m.out.next(&data); found; f, found = m.out.next(&data) {
		if f.kind == http2.FrameRSTStream || f.kind == http2.FrameHeaders && f.flags.Has(http2.FlagHeadersEndStream) {
			m.end(f.stream)
		} else if t := m.tabs[f.stream]; f.kind == http2.FrameData && len(t.unsent) > 0 {
			for t.written += f.size; len(t.unsent) > 0 && t.written >= t.unsent[0]; t.unsent = t.unsent[1:] {
				cost := queuedBytes + t.unsent[0]
				t.written, t.passing, m.owed.passing = t.written-t.unsent[0], t.passing-cost, m.owed.passing+cost
			}
			m.tabs[f.stream] = t
		}
	}
	m.unlock(charge{})
	return n, err
}

// amend changes a stream's tab, if it is still open, and charges the difference.
func (m *meter) amend(stream uint32, change func(tab) tab) {
	m.mutex.Lock()
	before, open := m.tabs[stream]
	after := before
	if open {
		after = change(before)
		m.tabs[stream] = after
	}
	m.unlock(charge{passing: after.passing - before.passing})
}

// ReleaseWithCall implements [gate.Address.Transport].
func (m *meter) ReleaseWithCall(ctx context.Context, size int) {
	m.caller.Hold(-size)
	m.amend(streamID(ctx), func(t tab) tab {
		t.passing, t.reply = t.passing+max(size-t.reply, 0), max(size, t.reply)
		return t
	})
}

// streamID is by reflection, since gRPC does not export it. A test fails if it moves.
func streamID(ctx context.Context) uint32 {
	stream := reflect.Indirect(reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)))
	return uint32(stream.FieldByName("id").Uint())
}

// A bareMeter is a meter on plain TCP. gRPC lends it a buffer only while there is
// something to read, as it does for a connection that is not wrapped.
type bareMeter struct {
	*meter
	raw syscall.RawConn
	// Fields, so that a read allocates nothing.
	try    func(descriptor uintptr) bool
	pool   mem.BufferPool
	size   int
	buffer *[]byte
	n      int
	err    error
}

func newBareMeter(s *socket, raw syscall.RawConn) *bareMeter {
	m := &bareMeter{meter: newMeter(s, &s.address), raw: raw}
	m.try = func(descriptor uintptr) bool {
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

// ReadOnReady is looked for by gRPC.
func (m *bareMeter) ReadOnReady(size int, pool mem.BufferPool) (buffer *[]byte, n int, err error) {
	m.size, m.pool = size, pool
	m.caller.Pace()
	if err = m.raw.Read(m.try); err == nil {
		err = m.err
	}
	if buffer, m.buffer = m.buffer, nil; err != nil {
		return nil, 0, err
	}
	m.received((*buffer)[:m.n])
	return buffer, m.n, nil
}
