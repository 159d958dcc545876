package rawgrpc

import (
	"context"
	"encoding/binary"
	"errors"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"google.golang.org/protobuf/proto"
)

// prefixBytes go before each message: a flag for compression, and the length.
const prefixBytes = 5

// Stream is one call. Its link's mutex guards all that changes.
type Stream struct {
	link    *link
	method  string
	deliver func([]byte)
	done    chan struct{}

	// id is 0 until the headers are sent.
	id uint32
	// credit is added to the server's initial window to give what may be sent.
	credit   int
	consumed uint32
	partial  []byte
	ended    bool
	err      error
}

// Send may be called concurrently for messages of up to 16 KB. If it fails, the stream has ended.
func (s *Stream) Send(ctx context.Context, message proto.Message) error {
	return s.send(ctx, message, false)
}

// Done is closed when the stream has ended.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Wait returns the call's status. It cancels the call if the context ends first.
func (s *Stream) Wait(ctx context.Context) error {
	select {
	case <-s.done:
	case <-ctx.Done():
		s.cancel(ctx.Err())
	}
	return s.err
}

var buffers = sync.Pool{New: func() any { return new(make([]byte, prefixBytes)) }}

func (s *Stream) send(ctx context.Context, message proto.Message, last bool) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	data, err := proto.MarshalOptions{}.MarshalAppend((*buffer)[:prefixBytes], message)
	*buffer = data
	if err != nil {
		s.cancel(err)
		return err
	}
	binary.BigEndian.PutUint32(data[1:], uint32(len(data)-prefixBytes))
	for {
		var room <-chan struct{}
		if data, room, err = s.write(data, last); room == nil {
			return err
		}
		select {
		case <-room:
		case <-s.done:
		case <-ctx.Done():
			s.cancel(ctx.Err())
		}
	}
}

// write queues as much as the server's limits allow. If that is not all, room says when to try again.
func (s *Stream) write(data []byte, last bool) (rest []byte, room <-chan struct{}, _ error) {
	l := s.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.flush()
	if l.err != nil {
		s.end(l.err)
	}
	if s.ended {
		if s.err == nil {
			return nil, nil, errors.New("the call has ended")
		}
		return nil, nil, s.err
	}
	if s.id == 0 {
		if len(l.streams) >= l.maxStreams {
			return data, l.awaitRoom(), nil
		}
		l.begin(s)
	}
	l.answers.Store(false)
	for len(data) > 0 {
		size := min(len(data), frameBytes)
		if size > min(l.window, l.streamWindow+s.credit) {
			return data, l.awaitRoom(), nil
		}
		l.window -= size
		s.credit -= size
		l.framer.WriteData(s.id, last && size == len(data), data[:size])
		data = data[size:]
	}
	return nil, nil, nil
}

func (s *Stream) cancel(why error) {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	s.reset(why)
	s.link.flush()
}

func (s *Stream) reset(why error) {
	if !s.ended && s.id != 0 {
		s.link.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
	}
	s.end(why)
}

func (s *Stream) end(why error) {
	if !s.ended {
		s.ended, s.err = true, why
		delete(s.link.streams, s.id)
		s.link.madeRoom()
		close(s.done)
	}
}

func (s *Stream) onData(data []byte) {
	s.partial = append(s.partial, data...)
	for len(s.partial) >= prefixBytes {
		end := prefixBytes + int(min(binary.BigEndian.Uint32(s.partial[1:]), messageBytes))
		if s.partial[0] != 0 || end > messageBytes {
			s.reset(status.Error(codes.Internal, "a message is compressed or too large"))
			return
		}
		if len(s.partial) < end {
			return
		}
		s.deliver(s.partial[prefixBytes:end:end])
		s.partial = s.partial[end:]
	}
}

func statusOf(trailers []hpack.HeaderField) error {
	code, message, reason := codes.Unavailable, "the call ended without a status", ""
	for _, field := range trailers {
		switch field.Name {
		case "grpc-status":
			if number, err := strconv.ParseUint(field.Value, 10, 32); err == nil {
				code = codes.Code(number)
			}
		case "grpc-message":
			message, _ = url.PathUnescape(field.Value)
		case pb.RefusalTrailer:
			reason = field.Value
		}
	}
	if code == codes.OK {
		return nil
	}
	return withReason(status.Error(code, message), reason)
}
