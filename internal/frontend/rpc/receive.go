package rpc

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"hash/crc32"
	"io"
	"sync/atomic"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// receiving is the half of a call that turns frames into messages.
type receiving struct {
	// credit is how much more the client may send.
	credit checked
	// wide gives the call the window of a whole connection.
	wide bool
	// prefix has so much of the next message's prefix, partial so much of the message, and missing is the rest.
	prefix, partial Message
	missing         checked
	// inbox has the messages that the handler has not taken.
	inbox []Message
	// inflated, if not nil, will get the first of them in plain.
	inflated *atomic.Pointer[inflation]
	// begun is set by the first whole message, and ended when the client has no more to send.
	gzip, begun, ended bool
}

// Ended reports whether the handler has taken all that the client will send. The error is then
// [io.EOF], or [io.ErrUnexpectedEOF] if a message was cut short.
func (c *Call) Ended() error {
	switch {
	case !c.ended || len(c.inbox) > 0:
		return nil
	case len(c.prefix.Bytes) > 0 || c.missing.value() > 0:
		return io.ErrUnexpectedEOF
	}
	return io.EOF
}

// Arriving is how much has come of a message that is not yet whole.
func (c *Call) Arriving() int { return len(c.partial.Bytes) }

var errTooSoon = status.Error(codes.Internal, "grpc: the client ended its request too soon")

// EndedTooSoon returns a status if the client of a stream has cut a message short, or left out its only request.
func (c *Call) EndedTooSoon() error {
	if end := c.Ended(); end == io.ErrUnexpectedEOF || end == io.EOF && !c.begun && !c.method.stream.ClientStreams {
		return errTooSoon
	}
	return nil
}

func (c *Call) onData(frame *http2.DataFrame) {
	if c.credit.add(-int(frame.Length)); c.ended {
		c.conn.reset(frame.StreamID, http2.ErrCodeStreamClosed)
		return
	} else if c.credit.value() < 0 {
		c.conn.reset(frame.StreamID, http2.ErrCodeFlowControl)
		return
	}
	c.ended = frame.StreamEnded() // first, or a call that fails here would also be reset
	for data := frame.Data(); len(data) > 0 && !c.finished && !c.closed; {
		if c.missing.value() > 0 {
			data = c.takeBody(data)
		} else {
			data = c.takePrefix(data)
		}
	}
	c.schedule()
}

func (c *Call) takePrefix(data []byte) (rest []byte) {
	size := min(prefixBytes-len(c.prefix.Bytes), len(data))
	prefix, rest := data[:size], data[size:]
	if size < prefixBytes {
		if c.prefix.extend(prefix, prefixBytes); len(c.prefix.Bytes) < prefixBytes {
			return nil
		} else if !c.prefix.Intact() {
			c.conn.damaged()
			return nil
		}
		prefix, c.prefix = c.prefix.Bytes, Message{}
	}
	switch flag, size := prefix[0], binary.BigEndian.Uint32(prefix[1:]); {
	case size > backend.MaxMessageBytes:
		c.abort(status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, backend.MaxMessageBytes))
	case flag > 1 || flag == 1 && !c.gzip:
		c.abort(status.Error(codes.Internal, "grpc: the message is in a format that the headers did not name"))
	case int(size) <= len(rest):
		c.offer(Message{Bytes: rest[:size:size], sum: crc32.Checksum(rest[:size], castagnoli), borrowed: true, compressed: flag == 1})
		return rest[size:]
	default:
		c.partial = Message{compressed: flag == 1}
		c.missing.add(int(size))
	}
	return rest
}

func (c *Call) takeBody(data []byte) (rest []byte) {
	if !c.missing.sound() {
		c.conn.damaged()
		return nil
	}
	size, before := min(c.missing.value(), len(data)), cap(c.partial.Bytes)
	c.partial.extend(data[:size], len(c.partial.Bytes)+c.missing.value())
	if c.missing.add(-size); c.missing.value() > 0 {
		c.buffer(cap(c.partial.Bytes) - before)
		return nil
	}
	whole := c.partial
	c.partial = Message{}
	c.buffer(-before)
	c.offer(whole)
	return data[size:]
}

