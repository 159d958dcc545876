package protocol

import (
	"bytes"
	"encoding/binary"
)

// packedTag begins a batch's data if that is packed. It is a number with a needless byte, which plain data never begins with.
const packedTag = "\x80\x00"

// MaxUnpacked bounds what packed data may stand for.
const MaxUnpacked = 512 << 10

// AppendPackedHeader begins packed data that stands for so many plain bytes. The rest is up to the state machine.
func AppendPackedHeader(to []byte, size int) []byte {
	return binary.AppendUvarint(append(to, packedTag...), uint64(size))
}

// CutPackedHeader undoes [AppendPackedHeader]. For any other data it returns that data and its length.
func CutPackedHeader(data []byte) (rest []byte, size int, packed bool) {
	if rest, ok := bytes.CutPrefix(data, []byte(packedTag)); ok {
		if size, n := binary.Uvarint(rest); n > 0 && size <= MaxUnpacked {
			return rest[n:], int(size), true
		}
	}
	return data, len(data), false
}

// Weight is the size of the batch's requests. Unlike the size of its data, it bounds what applying them takes.
func (b *Batch) Weight() int {
	_, size, _ := CutPackedHeader(b.Data)
	return max(size, len(b.Data))
}
