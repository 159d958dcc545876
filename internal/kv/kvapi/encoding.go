package kvapi

import (
	"encoding/binary"
	"math/bits"
)

// AppendNumbers appends each as a varint.
func AppendNumbers(to []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, uint64(n))
	}
	return to
}

// AppendBytes appends data behind its length.
func AppendBytes(to, data []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))), data...)
}

// Reader decodes what AppendNumbers and AppendBytes wrote. Once broken it gives
// zeros, so a decoder need check only at its end.
type Reader struct {
	Rest   []byte
	Broken bool
}

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.Rest) > 0 }

// Number reads one that AppendNumbers wrote.
func (r *Reader) Number() int64 {
	if len(r.Rest) > 0 && r.Rest[0] < 0x80 {
		n := r.Rest[0]
		r.Rest = r.Rest[1:]
		return int64(n)
	}
	n, size := uvarint(r.Rest)
	if size <= 0 {
		*r = Reader{Broken: true}
		return 0
	}
	r.Rest = r.Rest[size:]
	return int64(n)
}

// uvarint is [binary.Uvarint], eight bytes at once. Each record has revisions and an owner, of three to ten.
func uvarint(data []byte) (n uint64, size int) {
	if len(data) < binary.MaxVarintLen64 {
		return binary.Uvarint(data)
	}
	const more = 0x8080808080808080
	n = binary.LittleEndian.Uint64(data)
	ends := ^n & more
	n &= (ends ^ (ends - 1)) &^ more
	n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
	n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
	n = n&0x000000000fffffff | n&0x0fffffff00000000>>4
	if ends != 0 {
		return n, bits.TrailingZeros64(ends)/8 + 1
	}
	ninth, tenth := uint64(data[8]), uint64(data[9])
	if tenth &= -(ninth >> 7); tenth > 1 {
		return 0, 0
	}
	return n | ninth&0x7f<<56 | tenth<<63, 9 + int(ninth>>7)
}

// Bytes reads what AppendBytes wrote, without a copy.
func (r *Reader) Bytes() []byte { return r.take(uint64(r.Number())) }

func (r *Reader) take(size uint64) []byte {
	if size > uint64(len(r.Rest)) {
		*r = Reader{Broken: true}
		return nil
	}
	data := r.Rest[:size:size]
	r.Rest = r.Rest[size:]
	return data
}
