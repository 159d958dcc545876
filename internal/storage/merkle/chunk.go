package merkle

import (
	"bytes"
	"encoding/binary"
)

// A chunk is a header, and then records in order of key:
//
//	header: lost (one byte, 0 or 1), pair(low, high)
//	record: pair(key, value)
//	pair:   two lengths as uvarints, then the two strings
//
// A chunk covers the keys in [low, high); an empty high means no upper bound. The chunks of a store
// cover every key exactly once, so the absence of a key is verified too.
type chunk struct {
	data      []byte
	low, high []byte
	start     int  // of the records in data
	lost      bool // Salvage made this chunk in place of others
	slot      uint32

	sought  int  // where the last seek ended, or zero
	changed bool // since its leaf was set; see run.go
}

// record is a decoded pair. Its size is zero if there was none.
type record struct {
	key, value []byte
	size       int
}

func (r record) is(key []byte) bool { return r.size > 0 && bytes.Equal(r.key, key) }

func appendPair(to, key, value []byte) []byte {
	to = binary.AppendUvarint(to, uint64(len(key)))
	to = binary.AppendUvarint(to, uint64(len(value)))
	return append(append(to, key...), value...)
}

func appendHeader(to []byte, lost bool, low, high []byte) []byte {
	if lost {
		return appendPair(append(to, 1), low, high)
	}
	return appendPair(append(to, 0), low, high)
}

// bounds returns where the first pair's key and value start, and where it ends,
// or zeros if data does not begin with a pair.
func bounds(data []byte) (key, value, end int) {
	if len(data) >= 3 && data[0] < 0x80 && data[1]&data[2] < 0x80 {
		// Nearly every pair has a short key and a value under 16 KiB.
		key, size := 2, int(data[1])
		if size >= 0x80 {
			key, size = 3, size&0x7f|int(data[2])<<7
		}
		if value = key + int(data[0]); value+size > len(data) {
			return 0, 0, 0
		}
		return key, value, value + size
	}
	keySize, n := binary.Uvarint(data)
	if n <= 0 {
		return 0, 0, 0
	}
	valueSize, m := binary.Uvarint(data[n:])
	key = n + m
	if room := uint64(len(data) - key); m <= 0 || keySize > room || valueSize > room-keySize {
		return 0, 0, 0
	}
	return key, key + int(keySize), key + int(keySize+valueSize)
}

func firstRecord(data []byte) record {
	key, value, end := bounds(data)
	return record{data[key:value:value], data[value:end:end], end}
}

func parseChunk(data []byte) (chunk, bool) {
	if len(data) == 0 || data[0] > 1 {
		return chunk{}, false
	}
	r := firstRecord(data[1:])
	return chunk{data: data, low: r.key, high: r.value, start: 1 + r.size, lost: data[0] == 1}, r.size > 0
}

// WellFormed reports whether a chunk can be parsed to its end. A matching hash does not imply that,
// because a bit that flips while the chunk is being changed is hashed too.
func WellFormed(data []byte) bool {
	c, ok := parseChunk(data)
	_, whole := parseRecords(c.records())
	return ok && whole
}

// parseRecords counts records, and reports whether they can be parsed to their end.
func parseRecords(data []byte) (records int, whole bool) {
	for ; len(data) > 0; records++ {
		_, _, end := bounds(data)
		if end == 0 {
			return records, false
		}
		data = data[end:]
	}
	return records, true
}

func countRecords(data []byte) int {
	records, whole := parseRecords(data)
	check(whole, "a record is malformed")
	return records
}

// EachKey visits the keys of a chunk, as far as it can be parsed.
func EachKey(data []byte, visit func(key []byte)) {
	c, _ := parseChunk(data)
	for rest := c.records(); len(rest) > 0; {
		r := firstRecord(rest)
		if r.size == 0 {
			return
		}
		visit(r.key)
		rest = rest[r.size:]
	}
}

func (c *chunk) records() []byte { return c.data[c.start:] }

func (c *chunk) covers(key []byte) bool { return bytes.Compare(c.low, key) <= 0 && below(key, c.high) }

