package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// A page ends once it has looked at auditScanBytes, which takes a few milliseconds, or has found auditPageRecords.
	auditScanBytes, auditPageRecords = 4 << 20, 1000
	// A full trail drops leastTrimBytes at once. Nothing drops more than mostTrimBytes: votes do the rest.
	leastTrimBytes, mostTrimBytes = 4 << 10, 4 << 20
)

// auditRow is a record as it is stored. A scan judges it without decoding the rest.
type auditRow struct {
	earliest, latest int64
	// key is empty unless the record is of a change.
	key, rest    []byte
	number, cost int64
}

func rowCost(key, row []byte) int64 { return int64(len(key) + len(row)) }

func rowsOf(prefix []byte) span {
	from := append(auditRecords.append(nil), AppendBytes(nil, prefix)...)
	return span{from, afterPrefix(from)}
}

func rowKey(prefix []byte, number int64) []byte {
	return binary.BigEndian.AppendUint64(rowsOf(prefix).from, uint64(number))
}

// each visits a trail's rows from a number on.
func (a *auditor) each(t *pb.AuditTrail, from int64, visit func(auditRow) bool) {
	a.scan(span{rowKey(t.Prefix, from), rowsOf(t.Prefix).to}, func(key, row []byte) bool { return visit(auditRowOf(key, row)) })
}

func auditRowOf(key, row []byte) auditRow {
	in := Reader{Rest: row}
	earliest, doubt, changed := in.Number(), in.Number(), in.Bytes()
	return auditRow{earliest, earliest + doubt, changed, in.Rest, lastNumber(key), rowCost(key, row)}
}

func (a *auditor) decode(row auditRow) *pb.AuditRecord {
	found := &pb.AuditRecord{Key: a.keep(row.key)}
	if found.UnmarshalVTUnsafe(a.keep(row.rest)) != nil {
		return between(pb.AuditKind_AUDIT_KIND_LOST, row.earliest, row.latest)
	}
	return found
}

func (a *auditor) append(t *pb.AuditTrail, changed []byte, r *pb.AuditRecord) {
	r.Epoch, r.Index = uint64(a.meta.epoch), cmp.Or(r.Index, uint64(a.meta.index))
	rest, _ := r.MarshalVT()
	head := AppendNumbers(reuse(a.rowBuffer), r.Label.Earliest(), r.Label.Latest()-r.Label.Earliest())
	a.rowBuffer = append(AppendBytes(head, changed), rest...)
	t.Appended++
	key := rowKey(t.Prefix, t.Appended)
	a.store.Put(key, a.rowBuffer)
	if t.Bytes += rowCost(key, a.rowBuffer); t.Bytes > t.MaxBytes {
		a.trim(t, 0)
	}
}

// trim drops a trail's oldest records while it is too large, or they are due by a time.
func (a *auditor) trim(t *pb.AuditTrail, now int64) {
	goal, floor, end, emptied := t.MaxBytes, t.Bytes-mostTrimBytes, int64(0), true
	if t.Bytes > t.MaxBytes {
		goal -= leastTrimBytes
	}
	a.each(t, 0, func(row auditRow) bool {
		if emptied = t.Bytes > floor && (t.Bytes > goal || row.due(t) <= now); emptied {
			t.Bytes, t.DroppedMillis, end = t.Bytes-row.cost, max(t.DroppedMillis, row.latest), row.number+1
		}
		return emptied
	})
	if a.drop(span{rowsOf(t.Prefix).from, rowKey(t.Prefix, end)}); emptied {
		t.Bytes = 0
	}
}

func (a *auditor) read(r *pb.AuditRequest) *pb.AuditResponse {
	t := a.trailOf(r.Key)
	if t == nil || bytes.Compare(records.between(r.Key, r.RangeEnd).to, afterPrefix(a.key(records, t.Prefix))) > 0 {
		a.fail(pb.Error_ERROR_NOT_AUDITED)
		return nil
	}
	if _, unswept := a.endings.firstUnswept(0, r.Key, r.RangeEnd, nil); len(unswept) > 0 {
		a.fail(pb.Error_ERROR_BUSY)
		return nil
	}
	response := new(pb.AuditResponse)
	inTime := func(earliest, latest int64) bool {
		return latest >= r.SinceMillis && (r.UntilMillis == 0 || earliest < r.UntilMillis)
	}
	// A cursor is the number of a row, which may have been dropped since the last page.
	if _, resumed := a.store.Get(rowKey(t.Prefix, r.Cursor)); !resumed && t.DroppedMillis != 0 && inTime(0, t.DroppedMillis) {
		response.Records = append(response.Records, between(pb.AuditKind_AUDIT_KIND_DROPPED, 0, t.DroppedMillis))
	}
	var scanned int64
	a.each(t, r.Cursor, func(row auditRow) bool {
		if scanned > auditScanBytes || len(response.Records) >= auditPageRecords {
			response.Cursor = row.number
			return false
		}
		scanned += row.cost
		if !inTime(row.earliest, row.latest) || len(row.key) > 0 && !InRange(row.key, r.Key, r.RangeEnd) {
			return a.withinLimit()
		}
		response.Records = append(response.Records, a.decode(row))
		return a.reserve(int(row.cost))
	})
	if response.Cursor == 0 && t.UnsureIndex != 0 && inTime(t.UnsureMillis, pb.EndOfTime) {
		response.Records = append(response.Records, between(pb.AuditKind_AUDIT_KIND_UNAUDITED, t.UnsureMillis, pb.EndOfTime))
	}
	if response.Cursor == 0 && t.Disabled && inTime(t.LastMillis, pb.EndOfTime) {
		response.Records = append(response.Records, between(pb.AuditKind_AUDIT_KIND_UNAUDITED, t.LastMillis, pb.EndOfTime))
	}
	return response
}

// recount makes the trails fit the records that a damaged state still has. If only its
// records are left, a trail goes on, with limits that drop none of them.
func (a *auditor) recount() {
	a.meta.audited, a.loaded = true, nil
	for _, t := range a.trails().Trails {
		t.Bytes = 0
	}
	a.scan(auditRecords.all(), func(key, row []byte) bool {
		in := Reader{Rest: key[1:]}
		prefix := in.Bytes()
		t := a.trailOf(prefix)
		if len(in.Rest) != 8 || t == nil && len(a.loaded.Trails) >= maxTrails {
			return true
		}
		if t == nil {
			t = &pb.AuditTrail{Prefix: bytes.Clone(prefix), KeepMillis: maxKeepMillis}
			a.loaded.Trails = append(a.loaded.Trails, t)
		}
		if t.Bytes += rowCost(key, row); lastNumber(key) > t.Appended {
			t.Appended, t.MaxBytes = lastNumber(key), max(t.Bytes+minTrailBytes, DefaultTrailBytes)
		}
		return true
	})
	a.save()
}
