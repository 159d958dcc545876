package kv

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// table is the first byte of a key in the store. Numbers in keys are big-endian.
// A value there is a row. The store's owner keeps a row of its own under 'p'.
type table byte

const (
	attachments    table = 'a' // lease, key: nothing, or a note
	cohorts        table = 'c' // nothing: the ages of the leases; or "spell": a spell
	tombstones     table = 'd' // key: the record of its deletion, while history has that
	epochs         table = 'e' // epoch: a pb.Epoch
	forgotten      table = 'f' // name of a lock: the longest TTL of the places that a restore took from its queue
	tickets        table = 'g' // hash of a lock's name: a line; or nothing: how many tickets were issued
	pages          table = 'h' // moment of the last item: a page of history
	records        table = 'k' // key: a record
	leases         table = 'l' // id: a lease
	metadata       table = 'm' // nothing: the meta
	nextManifest   table = 'n' // nothing: the authority's record of the latest change of members
	accounts       table = 'o' // owner: an account
	producers      table = 'q' // name: a producer's latest write
	buckets        table = 'r' // epoch, session, bucket: responses; or epoch, session, -1, sequence, offset: a piece of one
	sessions       table = 's' // epoch, owner, session: a session
	producerShares table = 't' // owner: the bytes of its producers
	retirement     table = 'u' // nothing: the index at which a producer was last retired
	revocations    table = 'v' // nothing: a hash, and the signed list
	proposals      table = 'w' // seat: the settings that it votes for
	restoration    table = 'x' // nothing: a pb.Restore, while one is under way
	auditRecords   table = 'y' // length of the prefix, prefix, number: see auditRow

	// A restore stages the backup in these.
	stagedAttachments table = '1' // as in attachments
	stagedLeases      table = '2' // id: its TTL, its owner, and a third number if it is deposed
	stagedRecords     table = '3' // key: a record, or nothing if it is as in records
	stagedProducers   table = '4' // as in producers
)

var allStaged = span{stagedAttachments.all().from, stagedProducers.all().to}

// KeysPrefix returns what the clients' keys start with in the store.
func KeysPrefix() []byte { return records.all().from }

// span is the store's keys in [from, to).
type span struct{ from, to []byte }

func (t table) all() span { return span{[]byte{byte(t)}, []byte{byte(t) + 1}} }

// between is the part of a table that a client's key and range end name.
func (t table) between(key, end []byte) span {
	from := append([]byte{byte(t)}, key...)
	switch {
	case len(end) == 0:
		return span{from, append(from, 0)}
	case IsOpen(end):
		return span{from, t.all().to}
	}
	return span{from, append([]byte{byte(t)}, end...)}
}

// under is the part of a table whose keys begin with these numbers.
func (t table) under(numbers ...int64) span {
	from := t.append(nil, numbers...)
	return span{from, afterPrefix(from)}
}

func (s span) meets(r merkle.Range) bool {
	return bytes.Compare(r.From, s.to) < 0 && (len(r.To) == 0 || bytes.Compare(r.To, s.from) > 0)
}

// within is the part of a span whose keys have a prefix, which begins with a table.
func (s span) within(prefix []byte) span { return s.clip(span{prefix, afterPrefix(prefix)}) }

func (s span) clip(other span) span {
	return span{slices.MaxFunc([][]byte{s.from, other.from}, bytes.Compare), slices.MinFunc([][]byte{s.to, other.to}, bytes.Compare)}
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

// key builds a key of the store, which lasts until the next is built.
func (tx *transaction) key(t table, suffix []byte, numbers ...int64) []byte {
	tx.keyBuffer = append(t.append(tx.keyBuffer[:0], numbers...), suffix...)
	return tx.keyBuffer
}

func (tx *transaction) scan(s span, visit func(key, value []byte) bool) {
	tx.store.Scan(s.from, s.to, visit)
}

// keysOf yields copies of the keys in a span whose rows are wanted, or of all if wanted is
// nil. Unlike a scan it lets the loop write, and it holds only a few keys at a time.
func (tx *transaction) keysOf(s span, wanted func(key, value []byte) bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var few [32][]byte
		for {
			keys := few[:0]
			tx.scan(s, func(key, value []byte) bool {
				if wanted == nil || wanted(key, value) {
					keys = append(keys, bytes.Clone(key))
				}
				return len(keys) < len(few)
			})
			for _, key := range keys {
				if !yield(key) {
					return
				}
			}
			if len(keys) < len(few) {
				return
			}
			s.from = append(bytes.Clone(keys[len(keys)-1]), 0)
		}
	}
}

func (tx *transaction) drop(s span) { tx.store.DeleteRange(s.from, s.to) }

func (tx *transaction) holdsRows(s span) (found bool) {
	tx.scan(s, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func (tx *transaction) discard(key []byte) merkle.Range {
	tx.store.Delete(key)
	return merkle.Range{From: key, To: append(key, 0)}
}

// drain empties a table, and yields each of its rows in order, by the rest of its key. The loop may write to other tables.
func (tx *transaction) drain(t table) iter.Seq2[[]byte, []byte] {
	const movedBytes = 256 << 10 // at a time
	return func(yield func(key, row []byte) bool) {
		for {
			var rows [][2][]byte
			size := 0
			tx.scan(t.all(), func(key, row []byte) bool {
				rows, size = append(rows, [2][]byte{slices.Clone(key), slices.Clone(row)}), size+KeyOverhead+len(key)+len(row)
				return size < movedBytes
			})
			if len(rows) == 0 {
				return
			}
			tx.drop(span{t.all().from, slices.Concat(rows[len(rows)-1][0], []byte{0})})
			for _, row := range rows {
				if !yield(row[0][1:], row[1]) {
					return
				}
			}
		}
	}
}
