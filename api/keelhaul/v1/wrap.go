// Package keelhaulv1 is Keelhaul's own API: its messages, its gRPC service, and
// the checksums that guard a request and its response from end to end.
//
// Most programs want package client instead.
package keelhaulv1

//go:generate ../../../tools/generate.sh

import (
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// ChecksumSize is the number of bytes that wrapping adds to a message.
const ChecksumSize = len(checksum.Hash{})

// WrapRequest encodes a request and adds its checksum.
func WrapRequest(request *Request) []byte {
	body := appendMessage(nil, request)
	checksum := checksum.Of(body)
	return append(body, checksum[:]...)
}

// UnwrapRequest checks and decodes a wrapped request, whose bytes the result
// shares. It fails with Error_ERROR_CHECKSUM or Error_ERROR_MALFORMED.
func UnwrapRequest(wrapped []byte) (*Request, error) {
	body, sum := split(wrapped)
	if checksum.Of(body) != sum {
		return nil, Error_ERROR_CHECKSUM
	}
	request := new(Request)
	if len(body) > harmlessSize && !shallow(body, 0) || request.UnmarshalVTUnsafe(body) != nil {
		return nil, Error_ERROR_MALFORMED
	}
	return request, nil
}

// WrapResponse encodes a response and adds a checksum that ties it to the
// wrapped request that it answers.
func WrapResponse(response *Response, wrappedRequest []byte) []byte {
	return AppendWrappedResponse(nil, response, wrappedRequest)
}

// AppendWrappedResponse is WrapResponse into the end of a buffer.
func AppendWrappedResponse(buffer []byte, response *Response, wrappedRequest []byte) []byte {
	start := len(buffer)
	buffer = appendMessage(buffer, response)
	checksum := responseChecksum(buffer[start:], wrappedRequest)
	return append(buffer, checksum[:]...)
}

// Answers reports whether a wrapped response is whole, and was made for this
// wrapped request.
func Answers(wrapped, wrappedRequest []byte) bool {
	body, checksum := split(wrapped)
	return responseChecksum(body, wrappedRequest) == checksum
}

// UnwrapResponse checks and decodes a wrapped response, whose bytes the result
// shares. It fails with Error_ERROR_CHECKSUM or Error_ERROR_MALFORMED, which
// say nothing of what became of the request: its own error is in the result.
func UnwrapResponse(wrapped, wrappedRequest []byte) (*Response, error) {
	if !Answers(wrapped, wrappedRequest) {
		return nil, Error_ERROR_CHECKSUM
	}
	body, _ := split(wrapped)
	response := new(Response)
	if response.UnmarshalVTUnsafe(body) != nil {
		return nil, Error_ERROR_MALFORMED
	}
	return response, nil
}

func responseChecksum(body, wrappedRequest []byte) checksum.Hash {
	var both [2 * ChecksumSize]byte
	*(*checksum.Hash)(both[:]) = checksum.Of(body)
	_, *(*checksum.Hash)(both[ChecksumSize:]) = split(wrappedRequest)
	return checksum.Of(both[:])
}

// split gives a message that is too short the zero checksum, which fits nothing.
func split(wrapped []byte) (body []byte, sum checksum.Hash) {
	size := len(wrapped) - ChecksumSize
	if size < 0 {
		return nil, checksum.Hash{}
	}
	return wrapped[:size:size], checksum.Hash(wrapped[size:])
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// appendMessage leaves room for a checksum.
func appendMessage(buffer []byte, m message) []byte {
	start, size := len(buffer), m.SizeVT()
	buffer = slices.Grow(buffer, size+ChecksumSize)[:start+size]
	// Encoding fails only for required fields and foreign types; we have neither.
	_, _ = m.MarshalToSizedBufferVT(buffer[start:])
	return buffer
}

// GroupCheck returns the header keelhaul-check that goes with a header keelhaul-group.
func GroupCheck(group string) string {
	sum := checksum.Of([]byte(group))
	return hex.EncodeToString(sum[:8])
}

// SiteCheck is the check in a [Standing].
func SiteCheck(group string, succession uint32) string {
	if succession > 0 {
		group += "/" + strconv.FormatUint(uint64(succession), 10)
	}
	return GroupCheck(group)
}
