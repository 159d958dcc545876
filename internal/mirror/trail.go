package mirror

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Audit answers a request as the group would have at the cut, but in one page.
func (m *Moment) Audit(r *pb.AuditRequest, reader *Reader) (records []*pb.AuditRecord, _ error) {
	// Of a record that is not wanted only the time is kept, for the sake of gaps.
	type row struct {
		earliest, latest int64
		encoded          []byte
	}
	rows, recording := map[int64]row{}, false
	covers := func(prefix []byte) bool {
		end := pb.PrefixEnd(string(prefix))
		return bytes.HasPrefix(r.Key, prefix) && (len(r.RangeEnd) == 0 || end == "" || !kvapi.IsOpen(r.RangeEnd) && string(r.RangeEnd) <= end)
	}
	inTime := func(earliest, latest int64) bool {
		return latest >= r.SinceMillis && (r.UntilMillis == 0 || earliest < r.UntilMillis)
	}
	var trail []byte
	for next := range m.pieces(reader) {
		if next.err != nil {
			return nil, next.err
		}
		if before, after := kvapi.TrailIn(next.From, trail), kvapi.TrailIn(next.To, trail); next.From != nil && after != nil && (before == nil || before.Restarts != after.Restarts) {
			clear(rows)
		}
		for _, found := range next.piece.Records {
			if !covers(found.Prefix) {
				continue
			}
			// A trail that was erased may have given way to another, which counts from 1 again.
			if !next.piece.Scan && (found.Number == 1 || !bytes.Equal(found.Prefix, trail)) {
				clear(rows)
			}
			label := cmp.Or(found.Record.GetLabel(), new(pb.AuditLabel))
			one, key := row{earliest: label.Earliest(), latest: label.Latest()}, found.Record.GetKey()
			if inTime(one.earliest, one.latest) && (len(key) == 0 || kvapi.InRange(key, r.Key, r.RangeEnd)) {
				one.encoded, _ = found.Record.MarshalVT()
			}
			rows[found.Number], trail = one, found.Prefix
		}
		if cut := next.piece.Cut; cut != nil {
			recording = slices.ContainsFunc(cut.Audited, func(set *pb.AuditSetRequest) bool { return covers(set.Prefix) })
		}
	}
	if len(rows) == 0 && !recording {
		return nil, fmt.Errorf("at %s: %w", Time(m.Time), pb.Error_ERROR_NOT_AUDITED)
	}
	gap := func(kind pb.AuditKind, earliest, latest int64) {
		if inTime(earliest, latest) {
			records = append(records, &pb.AuditRecord{Kind: kind, Label: &pb.AuditLabel{Millis: earliest, Later: max(latest-earliest, 0)}})
		}
	}
	var before int64
	for _, number := range slices.Sorted(maps.Keys(rows)) {
		if number != before+1 {
			gap(pb.AuditKind_AUDIT_KIND_DROPPED, rows[before].earliest, rows[number].latest)
		}
		if record := new(pb.AuditRecord); len(rows[number].encoded) > 0 && record.UnmarshalVT(rows[number].encoded) == nil {
			records = append(records, record)
		}
		before = number
	}
	if end := kvapi.TrailIn(m.last.To, trail); len(rows) > 0 && end.GetRead() > before {
		gap(pb.AuditKind_AUDIT_KIND_DROPPED, rows[before].earliest, cmp.Or(end.LatestMillis, m.Time.UnixMilli()))
	}
	if len(rows) == 0 {
		gap(pb.AuditKind_AUDIT_KIND_DROPPED, 0, m.Time.UnixMilli())
	} else if !recording {
		gap(pb.AuditKind_AUDIT_KIND_UNAUDITED, rows[before].earliest, pb.EndOfTime)
	}
	return records, nil
}
