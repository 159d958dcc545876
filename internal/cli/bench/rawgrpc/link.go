package rawgrpc

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// HTTP/2's defaults.
	frameBytes    = 16 << 10
	initialWindow = 65_535
	tableBytes    = 4096

	// Messages are delivered as they arrive, so the server need never be held back.
	receiveWindow = 1 << 30
	messageBytes  = 64 << 20
	// A server that has this much to read has stopped reading.
	queueBytes  = 64 << 20
	dialTimeout = 20 * time.Second
)

// link is one HTTP/2 connection. Callers queue frames under the mutex, even
// while it is being dialled; only its two goroutines ever block on the network.
type link struct {
	authority, scheme string
	// ctx ends when the link breaks.
	ctx    context.Context
	stop   context.CancelFunc
	broken atomic.Pointer[time.Time]
	queued chan struct{}
	// answers is set by each frame that is read, and cleared by each message that is sent.
	answers atomic.Bool
	// greeted is closed when the server's settings have come.
	greeted chan struct{}

	mutex sync.Mutex
	// framer writes to queue, and encoder to block, so neither can fail.
	framer       *http2.Framer
	encoder      *hpack.Encoder
	queue, block bytes.Buffer
	// headers are each method's, once the server's table holds all their fields.
	headers  map[string][]byte
	streams  map[uint32]*Stream
	nextID   uint32
	consumed uint32
	// The server's limits. room, if anyone waits for it, is closed when one eases.
	window, streamWindow, maxStreams int
	room                             chan struct{}
	err                              error
}

func idleLink(address string, secure *tls.Config) *link {
	l := &link{
		authority: address, scheme: "http", queued: make(chan struct{}, 1), streams: map[uint32]*Stream{}, nextID: 1,
		headers: map[string][]byte{}, greeted: make(chan struct{}),
		window: initialWindow, streamWindow: initialWindow, maxStreams: math.MaxInt32,
	}
	if secure != nil {
		l.scheme = "https"
	}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.framer, l.encoder = http2.NewFramer(&l.queue, nil), hpack.NewEncoder(&l.block)
	l.queue.WriteString(http2.ClientPreface)
	l.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	l.framer.WriteWindowUpdate(0, receiveWindow)
	l.flush()
	return l
}

func (c *Conn) newLink() *link {
	l, dial := idleLink(c.address, c.secure), c.Connect
	if dial == nil {
		dial = c.dial
	}
	go func() {
		socket, err := dial(l.ctx, "tcp", c.address)
		if err == nil {
			context.AfterFunc(l.ctx, func() { socket.Close() })
			go func() { l.fail(l.read(socket)) }()
			err = l.write(socket)
		}
		l.fail(err)
	}()
	return l
}

// prepare stops the kernel from sending what is left when the process ends.
// Over a lossy network that takes many seconds, and would put this run's
// abandoned writes into the next.
func prepare(_, _ string, socket syscall.RawConn) (err error) {
	reached := socket.Control(func(fd uintptr) {
		useEveryPort(int(fd))
		err = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return errors.Join(reached, err)
}

// brokenFor is 0 while the link works.
func (l *link) brokenFor() time.Duration {
	if since := l.broken.Load(); since != nil {
		return max(time.Since(*since), 1)
	}
	return 0
}

func (l *link) fail(why error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.abandon(why)
}

func (l *link) abandon(why error) {
	if l.err != nil {
		return
	}
	l.err = status.Errorf(codes.Unavailable, "connection to %s: %v", l.authority, why)
	l.broken.Store(new(time.Now()))
	l.stop()
	for _, s := range l.streams {
		s.end(l.err)
	}
	l.madeRoom()
	l.wakeWriter()
}

func (l *link) flush() {
	if l.queue.Len() > queueBytes || l.nextID > math.MaxInt32 {
		l.abandon(errors.New("stuck, or out of stream numbers"))
	} else if l.queue.Len() > 0 {
		l.wakeWriter()
	}
}

func (l *link) wakeWriter() {
	select {
	case l.queued <- struct{}{}:
	default:
	}
}

func (l *link) awaitRoom() <-chan struct{} {
	if l.room == nil {
		l.room = make(chan struct{})
	}
	return l.room
}

func (l *link) madeRoom() {
	if l.room != nil {
		close(l.room)
		l.room = nil
	}
}

func (l *link) begin(s *Stream) {
	s.id = l.nextID
	l.nextID += 2
	l.streams[s.id] = s
	l.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: l.headersOf(s.method), EndHeaders: true})
}

