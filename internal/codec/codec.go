// Package codec encodes gRPC messages without reflection where it can.
package codec

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Codec is gRPC's protobuf codec, made faster for messages that have generated
// vtprotobuf methods. What it puts on the wire is the same.
type Codec struct {
	// Share decodes a message with one allocation for all its bytes. That suits a
	// server, which lets go of them together, but not a client, whose caller may
	// keep one small value for ever.
	Share bool
}

type fast interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

func (Codec) Name() string { return proto.Name }

func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	message, ok := v.(fast)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(v)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	pool := mem.DefaultBufferPool()
	data := pool.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
		pool.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, pool)}, nil
}

func (c Codec) Unmarshal(data mem.BufferSlice, v any) error {
	message, ok := v.(fast)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, v)
	}
	if c.Share {
		return message.UnmarshalVTUnsafe(data.Materialize()) // a copy, which gRPC will not reuse
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