func (c *Call) offer(m Message) {
	if c.begun = true; len(c.inbox) > 0 || m.compressed || !c.handler.Receive(m) && !c.finished && !c.closed {
		m = m.Keep()
		c.inbox = append(c.inbox, m)
		c.buffer(m.cost())
	}
}

// offerQueued reports whether the handler took any message.
func (c *Call) offerQueued() (taken bool) {
	for len(c.inbox) > 0 && (!c.inbox[0].compressed || c.inflate()) {
		m := c.inbox[0]
		// The charge comes off first. The handler's own would otherwise double it for a moment.
		if c.buffer(-m.cost()); c.receiveFirst(m) {
			taken = true
		} else {
			c.buffer(m.cost())
			break
		}
	}
	return taken
}

func (c *Call) receiveFirst(m Message) bool {
	queue := c.inbox
	c.inbox = queue[1:]
	if !c.handler.Receive(m) && !c.finished && !c.closed {
		c.inbox = queue
		return false
	}
	if queue[0] = (Message{}); len(c.inbox) == 0 {
		c.inbox = nil
	}
	return true
}

// Widen is for a stream that has its connection to itself, and a long way to come.
func (c *Call) Widen() { c.wide = true }

// refill gives the client a new window once the handler has taken all messages, and room for the whole of a long one.
func (c *Call) refill() {
	credit, missing, window := c.credit.value(), c.missing.value(), streamWindow
	if c.wide {
		window = connectionWindow
	}
	if c.closed || c.ended || len(c.inbox) > 0 || credit >= max(window*3/4, missing) {
		return
	} else if !c.sound() {
		c.conn.damaged()
		return
	}
	c.credit.add(missing + window - credit)
	_ = c.conn.loop.framer.WriteWindowUpdate(uint32(c.id.value()), uint32(missing+window-credit))
}

func (c *Call) dropInput() {
	cost := cap(c.partial.Bytes)
	for _, m := range c.inbox {
		cost += m.cost()
	}
	c.inbox, c.partial = nil, Message{}
	c.buffer(-cost)
}

type inflation struct {
	Message
	err error
}

// inflate reports whether the first message is in plain. A kilobyte can stand for a megabyte, so that is
// the work of a goroutine.
func (c *Call) inflate() bool {
	if c.inflated == nil {
		result, packed, ctx, turn := new(atomic.Pointer[inflation]), c.inbox[0].Bytes, c.Context(), c.conn.loop.server.inflating
		c.inflated = result
		c.occupy(access.CallBytes)
		go func() {
			select {
			case turn <- struct{}{}:
				result.Store(gunzip(packed))
				c.Wake()
				<-turn
			case <-ctx.Done():
			}
		}()
	}
	result := c.inflated.Load()
	if result == nil {
		return false
	}
	c.inflated = nil
	if c.occupy(-access.CallBytes); result.err != nil {
		c.abort(result.err)
		return false
	}
	c.buffer(result.cost() - c.inbox[0].cost())
	c.inbox[0] = result.Message
	return true
}

// gunzip needs no check of the packed bytes, since gzip has a checksum of its own.
func gunzip(packed []byte) *inflation {
	var plain []byte
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		plain, err = io.ReadAll(io.LimitReader(reader, backend.MaxMessageBytes+1))
	}
	switch {
	case err != nil:
		return &inflation{err: status.Errorf(codes.Internal, "grpc: failed to decompress the message: %v", err)}
	case len(plain) > backend.MaxMessageBytes:
		return &inflation{err: status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", backend.MaxMessageBytes)}
	}
	return &inflation{Message: Message{Bytes: plain, sum: crc32.Checksum(plain, castagnoli)}}
}
