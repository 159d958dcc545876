package kvapi

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Unpack undoes Pack. It appends to a buffer what needs unpacking, and returns that buffer too. A packed batch that
// was damaged before it was hashed has no requests, so none of them is applied or answered.
func Unpack(buffer, data []byte) (plain, grown []byte) {
	rest, size, packed := protocol.CutPackedHeader(data)
	if !packed {
		return data, buffer
	}
	u := unpacker{in: Reader{Rest: rest}, out: slices.Grow(buffer, size), end: len(buffer) + size}
	sum := u.word(8)
	for u.in.More() {
		u.request()
	}
	if plain = u.out[len(buffer):]; u.in.Broken || len(plain) != size || checksum.OfBytes(plain) != sum {
		return nil, buffer
	}
	return plain, u.out
}

type unpacker struct {
	in     Reader
	out    []byte
	end    int // the length that out must reach
	shapes shapes
	author Author
}

func (u *unpacker) require(condition bool) bool {
	if !condition {
		u.in = Reader{Broken: true}
	}
	return !u.in.Broken
}

// word reads a number of so many bytes.
func (u *unpacker) word(size uint64) uint64 {
	var word [8]byte
	copy(word[:], u.in.take(size))
	return binary.LittleEndian.Uint64(word[:])
}

func (u *unpacker) request() {
	head := u.word(1)
	switch by := head >> shapeBits; {
	case by >= anOwner:
		u.author = Author(Owner(by<<62 | u.word(ownerBytes)<<ownerCheckBits).checked())
	case by == anyAuthor:
		u.author = Author(u.in.Number())
	}
	u.out = binary.AppendUvarint(u.out, uint64(u.author))
	switch number := int(head % (1 << shapeBits)); {
	case number == asItIs:
		u.out = AppendBytes(u.out, u.in.Bytes())
	case number == newShape:
		if steps := u.in.Bytes(); u.require(len(steps) <= maxSteps && len(u.shapes) < maxShapes) {
			u.rebuild(u.shapes.add(steps))
		}
	case u.require(number-firstShape < len(u.shapes)):
		u.rebuild(&u.shapes[number-firstShape])
	}
	u.require(len(u.out) <= u.end)
}

// rebuild appends a request's length, its fields and its checksum.
func (u *unpacker) rebuild(s *shape) {
	u.out = append(u.out, 0)
	start, open := len(u.out), make([]int, 0, maxSteps)
	for i, step := range s.steps {
		kind, tag := step>>4, step&15<<3
		if kind < nearNumber {
			tag |= byte(protowire.BytesType)
		}
		switch kind {
		case beginMessage:
			u.out = append(u.out, tag, 0)
			open = append(open, len(u.out))
		case endMessage:
			if last := len(open) - 1; u.require(last >= 0) {
				u.setLength(open[last])
				open = open[:last]
			}
		case aValue:
			u.out = AppendBytes(append(u.out, tag), u.in.Bytes())
		case aKey:
			u.changeKey(s)
			fallthrough
		case sameKey:
			u.out = AppendBytes(append(u.out, tag), s.key)
		case nearNumber:
			s.numbers[i] += uint64(protowire.DecodeZigZag(uint64(u.in.Number())))
			u.out = binary.AppendUvarint(append(u.out, tag), s.numbers[i])
		case wideNumber:
			u.out = binary.AppendUvarint(append(u.out, tag), u.word(8))
		default:
			u.out = append(u.out, tag, kind-smallNumber)
		}
		if !u.require(len(u.out)+pb.ChecksumSize <= u.end) {
			return
		}
	}
	sum := checksum.Of(u.out[start:])
	u.out = append(u.out, sum[:]...)
	u.setLength(start)
}

// setLength puts the length of all that follows start in front of it, where one byte was left for it.
func (u *unpacker) setLength(start int) {
	length := len(u.out) - start
	if extra := protowire.SizeVarint(uint64(length)) - 1; extra > 0 {
		u.out = slices.Grow(u.out, extra)[:len(u.out)+extra]
		copy(u.out[start+extra:], u.out[start:])
	}
	binary.PutUvarint(u.out[start-1:], uint64(length))
}

func (u *unpacker) changeKey(s *shape) {
	change := u.word(1)
	dropped, added := change>>4, change&15
	if change == longChange {
		dropped, added = uint64(u.in.Number()), uint64(u.in.Number())
	}
	if u.require(dropped <= uint64(len(s.key))) {
		s.key = append(s.key[:len(s.key)-int(dropped)], u.in.take(added)...)
	}
}
