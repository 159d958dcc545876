package kvapi

import (
	"encoding/binary"
	"errors"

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

// Change is a key and its encoded records. An entry's changes are encoded as these three strings
// for each change, then epoch, first, last and a checksum. Encoding is only copying, since most
// replicas have no watchers and never decode the changes.
type Change struct{ Key, Before, After []byte }

// ChangesFooter is the size of what follows an entry's changes.
const ChangesFooter = 3*8 + len(checksum.Hash{})

// ReadChange reads the next of an entry's changes.
func ReadChange(in *Reader) Change { return Change{in.Bytes(), in.Bytes(), in.Bytes()} }

// maxDecodedBytes is far above what a full entry of ordinary writes changes.
const maxDecodedBytes = 32 << 20

var errDamagedChanges = errors.New("changes are damaged")

// AppendFooter completes the encoding of some changes. It ignores the Events.
func (c Changes) AppendFooter(body []byte) []byte {
	for _, number := range [...]uint64{c.Epoch, c.First, c.Last} {
		body = binary.BigEndian.AppendUint64(body, number)
	}
	sum := checksum.Of(body)
	return append(body, sum[:]...)
}

// OpenChanges checks what an entry has changed, and leaves its events encoded.
func OpenChanges(data []byte) (_ Changes, body []byte, _ error) {
	if len(data) < ChangesFooter {
		return Changes{}, nil, errDamagedChanges
	}
	footer := data[len(data)-ChangesFooter:]
	if checksum.Of(data[:len(data)-len(checksum.Hash{})]) != checksum.Hash(footer[24:]) {
		return Changes{}, nil, errDamagedChanges
	}
	changes := Changes{
		Epoch: binary.BigEndian.Uint64(footer),
		First: binary.BigEndian.Uint64(footer[8:]),
		Last:  binary.BigEndian.Uint64(footer[16:]),
	}
	return changes, data[:len(data)-ChangesFooter], nil
}

// DecodeChanges checks and decodes what an entry has changed, whose bytes the result shares.
func DecodeChanges(data []byte) (Changes, error) {
	changes, body, err := OpenChanges(data)
	if err != nil {
		return Changes{}, err
	}
	for in := (Reader{Rest: body}); in.More(); {
		c := ReadChange(&in)
		if in.Broken {
			return Changes{}, errDamagedChanges
		}
		if len(data)+len(changes.Events)*EventOverhead > maxDecodedBytes {
			return Changes{Epoch: changes.Epoch, First: changes.Last + 1, Last: changes.Last}, nil
		}
		before, after := DecodeRecord(c.Before), DecodeRecord(c.After)
		event := NewEvent(c.Key, after.Written.Revision, after.KeyValue(c.Key))
		event.PrevKv = before.KeyValue(c.Key)
		changes.Events = append(changes.Events, event)
	}
	return changes, nil
}

// NewEvent makes a deletion if there is nothing after it.
func NewEvent(key []byte, revision int64, after *pb.KeyValue) *pb.Event {
	if after == nil {
		return &pb.Event{Type: pb.EventType_EVENT_TYPE_DELETE, Kv: &pb.KeyValue{Key: key, ModRevision: revision}}
	}
	return &pb.Event{Kv: after}
}

// EventOverhead is what an event counts for beyond its bytes. Between the machine
// and a watcher's connection both are in memory about four times.
const EventOverhead = 128

// EventBytes is what an event counts for in a response.
func EventBytes(e *pb.Event) int {
	return EventOverhead + len(e.GetKv().GetKey()) + len(e.GetKv().GetValue()) + len(e.GetPrevKv().GetKey()) + len(e.GetPrevKv().GetValue())
}

// AppendBound adds a bound to a history request's parts.
func AppendBound(parts []byte, bound string) []byte { return AppendBytes(parts, []byte(bound)) }
