package listener

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

// parrot repeats what it is sent. Its method "never" says nothing until the call ends.
type parrot struct{}

const once, each, never = "/parrot/once", "/parrot/each", "/parrot/never"

func (parrot) Register(server grpc.ServiceRegistrar) {
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "parrot",
		Methods: []grpc.MethodDesc{{MethodName: "once", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			message := new(wrapperspb.BytesValue)
			return message, decode(message)
		}}},
		Streams: []grpc.StreamDesc{
			{StreamName: "each", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) (err error) {
				for message := new(wrapperspb.BytesValue); err == nil; {
					if err = stream.RecvMsg(message); err == io.EOF {
						return nil
					} else if err == nil {
						err = stream.SendMsg(message)
					}
				}
				return err
			}},
			{StreamName: "never", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
				<-stream.Context().Done()
				time.Sleep(100 * time.Millisecond) // so that the server has the first word
				return stream.Context().Err()
			}},
		},
	}, nil)
}

// stockServer is grpc-go's, with our limits.
func stockServer(t *testing.T) string {
	server := grpc.NewServer(grpc.StaticStreamWindowSize(256<<10), grpc.StaticConnWindowSize(4<<20), grpc.MaxRecvMsgSize(backend.MaxMessageBytes),
		grpc.MaxConcurrentStreams(1<<14), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 100 * time.Millisecond, PermitWithoutStream: true}))
	parrot{}.Register(server)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

var hello = wiretest.Message([]byte("\x0a\x05hello"))

// call is a sound call on stream 1, but for its headers' changes.
func call(changes ...string) func(*wiretest.Client) {
	return func(c *wiretest.Client) {
		c.Open(1, once, changes...)
		c.Send(1, hello, true)
	}
}

func body(method string, data []byte) func(*wiretest.Client) {
	return func(c *wiretest.Client) {
		c.Open(1, method)
		c.Send(1, data, true)
	}
}

// after is a sound call on stream 1 that follows a frame.
func after(kind http2.FrameType, flags http2.Flags, stream uint32, payload string) func(*wiretest.Client) {
	return func(c *wiretest.Client) {
		c.WriteRawFrame(kind, flags, stream, []byte(payload))
		call()(c)
	}
}

const answered = "200, 12 bytes, status 0"

