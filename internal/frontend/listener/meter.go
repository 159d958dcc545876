package listener

import (
	"context"
	"net"
	"reflect"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A meter charges a connection's caller for what gRPC holds on its behalf. gRPC
// bounds each stream but not their sum, and tells nobody of a message that is half
// received, or of a reply that is queued for a client who does not read. So the
// meter follows the headers of HTTP/2's frames, both ways. What it learns from them
// also shows whether the connection hangs; see hangs.go.
type meter struct {
	net.Conn
	caller *access.Caller
	raw    syscall.RawConn
	// forget takes it off the listener's list.
	forget func()
	// locked counts the looks that found the mutex taken, and belongs to lookAtMeters.
	locked uint8
	// unparsed counts the calls that have come, less those whose headers gRPC has made
	// sense of. It belongs to gRPC's one reader.
	unparsed int
	// ping belongs to gRPC's one writer.
	ping heldPing

	mutex   sync.Mutex
	in, out frames
	// These follow the same bytes, for custody.go.
	arriving, departing frames
	latest              uint32
	tabs                map[uint32]tab
	// While a write is stuck gRPC frees nothing, so what ends meanwhile is owed
	// until it returns.
	writing  bool
	owed     charge
	symptoms symptoms
}

type charge struct{ standing, passing int }

// A tab is the memory charged for one stream, and the progress of its call.
type tab struct {
	charge
	custody
	// unread is the bytes that have come and not been dealt with, and unreadCost
	// the part of the charge that is for them.
	unread, unreadCost int
	// reply is the charge for the handler's largest reply so far. A handler has one reply at a
	// time.
	reply int
	// unsent has the sizes of the messages that are queued, of which written bytes have left.
	unsent  []int
	written int

	// window is what the client has granted, less what was sent.
	window int
	// complete is whether the whole request has come, and came is when.
	came     time.Duration
	complete bool
	// lasting marks a call that may wait for ever. For other calls, waited counts the looks since
	// any progress.
	lasting bool
	waited  uint8
}

const (
	// queuedBytes is about what gRPC takes to queue a frame or a message.
	queuedBytes = 192
	// messagePrefix comes before each message.
	messagePrefix = 5
)

// newMeter is for a socket, or for TLS on top of it.
func (l *Listener) newMeter(conn net.Conn, s *socket) *meter {
	m := &meter{Conn: conn, caller: s.address.Caller, raw: s.raw, in: newFrames(len(http2.ClientPreface)), out: newFrames(0), tabs: map[uint32]tab{}}
	m.arriving = m.in
	m.forget, s.address.Transport = func() { l.meters.Delete(m) }, m
	l.meters.Store(m, nil)
	m.caller.SetAwaited(m.awaitsClient)
	return m
}

// awaitsClient reports whether a charge waits for the client: to finish a request, to grant a window,
// to end a lasting call that keeps a large reply, or to take what was written.
func (m *meter) awaitsClient() bool {
	if !m.mutex.TryLock() {
		return false // the connection is at work, or else lookAtMeters will end it
	}
	defer m.mutex.Unlock()
	for _, t := range m.tabs {
		if t.passing > 0 && (t.unread > 0 && !t.complete || m.out.streamWindow+t.window <= 0 || t.lasting && t.reply > 0) {
			return true
		}
	}
	return m.heldUp()
}

func (m *meter) Close() error {
	defer m.forget()
	return m.Conn.Close()
}

// origin is the reference time, so that a time can be stored as a small Duration.
var origin = time.Now()

func (m *meter) Read(buffer []byte) (int, error) {
	n, err := m.Conn.Read(buffer)
	if err := m.received(buffer[:n]); err != nil {
		return 0, err
	}
	return n, err
}

// received charges for incoming data, and fails if the charge got the connection evicted. One read
// can hold a thousand calls, which would otherwise each be started, and charged to nobody.
func (m *meter) received(data []byte) error {
	var more charge
	m.mutex.Lock()
	// gRPC has dealt with all that came before, but perhaps for half a call.
	if m.unparsed > 1 || m.unparsed < 0 {
		m.unparsed, m.symptoms.fault = 1, true
	}
	rest := data
	for f, found := m.in.next(&rest, &m.out); found; f, found = m.in.next(&rest, &m.out) {
		t, open := m.tabs[f.stream]
		before := t.charge
		switch {
		case f.kind == http2.FrameHeaders && f.stream > m.latest:
			m.latest, t.standing = f.stream, access.CallBytes+headerCost(f.size)
			m.unparsed++
		case f.kind == http2.FrameHeaders:
			// No call may begin below the latest. gRPC lets it, after headers that it threw out.
			m.unlock(more)
			return http2.ConnectionError(http2.ErrCodeProtocol)
		case !open:
			continue
		case f.kind == http2.FrameContinuation:
			t.standing += headerCost(maxHeaderBytes)
		case f.kind == http2.FrameData && f.size > 0:
			cost := frameCost(f.size)
			t.unread, t.unreadCost, t.passing = t.unread+f.size, t.unreadCost+cost, t.passing+cost
		case f.kind == http2.FrameRSTStream:
			m.symptoms.silence.fresh = m.symptoms.silence.fresh || t.complete && !t.lasting && time.Since(origin)-t.came >= fairWait
			m.end(f.stream)
			continue
		}
		if t.window += f.grant; f.ends() {
			t.complete, t.came = true, time.Since(origin)
		}
		m.tabs[f.stream] = t
		more.standing, more.passing = more.standing+t.standing-before.standing, more.passing+t.passing-before.passing
	}
	m.sumArrivals(data)
	if m.unlock(more); m.caller.Closed() {
		return net.ErrClosed
	}
	return nil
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
	if err := m.checkDepartures(data); err != nil {
		m.mutex.Unlock()
		m.caller.Close()
		return 0, err
	}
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
	for f, found := m.out.next(&data, &m.in); found; f, found = m.out.next(&data, &m.in) {
		m.sent(f)
	}
	m.unlock(charge{})
	return n, err
}

func (m *meter) sent(f frame) {
	m.symptoms.fault = m.symptoms.fault || f.fault
	t, open := m.tabs[f.stream]
	if open && !t.lasting && (f.kind == http2.FrameData || f.ends()) {
		m.symptoms.silence = silence{}
	}
	switch {
	case f.kind == http2.FrameRSTStream || f.ends():
		m.end(f.stream)
	case f.kind == http2.FrameData && open:
		t.window, t.waited, t.written = t.window-f.size, 0, t.written+f.size
		for ; len(t.unsent) > 0 && t.written >= t.unsent[0]; t.unsent = t.unsent[1:] {
			cost := queuedBytes + t.unsent[0]
			t.written, t.passing, m.owed.passing = t.written-t.unsent[0], t.passing-cost, m.owed.passing+cost
		}
		m.tabs[f.stream] = t
	}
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
	m.unlock(charge{after.standing - before.standing, after.passing - before.passing})
}

// ReleaseWithCall implements [access.Transport].
func (m *meter) ReleaseWithCall(ctx context.Context, size int) {
	m.caller.Hold(-size)
	m.amend(streamID(ctx), func(t tab) tab {
		t.passing, t.reply = t.passing+max(size-t.reply, 0), max(size, t.reply)
		return t
	})
}

// MayLast implements [access.Transport]. The request of a call that waits, as for a lock, becomes
// standing memory.
func (m *meter) MayLast(ctx context.Context) {
	m.amend(streamID(ctx), func(t tab) tab {
		if t.lasting = true; t.complete {
			t.standing, t.passing, t.unreadCost = t.standing+t.unreadCost, t.passing-t.unreadCost, 0
		}
		return t
	})
}

// streamID reads a call's stream ID by reflection, since gRPC does not export it. A test fails if
// the field moves.
func streamID(ctx context.Context) uint32 {
	stream := reflect.Indirect(reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)))
	return uint32(stream.FieldByName("id").Uint())
}
