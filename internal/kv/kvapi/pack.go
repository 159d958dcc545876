package kvapi

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Every write crosses the link to each peer, and goes to each disk, so a batch of writes is packed. Unpacking
// gives back the very same bytes, and needs nothing but the batch.
//
// The requests' checksums are left out, and made again. That checks nothing, so the batch has one checksum of its
// plain bytes, which include the checksums that its requests came with. A request that changes at any time after its
// client or the front door has wrapped it is therefore still not applied.
//
// After that checksum, each request is a head byte, its author, and the contents of its fields. The head names
// a shape, which says how the request's messages nest. Keys and numbers are told by how they differ from
// those of the last request with that shape.

// The low bits of a head.
const (
	asItIs     = iota // the request's length and bytes follow
	newShape          // a shape's length and steps follow, and it gets the next number
	firstShape        // this and higher numbers are the shapes so far

	shapeBits = 5
	maxShapes = 1<<shapeBits - firstShape
)

// The high bits of a head.
const (
	sameAuthor = iota
	anyAuthor  // a number follows
	// anOwner and the three values above it hold the top of an Owner. The rest follows, without its check bits.
	anOwner    = 4
	ownerBytes = 6
)

// A step of a shape is a field's number in the low four bits, and one of these in the high four.
const (
	beginMessage = iota
	endMessage
	aValue      // a length and bytes follow
	aKey        // see appendKey
	sameKey     // as the request's last key
	nearNumber  // the difference from this step's last number follows
	wideNumber  // eight bytes follow
	smallNumber // this is zero, and the values above it are 1 to 8

	maxSteps = 64
)

// shape is a kind of request, with what its last instance held.
type shape struct {
	steps   []byte
	numbers []uint64 // for each step
	key     []byte
}

// shapes lasts for one batch.
type shapes []shape

func (s *shapes) add(steps []byte) *shape {
	added := shape{steps: steps, numbers: make([]uint64, len(steps))}
	if len(*s) > 0 {
		added.key = bytes.Clone((*s)[len(*s)-1].key)
	}
	*s = append(*s, added)
	return &(*s)[len(*s)-1]
}

// layout says which fields of a message are keys, and which are messages. Unpacking does not need it, and
// a field that it leaves out is packed as a value.
type layout uint8

const (
	ofValue layout = iota
	ofKey
	ofRequest
	ofTxn
	ofOp
	ofCompare
	ofKeyed // a message whose first field is a key
	ofNumbers
)

func (l layout) field(number byte) layout {
	switch l {
	case ofRequest: // a session; a range, put, deletion or add; a transaction; a lease's renewal, grant or revocation
		return [16]layout{1: ofNumbers, ofKeyed, ofKeyed, ofKeyed, ofKeyed, ofTxn, ofNumbers, ofNumbers, ofNumbers}[number]
	case ofTxn:
		return [16]layout{1: ofCompare, ofOp, ofOp}[number]
	case ofOp:
		return [16]layout{1: ofKeyed, ofKeyed, ofKeyed, ofTxn, ofKeyed}[number]
	case ofCompare:
		return [16]layout{3: ofKey}[number]
	case ofKeyed:
		return [16]layout{1: ofKey}[number]
	}
	return ofValue
}

type packer struct {
	out    []byte
	shapes shapes
	author Author

	// The current request: its steps, the content of each, and its last key.
	steps    []byte
	contents []content
	key      []byte
}

type content struct {
	number uint64
	bytes  []byte
}

// Pack returns a batch's data in its packed form, unless that saves too little to be worth unpacking.
func Pack(data []byte) []byte {
	if len(data) > protocol.MaxUnpacked {
		return data
	}
	p := packer{out: protocol.AppendPackedHeader(make([]byte, 0, len(data)*2/3), len(data)), contents: make([]content, 0, maxSteps/2)}
	p.out = binary.LittleEndian.AppendUint64(p.out, checksum.OfBytes(data))
	for by, wrapped := range Requests(data) {
		p.add(by, wrapped)
	}
	if len(p.out) > len(data)*15/16 {
		return data
	}
	return p.out
}

