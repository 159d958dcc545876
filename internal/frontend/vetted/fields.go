// Package vetted decodes and encodes etcd's messages so that no one flipped bit changes them in silence.
//
// The protobuf library goes by tables in writable memory. A flip in those would be in every copy that the library makes
// of a message, so each of its results is checked by something that shares none of them. That is the tags of the
// generated structs, which are in read-only memory, or else the library itself with a second set of tables.
package vetted

import (
	"iter"
	"reflect"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A tag is that of a generated field, such as `protobuf:"bytes,2,opt,name=range_end,proto3"`.
type tag string

func (t tag) number() (number protowire.Number) {
	for i := strings.IndexByte(string(t), ',') + 1; t[i] != ','; i++ {
		number = 10*number + protowire.Number(t[i]-'0')
	}
	return number
}

func (t tag) name() string {
	_, rest, _ := strings.Cut(string(t), "name=")
	return rest[:strings.IndexByte(rest, ',')]
}

// fieldsOf gives those fields of a generated message that are set, in the order of the library's encoding. That has a oneof last.
func fieldsOf(message reflect.Value) iter.Seq2[tag, reflect.Value] {
	return func(yield func(tag, reflect.Value) bool) {
		if message.IsNil() {
			return
		}
		var choice reflect.Value
		fields := message.Elem()
		for i := range fields.NumField() {
			switch field := fields.Field(i); {
			case !field.CanInterface() || field.IsZero() || field.Kind() == reflect.Slice && field.Len() == 0:
			case field.Kind() == reflect.Interface:
				choice = field.Elem().Elem()
			case !yield(tag(fields.Type().Field(i).Tag), field):
				return
			}
		}
		if choice.IsValid() {
			yield(tag(choice.Type().Field(0).Tag), choice.Field(0))
		}
	}
}

func isList(value reflect.Value) bool {
	return value.Kind() == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8
}

// numberIn returns the varint of an integer, an enum or a boolean.
func numberIn(value reflect.Value) uint64 {
	switch {
	case value.CanInt():
		return uint64(value.Int())
	case value.CanUint():
		return value.Uint()
	}
	return protowire.EncodeBool(value.Bool())
}

// Same reports whether two generated messages are equal.
func Same(a, b proto.Message) bool { return same(reflect.ValueOf(a), reflect.ValueOf(b)) }

func same(a, b reflect.Value) bool {
	switch kind := a.Kind(); {
	case !a.IsValid() || !b.IsValid() || a.Type() != b.Type():
		return !a.IsValid() && !b.IsValid()
	case kind == reflect.Pointer || kind == reflect.Interface:
		return same(a.Elem(), b.Elem())
	case kind == reflect.Struct:
		for i := range a.NumField() {
			if field := a.Field(i); field.CanInterface() && !same(field, b.Field(i)) {
				return false
			}
		}
		return true
	case isList(a):
		equal := a.Len() == b.Len()
		for i := 0; equal && i < a.Len(); i++ {
			equal = same(a.Index(i), b.Index(i))
		}
		return equal
	case kind == reflect.Slice:
		return string(a.Bytes()) == string(b.Bytes())
	}
	return a.Equal(b)
}
