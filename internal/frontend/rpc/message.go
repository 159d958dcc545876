package rpc

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
)

// prefixBytes come before each message: whether it is compressed, and its size.
const prefixBytes = 5

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrCorruptRequest is the answer to a message that is no longer intact.
var ErrCorruptRequest = status.Error(codes.Unavailable, "keelhaul: the request was corrupted in this replica's memory, and was not executed")

// A Message is bytes with a checksum. A stock client neither sends a checksum nor checks one, and a
// message can wait here for as long as a slow link takes. So a request is summed as it arrives, and
// a reply is checked as it leaves.
type Message struct {
	Bytes []byte
	sum   uint32
	// borrowed is set if the bytes are in a buffer of the loop's.
	borrowed, compressed bool
}

// Intact reports whether the bytes are as they were. To cover a copy too, make that and its own checksum first.
func (m Message) Intact() bool { return crc32.Checksum(m.Bytes, castagnoli) == m.sum }

// Keep returns the message in bytes that outlast [Handler.Receive].
func (m Message) Keep() Message {
	if m.borrowed {
		m.Bytes, m.borrowed = bytes.Clone(m.Bytes), false
	}
	return m
}

// extend adds to a message that will have at most so many bytes. It allocates at most four times what
// has come, since a client can announce a size at no cost.
func (m *Message) extend(data []byte, most int) {
	m.sum = crc32.Update(m.sum, castagnoli, data) // first, since allocating can take milliseconds
	if size := len(m.Bytes) + len(data); size > cap(m.Bytes) {
		m.Bytes = append(make([]byte, 0, min(4*size, most)), m.Bytes...)
	}
	m.Bytes = append(m.Bytes, data...)
}

// messageOverhead is about what a queue takes for a message, besides its bytes.
const messageOverhead = 96

func (m Message) cost() int { return messageOverhead + cap(m.Bytes) }

// seal completes a reply whose bytes begin with room for the prefix.
func seal(data []byte) Message {
	data[0] = 0
	binary.BigEndian.PutUint32(data[1:], uint32(len(data)-prefixBytes))
	return Message{Bytes: data, sum: crc32.Checksum(data, castagnoli)}
}

func encode(reply any) (Message, error) {
	data, err := grpccodec.Append(make([]byte, prefixBytes), reply)
	if err != nil {
		return Message{}, status.Errorf(codes.Internal, "grpc: error while marshaling: %v", err)
	}
	return seal(data), nil
}

// Undecodable is the answer to a request that could not be decoded.
func Undecodable(err error) error {
	return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
}