func (p *packer) add(by Author, wrapped []byte) {
	p.steps, p.contents, p.key = p.steps[:0], p.contents[:0], nil
	// A request with a wrong checksum keeps it, so that it fails alone.
	size := len(wrapped) - pb.ChecksumSize
	fits := size > 0 && p.split(wrapped[:size], ofRequest) && checksum.Of(wrapped[:size]) == checksum.Hash(wrapped[size:])
	known := slices.IndexFunc(p.shapes, func(s shape) bool { return bytes.Equal(s.steps, p.steps) })
	switch {
	case fits && known >= 0:
		p.appendHead(byte(firstShape+known), by)
		p.appendContents(&p.shapes[known])
	case fits && len(p.shapes) < maxShapes:
		p.appendHead(newShape, by)
		p.out = AppendBytes(p.out, p.steps)
		p.appendContents(p.shapes.add(bytes.Clone(p.steps)))
	default:
		p.appendHead(asItIs, by)
		p.out = AppendBytes(p.out, wrapped)
	}
}

// split takes a message apart into steps. It fails if they would be too many, or would not give the same bytes again.
func (p *packer) split(message []byte, of layout) bool {
	for len(message) > 0 {
		tag, field := message[0], message[0]>>3
		number, size := protowire.ConsumeVarint(message[1:])
		if tag >= 0x80 || size != protowire.SizeVarint(number) || len(p.steps) >= maxSteps {
			return false
		}
		switch message = message[1+size:]; {
		case protowire.Type(tag&7) == protowire.VarintType:
			p.step(kindOfNumber(number), field, content{number: number})
		case protowire.Type(tag&7) == protowire.BytesType && number <= uint64(len(message)) && p.splitField(message[:number], field, of.field(field)):
			message = message[number:]
		default:
			return false
		}
	}
	return len(p.steps) <= maxSteps
}

func (p *packer) splitField(data []byte, field byte, of layout) (ok bool) {
	switch {
	case of == ofValue:
		p.step(aValue, field, content{bytes: data})
	case of == ofKey && p.key != nil && bytes.Equal(data, p.key):
		p.step(sameKey, field, content{})
	case of == ofKey:
		p.step(aKey, field, content{bytes: data})
		p.key = data
	default:
		p.step(beginMessage, field, content{})
		defer p.step(endMessage, 0, content{})
		return p.split(data, of)
	}
	return true
}

func (p *packer) step(kind, field byte, c content) {
	p.steps, p.contents = append(p.steps, kind<<4|field), append(p.contents, c)
}

func kindOfNumber(number uint64) byte {
	switch {
	case number < 16-smallNumber:
		return smallNumber + byte(number)
	case number < 1<<55:
		return nearNumber
	}
	return wideNumber
}

func (p *packer) appendHead(shape byte, by Author) {
	switch owner := Owner(by); {
	case by == p.author:
		p.out = append(p.out, sameAuthor<<shapeBits|shape)
	case owner.Sane():
		p.out = append(p.out, (anOwner|byte(owner>>62))<<shapeBits|shape)
		p.out = binary.LittleEndian.AppendUint64(p.out, uint64(owner>>ownerCheckBits))[:len(p.out)+ownerBytes]
	default:
		p.out = binary.AppendUvarint(append(p.out, anyAuthor<<shapeBits|shape), uint64(by))
	}
	p.author = by
}

func (p *packer) appendContents(s *shape) {
	for i, step := range s.steps {
		switch c := &p.contents[i]; step >> 4 {
		case aValue:
			p.out = AppendBytes(p.out, c.bytes)
		case aKey:
			p.appendKey(s.key, c.bytes)
			s.key = append(s.key[:0], c.bytes...)
		case nearNumber:
			p.out = binary.AppendUvarint(p.out, protowire.EncodeZigZag(int64(c.number-s.numbers[i])))
			s.numbers[i] = c.number
		case wideNumber:
			p.out = binary.LittleEndian.AppendUint64(p.out, c.number)
		}
	}
}

// longChange is followed by two numbers that would not fit in four bits each.
const longChange = 0xff

// appendKey says how many bytes to drop from the end of the last key and how many to add, and then adds those.
func (p *packer) appendKey(last, key []byte) {
	shared := 0
	for shared < min(len(last), len(key)) && last[shared] == key[shared] {
		shared++
	}
	if dropped, added := len(last)-shared, len(key)-shared; max(dropped, added) < 15 {
		p.out = append(p.out, byte(dropped<<4|added))
	} else {
		p.out = AppendNumbers(append(p.out, longChange), int64(dropped), int64(added))
	}
	p.out = append(p.out, key[shared:]...)
}
