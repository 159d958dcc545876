package kvapi

import "encoding/binary"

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
	n, size := binary.Uvarint(r.Rest)
	if size <= 0 {
		*r = Reader{Broken: true}
		return 0
	}
	r.Rest = r.Rest[size:]
	return int64(n)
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