func (l *link) headersOf(method string) []byte {
	if block, ok := l.headers[method]; ok {
		return block
	}
	l.block.Reset()
	fields := [...][2]string{
		{":method", "POST"}, {":scheme", l.scheme}, {":path", method}, {":authority", l.authority},
		{"content-type", "application/grpc"}, {"user-agent", "keelhaul-bench"}, {"te", "trailers"},
	}
	for _, field := range fields {
		l.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	// A field that is in the table takes one byte. Any other renumbers the table.
	if l.block.Len() == len(fields) {
		l.headers[method] = bytes.Clone(l.block.Bytes())
	} else {
		clear(l.headers)
	}
	return l.block.Bytes()
}

func (l *link) write(socket io.Writer) error {
	var sending bytes.Buffer
	for {
		<-l.queued
		l.mutex.Lock()
		sending, l.queue = l.queue, sending
		err := l.err
		l.mutex.Unlock()
		if err == nil {
			_, err = sending.WriteTo(socket)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) read(socket io.Reader) error {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(socket, 8<<10))
	framer.SetReuseFrames()
	framer.SetMaxReadFrameSize(frameBytes)
	var fields []hpack.HeaderField
	decoder := hpack.NewDecoder(tableBytes, func(field hpack.HeaderField) { fields = append(fields, field) })
	for {
		frame, err := framer.ReadFrame()
		if headers, ok := frame.(*http2.HeadersFrame); ok {
			fields = fields[:0]
			if _, err = decoder.Write(headers.HeaderBlockFragment()); !headers.HeadersEnded() {
				err = errors.New("headers take more than one frame")
			}
			err = cmp.Or(err, decoder.Close())
		}
		if err != nil {
			return err
		}
		l.mutex.Lock()
		l.answers.Store(true)
		l.onFrame(frame, fields)
		l.flush()
		err = l.err
		l.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

func (l *link) onFrame(frame http2.Frame, fields []hpack.HeaderField) {
	s := l.streams[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.DataFrame:
		l.consume(0, &l.consumed, frame.Length)
		if s != nil {
			l.consume(s.id, &s.consumed, frame.Length)
			if s.onData(frame.Data()); frame.StreamEnded() {
				s.end(statusOf(nil))
			}
		}
	case *http2.HeadersFrame:
		if s != nil && frame.StreamEnded() {
			s.end(statusOf(fields))
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			s.end(status.Errorf(codes.Unavailable, "stream reset: %v", frame.ErrCode))
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			l.window += int(frame.Increment)
		} else if s != nil {
			s.credit += int(frame.Increment)
		}
		l.madeRoom()
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			frame.ForeachSetting(l.onSetting)
			l.framer.WriteSettingsAck()
			select {
			case <-l.greeted:
			default:
				close(l.greeted)
			}
			l.madeRoom()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			l.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		l.abandon(fmt.Errorf("the server is going away: %v", frame.ErrCode))
	}
}

func (l *link) onSetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		l.streamWindow = int(setting.Val)
	case http2.SettingMaxConcurrentStreams:
		l.maxStreams = int(min(setting.Val, 1<<31-1))
	case http2.SettingHeaderTableSize:
		l.encoder.SetMaxDynamicTableSize(setting.Val)
		clear(l.headers)
	}
	return nil
}

// consume gives a stream's window back to the server, or with id 0 the connection's, once half is used.
func (l *link) consume(id uint32, consumed *uint32, size uint32) {
	if *consumed += size; *consumed >= receiveWindow/2 {
		l.framer.WriteWindowUpdate(id, *consumed)
		*consumed = 0
	}
}
