package httpapi

import (
	"encoding/binary"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// An object is the text of a reply up to some point within a JSON object. Each method appends a member.
type object []byte

// members appends some members to an object. It may be called twice.
type members func(object) object

func nothing(o object) object { return o }

func (o object) name(name string) object {
	if o[len(o)-1] != '{' {
		o = append(o, ',')
	}
	return append(append(append(o, '"'), name...), `":`...)
}

func (o object) flag(name string, value bool) object { return strconv.AppendBool(o.name(name), value) }

func (o object) number(name string, value int64) object {
	return append(strconv.AppendInt(append(o.name(name), '"'), value, 10), '"')
}

func (o object) unsigned(name string, value uint64) object {
	return append(strconv.AppendUint(append(o.name(name), '"'), value, 10), '"')
}

// text replaces what is not UTF-8. It goes by no table, since a flip there would be in both copies of a reply.
func (o object) text(name, value string) object {
	const escaped, letters, digits = "\"\\\b\f\n\r\t", `"\bfnrt`, "0123456789abcdef"
	o = append(o.name(name), '"')
	for _, r := range value {
		if r >= ' ' && r != '"' && r != '\\' {
			o = utf8.AppendRune(o, r)
		} else if i := strings.IndexByte(escaped, byte(r)); i >= 0 {
			o = append(o, '\\', letters[i])
		} else {
			o = append(o, '\\', 'u', '0', '0', digits[r>>4], digits[r&15])
		}
	}
	return append(o, '"')
}

// bytes appends plain text as it is, and anything else as the field's twin.
func (o object) bytes(name string, value []byte) object {
	if isVerbatim(value) {
		return append(append(append(o.name(name), '"'), value...), '"')
	}
	if !isPlain(value) {
		return o.base64(name+twin, value)
	}
	return o.text(name, unsafe.String(unsafe.SliceData(value), len(value))) // a copy could have megabytes
}

func (o object) base64(name string, value []byte) object {
	return append(vetted.AppendBase64(append(o.name(name), '"'), value), '"')
}

// isVerbatim reports whether a value is ASCII that needs no escape. It takes eight bytes at a time,
// where the library takes one: see journal/clients/an-api-for-curl.md.
func isVerbatim(value []byte) bool {
	const ones = 0x0101010101010101
	// A byte sets its high bit here if it is not ASCII, is below a space, or is a quote or a backslash.
	odd := func(eight []byte) uint64 {
		word := binary.LittleEndian.Uint64(eight)
		return (word | (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) & (0x80 * ones)
	}
	for ; len(value) >= 8; value = value[8:] {
		if odd(value) != 0 {
			return false
		}
	}
	last := []byte("        ")
	copy(last, value)
	return odd(last) == 0
}

// isPlain leaves out NUL, which ends a string in C, and the other control characters whose escapes take six bytes.
func isPlain(value []byte) bool {
	for _, b := range value {
		if b < ' ' && b != '\t' && b != '\n' && b != '\r' {
			return false
		}
	}
	return utf8.Valid(value)
}

func (o object) object(name string, fill members) object {
	return append(fill(append(o.name(name), '{')), '}')
}

// array appends a member that has an object for each item.
func array[T any](o object, name string, items []T, fill func(object, T) object) object {
	o = append(o.name(name), '[')
	for i, item := range items {
		if i > 0 {
			o = append(o, ',')
		}
		o = append(fill(append(o, '{'), item), '}')
	}
	return append(o, ']')
}

func (o object) entry(kv *pb.KeyValue) object {
	return o.bytes("key", kv.Key).bytes("value", kv.Value).
		number("created", kv.CreateRevision).number("modified", kv.ModRevision).number("version", kv.Version).number("lease", kv.Lease)
}

// A stamp is a point in a group's history.
type stamp struct{ epoch, index uint64 }

func stampOf(h *pb.Header) stamp { return stamp{h.GetEpoch(), h.GetIndex()} }

func (s stamp) before(other stamp) bool {
	return s.epoch < other.epoch || s.epoch == other.epoch && s.index < other.index
}

func (s stamp) members(o object) object {
	return o.unsigned("epoch", s.epoch).unsigned("index", s.index)
}
