package rpc

import (
	"hash/crc32"
	"net/http"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"

	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
)

// backlogBytes is how much may be queued for a stream before its handler should wait.
const backlogBytes = 64 << 10

// sending is the half of a call that turns messages into frames.
type sending struct {
	// window is what the client has granted beyond the connection's firstWindow, less what was sent.
	window checked
	// outbox has the messages that wait for a window or for the socket, and queued is their cost.
	outbox []Message
	queued int
	// written is how much of the first message has left, and leaving the checksum of that.
	written int
	leaving uint32
	status  error
	// listed says that the call is in its connection's list of those that can send.
	hasHeaders, listed bool
}

// Backlogged reports whether the handler should send no more until a later step.
func (c *Call) Backlogged() bool { return c.queued >= backlogBytes }

// SendHeader sends the reply's headers now, with some metadata, unless they have been sent.
func (c *Call) SendHeader(header metadata.MD) {
	if !c.hasHeaders && c.writable() {
		c.hasHeaders = true
		c.conn.writeHeaders(uint32(c.id.value()), header)
	}
}

// HasHeader reports whether the headers have been sent.
func (c *Call) HasHeader() bool { return c.hasHeaders }

// writable checks the stream's number before it is used: a wrong one would answer another call.
func (c *Call) writable() bool {
	if !c.closed && !c.id.sound() {
		c.conn.damaged()
	}
	return !c.closed && !c.conn.broken
}

// Buffer returns memory for [Call.SendEncoded], to which the handler appends one encoded reply.
func (c *Call) Buffer() []byte { return append(c.conn.loop.scratch[:0], make([]byte, prefixBytes)...) }

// maxScratch is the largest buffer that a loop keeps.
const maxScratch = 16 << 10

// SendEncoded sends a reply that was appended to Buffer. If intact is not nil, it checks what the reply
// was made from, once the reply has a checksum of its own.
func (c *Call) SendEncoded(buffer []byte, intact func() bool) {
	m := Seal(buffer, intact)
	if m.borrowed = cap(buffer) <= maxScratch; m.borrowed {
		c.conn.loop.scratch = buffer
	}
	c.send(m)
}

// Send is SendEncoded for a message of protobuf's.
func (c *Call) Send(reply any, intact func() bool) {
	if buffer, err := grpccodec.Append(c.Buffer(), reply); err != nil {
		c.abort(err)
	} else {
		c.SendEncoded(buffer, intact)
	}
}

// spoil makes a reply end the connection before its last byte leaves. An error in its place might deny a
// write that has taken effect.
func (m *Message) spoil() { m.sum = ^m.sum }

func (c *Call) send(m Message) {
	if c.SendHeader(nil); c.closed || len(c.outbox) == 0 && len(c.conn.sending) == 0 && c.transmit(m) {
		return
	}
	m = m.Keep()
	c.outbox, c.queued = append(c.outbox, m), c.queued+m.cost()
	c.buffer(m.cost())
	c.conn.rests = 0
	c.enlist()
}

func (c *Call) windowLeft() int64 { return int64(c.conn.firstWindow.value()) + int64(c.window.value()) }

func (c *Call) enlist() {
	if !c.listed && len(c.outbox) > 0 && c.windowLeft() > 0 {
		c.listed, c.conn.sending = true, append(c.conn.sending, c)
	}
}

// transmit writes a message's next frame if there is room, and reports whether that was its last.
func (c *Call) transmit(m Message) (whole bool) {
	if c.written < 0 || c.written >= len(m.Bytes) {
		c.conn.damaged()
	}
	size := int(min(int64(min(len(m.Bytes)-c.written, frameBytes, c.conn.room())), c.windowLeft()))
	if size <= 0 || !c.writable() {
		return false
	}
	out, before, piece := &c.conn.loop.out, c.conn.loop.out.Len(), m.Bytes[c.written:][:size]
	_ = c.conn.loop.framer.WriteData(uint32(c.id.value()), false, piece)
	c.conn.pings.replied = true
	c.window.add(-size)
	c.conn.window.add(-size)
	// The sums are of the copy that will be encrypted at the end of this turn.
	c.conn.loop.summed, c.conn.loop.outSum = out.Len(), crc32.Update(c.conn.loop.outSum, castagnoli, out.Bytes()[c.conn.loop.summed:])
	c.written, c.leaving = c.written+size, crc32.Update(c.leaving, castagnoli, out.Bytes()[before+frameHeader:])
	if c.written < len(m.Bytes) {
		return false
	} else if c.leaving != m.sum {
		c.conn.damaged()
	}
	c.written, c.leaving = 0, 0
	return true
}

// sendQueued writes about a frame's worth of the outbox.
func (c *Call) sendQueued() {
	backlogged, out := c.Backlogged(), &c.conn.loop.out
	for until := out.Len() + frameBytes; len(c.outbox) > 0 && out.Len() < until && c.transmit(c.outbox[0]); {
		cost := c.outbox[0].cost()
		c.outbox[0], c.outbox, c.queued = Message{}, c.outbox[1:], c.queued-cost
		c.buffer(-cost)
	}
	if len(c.outbox) == 0 {
		if c.outbox, c.queued = nil, 0; c.finished {
			c.end()
		}
	}
	if backlogged && !c.Backlogged() {
		c.schedule()
	}
}

// end writes the status.
func (c *Call) end() {
	if code := http.StatusOK; c.writable() {
		if c.hasHeaders {
			code = 0
		}
		c.conn.writeEnd(uint32(c.id.value()), code, c.status, c.ended)
	}
	c.close()
}

// abort ends the stream at once, whatever its handler is doing.
func (c *Call) abort(err error) {
	if c.written == 0 {
		c.status = err
		c.end()
	} else if c.writable() {
		c.conn.reset(uint32(c.id.value()), http2.ErrCodeCancel)
	}
}
