package vetted

import (
	"bytes"
	"reflect"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Encodes reports whether some bytes say just what a message does, in the library's order. It is false of a message with a list of numbers.
func Encodes(encoded []byte, message proto.Message) bool {
	return encodes(encoded, reflect.ValueOf(message))
}

func encodes(encoded []byte, message reflect.Value) bool {
	same := true
	for tag, field := range fieldsOf(message) {
		if number := tag.number(); isList(field) {
			for i := 0; i < field.Len() && same; i++ {
				encoded, same = cutField(encoded, number, field.Index(i))
			}
		} else if same {
			encoded, same = cutField(encoded, number, field)
		}
	}
	return same && len(encoded) == 0
}

// cutField reports whether an encoding begins with a field that has a value.
func cutField(encoded []byte, field protowire.Number, value reflect.Value) (rest []byte, found bool) {
	number, kind, start := protowire.ConsumeTag(encoded)
	if number != field {
		return nil, false
	}
	encoded = encoded[start:]
	text, size := protowire.ConsumeBytes(encoded)
	switch isText := kind == protowire.BytesType; value.Kind() {
	case reflect.Pointer:
		found = isText && encodes(text, value)
	case reflect.Slice:
		found = isText && bytes.Equal(text, value.Bytes())
	case reflect.String:
		found = isText && string(text) == value.String()
	default:
		var varint uint64
		varint, size = protowire.ConsumeVarint(encoded)
		found = kind == protowire.VarintType && varint == numberIn(value)
	}
	return encoded[max(size, 0):], found && size >= 0
}

// AppendJSON encodes as protojson does with the names of the .proto file, for the kinds of field that etcd's
// messages have. It makes no copy of a value on the way. It returns nil if a table is damaged.
func AppendJSON(text []byte, message proto.Message) []byte {
	e := jsonEncoder{text: text}
	if e.message(reflect.ValueOf(message)); e.damaged {
		return nil
	}
	return e.text
}

type jsonEncoder struct {
	text    []byte
	damaged bool
}

func (e *jsonEncoder) message(message reflect.Value) {
	e.text = append(e.text, '{')
	for tag, field := range fieldsOf(message) {
		e.comma()
		e.text = append(append(append(e.text, '"'), tag.name()...), `":`...)
		e.value(field)
	}
	e.text = append(e.text, '}')
}

func (e *jsonEncoder) comma() {
	if last := e.text[len(e.text)-1]; last != '{' && last != '[' {
		e.text = append(e.text, ',')
	}
}

func (e *jsonEncoder) value(value reflect.Value) {
	switch kind := value.Kind(); {
	case isList(value):
		e.text = append(e.text, '[')
		for i := range value.Len() {
			e.comma()
			e.value(value.Index(i))
		}
		e.text = append(e.text, ']')
	case kind == reflect.Pointer:
		e.message(value)
	case kind == reflect.Slice:
		e.text = append(AppendBase64(append(e.text, '"'), value.Bytes()), '"')
	case kind == reflect.String:
		e.text, _ = jsontext.AppendQuote(e.text, value.String()) // It replaces what is not UTF-8.
	case kind == reflect.Bool:
		e.text = strconv.AppendBool(e.text, value.Bool())
	case kind == reflect.Int64:
		e.text = append(strconv.AppendInt(append(e.text, '"'), value.Int(), 10), '"')
	case kind == reflect.Uint64:
		e.text = append(strconv.AppendUint(append(e.text, '"'), value.Uint(), 10), '"')
	default:
		if name := e.nameOf(value); name != "" {
			e.text = strconv.AppendQuote(e.text, name)
		} else {
			e.text = strconv.AppendInt(e.text, int64(numberIn(value)), 10)
		}
	}
}

// nameOf returns the name of an enum's value, if it is one. Only the tables have that.
func (e *jsonEncoder) nameOf(value reflect.Value) string {
	enum, ok := reflect.TypeAssert[protoreflect.Enum](value)
	if !ok {
		return ""
	}
	nameIn := func(table protoreflect.EnumDescriptor) string {
		if found := table.Values().ByNumber(enum.Number()); found != nil {
			return string(found.Name())
		}
		return ""
	}
	name := nameIn(enum.Descriptor())
	twin, found := twinOf(enum.Descriptor())
	e.damaged = e.damaged || !found || nameIn(twin) != name
	return name
}
