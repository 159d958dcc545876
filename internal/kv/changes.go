package kv

import (
	"encoding/binary"
	"errors"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// Changes is what one entry did to the keys.
type Changes struct {
	Epoch uint64
	// First and Last are the revisions that it made. A reset makes none: its
	// Last is the index at which the epoch opens, and its First is one more.
	First, Last uint64
	// Events are in order, each with the key as it was before.
	Events []*pb.Event
}

// change is a key and its encoded records. An entry's changes are encoded as
// these three strings for each, then epoch, first, last and a checksum. Making
// them is only copying, since most replicas have no watcher to decode them for.
type change struct{ key, before, after []byte }

const changesFooter = 3*8 + len(sum.Hash{})

// appendChange returns the change as it rests in m.changes.
func (m *Machine) appendChange(key, before, afterHead, afterValue []byte) change {
	start := len(m.changes)
	m.changes = appendBytes(appendBytes(m.changes, key), before)
	m.changes = appendNumbers(m.changes, int64(len(afterHead)+len(afterValue)))
	m.changes = append(append(m.changes, afterHead...), afterValue...)
	return readChange(&reader{rest: m.changes[start:]})
}

// removalSize is about what the removal of a record adds to the changes.
func removalSize(key []byte, found *record) int { return keyOverhead + len(key) + len(found.encoded) }

// expectChanges makes room for many at once. A request keeps each buffer that its changes
// have outgrown, which a quarter at a time would come to five times their size.
func (m *Machine) expectChanges(size int) {
	if size > cap(m.changes)-len(m.changes) {
		m.changes = slices.Grow(m.changes, max(size, len(m.changes))+changesFooter)
	}
}

func readChange(in *reader) change { return change{in.bytes(), in.bytes(), in.bytes()} }

func (m *Machine) finishChanges(first int64) []byte {
	for _, n := range [...]int64{m.meta.epoch, first, m.meta.index} {
		m.changes = binary.BigEndian.AppendUint64(m.changes, uint64(n))
	}
	checksum := sum.Of(m.changes)
	m.changes = append(m.changes, checksum[:]...)
	if reuse(m.changes) == nil {
		return m.changes // too large to be used again
	}
	return slices.Clone(m.changes)
}

var errDamagedChanges = errors.New("changes are damaged")

// DecodeChanges checks and decodes Outcome.Changes, whose bytes the result shares.
func DecodeChanges(data []byte) (Changes, error) {
	if len(data) < changesFooter {
		return Changes{}, errDamagedChanges
	}
	footer := data[len(data)-changesFooter:]
	if sum.Of(data[:len(data)-len(sum.Hash{})]) != sum.Hash(footer[24:]) {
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