// mayCover goes by the first byte alone, which tells most chunks apart without a call.
func (c *chunk) mayCover(key []byte) bool {
	return len(key) == 0 || (len(c.low) == 0 || c.low[0] <= key[0]) && (len(c.high) == 0 || key[0] <= c.high[0])
}

// inRange reports whether the chunk's range is not empty, and covers all its records.
func (c *chunk) inRange() bool {
	for rest := c.records(); len(rest) > 0; {
		r := firstRecord(rest)
		if r.size == 0 || !c.covers(r.key) {
			return false
		}
		rest = rest[r.size:]
	}
	return below(c.low, c.high)
}

// seek returns the first record that is not below key, and its offset in data.
func (c *chunk) seek(key []byte) (record, int) {
	if c.sought > 0 {
		// A key that was just read is often written next.
		if r := firstRecord(c.data[c.sought:]); r.is(key) {
			return r, c.sought
		}
	}
	at := c.skipBelow(key)
	for at < len(c.data) {
		rest := c.data[at:]
		from, to, end := bounds(rest)
		check(end > 0, "a record is malformed")
		if bytes.Compare(rest[from:to], key) >= 0 {
			c.sought = at
			return record{rest[from:to:to], rest[to:end:end], end}, at
		}
		at += end
	}
	return record{}, at
}

// skipBelow passes quickly over the records that are plainly below a key, and returns the offset of the next. All keys in
// the chunk begin with what its bounds share, so the next eight bytes settle most comparisons.
func (c *chunk) skipBelow(key []byte) int {
	data, at, shared := c.data, c.start, min(CommonPrefix(c.low, c.high), len(key))
	want := head(key[shared:])
	for at+3+shared+8 <= len(data) {
		keySize, size, from := int(data[at]), int(data[at+1]), at+2
		if size >= 0x80 {
			size, from = size&0x7f|int(data[at+2])<<7, at+3
		}
		// What follows a short key can only make it look higher.
		end := from + keySize + size
		if keySize >= 0x80 || size >= 1<<14 || end > len(data) || binary.BigEndian.Uint64(data[from+shared:]) >= want {
			break
		}
		at = end
	}
	return at
}

func (c *chunk) count() int { return countRecords(c.records()) }

func (c *chunk) lastKey() (key []byte) {
	for rest := c.records(); len(rest) > 0; {
		r := firstRecord(rest)
		check(r.size > 0, "a record is malformed")
		key, rest = r.key, rest[r.size:]
	}
	return key
}

// boundSlack is how many bytes a bound may have beyond those that it shares with the
// chunk's nearest key. Adding a key never raises that number; deleting a key may.
const boundSlack = 32

func (c *chunk) staleLow() bool {
	return len(c.low) > boundSlack && len(c.low)-CommonPrefix(c.low, firstRecord(c.records()).key) > boundSlack
}

func (c *chunk) staleHigh() bool {
	return len(c.high) > boundSlack && len(c.high)-CommonPrefix(c.high, c.lastKey()) > boundSlack
}

// cut picks where to split: the offset of the right half's first record, and
// the key between the halves. The offset is zero if there is only one record.
// After an append it cuts off just the last record, so that ascending keys
// leave full chunks behind them.
func (c *chunk) cut(appended bool) (at int, between []byte) {
	left := firstRecord(c.records())
	middle := (c.start + len(c.data)) / 2
	for at = c.start + left.size; at < len(c.data); at += left.size {
		right := firstRecord(c.data[at:])
		check(right.size > 0, "a record is malformed")
		if at+right.size == len(c.data) || !appended && at+right.size/2 >= middle {
			return at, separator(left.key, right.key)
		}
		left = right
	}
	return 0, nil
}

// separator returns the least of the shortest keys in (left, right].
func separator(left, right []byte) []byte {
	n := CommonPrefix(left, right)
	if n == len(left) {
		return append(left[:n:n], 0)
	}
	return append(left[:n:n], left[n]+1)
}

// CommonPrefix returns how many bytes two keys share at their start.
func CommonPrefix(a, b []byte) int {
	n := 0
	for n+8 <= min(len(a), len(b)) && binary.NativeEndian.Uint64(a[n:]) == binary.NativeEndian.Uint64(b[n:]) {
		n += 8
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
