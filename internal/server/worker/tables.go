package worker

import (
	"context"
	"crypto/ecdh"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"math/big"
	"reflect"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// Libraries keep tables in writable memory: protobuf one for each type of message, base64 its
// alphabet, crc32 its remainders, and the curve the multiples of its generator. One flipped bit there
// would spoil every later request of some kind, or make a good signature fail. So the worker puts the
// same questions to them again and again, and ends if an answer changes.
const tablesInterval = time.Second

// WatchTables returns when ctx ends, or the tables are damaged.
func WatchTables(ctx context.Context) error {
	samples := sampleMessages()
	first, err := answers(samples)
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(tablesInterval):
		}
		var now checksum.Hash
		if now, err = answers(samples); err == nil && now != first {
			err = errors.New("an answer has changed")
		}
	}
	return fmt.Errorf("%w: in the tables of the codecs, the errors or the curve: %w", ErrDamaged, err)
}

func answers(samples []proto.Message) (checksum.Hash, error) {
	var all []byte
	var errs []error
	note := func(answer []byte, err error) []byte {
		all, errs = append(all, answer...), append(errs, err)
		return answer
	}
	for _, sample := range samples {
		// The sample shows that encoding is right, and so encoding can show that decoding is.
		decode := func(decode func([]byte, proto.Message) (func() bool, error), encoded []byte) {
			decoded := sample.ProtoReflect().New().Interface()
			_, err := decode(encoded, decoded)
			note(nil, err)
			note(proto.Marshal(decoded))
		}
		const unknownField = "\xf8\x7f\x00" // for which both sets of tables are asked
		decode(vetted.Client{}.Decode, append(note(proto.Marshal(sample)), unknownField...))
		decode(vetted.Client{}.DecodeJSON, note(vetted.AppendJSON(nil, sample), nil))
		decode(vetted.Client{}.DecodeJSON, note(protojson.Marshal(sample))) // which has the fields' other names
	}
	for _, scalar := range curveScalars() {
		key, err := ecdh.P256().NewPrivateKey(scalar)
		if note(nil, err); err == nil {
			note(key.PublicKey().Bytes(), nil)
		}
	}
	note(crcSums(), nil)
	note(quotedBytes(), nil)
	note(etcdapi.ErrorWords(), nil)
	note(httpapi.ErrorWords(), nil)
	note(explanations(), nil)
	if !vetted.AlphabetIntact() { // even in a part that no answer uses, since no call in JSON is then served
		note(nil, errors.New("base64 differs from its copy"))
	}
	return checksum.Of(all), errors.Join(errs...)
}

// explanations are the texts of the errors that the APIs pass on to clients.
func explanations() []byte {
	return fmt.Appendln(nil, watch.ErrNotServing, watch.ErrDamaged, watch.ErrStalled, watch.ErrEmptyRange, watch.ErrDuplicateID, watch.ErrNegativeStart, watch.ErrTooManyWatches,
		rights.ErrRevoked, rights.ErrUntrusted, rights.ErrNoRole, rights.ErrForged, rights.ErrMissing, rights.ErrExpired,
		access.ErrUnstored, access.ErrFull, backend.ErrUnknown, batcher.ErrUnanswered, vetted.ErrDamaged, context.Canceled, context.DeadlineExceeded)
}

// crcSums uses all the tables of package crc32. The length of a piece says which: on amd64 it joins
// three runs of 168 or of 1,344 bytes by a table each, and sums a short piece by a third.
func crcSums() []byte {
	castagnoli, noise := crc32.MakeTable(crc32.Castagnoli), make([]byte, 4096)
	for i := range noise {
		noise[i] = byte(i)
	}
	var long, short uint32
	for i := range 2048 {
		long = crc32.Update(crc32.Update(long, castagnoli, noise[:3*1344]), castagnoli, noise[:3*168])
		short = crc32.Update(short, crc32.IEEETable, noise[i:i+63])
	}
	return fmt.Append(nil, long, short)
}

// quotedBytes uses all of JSON's table of escapes, and those by which UTF-8 judges a character's first two bytes.
func quotedBytes() []byte {
	var text []byte
	for first := range 256 {
		for _, second := range [...]byte{0x7f, 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbf, 0xc0} {
			text = append(text, byte(first), second, 0x80, 0x80)
		}
	}
	quoted, _ := jsontext.AppendQuote(nil, text) // it replaces what is not UTF-8
	return quoted
}

// curveScalars together use all of Go's table, which has a row for each six bits of a scalar.
func curveScalars() (scalars [][]byte) {
	for digit := range int64(64) {
		scalar := new(big.Int)
		for row := 42; row >= 0; row-- {
			scalar.Lsh(scalar, 6).Or(scalar, big.NewInt(digit^int64(row%2*63)))
		}
		scalars = append(scalars, scalar.FillBytes(make([]byte, 33))[1:])
	}
	return scalars
}

// sampleMessages returns a message for each field in etcd's API, and each value of an enum. It sets that field alone, so that
// none can be mistaken for its neighbour. Keelhaul's own types have generated codecs, with no tables.
func sampleMessages() (samples []proto.Message) {
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		name, fields := string(kind.Descriptor().FullName()), kind.Descriptor().Fields()
		etcds := strings.HasPrefix(name, "etcdserverpb.") || strings.HasPrefix(name, "mvccpb.") || strings.HasPrefix(name, "keelhaul.etcd.")
		if !etcds || kind.Descriptor().Syntax() != protoreflect.Proto3 || strings.Contains(name, ".Auth") || strings.Contains(name, ".Internal") {
			return true
		}
		for i := range fields.Len() {
			field := fields.Get(i)
			samples = append(samples, sampleOf(kind, field, sampleValue))
			for j := 0; field.Enum() != nil && j < field.Enum().Values().Len(); j++ {
				samples = append(samples, sampleOf(kind, field, func(protoreflect.Value) protoreflect.Value {
					return protoreflect.ValueOfEnum(field.Enum().Values().Get(j).Number())
				}))
			}
		}
		return true
	})
	return samples
}

func sampleOf(kind protoreflect.MessageType, field protoreflect.FieldDescriptor, fill func(empty protoreflect.Value) protoreflect.Value) proto.Message {
	sample := kind.New()
	if field.IsList() {
		list := sample.Mutable(field).List()
		list.Append(fill(list.NewElement()))
	} else {
		sample.Set(field, fill(sample.NewField(field)))
	}
	return sample.Interface()
}

// sampleValue is not the zero value, which would not be encoded. A message stays empty.
func sampleValue(empty protoreflect.Value) protoreflect.Value {
	everyDigit, _ := base64.StdEncoding.DecodeString("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")
	for _, value := range []any{true, int32(1), uint32(1), int64(1), uint64(1), protoreflect.EnumNumber(1), "a", everyDigit} {
		if reflect.TypeOf(value) == reflect.TypeOf(empty.Interface()) {
			return protoreflect.ValueOf(value)
		}
	}
	return empty
}
