package listener

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A meteredStream tells the meter of each message on a long-lived stream. Only the
// codec knows a message's size, so gRPC is handed an envelope, which the codec opens.
type meteredStream struct {
	grpc.ServerStream
	in, out envelope
}

type envelope struct {
	meter   *meter
	stream  uint32
	message any
	size    int
}

func meterStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx := stream.Context()
	access.MayLast(ctx)
	empty := envelope{meter: access.AddressOf(ctx).Transport.(*meter), stream: streamID(ctx)}
	return handle(server, &meteredStream{stream, empty, empty})
}

// RecvMsg releases the charge for the previous message, which the handler has now dealt with.
func (s *meteredStream) RecvMsg(message any) error {
	if size := s.in.size; size > 0 {
		s.in.meter.amend(s.in.stream, func(t tab) tab {
			cost := t.unreadCost * min(size, t.unread) / max(t.unread, 1)
			t.unread, t.unreadCost, t.passing = t.unread-size, t.unreadCost-cost, t.passing-cost
			return t
		})
	}
	s.in.message, s.in.size = message, 0
	err := s.ServerStream.RecvMsg(&s.in)
	s.in.message = nil
	return err
}

func (s *meteredStream) SendMsg(message any) error {
	s.out.message = message
	err := s.ServerStream.SendMsg(&s.out)
	s.out.message = nil
	return err
}

type meteredCodec struct {
	grpccodec.Codec
	apis []API
}

func (c meteredCodec) Marshal(message any) (mem.BufferSlice, error) {
	if p, ok := message.(*parcel); ok {
		data, err := c.Codec.Marshal(p.message)
		c.expectReply(data, p)
		return data, err
	}
	e, ok := message.(*envelope)
	if !ok {
		return c.Codec.Marshal(message)
	}
	data, err := c.Codec.Marshal(e.message)
	reply := c.digestOfReply(e.meter, e.stream, data, e.message)
	e.meter.amend(e.stream, func(t tab) tab {
		t.intact = nil
		t.unsent, t.due, t.passing = append(t.unsent, reply.size), append(t.due, reply), t.passing+queuedBytes+reply.size
		return t
	})
	return data, err
}

// screenedBytes is a size up to which no message can decode to much.
const screenedBytes = 1 << 10

func (c meteredCodec) Unmarshal(data mem.BufferSlice, message any) error {
	size := data.Len()
	if e, ok := message.(*envelope); ok {
		e.size, message = messagePrefix+size, e.message
	}
	p, single := message.(*parcel)
	if single {
		if message = p.message; size >= guardedBytes {
			defer func() { p.decoded = digestOf(data) }()
		}
	}
	if size > screenedBytes {
		if err := c.screen(data, message); err != nil {
			return err
		}
	}
	if err := c.Codec.Unmarshal(data, message); err != nil || !single || size < guardedBytes {
		return err
	}
	return c.foresee(data, p)
}

func (c meteredCodec) screen(data mem.BufferSlice, message any) error {
	for _, api := range c.apis {
		if screen := api.Screen(message); screen != nil {
			whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
			defer whole.Free()
			return screen(whole.ReadOnlyData())
		}
	}
	return nil
}
