// Package wiretest speaks HTTP/2 frame by frame, for tests that do what no client library would.
package wiretest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Patience only keeps a broken test from hanging.
const Patience = 30 * time.Second

// A Client ignores the errors of its writes. What the server makes of them shows in what it reads.
type Client struct {
	*http2.Framer
	Conn    net.Conn
	Encoder *hpack.Encoder
	block   bytes.Buffer
}

// Greet sends the preface and these settings.
func Greet(conn net.Conn, settings ...http2.Setting) *Client {
	c := &Client{Framer: http2.NewFramer(conn, conn), Conn: conn}
	c.Encoder, c.AllowIllegalWrites = hpack.NewEncoder(&c.block), true
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_ = conn.SetDeadline(time.Now().Add(Patience))
	_, _ = io.WriteString(conn, http2.ClientPreface)
	_ = c.WriteSettings(settings...)
	return c
}

// Fields returns the names and values of a call's headers. Each change is a name and a value,
// which is added, or replaces the usual one. The value "-" leaves the header out.
func Fields(method string, changes ...string) []string {
	fields := []string{":method", "POST", ":scheme", "http", ":path", method, ":authority", "x", "content-type", "application/grpc"}
	for change := range slices.Chunk(changes, 2) {
		switch i := slices.Index(fields, change[0]); {
		case i < 0:
			fields = append(fields, change...)
		case change[1] == "-":
			fields = slices.Delete(fields, i, i+2)
		default:
			fields[i+1] = change[1]
		}
	}
	return fields
}

// Block compresses names and values.
func (c *Client) Block(fields []string) []byte {
	c.block.Reset()
	for field := range slices.Chunk(fields, 2) {
		_ = c.Encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return bytes.Clone(c.block.Bytes())
}

// Open begins a call, with the headers of [Fields].
func (c *Client) Open(stream uint32, method string, changes ...string) {
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: c.Block(Fields(method, changes...)), EndHeaders: true})
}

// Send cuts data into frames. It pays no heed to windows.
func (c *Client) Send(stream uint32, data []byte, end bool) {
	for first := true; first || len(data) > 0; first = false {
		size := min(len(data), 16<<10)
		_ = c.WriteData(stream, end && size == len(data), data[:size])
		data = data[size:]
	}
}

// Message gives an encoded message gRPC's prefix.
func Message(encoded []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

// Outcome reads until a stream or the connection ends, and returns what came on that stream: for
// example "200, 7 bytes, status 0", "reset PROTOCOL_ERROR" or "closed".
func (c *Client) Outcome(stream uint32) string {
	var events []string
	size := 0
	say := func(words ...any) string {
		if size > 0 {
			events, size = append(events, fmt.Sprint(size, " bytes")), 0
		}
		events = append(events, fmt.Sprint(words...))
		return strings.Join(events, ", ")
	}
	for {
		frame, err := c.ReadFrame()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return say("silence")
		} else if _, broken := err.(http2.ConnectionError); broken {
			return say("the server has broken the protocol: ", err)
		} else if err != nil {
			return say("closed")
		} else if frame.Header().StreamID != stream {
			continue
		}
		switch f := frame.(type) {
		case *http2.RSTStreamFrame:
			return say("reset ", f.ErrCode)
		case *http2.DataFrame:
			size += len(f.Data())
		case *http2.MetaHeadersFrame:
			if code := f.PseudoValue("status"); code != "" {
				say(code)
			}
			if i := slices.IndexFunc(f.Fields, func(f hpack.HeaderField) bool { return f.Name == "grpc-status" }); i >= 0 && f.StreamEnded() {
				return say("status ", f.Fields[i].Value)
			}
		}
	}
}

// Await reads until a frame of some type comes, and returns nil if none does.
func Await[Frame http2.Frame](c *Client, wanted func(Frame) bool) (none Frame) {
	for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
		if f, ok := frame.(Frame); ok && (wanted == nil || wanted(f)) {
			return f
		}
	}
	return none
}
