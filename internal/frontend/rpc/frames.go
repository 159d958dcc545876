package rpc

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"golang.org/x/net/http2"

	"github.com/keelhaul/keelhaul/internal/base/poll"
)

const frameHeader = 9

// read handles all that the socket has received, and keeps what is not a whole frame yet.
func (c *conn) read() {
	plain := c.loop.plain
	filled := copy(plain, c.partial.Bytes)
	if !(Message{Bytes: plain[:filled], sum: c.partial.sum}).Intact() {
		c.damaged()
	}
	var err error
	for err == nil && !c.over() {
		for err == nil && filled < len(plain) {
			var n int
			n, err = c.stream.Read(plain[filled:])
			filled += n
		}
		filled = copy(plain, c.parseGuarded(plain[:filled]))
	}
	if c.broken = c.broken || err != poll.ErrWouldBlock; filled == 0 || c.broken {
		c.partial = Message{}
	} else {
		c.partial = Message{Bytes: c.partial.Bytes[:0]}
		c.partial.extend(plain[:filled], frameHeader+frameBytes)
	}
}

// over is true after an eviction too. One read can hold thousands of calls, which would be charged to nobody.
func (c *conn) over() bool { return c.broken || c.address.Caller.Closed() }

// parseGuarded covers the frames of a read while they wait for those before them. Closing
// the connection at once keeps its calls from being run.
func (c *conn) parseGuarded(data []byte) (rest []byte) {
	sum := crc32.Checksum(data, castagnoli)
	if rest = c.parse(data); crc32.Checksum(data, castagnoli) != sum {
		c.damaged()
		c.close()
	}
	return rest
}

func (c *conn) parse(data []byte) (rest []byte) {
	if !c.greeted {
		if len(data) < len(http2.ClientPreface) {
			return data
		}
		c.greeted, c.broken = true, string(data[:len(http2.ClientPreface)]) != http2.ClientPreface
		data = data[len(http2.ClientPreface):]
	}
	for len(data) >= frameHeader && !c.over() {
		size := frameHeader + int(binary.BigEndian.Uint32(data)>>8)
		if size > frameHeader+frameBytes {
			c.goAway(http2.ErrCodeFrameSize, "")
		}
		if size > len(data) || c.broken {
			break
		}
		c.loop.source.Reset(data[:size])
		frame, err := c.loop.framer.ReadFrame()
		// Headers that were thrown out unread would leave our table behind the client's.
		if fault, ofStream := err.(http2.StreamError); ofStream && http2.FrameType(data[3]) != http2.FrameHeaders {
			c.reset(fault.StreamID, fault.Code)
		} else if err != nil {
			c.goAway(http2.ErrCodeProtocol, "")
		} else {
			c.onFrame(frame)
		}
		data = data[size:]
	}
	return data
}

func (c *conn) onFrame(frame http2.Frame) {
	header := frame.Header()
	if (header.Type == http2.FrameContinuation) != (c.opening.StreamID != 0) || c.opening.StreamID != 0 && header.StreamID != c.opening.StreamID {
		c.goAway(http2.ErrCodeProtocol, "headers must continue, and nothing else may")
		return
	}
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		c.opening = header
		c.onFragment(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		c.onFragment(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		if c.received.add(int(f.Length)); c.received.value() >= connectionWindow/4 && c.received.sound() {
			_ = c.loop.framer.WriteWindowUpdate(0, uint32(c.received.value()))
			c.received = checked{}
		}
		if call := c.open(f.StreamID); call != nil {
			call.onData(f)
		}
	case *http2.RSTStreamFrame:
		if call := c.open(f.StreamID); call != nil {
			call.close()
		} else if f.ErrCode == http2.ErrCodeCancel {
			c.receipts.cancel(f.StreamID)
		}
	case *http2.WindowUpdateFrame:
		c.onWindowUpdate(f.StreamID, int64(f.Increment))
	case *http2.SettingsFrame:
		if f.IsAck() {
			break
		} else if f.ForeachSetting(c.onSetting) != nil {
			c.goAway(http2.ErrCodeProtocol, "a setting is out of range")
		}
		_ = c.loop.framer.WriteSettingsAck()
	case *http2.PingFrame:
		if f.IsAck() {
			c.echoes.hear(c.loop, f.Data)
		} else if !c.pings.answer(c.loop, f.Data) {
			c.goAway(http2.ErrCodeEnhanceYourCalm, "too_many_pings") // gRPC's clients know this text
		}
	}
}

// open returns a stream's call, unless that is closed.
func (c *conn) open(stream uint32) *Call {
	call := c.calls[stream]
	if call == nil || call.closed {
		return nil
	} else if call.id.value() != int(stream) || call.conn != c {
		c.damaged()
		return nil
	}
	return call
}

func (c *conn) reset(stream uint32, code http2.ErrCode) {
	_ = c.loop.framer.WriteRSTStream(stream, code)
	if call := c.open(stream); call != nil {
		call.close()
	}
}

func (c *conn) onWindowUpdate(stream uint32, increment int64) {
	switch call := c.open(stream); {
	case stream == 0 && int64(c.window.value())+increment > math.MaxInt32:
		c.goAway(http2.ErrCodeFlowControl, "")
	case stream == 0:
		c.window.add(int(increment))
	case call == nil:
	case call.windowLeft()+increment > math.MaxInt32:
		c.reset(stream, http2.ErrCodeFlowControl)
	default:
		call.window.add(int(increment))
		call.enlist()
	}
}

func (c *conn) onSetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		more := int(setting.Val) - c.firstWindow.value()
		c.firstWindow.add(more)
		c.widened = c.widened || more > 0
	case http2.SettingHeaderTableSize:
		c.known.limit(setting.Val)
	}
	return nil
}

// onFragment gathers a call's headers, which nearly always come in one frame.
func (c *conn) onFragment(fragment []byte, last bool) {
	if !last || c.block.Bytes != nil {
		if len(c.block.Bytes)+len(fragment) > 2*MaxHeaderBytes {
			c.goAway(http2.ErrCodeEnhanceYourCalm, "the headers are too large")
			return
		}
		if c.block.extend(fragment, 2*MaxHeaderBytes); !last {
			return
		} else if !c.block.Intact() {
			c.damaged()
			return
		}
		fragment = c.block.Bytes
	}
	opening := c.opening
	c.opening, c.block = http2.FrameHeader{}, Message{}
	c.onHeaders(opening.StreamID, fragment, opening.Flags.Has(http2.FlagHeadersEndStream))
}
