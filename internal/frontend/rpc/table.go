package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/net/http2/hpack"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
)

// maxFields is the most that fit into HPACK's table of 4,096 bytes, where each takes at least 32.
const maxFields, fieldOverhead = 128, 32

// A table is HPACK's table of the headers that a client has sent. Package hpack's keeps their text, under
// two maps, and a stock client adds a new timeout with each call. This one keeps only what a field
// means, and a checksum of that and its place. It forgets the oldest of maxFields, which a client has
// forgotten before, so it need not follow their sizes.
//
// Invariant: each field matches its checksum. A wrong one could turn a read into a deletion.
// Restored: it is checked at each use, and the connection ends.
type table struct {
	// The field that was added as the nth is at n modulo maxFields.
	fields []field
	added  uint32
	// unknown has the text of the paths that name no method, by their place.
	unknown map[uint32]string
}

var (
	errCompression  = errors.New("the headers cannot be decompressed")
	errTableDamaged = corrupt.MemoryError("a connection's table of headers has changed by itself")
)

// static is the part of the table that all connections begin with.
var static = func() (fields [61]field) {
	for i := range fields {
		known, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x81 + byte(i)})
		fields[i] = nameOf([]byte(known[0].Name)).with([]byte(known[0].Value), nil)
		fields[i].check = fields[i].sum(uint32(i))
	}
	return fields
}()

var staticPaths = [len(static)]string{3: "/", 4: "/index.html"}

func (f field) sum(place uint32) uint16 {
	return uint16(checksum.OfNumbers(uint64(f.value), uint64(f.name)|uint64(f.nameSize)<<8|uint64(f.valueSize)<<24, uint64(place)))
}

func (t *table) add(f field, text string) {
	place := t.added % maxFields
	if f.check = f.sum(t.added); int(place) >= len(t.fields) {
		t.fields = append(t.fields, f)
	} else {
		t.fields[place] = f
	}
	if t.added++; text == "" {
		delete(t.unknown, place)
	} else if t.unknown != nil {
		t.unknown[place] = text
	} else {
		t.unknown = map[uint32]string{place: text}
	}
}

func (t *table) at(index int) (f field, text string, err error) {
	var place uint32
	switch age := index - len(static); {
	case index == 0 || age > len(t.fields):
		return field{}, "", errCompression
	case age <= 0:
		f, text, place = static[index-1], staticPaths[index-1], uint32(index-1)
	default:
		if place = t.added - uint32(age); int(place%maxFields) >= len(t.fields) {
			return field{}, "", errTableDamaged
		}
		f, text = t.fields[place%maxFields], t.unknown[place%maxFields]
	}
	if f.check != f.sum(place) {
		return field{}, "", errTableDamaged
	}
	return f, text, nil
}

// decode decompresses a block of headers, as RFC 7541 describes.
func (t *table) decode(block []byte, methods map[string]checked, scratch *bytes.Buffer) (h headers, err error) {
	r := reader{data: block, scratch: scratch}
	for len(r.data) > 0 && r.err == nil {
		var f field
		var text string
		switch kind := r.data[0]; {
		case kind >= 0x80:
			f, text, err = t.at(r.number(7))
		case kind >= 0x40:
			if f, text, err = t.literal(&r, 6, methods); err == nil && r.err == nil {
				t.add(f, text)
			}
		case kind >= 0x20: // the table's size
			r.number(5)
			continue
		default:
			f, text, err = t.literal(&r, 4, methods)
		}
		if err != nil {
			return h, err
		}
		h.note(f, text)
	}
	return h, r.err
}

// maxUnknownBytes is how much of an unknown path is kept, for the error.
const maxUnknownBytes = 80

func (t *table) literal(r *reader, bits int, methods map[string]checked) (f field, text string, err error) {
	if index := r.number(bits); index == 0 {
		f = nameOf(r.text())
	} else if f, _, err = t.at(index); err != nil {
		return f, "", err
	}
	value := r.text()
	if f = f.with(value, methods); f.name == namePath && f.value == unfit {
		text = string(value[:min(len(value), maxUnknownBytes)])
	}
	return f, text, nil
}

// A reader takes HPACK's numbers and strings from a block. After an error it gives zeros.
type reader struct {
	data    []byte
	scratch *bytes.Buffer
	err     error
}

func (r *reader) fail() { r.data, r.err = nil, errCompression }

// number begins in the last bits of a byte.
func (r *reader) number(bits int) int {
	if len(r.data) == 0 {
		r.fail()
		return 0
	}
	full := 1<<bits - 1
	n := int(r.data[0]) & full
	if r.data = r.data[1:]; n < full {
		return n
	}
	more, size := binary.Uvarint(r.data)
	if size <= 0 || more > 1<<20 {
		r.fail()
		return 0
	}
	r.data = r.data[size:]
	return n + int(more)
}

// text returns bytes that last until its next call.
func (r *reader) text() (text []byte) {
	huffman := len(r.data) > 0 && r.data[0] >= 0x80
	size := r.number(7)
	if size > len(r.data) {
		r.fail()
		return nil
	}
	if text, r.data = r.data[:size], r.data[size:]; !huffman {
		return text
	}
	r.scratch.Reset()
	if _, err := hpack.HuffmanDecode(r.scratch, text); err != nil {
		r.fail()
	}
	return r.scratch.Bytes()
}
