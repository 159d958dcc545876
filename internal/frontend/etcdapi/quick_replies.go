package etcdapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// The results of our reads, puts and deletions are encoded as etcd's are, less their headers. So this file
// copies them, and does not decode them. A fuzz test holds it to translate.go.

var (
	responseShape = shape{0, bitsOf(1, 2, 3, 4, 6)}
	headerShape   = shape{bitsOf(1, 2), 0}
	resultShape   = shape{bitsOf(6), bitsOf(1, 2, 3)}
)

// These are the numbers of fields in Response, TxnResponse and Result.
const headerField, txnField, succeededField, resultsField, revisionField = 1, 6, 2, 3, 6

// A plainResponse has a result of KV's, and no error.
type plainResponse struct {
	epoch, index int64
	result       []byte
	isTxn        bool
}

func (r *plainResponse) read(wrapped []byte) bool {
	var response, header flat
	if len(wrapped) < v1.ChecksumSize || !response.read(wrapped[:len(wrapped)-v1.ChecksumSize], responseShape) || !header.read(response.texts[headerField], headerShape) {
		return false
	}
	r.epoch, r.index, r.isTxn = header.numbers[1], header.numbers[2], response.texts[txnField] != nil
	_, r.result = response.only(headerField)
	return r.result != nil
}

// only returns the one field besides another, if there is just one.
func (f *flat) only(besides int) (field int, text []byte) {
	for field, text := range f.texts {
		if f.present&^(1<<besides) == 1<<field {
			return field, text
		}
	}
	return 0, nil
}

// failedTxn relies on the order in which our encoder writes fields.
func (r *plainResponse) failedTxn() bool {
	field, _, _, _ := nextField(r.result)
	return r.isTxn && field != succeededField
}

// appendTo encodes etcd's reply, or returns nil.
func (r *plainResponse) appendTo(buffer []byte, cluster, member uint64) []byte {
	buffer = appendHeader(buffer, cluster, member, uint64(r.index), uint64(r.epoch))
	if !r.isTxn {
		return append(buffer, r.result...)
	}
	for rest := r.result; len(rest) > 0; {
		field, number, text, after := nextField(rest)
		if rest = after; field == succeededField && text == nil {
			buffer = appendNumber(buffer, succeededField, uint64(number))
			continue
		}
		var result flat
		if field != resultsField || !result.read(text, resultShape) {
			return nil
		}
		kind, body := result.only(revisionField)
		if body == nil {
			return nil
		}
		var space [16]byte
		header := appendHeader(space[:0], 0, 0, uint64(result.numbers[revisionField]), 0)
		size := len(header) + len(body)
		buffer = appendLength(buffer, resultsField, 1+protowire.SizeBytes(size))
		buffer = append(append(appendLength(buffer, kind, size), header...), body...)
	}
	return buffer
}

// A longReply is encoded on a goroutine, as if it were a generated message.
type longReply struct{ header, result []byte }

func (r longReply) SizeVT() int { return len(r.header) + len(r.result) }

func (r longReply) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, r.header) + copy(buffer[len(r.header):], r.result), nil
}

// appendHeader needs only one byte for the header's length.
func appendHeader(buffer []byte, cluster, member, revision, epoch uint64) []byte {
	buffer = appendLength(buffer, headerField, 0)
	start := len(buffer)
	for i, number := range [...]uint64{cluster, member, revision, epoch} {
		buffer = appendNumber(buffer, i+1, number)
	}
	buffer[start-1] = byte(len(buffer) - start)
	return buffer
}

func appendNumber(buffer []byte, field int, number uint64) []byte {
	if number == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, protowire.Number(field), protowire.VarintType), number)
}

func appendLength(buffer []byte, field, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, protowire.Number(field), protowire.BytesType), uint64(size))
}
