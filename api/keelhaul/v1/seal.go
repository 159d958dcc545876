// Package keelhaulv1 is Keelhaul's own API: its messages, its gRPC service, and
// the checksums that guard a request and its response from end to end.
//
// Most programs want package client instead.
package keelhaulv1

//go:generate ../../../tools/generate.sh

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// ChecksumSize is the number of bytes that sealing adds to a message.
const ChecksumSize = len(sum.Hash{})

// SealRequest encodes a request and adds its checksum.
func SealRequest(request *Request) []byte {
	body := appendMessage(nil, request)
	checksum := sum.Of(body)
	return append(body, checksum[:]...)
}

// OpenRequest checks and decodes a sealed request, whose bytes the result
// shares. It fails with Error_ERROR_CHECKSUM or Error_ERROR_MALFORMED.
func OpenRequest(sealed []byte) (*Request, error) {
	body, checksum := split(sealed)
	if sum.Of(body) != checksum {
		return nil, Error_ERROR_CHECKSUM
	}
	request := new(Request)
	if len(body) > harmlessSize && !shallow(body, 0) || request.UnmarshalVTUnsafe(body) != nil {
		return nil, Error_ERROR_MALFORMED
	}
	return request, nil
}

// SealResponse encodes a response and adds a checksum that ties it to the
// sealed request that it answers.
func SealResponse(response *Response, sealedRequest []byte) []byte {
	return AppendSealedResponse(nil, response, sealedRequest)
}

// AppendSealedResponse is SealResponse into the end of a buffer.
func AppendSealedResponse(buffer []byte, response *Response, sealedRequest []byte) []byte {
	start := len(buffer)
	buffer = appendMessage(buffer, response)
	checksum := responseChecksum(buffer[start:], sealedRequest)
	return append(buffer, checksum[:]...)
}

// Answers reports whether a sealed response is whole, and was made for this
// sealed request.
func Answers(sealed, sealedRequest []byte) bool {
	body, checksum := split(sealed)
	return responseChecksum(body, sealedRequest) == checksum
}

// OpenResponse checks and decodes a sealed response, whose bytes the result
// shares. It fails with Error_ERROR_CHECKSUM or Error_ERROR_MALFORMED, which
// say nothing of what became of the request: its own error is in the result.
func OpenResponse(sealed, sealedRequest []byte) (*Response, error) {
	if !Answers(sealed, sealedRequest) {
		return nil, Error_ERROR_CHECKSUM
	}
	body, _ := split(sealed)
	response := new(Response)
	if response.UnmarshalVTUnsafe(body) != nil {
		return nil, Error_ERROR_MALFORMED
	}
	return response, nil
}

func responseChecksum(body, sealedRequest []byte) sum.Hash {
	var both [2 * ChecksumSize]byte
	*(*sum.Hash)(both[:]) = sum.Of(body)
	_, *(*sum.Hash)(both[ChecksumSize:]) = split(sealedRequest)
	return sum.Of(both[:])
}

// split gives a message that is too short the zero checksum, which fits nothing.
func split(sealed []byte) (body []byte, checksum sum.Hash) {
	size := len(sealed) - ChecksumSize
	if size < 0 {
		return nil, sum.Hash{}
	}
	return sealed[:size:size], sum.Hash(sealed[size:])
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
