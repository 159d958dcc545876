package keelhaulv1

import "google.golang.org/protobuf/encoding/protowire"

// The decoder recurses without a limit, and a few megabytes of transactions
// inside transactions would overflow its stack, which no Go program survives.
const (
	// maxDepth is in messages. It is more than any valid request has.
	maxDepth = 512
	// Each level takes two bytes or more, so a short request is harmless.
	harmlessSize = 4096
)

// The fields that lead to a nested transaction.
const (
	requestTxn = 6
	txnSuccess = 2
	txnFailure = 3
	opTxn      = 4
)

// shallow reports whether an encoded message can be walked and is not nested too
// deeply. At depth 0 it is a Request, and then by turns a TxnRequest and an Op.
func shallow(encoded []byte, depth int) bool {
	for len(encoded) > 0 && depth <= maxDepth {
		field, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return false
		}
		if kind == protowire.BytesType && nests(field, depth) {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			if inner, _ := protowire.ConsumeBytes(encoded[tagSize:]); !shallow(inner, depth+1) {
				return false
			}
		}
		encoded = encoded[size:]
	}
	return depth <= maxDepth
}

func nests(field protowire.Number, depth int) bool {
	switch {
	case depth == 0:
		return field == requestTxn
	case depth%2 == 1:
		return field == txnSuccess || field == txnFailure
	}
	return field == opTxn
}
