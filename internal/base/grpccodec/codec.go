// Package grpccodec is a gRPC codec that saves processor time: it encodes a message with the
// message's own generated methods where there are any, and by reflection otherwise.
package grpccodec

import (
	"errors"
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	protobuf "google.golang.org/protobuf/proto"
)

// Codec is gRPC's protobuf codec, made faster for messages that have generated
// vtprotobuf methods. What it puts on the wire is the same.
type Codec struct{}

// An encoder need not be a message of protobuf's.
type encoder interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type fast interface {
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

func (Codec) Name() string { return proto.Name }

func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	size, known := sizeOf(v)
	if !known {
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

func sizeOf(v any) (size int, known bool) {
	switch message := v.(type) {
	case encoder:
		return message.SizeVT(), true
	case protobuf.Message:
		return protobuf.Size(message), true
	}
	return 0, false
}

var errForeign = errors.New("the message is not protobuf's")

// Append encodes a message at the end of a buffer.
func Append(buffer []byte, v any) ([]byte, error) {
	size, known := sizeOf(v)
	if !known {
		return nil, errForeign
	}
	whole := slices.Grow(buffer, size)[:len(buffer)+size]
	return whole, marshal(whole[len(buffer):], v)
}

// EncodeAgain overwrites what Append has added for the same message.
func EncodeAgain(data []byte, v any) error { return marshal(data, v) }

// IsGenerated reports whether a message is decoded by its own methods, with no tables.
func IsGenerated(v any) bool {
	_, ok := v.(fast)
	return ok
}

// Decode may leave the message sharing the data. That suits a server, which lets go of them
// together, but not a client, whose caller may keep one small value for ever.
func Decode(data []byte, v any) error {
	switch message := v.(type) {
	case fast:
		return message.UnmarshalVTUnsafe(data)
	case protobuf.Message:
		return protobuf.Unmarshal(data, message)
	}
	return errForeign
}

// largestPooled is because the pool's next size is 1 MiB, which a client that does
// not read would get thirty times more of than it is charged for.
const largestPooled = 32 << 10

// marshal fills a buffer that is of the message's size.
func marshal(data []byte, v any) (err error) {
	if message, ok := v.(encoder); ok {
		_, err = message.MarshalToSizedBufferVT(data)
	} else {
		_, err = protobuf.MarshalOptions{UseCachedSize: true}.MarshalAppend(data[:0], v.(protobuf.Message))
	}
	return err
}

func (Codec) Unmarshal(data mem.BufferSlice, v any) error {
	message, ok := v.(fast)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, v)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
