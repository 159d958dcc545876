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

// appendChange appends a change to m.changes, and returns slices of the appended bytes.
func (m *Machine) appendChange(key, before, afterHead, afterValue []byte) change {
	start := len(m.changes)
	m.changes = appendBytes(appendBytes(m.changes, key), before)
	m.changes = appendNumbers(m.changes, int64(len(afterHead)+len(afterValue)))
	m.changes = append(append(m.changes, afterHead...), afterValue...)
	return readChange(&reader{rest: m.changes[start:]})
}

// changeOverhead covers a change's encoding beyond its bytes, and its place among the pending.
const changeOverhead = 128

// changeSize is the memory that a change takes.
func changeSize(key, before, value []byte) int64 {
	return int64(changeOverhead + len(key) + len(before) + len(value))
}

// roomForChanges returns how much more the current request may change, by changeSize.
func (m *Machine) roomForChanges() int64 {
	if m.inDebt {
		return allowanceBytes - m.request.changeBytes
	}
	if m.rationing {
		return rationWork*copiedBytesPerWork - m.request.changeBytes
	}
	return responseWeight * m.request.room
}

// expectChanges makes room for more changes. A request retains every buffer that its changes have
// outgrown, so a request that may make many changes first adds up their sizes, and calls
// expectChanges once.
func (m *Machine) expectChanges(size int64) {
	if used := int64(len(m.changes)); size > int64(cap(m.changes))-used {
		more := max(size+size/16, min(used, m.limits.ShareBytes))
		m.changes = append(make([]byte, 0, used+more+int64(changesFooter)), m.changes...)
	}
}

func readChange(in *reader) change { return change{in.bytes(), in.bytes(), in.bytes()} }

func (m *Machine) finishChanges(first int64) []byte {
	for _, n := range [...]int64{m.meta.epoch, first, m.meta.index} {
		m.changes = binary.BigEndian.AppendUint64(m.changes, uint64(n))
	}
	checksum := checksum.Of(m.changes)
	m.changes = append(m.changes, checksum[:]...)
	if reuse(m.changes) == nil {
		return m.changes // too large to be used again
	}
	return slices.Clone(m.changes)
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
