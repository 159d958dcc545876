// Package grpccodec is a gRPC codec that saves processor time: it encodes a message with the
// message's own generated methods where there are any, and by reflection otherwise.
package grpccodec

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	protobuf "google.golang.org/protobuf/proto"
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
	var size int
	switch message := v.(type) {
	case fast:
		size = message.SizeVT()
	case protobuf.Message:
		size = protobuf.Size(message)
	default:
		return encoding.GetCodecV2(proto.Name).Marshal(v)
	}
	if mem.IsBelowBufferPoolingThreshold(size) || size > largestPooled {
		data := make([]byte, size)
		return mem.BufferSlice{mem.SliceBuffer(data)}, marshal(data, v)
	}
	pool := mem.DefaultBufferPool()
	data := pool.Get(size)
	if err := marshal(*data, v); err != nil {
		pool.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, pool)}, nil
}

// MarshalAgain overwrites what Marshal has returned for the same message.
func (Codec) MarshalAgain(data mem.BufferSlice, v any) error {
	return marshal(data[0].ReadOnlyData(), v)
}

// largestPooled is because the pool's next size is 1 MiB, which a client that does
// not read would get thirty times more of than it is charged for.
const largestPooled = 32 << 10

// marshal fills a buffer that is of the message's size.
func marshal(data []byte, v any) (err error) {
	if message, ok := v.(fast); ok {
		_, err = message.MarshalToSizedBufferVT(data)
	} else {
		_, err = protobuf.MarshalOptions{UseCachedSize: true}.MarshalAppend(data[:0], v.(protobuf.Message))
	}
	return err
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
