package vetted

import (
	"encoding/base64"
	"slices"

	vector "github.com/segmentio/asm/base64"
)

// alphabet is a copy of the tables through which keys and values pass. A flip in those would be in both copies of a message.
var alphabet, urlAlphabet = *base64.StdEncoding, *base64.URLEncoding

// AlphabetIntact reports whether what package base64 has done so far can be trusted.
func AlphabetIntact() bool {
	return *base64.StdEncoding == alphabet && *base64.URLEncoding == urlAlphabet
}

// vectorBytes is the size from which a value repays the making of an encoder.
const vectorBytes = 2 << 10

// AppendBase64 appends a value in base64. A large one takes vector instructions, which are fifteen times
// as fast. Their tables are made afresh, so no flip in them can be in both copies of a message.
func AppendBase64(text, value []byte) []byte {
	if len(value) < vectorBytes {
		return base64.StdEncoding.AppendEncode(text, value)
	}
	encoder := vector.NewEncoding("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")
	start, size := len(text), encoder.EncodedLen(len(value))
	text = slices.Grow(text, size)[:start+size]
	encoder.Encode(text[start:], value)
	return text
}
