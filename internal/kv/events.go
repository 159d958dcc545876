package kv

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A history read stops at the first end of a revision after about 2 ms for
// each unit of effort, since it holds up the writes behind it. An event takes a walk
// through the store, and costs as much as passing over eventScanBytes of other notes.
const (
	historyBytes     = 1 << 20
	historyScanBytes = 4 << 20
	eventScanBytes   = 16 << 10

	// MaxHistoryEffort and MaxHistoryBounds are the limits on a request's effort and parts.
	MaxHistoryEffort, MaxHistoryBounds = 16, 1 << 15
)

// parts are the bounds of a history request's parts. A key is in a part if an odd
// number of them are at or below it.
type parts [][]byte

// AppendBound adds a bound to a history request's parts.
func AppendBound(parts []byte, bound string) []byte { return appendBytes(parts, []byte(bound)) }

func decodeParts(encoded []byte) (p parts) {
	for in := (reader{rest: encoded}); in.more(); {
		if p = append(p, in.bytes()); in.broken || len(p) > MaxHistoryBounds {
			return nil
		}
	}
	return p
}

func (p parts) hold(key []byte) bool {
	return len(p) == 0 || sort.Search(len(p), func(i int) bool { return bytes.Compare(p[i], key) > 0 })%2 == 1
}

func (m *Machine) history(r *pb.HistoryRequest) *pb.HistoryResponse {
	start := r.StartRevision
	if start == 0 {
		start = m.meta.index + 1
	}
	if start < m.meta.compacted || r.Epoch != 0 && r.Epoch != uint64(m.meta.epoch) {
		m.fail(pb.Error_ERROR_COMPACTED)
		return nil
	}
	m.savePage()
	notes, next := m.selectNotes(r, max(start, 0))

	// Backwards, each note gives the record that the key's note before it made.
	events := make([]*pb.Event, len(notes))
	replaced := make(map[string][]byte)
	for i, n := range slices.Backward(notes) {
		var after record
		if encoded, ok := replaced[string(n.key)]; ok {
			after = decodeRecord(encoded)
		} else if n.size > 0 {
			after = m.rewind(m.latest(n.key), n.at.revision)
		}
		replaced[string(n.key)] = n.before
		events[i] = newEvent(n.key, n.at.revision, after.keyValue(n.key))
		if before := decodeRecord(n.before); r.PrevKv {
			events[i].PrevKv = before.keyValue(n.key)
		}
	}
	return &pb.HistoryResponse{Events: events, NextRevision: next}
}

// selectNotes never splits a revision, or refuses one for its size: a watcher
// could not get past it.
func (m *Machine) selectNotes(r *pb.HistoryRequest, start int64) (notes []note, next int64) {
	room := int64(historyBytes)
	if r.MaxBytes > 0 {
		room = min(r.MaxBytes, m.limits.ResponseBytes)
	}
	parts, scanned := decodeParts(r.Parts), len(r.Parts)
	most := scanned + int(min(max(r.Effort, 1), MaxHistoryEffort))*historyScanBytes
	next = max(start, m.meta.index+1)
	m.eachNoteFrom(moment{revision: start}, func(found note) bool {
		if found.at.step == 0 && (room <= 0 || scanned+len(notes)*eventScanBytes >= most) {
			next = found.at.revision
			return false
		}
		scanned += keyOverhead + len(found.key) + len(found.before)
		if inRange(found.key, r.Key, r.RangeEnd) && parts.hold(found.key) {
			notes = append(notes, found)
			room -= int64(keyOverhead+len(found.key)) + found.size
			if r.PrevKv {
				room -= int64(len(found.key) + len(found.before))
			}
		}
		return true
	})
	m.spent.work += int64(scanned / bytesPerWork)
	return notes, next
}
