package kv

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// rewind returns the record that a key had at a revision, given a later one.
func (m *Machine) rewind(r record, revision int64) record {
	for r.written.revision > revision && m.spend(lookupWork, 0) {
		earlier := decodeRecord(m.replacedAt(r.oldestChangeAfter(revision)))
		if !earlier.written.before(r.written) {
			return record{} // nonsense, which must not loop
		}
		r = earlier
	}
	return r
}

// replacedAt returns the record that the change at a moment replaced.
func (m *Machine) replacedAt(at moment) (encoded []byte) {
	if pending := m.request.pending; at.revision > m.meta.index && uint64(at.step) < uint64(len(pending)) {
		return pending[at.step].before
	}
	m.eachRowFrom(at, func(r row) bool {
		if r.at == at {
			encoded = r.before
		}
		return false
	})
	return encoded
}

// eachPast is eachCurrent as of a revision. A key that lived then is either
// live now or has a tombstone, so it merges the two tables.
func (m *Machine) eachPast(key, end []byte, revision int64, visit visitor) {
	m.savePage()
	going := true
	offer := func(key, encoded []byte) bool {
		found := m.rewind(decodeRecord(encoded), revision)
		going = m.spend(1, len(encoded)/8) && (!found.live() || visit(key, found))
		return going
	}
	type tombstone struct{ key, encoded []byte }
	var deleted []tombstone
	m.scan(tombstones.between(key, end), func(stored, encoded []byte) bool {
		if decodeRecord(encoded).written.revision > revision {
			deleted = append(deleted, tombstone{stored[1:], encoded})
		}
		return m.spend(1, 0)
	})
	m.scan(records.between(key, end), func(stored, encoded []byte) bool {
		for ; going && len(deleted) > 0 && string(deleted[0].key) < string(stored[1:]); deleted = deleted[1:] {
			offer(deleted[0].key, deleted[0].encoded)
		}
		return going && offer(stored[1:], encoded)
	})
	for ; going && len(deleted) > 0; deleted = deleted[1:] {
		offer(deleted[0].key, deleted[0].encoded)
	}
}

// A history read stops at the first end of a revision after about 2 ms for
// each unit of effort, since it holds up the writes behind it. An event takes a walk
// through the store, and costs as much as passing over eventScanBytes of other rows.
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
	rows, next := m.selectRows(r, max(start, 0))

	// Backwards, each row gives the record that the key's row before it made.
	events := make([]*pb.Event, len(rows))
	replaced := make(map[string][]byte)
	for i, row := range slices.Backward(rows) {
		var after record
		if encoded, ok := replaced[string(row.key)]; ok {
			after = decodeRecord(encoded)
		} else if row.size > 0 {
			after = m.rewind(m.latest(row.key), row.at.revision)
		}
		replaced[string(row.key)] = row.before
		events[i] = newEvent(row.key, row.at.revision, after.keyValue(row.key))
		if before := decodeRecord(row.before); r.PrevKv {
			events[i].PrevKv = before.keyValue(row.key)
		}
	}
	return &pb.HistoryResponse{Events: events, NextRevision: next}
}

// selectRows never splits a revision, or refuses one for its size: a watcher
// could not get past it.
func (m *Machine) selectRows(r *pb.HistoryRequest, start int64) (rows []row, next int64) {
	room := int64(historyBytes)
	if r.MaxBytes > 0 {
		room = min(r.MaxBytes, m.limits.ResponseBytes)
	}
	parts, scanned := decodeParts(r.Parts), len(r.Parts)
	most := scanned + int(min(max(r.Effort, 1), MaxHistoryEffort))*historyScanBytes
	next = max(start, m.meta.index+1)
	m.eachRowFrom(moment{revision: start}, func(found row) bool {
		if found.at.step == 0 && (room <= 0 || scanned+len(rows)*eventScanBytes >= most) {
			next = found.at.revision
			return false
		}
		scanned += keyOverhead + len(found.key) + len(found.before)
		if inRange(found.key, r.Key, r.RangeEnd) && parts.hold(found.key) {
			rows = append(rows, found)
			room -= int64(keyOverhead+len(found.key)) + found.size
			if r.PrevKv {
				room -= int64(len(found.key) + len(found.before))
			}
		}
		return true
	})
	m.spent.work += int64(scanned / bytesPerWork)
	return rows, next
}
