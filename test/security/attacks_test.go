package security

import (
	"bufio"
	"bytes"
	bin "encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
)

// An attack is what each of so many connections does. One that is closed comes back.
type attack struct {
	// epoch is the group's, which the test fills in.
	epoch       uint64
	name        string
	connections int
	do          func(*wire)
	// port is added to the client port.
	port int
}

const (
	rangePath  = "/etcdserverpb.KV/Range"
	putPath    = "/etcdserverpb.KV/Put"
	txnPath    = "/etcdserverpb.KV/Txn"
	watchPath  = "/etcdserverpb.Watch/Watch"
	renewPath  = "/etcdserverpb.Lease/LeaseKeepAlive"
	doPath     = "/keelhaul.v1.Keelhaul/Do"
	streamPath = "/keelhaul.v1.Keelhaul/Stream"
)

// The keys that are there to be attacked: see fill.
var (
	oneLarge   = &pb.RangeRequest{Key: []byte("large/0")}
	oneMedium  = &pb.RangeRequest{Key: []byte("medium")}
	manyLarge  = &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0"), Limit: 60}
	manyTiny   = &pb.RangeRequest{Key: []byte("t"), RangeEnd: []byte("u")}
	everything = &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}

	txnOfRanges = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: oneLarge}}}, 60)}
	nativeRange = &v1.Call{Wrapped: v1.WrapRequest(&v1.Request{Op: &v1.Request_Range{Range: &v1.RangeRequest{Key: oneLarge.Key}}})}

	// emptyParts is a TxnRequest, or Calls, of 750,000 parts that take two bytes each.
	emptyParts = bytes.Repeat([]byte{1<<3 | 2, 0}, 750_000)
)

func watchOf(key []byte, from int64) *pb.WatchRequest {
	create := &pb.WatchCreateRequest{Key: key, RangeEnd: []byte{0}, StartRevision: from, PrevKv: true}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
}

func wrappedEmptyParts() *v1.Call {
	body := protowire.AppendBytes([]byte{6<<3 | 2}, emptyParts)
	checksum := checksum.Of(body)
	return &v1.Call{Wrapped: append(body, checksum[:]...)}
}

var attacks = []attack{
	{name: "idle connections", connections: 4000, do: func(w *wire) { w.greet(0, true) }},
	{name: "idle streams", connections: 32, do: calls(16_000, watchPath, nil, false)},
	{name: "half-sent requests", connections: 8, do: calls(1000, putPath, framed(make([]byte, 2_000_000))[:1_900_000], false)},
	{name: "requests sent a byte to a frame", connections: 8, do: func(w *wire) {
		for w.greet(0, true); w.err == nil; {
			stream := w.open(putPath)
			w.send(stream, framed(make([]byte, 200_000))[:5], false)
			for range 190_000 {
				w.send(stream, []byte{0}, false)
			}
		}
	}},
	{name: "large writes", connections: 8, do: calls(1000, putPath, message(&pb.PutRequest{Key: []byte("w"), Value: make([]byte, 1_500_000)}), true)},
	{name: "transactions of empty parts", connections: 32, do: calls(1000, txnPath, framed(emptyParts), true)},
	{name: "wrapped transactions of empty parts", connections: 32, do: calls(1000, doPath, message(wrappedEmptyParts()), true)},
	{name: "messages of empty calls", connections: 32, do: calls(1000, streamPath, framed(emptyParts), false)},

	{name: "unread medium values", connections: 8, do: calls(16_000, rangePath, message(oneMedium), true)},
	{name: "unread large values", connections: 8, do: calls(16_000, rangePath, message(oneLarge), true)},
	{name: "unread large ranges", connections: 8, do: calls(16_000, rangePath, message(manyLarge), true)},
	{name: "unread ranges of tiny keys", connections: 8, do: calls(16_000, rangePath, message(manyTiny), true)},
	{name: "unread transactions of ranges", connections: 8, do: calls(16_000, txnPath, message(txnOfRanges), true)},
	{name: "ranges over everything", connections: 8, do: calls(16_000, rangePath, message(everything), true)},
	{name: "unread calls of our own", connections: 8, do: calls(16_000, doPath, message(nativeRange), true)},
	{name: "unread streams of our own", connections: 8, do: calls(1000, streamPath, message(&v1.Calls{Calls: slices.Repeat([]*v1.Call{nativeRange}, 100)}), false)},
	{name: "unread snapshots", connections: 8, do: calls(1000, "/etcdserverpb.Maintenance/Snapshot", framed(nil), true)},
	{name: "replies abandoned behind a full socket", connections: 4, do: func(w *wire) {
		for w.greet(1<<30, false); w.err == nil; {
			var streams []uint32
			for range 20 {
				streams = append(streams, w.open(rangePath))
				w.send(w.latest, message(oneLarge), true)
			}
			w.note(w.buffer.Flush())
			time.Sleep(100 * time.Millisecond)
			for _, stream := range streams {
				w.note(w.framer.WriteRSTStream(stream, http2.ErrCodeCancel))
			}
		}
	}},

	{name: "unread renewals", connections: 8, do: calls(16_000, renewPath, bytes.Repeat(message(&pb.LeaseKeepAliveRequest{ID: 1}), 30_000), false)},
	{name: "watches with long keys", connections: 8, do: calls(1000, watchPath, message(watchOf(bytes.Repeat([]byte("z"), 1_500_000), 0)), false)},
	{name: "unread watches", connections: 8, do: calls(1000, watchPath, message(watchOf([]byte("honest"), 0)), false)},
	{name: "unread watches of the past", connections: 8, do: calls(1000, watchPath, message(watchOf([]byte("large/"), 2)), false)},

	{name: "half-sent JSON", connections: 1000, do: post("/v3/kv/put", `{"value":"`+strings.Repeat("A", 3_000_000), 1)},
	{name: "half-sent JSON streams", connections: 1000, do: post("/v3/watch", `{"x":"`+strings.Repeat("A", 3_000_000), 1)},
	{name: "JSON of empty parts", connections: 64, do: post("/v3/kv/txn", `{"compare":[{}`+strings.Repeat(",{}", 1_000_000)+`]}`, 0)},
	{name: "unread JSON", connections: 200, do: post("/v3/kv/range", `{"key":"bGFyZ2Uv","range_end":"bGFyZ2Uw","limit":60}`, 0)},
	{name: "half-sent calls of the HTTP API", connections: 1000, do: post(httpapi.Path+"put", `{"value":"`+strings.Repeat("A", 4_000_000), 1)},
	{name: "calls of nested fields", connections: 64, do: post(httpapi.Path+"put", `{"seen":{"x":[`+strings.Repeat(strings.Repeat(`{"a":`, 9000)+"0"+strings.Repeat("}", 9000)+",", 70)+`0]}}`, 0)},
	{name: "unread lists", connections: 200, do: post(httpapi.Path+"list", `{"prefix":"large/","limit":30}`, 0)},
	{name: "unread lists of tiny keys", connections: 1000, do: post(httpapi.Path+"list", `{"prefix":"t","limit":10000}`, 0)},
	{name: "unread states", connections: 200, do: post(httpapi.Path+"watch", `{"prefix":"large/"}`, 0)},
	{name: "unread states of tiny keys", connections: 500, do: post(httpapi.Path+"watch", `{"prefix":"t"}`, 0)},
	{name: "unread lines of the past", connections: 500, do: func(w *wire) {
		post(httpapi.Path+"watch", fmt.Sprintf(`{"prefix":"large/","after":{"epoch":%d,"index":1}}`, w.epoch), 0)(w)
	}},
	{name: "watches with padded requests", connections: 500, do: post(httpapi.Path+"watch", `{"key":"k"}`+strings.Repeat(" ", 4_000_000), 0)},
	{name: "long headers on the HTTP port", connections: 2000, port: 2, do: func(w *wire) {
		fmt.Fprintf(w.buffer, "GET /status HTTP/1.1\r\nX: %s", strings.Repeat("x", 1_000_000))
	}},
}

