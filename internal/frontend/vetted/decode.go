package vetted

import (
	"bytes"
	"errors"
	"reflect"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// ErrDamaged means that two readings of a request differ.
var ErrDamaged = errors.New("keelhaul: the request was corrupted in this replica's memory, and was not executed")

// Decode fills a message, less any unknown fields. From then on intact reports whether the message is unchanged.
// The caller must check the encoded bytes afterwards.
func (c Client) Decode(encoded []byte, message proto.Message) (intact func() bool, _ error) {
	err := fromWire(encoded, message)
	sum := sumOf(reflect.ValueOf(message))
	if err != nil || !Encodes(encoded, message) {
		err = c.inTurn(len(encoded), len(encoded)/2, func() error { return readAgain(encoded, fromWire, message, sum, err) })
	}
	return func() bool { return sumOf(reflect.ValueOf(message)) == sum }, err
}

// DecodeJSON is Decode for JSON.
func (c Client) DecodeJSON(text []byte, message proto.Message) (intact func() bool, _ error) {
	err := fromJSON(text, message)
	sum := sumOf(reflect.ValueOf(message))
	parts := bytes.Count(text, []byte(",")) + bytes.Count(text, []byte("{"))
	if err = c.inTurn(len(text), parts, func() error { return readAgain(text, fromJSON, message, sum, err) }); !AlphabetIntact() {
		err = ErrDamaged
	}
	return func() bool { return sumOf(reflect.ValueOf(message)) == sum }, err
}

func fromWire(encoded []byte, message proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

func fromJSON(text []byte, message proto.Message) error {
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, message)
}

// sumOf returns the checksum of a generated message, or of a field of one.
func sumOf(value reflect.Value) (sum uint64) {
	switch kind := value.Kind(); {
	case isList(value):
		for i := range value.Len() {
			sum = checksum.OfNumbers(uint64(i+1), sum, sumOf(value.Index(i)))
		}
	case kind == reflect.Pointer:
		for tag, field := range fieldsOf(value) {
			sum += checksum.OfNumbers(uint64(tag.number()), sumOf(field))
		}
	case kind == reflect.Slice:
		return checksum.OfBytes(value.Bytes())
	case kind == reflect.String:
		return checksum.OfBytes([]byte(value.String()))
	default:
		return numberIn(value)
	}
	return sum
}