var oddClients = []struct {
	name, want string
	do         func(*wiretest.Client)
}{
	{"sound", answered, call()},
	{"a subtype", answered, call("content-type", "application/grpc+proto")},
	{"host for authority", answered, call(":authority", "-", "host", "x")},
	{"identity", answered, call("grpc-encoding", "identity")},
	{"a long timeout", answered, call("grpc-timeout", "99999999H")},
	{"metadata", answered, call("user-agent", "x", "te", "trailers", "trace-bin", "AAEC", "padding", strings.Repeat("x", 7000))},
	{"GET", "405, status 13", call(":method", "GET")},
	{"JSON", "415, status 3", call("content-type", "application/json")},
	{"gRPC for the web", "415, status 3", call("content-type", "application/grpc-web")},
	{"no content type", "415, status 3", call("content-type", "-")},
	{"no authority", "400, status 13", call(":authority", "-")},
	{"a timeout with no unit", "400, status 13", call("grpc-timeout", "100")},
	{"a timeout of nine digits", "400, status 13", call("grpc-timeout", "100000000S")},
	{"a timeout that has passed", "200, status 4", call("grpc-timeout", "0n")},
	{"an unknown encoding", "200, status 12", call("grpc-encoding", "brotli")},
	{"an unknown method", "200, status 12", call(":path", "/parrot/sing")},
	{"no path", "200, status 12", call(":path", "-")},
	{"a connection header", "reset PROTOCOL_ERROR", call("connection", "close")},
	{"a capital", "reset PROTOCOL_ERROR", call("Capital", "x")},
	{"a line end in a value", "reset PROTOCOL_ERROR", call("a", "b\nc")},
	{"a late pseudo-header", "reset PROTOCOL_ERROR", call(":protocol", "x")},
	{"too many headers", "reset FRAME_SIZE_ERROR", call("a", strings.Repeat("x", 5000), "b", strings.Repeat("x", 5000))},

	{"a byte to a frame", answered, func(c *wiretest.Client) {
		c.Open(1, once)
		for i := range hello {
			c.Send(1, hello[i:i+1], i == len(hello)-1)
		}
	}},
	{"continuations, padding and priority", answered, func(c *wiretest.Client) {
		block := c.Block(wiretest.Fields(once))
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:9], PadLength: 7, Priority: http2.PriorityParam{Weight: 3}})
		c.WriteContinuation(1, false, nil)
		c.WriteContinuation(1, true, block[9:])
		c.WriteDataPadded(1, true, hello, make([]byte, 200))
	}},
	{"a window that opens by a byte", answered, func(c *wiretest.Client) {
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		call()(c)
		for range hello {
			time.Sleep(time.Millisecond)
			c.WriteWindowUpdate(1, 1)
		}
	}},
	{"a window that a setting opens", answered, func(c *wiretest.Client) {
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
		call()(c)
		time.Sleep(20 * time.Millisecond)
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 12})
	}},
	{"no table for the server's headers", answered, func(c *wiretest.Client) {
		c.ReadMetaHeaders.SetMaxDynamicTableSize(0)
		c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize})
		call()(c)
	}},
	{"many messages in a frame", "200, 1200 bytes, status 0", body(each, bytes.Repeat(hello, 100))},
	{"an empty message", "200, 5 bytes, status 0", body(once, wiretest.Message(nil))},
	{"an empty stream", "200, status 0", body(each, nil)},
	{"no message", "200, status 2", body(once, nil)},
	{"half a message", "200, status 2", body(once, hello[:8])},
	{"half a second message", "200, 12 bytes, status 13", body(each, slices.Concat(hello, hello[:8]))},
	{"no protobuf", "200, status 13", body(once, wiretest.Message([]byte{0xff}))},
	{"a message over the limit", "200, status 8", body(once, []byte{0, 0xff, 0xff, 0xff, 0xff})},
	{"compressed without an encoding", "200, status 13", body(once, slices.Concat([]byte{1}, hello[1:]))},
	{"an unknown prefix", "200, status 13", body(once, slices.Concat([]byte{2}, hello[1:]))},
	{"data after the end", "reset STREAM_CLOSED", func(c *wiretest.Client) {
		body(never, hello)(c)
		c.Send(1, hello, true)
	}},
	{"data beyond the window", "reset FLOW_CONTROL_ERROR", body(never, bytes.Repeat(hello, 40_000))},
	{"a window of nothing", "reset PROTOCOL_ERROR", func(c *wiretest.Client) {
		c.Open(1, never)
		c.WriteWindowUpdate(1, 0)
	}},

	{"an unknown frame", answered, after(0x77, 0, 0, "x")},
	{"an unknown setting", answered, after(http2.FrameSettings, 0, 0, "\x77\x77\x00\x00\x00\x01")},
	{"priority", answered, after(http2.FramePriority, 0, 1, "\x00\x00\x00\x00\x01")},
	{"a ping's answer", answered, after(http2.FramePing, http2.FlagPingAck, 0, "12345678")},
	{"a short ping", "closed", after(http2.FramePing, 0, 0, "1234")},
	{"a setting on a stream", "closed", after(http2.FrameSettings, 0, 1, "")},
	{"data on no stream", "closed", after(http2.FrameData, 0, 0, "x")},
	{"a frame over the limit", "closed", after(0x77, 0, 0, strings.Repeat("x", 16<<10+1))},
	{"a lone continuation", "closed", after(http2.FrameContinuation, http2.FlagContinuationEndHeaders, 1, "")},
	{"headers that are interrupted", "closed", after(http2.FrameHeaders, 0, 1, "\x83")},
	{"headers that end in a field", "closed", after(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, "\x40\x05ab")},
	{"an index beyond the table", "closed", after(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, "\xfe")},
	{"an even stream", "closed", func(c *wiretest.Client) { c.Open(2, once) }},
	{"a stream below the latest", "closed", func(c *wiretest.Client) {
		c.Open(3, never)
		call()(c)
	}},
	{"endless continuations", "closed", func(c *wiretest.Client) {
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: c.Block(wiretest.Fields(once))})
		for range 100 {
			c.WriteContinuation(1, false, bytes.Repeat([]byte("\x00\x01a\x01b"), 1000))
		}
	}},
	{"a flood of pings", "closed", func(c *wiretest.Client) {
		for range 100 {
			c.WritePing(false, [8]byte{})
		}
	}},
}

func TestOddClientsFareAsWithGRPCsOwnServer(t *testing.T) {
	servers := map[string]string{"ours": serve(t, Config{Backend: newBackend(t), APIs: []API{parrot{}}}), "grpc-go": stockServer(t)}
	for _, client := range oddClients {
		for name, address := range servers {
			conn := must(net.Dial("tcp", address))
			c := wiretest.Greet(conn)
			client.do(c)
			if got := c.Outcome(1); got != client.want {
				t.Errorf("%s: %s gives %q, want %q", client.name, name, got, client.want)
			}
			conn.Close()
		}
	}
}

func TestPortThatClosesSaysGoAway(t *testing.T) {
	listener, port := must(net.Listen("tcp", "127.0.0.1:0")), New(Config{Backend: newBackend(t), APIs: []API{parrot{}}, farewell: timeout})
	served := make(chan error)
	go func() { served <- port.Serve(listener) }()
	c := wiretest.Greet(must(net.Dial("tcp", listener.Addr().String())))
	defer c.Conn.Close()
	c.Open(1, never)
	c.Open(3, once)
	c.Send(3, hello, true)
	c.Outcome(3)
	port.Close()
	if last := wiretest.Await[*http2.GoAwayFrame](c, nil); last == nil || last.ErrCode != http2.ErrCodeNo || last.LastStreamID < 3 {
		t.Error("it said", last)
	}
	c.Conn.Close()
	if err := <-served; err != nil {
		t.Error(err)
	}
}
