package rpc

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

const contentType = "application/grpc"

// known says what the client's table has of our headers. Only two are ever added, always in the same
// order, after which a call that succeeds has three bytes of headers and trailers. The values differ
// in four bits, and any other makes the connection do without the table.
type known uint8

const (
	knowsNothing known = 0x00
	knowsType    known = 0x0f
	knowsBoth    known = 0x33
	// mustShrink is for a table that the client has made too small, until we have agreed.
	mustShrink known = 0x3c
	hasNoTable known = 0x55
)

// These are in HPACK's code.
const (
	statusOK      = "\x88"
	addType       = "\x5f\x10" + contentType
	addSuccess    = "\x40\x0bgrpc-status\x010"
	newest, older = "\xbe", "\xbf"
	emptyTable    = "\x20"
)

// limit obeys the client's setting for the size of its table.
func (k *known) limit(size uint32) {
	if size < 4096 {
		*k = mustShrink
	}
}

// startBlock begins a block of headers in the loop's buffer. With a code, it is the first of its stream.
func (c *conn) startBlock(code int) {
	block := &c.loop.block
	if block.Reset(); c.known == mustShrink {
		block.WriteString(emptyTable)
		c.known = hasNoTable
	}
	switch code {
	case 0:
		return
	case http.StatusOK:
		block.WriteString(statusOK)
	default:
		c.addField(":status", strconv.Itoa(code))
	}
	switch c.known {
	case knowsNothing:
		block.WriteString(addType)
		c.known = knowsType
	case knowsType:
		block.WriteString(newest)
	case knowsBoth:
		block.WriteString(older)
	default:
		c.addField("content-type", contentType)
	}
}

// addField leaves the client's table alone, so all connections can share an encoder.
func (c *conn) addField(name, value string) {
	_ = c.loop.encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
}

func (c *conn) writeBlock(stream uint32, end bool) {
	c.pings.replied = true
	_ = c.loop.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: c.loop.block.Bytes(), EndHeaders: true, EndStream: end})
}

// writeHeaders is for metadata of our own, which is short text.
func (c *conn) writeHeaders(stream uint32, header metadata.MD) {
	c.startBlock(http.StatusOK)
	for name, values := range header {
		for _, value := range values {
			c.addField(name, value)
		}
	}
	c.writeBlock(stream, false)
}

// writeEnd ends a stream with gRPC's status. The code is zero if the stream has had its headers.
func (c *conn) writeEnd(stream uint32, code int, err error, clientHasEnded bool) {
	switch c.startBlock(code); {
	case err == nil && c.known == knowsBoth:
		c.loop.block.WriteString(newest)
	case err == nil && c.known == knowsType:
		c.loop.block.WriteString(addSuccess)
		c.known = knowsBoth
	default:
		why, ok := status.FromError(err)
		if !ok {
			why = status.FromContextError(err)
		}
		if c.addField("grpc-status", strconv.Itoa(int(why.Code()))); why.Message() != "" {
			c.addField("grpc-message", escape(why.Message()))
		}
		if refused, ok := err.(interface{ Refusal() pb.Refusal }); ok {
			c.addField(pb.RefusalTrailer, refused.Refusal().Label())
		}
	}
	if c.writeBlock(stream, true); !clientHasEnded {
		_ = c.loop.framer.WriteRSTStream(stream, http2.ErrCodeNo)
	}
}

// maxMessageText keeps trailers within one frame, and within what clients take.
const maxMessageText = 2 << 10

// escape is gRPC's percent-encoding.
func escape(text string) string {
	text = text[:min(len(text), maxMessageText)]
	special := func(r rune) bool { return r < ' ' || r > '~' || r == '%' }
	if !strings.ContainsFunc(text, special) { // as in every refusal
		return text
	}
	var escaped strings.Builder
	for _, b := range []byte(text) {
		if special(rune(b)) {
			fmt.Fprintf(&escaped, "%%%02X", b)
		} else {
			escaped.WriteByte(b)
		}
	}
	return escaped.String()
}
