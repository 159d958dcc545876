package kv

import (
	"bytes"
	"encoding/binary"
)

// table is the first byte of a key in the store. Numbers in keys are big-endian.
type table byte

const (
	attachments table = 'a' // lease, key: nothing
	cohorts     table = 'c' // nothing: the ages of the leases
	tombstones  table = 'd' // key: the record of its deletion, while history has that
	epochs      table = 'e' // epoch: a pb.Epoch
	pages       table = 'h' // moment of the last row: rows of history
	records     table = 'k' // key: a record
	leases      table = 'l' // id: a lease
	metadata    table = 'm' // nothing: the meta
	buckets     table = 'r' // epoch, session, bucket: responses
	sessions    table = 's' // epoch, session: a session
	revocations table = 'v' // nothing: a hash, and the signed list
	wishes      table = 'w' // seat: the settings that it votes for
	restoration table = 'x' // nothing: a pb.Restore, while one is under way
)

// span is the keys of the store from from up to, and without, to.
type span struct{ from, to []byte }

func (t table) all() span { return span{[]byte{byte(t)}, []byte{byte(t) + 1}} }

// between is the part of a table that a client's key and range end name.
func (t table) between(key, end []byte) span {
	from := append([]byte{byte(t)}, key...)
	switch {
	case len(end) == 0:
		return span{from, append(from, 0)}
	case isOpen(end):
		return span{from, t.all().to}
	}
	return span{from, append([]byte{byte(t)}, end...)}
}

// under is the part of a table whose keys begin with these numbers.
func (t table) under(numbers ...int64) span {
	from := t.append(nil, numbers...)
	return span{from, afterPrefix(from)}
}

func (t table) append(key []byte, numbers ...int64) []byte {
	key = append(key, byte(t))
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, uint64(n))
	}
	return key
}

// lastNumber returns the number with which a key of the store ends.
func lastNumber(key []byte) int64 {
	if len(key) < 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(key[len(key)-8:]))
}

// afterPrefix returns the least key above all that have a prefix, or nil.
func afterPrefix(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] < 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

func isOpen(end []byte) bool { return len(end) == 1 && end[0] == 0 }

// inRange reports whether a client's range from first to end holds a key.
func inRange(key, first, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(key, first)
	}
	return bytes.Compare(key, first) >= 0 && (isOpen(end) || bytes.Compare(key, end) < 0)
}

// key builds a key of the store, which lasts until the next is built.
func (m *Machine) key(t table, suffix []byte, numbers ...int64) []byte {
	m.keyBuffer = append(t.append(m.keyBuffer[:0], numbers...), suffix...)
	return m.keyBuffer
}

func (m *Machine) scan(s span, visit func(key, value []byte) bool) {
	m.store.Scan(s.from, s.to, visit)
}

func (m *Machine) drop(s span) { m.store.DeleteRange(s.from, s.to) }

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
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r = reader{broken: true}
		return 0
	}
	r.rest = r.rest[size:]
	return int64(n)
}

func (r *reader) bytes() []byte {
	size := uint64(r.number())
	if size > uint64(len(r.rest)) {
		*r = reader{broken: true}
		return nil
	}
	data := r.rest[:size:size]
	r.rest = r.rest[size:]
	return data
}
