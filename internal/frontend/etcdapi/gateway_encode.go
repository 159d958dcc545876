package etcdapi

import (
	"encoding/json"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
)

// appendJSON encodes as protojson does with the names of the .proto file, for the kinds of field that etcd's
// messages have. It makes no copy of a value on the way, and is quick enough to run twice.
func appendJSON(text []byte, message protoreflect.Message) []byte {
	text = append(text, '{')
	for i, fields := 0, message.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		if !message.Has(field) {
			continue
		}
		if text = append(append(append(comma(text), '"'), field.Name()...), `":`...); !field.IsList() {
			text = appendValue(text, field, message.Get(field))
			continue
		}
		text = append(text, '[')
		for j, list := 0, message.Get(field).List(); j < list.Len(); j++ {
			text = appendValue(comma(text), field, list.Get(j))
		}
		text = append(text, ']')
	}
	return append(text, '}')
}

func comma(text []byte) []byte {
	if last := text[len(text)-1]; last == '{' || last == '[' {
		return text
	}
	return append(text, ',')
}

func appendValue(text []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	var plain any
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendJSON(text, value.Message())
	case protoreflect.BytesKind:
		return append(jsoncall.AppendBase64(append(text, '"'), value.Bytes()), '"')
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(text, '"'), value.Int(), 10), '"')
	case protoreflect.Uint64Kind:
		return append(strconv.AppendUint(append(text, '"'), value.Uint(), 10), '"')
	case protoreflect.EnumKind:
		if plain = value.Enum(); field.Enum().Values().ByNumber(value.Enum()) != nil {
			plain = field.Enum().Values().ByNumber(value.Enum()).Name()
		}
	default:
		plain = value.Interface()
	}
	encoded, _ := json.Marshal(plain) // it is a string, a boolean or a small integer
	return append(text, encoded...)
}
