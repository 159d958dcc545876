package kv

import "encoding/binary"

func appendNumbers(to []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, uint64(n))
	}
	return to
}

func appendBytes(to, data []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))), data...)
}

// reader decodes what appendNumbers and appendBytes wrote. Once broken it gives
// zeros, so a decoder need check only at its end.
type reader struct {
	rest   []byte
	broken bool
}

func (r *reader) more() bool { return len(r.rest) > 0 }

func (r *reader) number() int64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		n := r.rest[0]
		r.rest = r.rest[1:]
		return int64(n)
	}
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r = reader{broken: true}
		return 0
	}
	r.rest = r.rest[size:]
	return int64(n)
}

func (r *reader) bytes() []byte { return r.take(uint64(r.number())) }

func (r *reader) take(size uint64) []byte {
	if size > uint64(len(r.rest)) {
		*r = reader{broken: true}
		return nil
	}
	data := r.rest[:size:size]
	r.rest = r.rest[size:]
	return data
}
