package httpapi

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

const (
	// No call has more fields than maxFields, or a longer name for one than maxNameBytes.
	maxFields, maxNameBytes = 16, 64
	// twin follows the name of a field of bytes that is in base64.
	twin = "_base64"
)

// fields are the members of one object in a request. A method asks for each that it knows, and gets
// the zero value of one that is wrong. The first complaint is kept for [fields.objection].
type fields struct {
	list []field
	// path comes before a field's name in a complaint.
	path      string
	complaint *failure
}

type field struct {
	name  string
	value jsontext.Value
	known bool
	inner []*fields
}

// fieldsOf splits a body, which may be empty.
func fieldsOf(body []byte) *fields {
	f := new(fields)
	if body = bytes.TrimPrefix(body, []byte("\ufeff")); len(body) > 0 {
		f.split(body)
	}
	return f
}

// split leaves the values in the text. If it complains, there are no fields.
func (f *fields) split(text []byte) {
	// The decoder's own check for repeats would keep every name, at every depth.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	token, err := decoder.ReadToken()
	if err == nil && token.Kind() != '{' {
		f.complain("", "the body must be a JSON object")
	}
	for err == nil && f.complaint == nil && decoder.StackDepth() > 0 {
		if token, err = decoder.ReadToken(); token.Kind() == '"' {
			name := token.String()
			name = name[:min(len(name), maxNameBytes)]
			var value jsontext.Value
			if value, err = decoder.ReadValue(); err == nil {
				end := int(decoder.InputOffset())
				f.insert(name, text[end-len(value):end])
			} else {
				f.complain(name, "is not JSON in UTF-8: %.200v", err)
			}
		}
	}
	if err != nil {
		f.complain("", "the body is not JSON in UTF-8: %.200v", err)
	} else if _, err := decoder.ReadToken(); err != io.EOF {
		f.complain("", "the body must end with its object")
	}
	if f.complaint != nil {
		f.list = nil
	}
}

func (f *fields) insert(name string, value jsontext.Value) {
	if f.find(name) != nil {
		f.complain(name, "is given twice")
	} else if len(f.list) == maxFields {
		f.complain(name, "is one field too many")
	}
	f.list = append(f.list, field{name: name, value: value})
}

func (f *fields) complain(name, format string, arguments ...any) {
	if f.complaint == nil {
		f.complaint = invalid(f.path+name, fmt.Sprintf(format, arguments...))
	}
}

func (f *fields) complainOfSize(name, format string, limit int) {
	if f.complaint == nil {
		f.complain(name, format, limit)
		f.complaint.status, f.complaint.code = http.StatusRequestEntityTooLarge, "too_large"
	}
}

// objection returns what is wrong with the fields. An unknown one comes first, since it may be a missing one misspelt.
func (f *fields) objection() error {
	for _, field := range f.list {
		if !field.known {
			return invalid(f.path+field.name, "is not a field of this call")
		}
		for _, inner := range field.inner {
			if err := inner.objection(); err != nil {
				return err
			}
		}
	}
	if f.complaint != nil {
		return f.complaint
	}
	return nil
}

func (f *fields) find(name string) *field {
	for i := range f.list {
		if found := &f.list[i]; found.name == name {
			found.known = true
			return found
		}
	}
	return nil
}

func (f *fields) has(name string) bool { return f.find(name) != nil }

// hasBytes is has for a field that has a twin.
func (f *fields) hasBytes(name string) bool { return f.has(name) || f.has(name+twin) }

// require returns nil, and complains, unless there is such a field, and it is of one of some kinds.
func (f *fields) require(name, kinds, what string) *field {
	found := f.find(name)
	if found == nil {
		f.complain(name, "is missing")
	} else if !strings.ContainsRune(kinds, rune(found.value.Kind())) {
		f.complain(name, "must be %s", what)
		return nil
	}
	return found
}

// bytes returns a field or its twin, whose length must be within bounds.
func (f *fields) bytes(name string, least, most int) []byte {
	coded := f.has(name + twin)
	if coded && f.has(name) {
		f.complain(name, "and %s exclude each other", name+twin)
	} else if coded {
		name += twin
	}
	found := f.require(name, `"`, "a string")
	if found == nil {
		return nil
	}
	data, err := jsontext.AppendUnquote(nil, found.value)
	if coded {
		data, err = base64.StdEncoding.AppendDecode(nil, data)
	}
	switch {
	case err != nil:
		f.complain(name, "must be in standard base64, with padding")
	case len(data) < least:
		f.complain(name, "is empty")
	case len(data) > most:
		f.complainOfSize(name, "has over %d bytes", most)
	}
	return data
}

// digits returns the text of a number, or of a string. Either is parsed as it stands, so nothing is rounded.
func (f *fields) digits(name string) string {
	if found := f.require(name, `"0`, "a whole number, or one in a string"); found != nil {
		return string(bytes.Trim(found.value, `"`))
	}
	return ""
}

const outOfRange = "must be a whole number from %d to %d, with no fraction or exponent"

func (f *fields) number(name string, least, most int64) int64 {
	number, err := strconv.ParseInt(f.digits(name), 10, 64)
	if err != nil || number < least || number > most {
		f.complain(name, outOfRange, least, most)
		return 0
	}
	return number
}

// optional returns a number that is not negative, or zero if there is no such field.
func (f *fields) optional(name string, most int64) int64 {
	if !f.has(name) {
		return 0
	}
	return f.number(name, 0, most)
}

func (f *fields) unsigned(name string, least uint64) uint64 {
	number, err := strconv.ParseUint(f.digits(name), 10, 64)
	if err != nil || number < least {
		f.complain(name, outOfRange, least, uint64(math.MaxUint64))
		return 0
	}
	return number
}

// object returns nil if there is no such field.
func (f *fields) object(name string) *fields {
	if !f.has(name) {
		return nil
	}
	found := f.require(name, "{", "an object")
	if found == nil {
		return nil
	}
	found.inner = []*fields{{path: name + "."}}
	found.inner[0].split(found.value)
	return found.inner[0]
}

// objects returns those of an array, which may be missing. It reads no more than it allows.
func (f *fields) objects(name string, most int) []*fields {
	if !f.has(name) {
		return nil
	}
	found := f.require(name, "[", "an array of objects")
	if found == nil {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(found.value), jsontext.AllowDuplicateNames(true))
	_, err := decoder.ReadToken()
	for found.inner = nil; err == nil && f.complaint == nil && decoder.PeekKind() != ']'; {
		var value jsontext.Value
		if value, err = decoder.ReadValue(); err != nil || value.Kind() != '{' {
			f.complain(name, "must be an array of objects")
		} else if len(found.inner) == most {
			f.complainOfSize(name, "makes over %d keys", pb.MaxLongTxnOps)
		} else {
			item, end := &fields{path: fmt.Sprintf("%s[%d].", name, len(found.inner))}, int(decoder.InputOffset())
			item.split(found.value[end-len(value) : end])
			found.inner = append(found.inner, item)
		}
	}
	if f.complaint != nil {
		found.inner = nil
	}
	return found.inner
}

// stamp returns zeros if there is no such field.
func (f *fields) stamp(name string) (s stamp) {
	if inner := f.object(name); inner != nil {
		s = stamp{inner.unsigned("epoch", 0), uint64(inner.number("index", 0, math.MaxInt64-1))}
	}
	return s
}