// calls sends the same bytes on many streams, and lets no reply through.
func calls(streams int, path string, data []byte, end bool) func(*wire) {
	return func(w *wire) {
		w.greet(0, true)
		for i := 0; i < streams && w.err == nil; i++ {
			// The replica widens a stream's window only once it has seen a message begin.
			if stream := w.open(path); len(data) <= 256<<10 {
				w.send(stream, data, end)
			} else if w.send(stream, data[:5], false); w.awaitWindow(stream) {
				w.send(stream, data[5:], end)
			}
		}
	}
}

func post(path, body string, missing int) func(*wire) {
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", path, len(body)+missing, body)
	return func(w *wire) { w.buffer.Write(request) }
}

func framed(data []byte) []byte {
	return append(bin.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...)
}

func message(m proto.Message) []byte { return framed(must(proto.Marshal(m))) }

// A wire speaks just enough HTTP/2 to do what no client library would.
type wire struct {
	epoch   uint64
	conn    net.Conn
	buffer  *bufio.Writer
	framer  *http2.Framer
	latest  uint32
	err     error
	widened chan uint32
	// closed is closed when the replica has hung up, if anybody is listening.
	closed chan struct{}
}

func (w *wire) note(err error) {
	if w.err == nil {
		w.err = err
	}
}

// greet offers each stream a window.
func (w *wire) greet(window uint32, listen bool) {
	io.WriteString(w.buffer, http2.ClientPreface)
	w.framer, w.widened = http2.NewFramer(w.buffer, w.conn), make(chan uint32, 16)
	w.note(w.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}))
	w.note(w.framer.WriteWindowUpdate(0, 1<<30))
	if !listen {
		return
	}
	go func() {
		defer close(w.closed)
		for frame, err := w.framer.ReadFrame(); err == nil; frame, err = w.framer.ReadFrame() {
			if update, ok := frame.(*http2.WindowUpdateFrame); ok && update.StreamID != 0 && update.Increment > 1<<20 {
				w.widened <- update.StreamID
			}
		}
	}()
}

func (w *wire) awaitWindow(stream uint32) bool {
	for w.note(w.buffer.Flush()); ; {
		select {
		case widened := <-w.widened:
			if widened == stream {
				return true
			}
		case <-w.closed:
			w.note(io.EOF)
			return false
		}
	}
}

func (w *wire) open(path string) uint32 {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk([]string{":method", "POST", ":scheme", "http", ":path", path, ":authority", "x", "content-type", "application/grpc"}, 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	w.latest = (w.latest + 1) | 1
	w.note(w.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: w.latest, BlockFragment: block.Bytes(), EndHeaders: true}))
	return w.latest
}

func (w *wire) send(stream uint32, data []byte, end bool) {
	for len(data) > 0 && w.err == nil {
		size := min(len(data), 16<<10)
		w.note(w.framer.WriteData(stream, end && size == len(data), data[:size]))
		data = data[size:]
	}
}
