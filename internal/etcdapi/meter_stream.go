package etcdapi

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/gate"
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
	mayLast(ctx)
	empty := envelope{meter: gate.AddressOf(ctx).Transport.(*meter), stream: streamID(ctx)}
	return handle(server, &meteredStream{stream, empty, empty})
}

// RecvMsg repays the message before, which the handler has now dealt with.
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

type meteredCodec struct{ encoding.CodecV2 }

func (c meteredCodec) Marshal(message any) (mem.BufferSlice, error) {
	e, ok := message.(*envelope)
	if !ok {
		return c.CodecV2.Marshal(message)
	}
	data, err := c.CodecV2.Marshal(e.message)
	size := messagePrefix + data.Len()
	e.meter.amend(e.stream, func(t tab) tab {
		t.unsent, t.passing = append(t.unsent, size), t.passing+queuedBytes+size
		return t
	})
	return data, err
}

// Decoding makes a hundred bytes of an empty part that took two, so the parts of a
// long message are counted first. No valid request has more than maxParts, and no
// valid call is shorter than its checksum.
const maxParts, maxNesting = 1 << 14, 512

var errTooManyParts = errors.New("keelhaul: the message has too many parts")

func (c meteredCodec) Unmarshal(data mem.BufferSlice, message any) error {
	size := data.Len()
	if e, ok := message.(*envelope); ok {
		e.size, message = messagePrefix+size, e.message
	}
	if size > 1<<10 && tooManyParts(data, message) {
		return errTooManyParts
	}
	return c.CodecV2.Unmarshal(data, message)
}

func tooManyParts(data mem.BufferSlice, message any) bool {
	most, depth := maxParts, 0
	switch message.(type) {
	case *pb.TxnRequest:
	case *v1.Calls:
		most, depth = data.Len()/v1.ChecksumSize, maxNesting
	default:
		return false
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	return countParts(whole.ReadOnlyData(), depth, most) > most
}

// countParts counts a message's fields, and below maxNesting those of the
// transactions in it, until it is past the most. By turns it is a TxnRequest and a RequestOp.
func countParts(message []byte, depth, most int) (parts int) {
	const success, failure, nested = 2, 3, 4
	for len(message) > 0 && parts <= most {
		field, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		leadsOn := depth%2 == 0 && (field == success || field == failure) || depth%2 == 1 && field == nested
		if parts += 1 - depth%2; kind == protowire.BytesType && leadsOn {
			if depth == maxNesting-1 {
				return maxParts + 1
			}
			if depth < maxNesting {
				_, _, tagSize := protowire.ConsumeTag(message)
				inner, _ := protowire.ConsumeBytes(message[tagSize:])
				parts += countParts(inner, depth+1, most-parts)
			}
		}
		message = message[size:]
	}
	return parts
}
