package checkpoint

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// AsksFor reports whether a message is a request for blobs of a root.
func AsksFor(data []byte, root checksum.Hash) bool {
	return root != checksum.Hash{} && decode(data).root == root
}

// AnswerFrom answers a request from a state in memory, with no disk. It refuses nothing, and returns nil if it has nothing to send.
func AnswerFrom(state *merkle.Store, request []byte, options Options) []byte {
	m := decode(request)
	reply := begin(responseKind, m.nonce)
	empty := len(reply)
	var scratch []byte
	for i := 0; i < len(m.slots) && len(reply) <= options.slice()/4; i++ {
		blob, err := state.AppendBlob(scratch[:0], int(m.slots[i]>>heightShift), m.slots[i]%(1<<heightShift), m.hashes[i])
		if scratch = blob; err == nil && len(blob) > 0 {
			reply = appendBlob(reply, blob)
		}
	}
	if len(reply) == empty {
		return nil
	}
	return reply
}
