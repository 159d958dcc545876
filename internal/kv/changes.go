package kv

import (
	"encoding/binary"
	"errors"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Changes is what one entry did to the keys.
type Changes struct {
	Epoch uint64
	// First and Last are the revisions that it made. A reset makes none: its
	// Last is the index at which the epoch opens, and its First is one more.
	// An entry that is too large to decode at once, or that ends a large lease, looks the same, in the same
	// epoch: its events must be read from history.
	First, Last uint64
	// Events are in order, each with the key as it was before.
	Events []*pb.Event
}

// change is a key and its encoded records. An entry's changes are encoded as these three strings
// for each change, then epoch, first, last and a checksum. Encoding is only copying, since most
// replicas have no watchers and never decode the changes.
type change struct{ key, before, after []byte }

const changesFooter = 3*8 + len(checksum.Hash{})

// appendChange appends a change to the entry's, and returns slices of the appended bytes.
func (tx *transaction) appendChange(key, before, afterHead, afterValue []byte) change {
	start := len(tx.changes)
	tx.changes = appendBytes(appendBytes(tx.changes, key), before)
	tx.changes = appendNumbers(tx.changes, int64(len(afterHead)+len(afterValue)))
	tx.changes = append(append(tx.changes, afterHead...), afterValue...)
	return readChange(&reader{rest: tx.changes[start:]})
}

// changeOverhead covers a change's encoding beyond its bytes, and its place among the pending.
const changeOverhead = 128

// changeSize is the memory that a change takes.
func changeSize(key, before, value []byte) int64 {
	return int64(changeOverhead + len(key) + len(before) + len(value))
}

// roomForChanges returns how much more the current request may change, by changeSize.
func (tx *transaction) roomForChanges() int64 {
	if tx.inDebt {
		return allowanceBytes - tx.request.changeBytes
	}
	if tx.rationing {
		return rationWork*copiedBytesPerWork - tx.request.changeBytes
	}
	return responseWeight * tx.request.room
}

// expectChanges makes room for more changes. A request retains every buffer that its changes have
// outgrown, so a request that may make many changes first adds up their sizes, and calls
// expectChanges once.
func (tx *transaction) expectChanges(size int64) {
	if used := int64(len(tx.changes)); size > int64(cap(tx.changes))-used {
		more := max(size+size/16, min(used, tx.limits.ShareBytes))
		tx.changes = append(make([]byte, 0, used+more+int64(changesFooter)), tx.changes...)
	}
}

func readChange(in *reader) change { return change{in.bytes(), in.bytes(), in.bytes()} }

func (tx *transaction) finishChanges(first int64) []byte {
	for _, n := range [...]int64{tx.meta.epoch, first, tx.meta.index} {
		tx.changes = binary.BigEndian.AppendUint64(tx.changes, uint64(n))
	}
	checksum := checksum.Of(tx.changes)
	tx.changes = append(tx.changes, checksum[:]...)
	if reuse(tx.changes) == nil {
		return tx.changes // too large to be used again
	}
	return slices.Clone(tx.changes)
}

// maxDecodedBytes is far above what a full entry of ordinary writes changes.
const maxDecodedBytes = 32 << 20

var errDamagedChanges = errors.New("changes are damaged")

// DecodeChanges checks and decodes Outcome.Changes, whose bytes the result shares.
func DecodeChanges(data []byte) (Changes, error) {
	if len(data) < changesFooter {
		return Changes{}, errDamagedChanges
	}
	footer := data[len(data)-changesFooter:]
	if checksum.Of(data[:len(data)-len(checksum.Hash{})]) != checksum.Hash(footer[24:]) {
		return Changes{}, errDamagedChanges
	}
	changes := Changes{
		Epoch: binary.BigEndian.Uint64(footer),
		First: binary.BigEndian.Uint64(footer[8:]),
		Last:  binary.BigEndian.Uint64(footer[16:]),
	}
	for in := (reader{rest: data[:len(data)-changesFooter]}); in.more(); {
		c := readChange(&in)
		if in.broken {
			return Changes{}, errDamagedChanges
		}
		if len(data)+len(changes.Events)*eventOverhead > maxDecodedBytes {
			return Changes{Epoch: changes.Epoch, First: changes.Last + 1, Last: changes.Last}, nil
		}
		before, after := decodeRecord(c.before), decodeRecord(c.after)
		event := newEvent(c.key, after.written.revision, after.keyValue(c.key))
		event.PrevKv = before.keyValue(c.key)
		changes.Events = append(changes.Events, event)
	}
	return changes, nil
}

// newEvent makes a deletion if there is nothing after it.
func newEvent(key []byte, revision int64, after *pb.KeyValue) *pb.Event {
	if after == nil {
		return &pb.Event{Type: pb.EventType_EVENT_TYPE_DELETE, Kv: &pb.KeyValue{Key: key, ModRevision: revision}}
	}
	return &pb.Event{Kv: after}
}
