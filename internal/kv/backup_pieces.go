package kv

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A mirror reads changes for ever, and now and then a base between them. Each piece names the cursor from which it was
// read, and has its checksum from here. So whoever restores can tell that none was skipped or altered on its way.

func (b *backupReader) piece(r *pb.MirrorRequest) *pb.MirrorResponse {
	from := r.GetFrom()
	if from != nil && !b.vouchesFor(from) {
		b.fail(pb.Error_ERROR_COMPACTED)
		return nil
	}
	if !r.GetScan() || from == nil {
		return &pb.MirrorResponse{Piece: b.wrap(b.changes(from, r))}
	}
	part := b.pieceFrom(from)
	b.scanPart(part, r.ScanFrom, roomFor(r.ScanRoom))
	response := &pb.MirrorResponse{Piece: b.wrap(part)}
	if r.ThenChanges {
		response.Changes = b.wrap(b.changes(part.To, r))
	}
	return response
}

func roomFor(asked uint32) int64 { return int64(min(cmp.Or(asked, PageRoom), MostRoom)) }

// pieceFrom returns one that has read nothing yet.
func (b *backupReader) pieceFrom(from *pb.Cursor) *pb.Piece {
	to := &pb.Cursor{Epoch: uint64(b.meta.epoch), Index: uint64(b.meta.index), Revision: b.present().Revision}
	if from != nil {
		to.Revision, to.Step, to.Trails = from.Revision, from.Step, from.Trails
	}
	return &pb.Piece{From: from, To: to}
}

func (b *backupReader) wrap(piece *pb.Piece) []byte {
	if b.failed() {
		return nil
	}
	wrapped := WrapPiece(piece)
	b.chargeResponse(len(wrapped))
	return wrapped
}

func (b *backupReader) changes(from *pb.Cursor, r *pb.MirrorRequest) *pb.Piece {
	piece, room := b.pieceFrom(from), roomFor(r.GetChangesRoom())
	to := piece.To
	var next Moment
	if piece.Kvs, next = b.changesFrom(Moment{Revision: to.Revision, Step: to.Step}, nil, room); b.failed() {
		return nil
	}
	// Later slices of these will fall behind the cursor. So a large deletion holds up no cut.
	for _, e := range b.endings.all() {
		if to.Revision <= e.next.Revision && e.next.Revision < next.Revision {
			piece.Endings = append(piece.Endings, &pb.Ending{Revision: e.next.Revision, Lease: e.lease, Key: e.from, RangeEnd: e.end})
		}
	}
	if to.Revision, to.Step = next.Revision, next.Step; b.readTrails(piece, room) && next == b.present() {
		piece.Cut = b.cut(r)
	}
	return piece
}

// vouchesFor reports whether the present state goes on from the one that a reader last saw.
func (b *backupReader) vouchesFor(seen *pb.Cursor) bool {
	if seen.Epoch == 0 || seen.Index > uint64(b.meta.index) || seen.Revision > int64(seen.Index)+1 {
		return false
	}
	_, ok := b.epochs.gapsAbove(int64(seen.Index)).Resume(int64(seen.Index)+1, seen.Epoch, uint64(b.meta.epoch))
	return ok
}

// scanPart reads a part of the keys or, after those, of the audit trails. Its cursor is a key of the store.
func (b *backupReader) scanPart(piece *pb.Piece, from []byte, room int64) {
	piece.Scan, piece.ScanFrom = true, from
	trails := auditRecords.all()
	if !bytes.HasPrefix(from, trails.from) {
		var next []byte
		if piece.Kvs, next = b.appendKeysFrom(nil, bytes.TrimPrefix(from, records.all().from), room); next != nil {
			piece.ScanTo = append(records.append(nil), next...)
			return
		}
		from = trails.from
	}
	left := b.bytesIn(room)
	b.scan(span{from, trails.to}, func(key, row []byte) bool {
		if left <= 0 {
			piece.ScanTo = b.keep(key)
			return false
		}
		in := Reader{Rest: key[1:]}
		left -= b.takeRecord(piece, b.keep(in.Bytes()), auditRowOf(key, row))
		return true
	})
}

func (b *backupReader) takeRecord(piece *pb.Piece, prefix []byte, row auditRow) (size int64) {
	b.store.Charge(itemWork)
	piece.Records = append(piece.Records, &pb.TrailRecord{Prefix: prefix, Number: row.number, Record: b.audit.decode(row)})
	return row.cost
}

// readTrails takes a page of new audit records, and reports whether those are all.
func (b *backupReader) readTrails(piece *pb.Piece, room int64) (all bool) {
	left := b.bytesIn(room)
	piece.To.Trails, all = nil, true
	for _, t := range b.audit.trails().Trails {
		cursor := b.placeIn(t, piece.From)
		piece.To.Trails = append(piece.To.Trails, cursor)
		b.audit.each(t, cursor.Read+1, func(row auditRow) bool {
			if all = all && left > 0; all {
				left -= b.takeRecord(piece, t.Prefix, row)
				passRow(cursor, row)
			}
			return all
		})
		if all && cursor.Read < t.Appended { // The rest have been dropped, and no later number shows that.
			cursor.Read, cursor.Last, cursor.LatestMillis = t.Appended, 0, max(cursor.LatestMillis, t.DroppedMillis)
		}
	}
	return all
}

func passRow(cursor *pb.TrailCursor, row auditRow) {
	cursor.Read, cursor.Last, cursor.LatestMillis = row.number, hashOfRow(row), max(cursor.LatestMillis, row.latest)
}

func hashOfRow(row auditRow) uint64 {
	return checksum.OfNumbers(checksum.OfBytes(row.key), checksum.OfBytes(row.rest))
}

// placeIn returns a reader's place in a trail. That is its start, if it has been erased and begun again.
func (b *backupReader) placeIn(t *pb.AuditTrail, from *pb.Cursor) *pb.TrailCursor {
	cursor := &pb.TrailCursor{Trail: checksum.OfBytes(t.Prefix)}
	if known := TrailIn(from, t.Prefix); known != nil {
		cursor.Read, cursor.Last, cursor.LatestMillis, cursor.Restarts = max(known.Read, 0), known.Last, known.LatestMillis, known.Restarts
	} else if from == nil {
		cursor.Read, cursor.LatestMillis = t.Appended, t.DroppedMillis // a base has those
	}
	if cursor.Read == 0 {
		return cursor
	}
	first := auditRow{number: t.Appended + 1}
	b.audit.each(t, cursor.Read, func(row auditRow) bool {
		first = row
		return false
	})
	switch {
	case cursor.Read > t.Appended,
		cursor.Last != 0 && first.number == cursor.Read && hashOfRow(first) != cursor.Last,
		// If more were dropped, their numbers show the reader a gap.
		cursor.LatestMillis != 0 && first.number == cursor.Read+1 && t.DroppedMillis > cursor.LatestMillis:
		return &pb.TrailCursor{Trail: cursor.Trail, Restarts: cursor.Restarts + 1}
	case first.number == cursor.Read:
		passRow(cursor, first)
	}
	return cursor
}

// cut looks at every lease and producer, since they have no history, and takes what the reader lacks.
func (b *backupReader) cut(r *pb.MirrorRequest) *pb.Cut {
	b.request.maxWork = b.limits.Work // as for a backup's last page
	cut := &pb.Cut{Whole: r.GetListed() == 0 || len(r.LeaseSums) != LeaseBuckets, Audited: b.audit.recording(), Unswept: b.meta.sweeping}

	var sums [LeaseBuckets]uint64
	b.leases.each(0, func(id int64, l lease) bool {
		sums[BucketOf(id)] += LeaseSum(id, l.ttl, uint64(l.owner))
		return true
	})
	differs := func(bucket uint32) bool { return cut.Whole || uint32(sums[bucket]) != r.LeaseSums[bucket] }
	for bucket := range uint32(LeaseBuckets) {
		if cut.LeaseSum += sums[bucket]; !cut.Whole && differs(bucket) {
			cut.Buckets = append(cut.Buckets, bucket)
		}
	}
	if cut.Whole || len(cut.Buckets) > 0 {
		b.leases.each(0, func(id int64, l lease) bool {
			if !differs(BucketOf(id)) {
				return true
			}
			cut.Leases = append(cut.Leases, &pb.SavedLease{Id: id, Ttl: l.ttl, Owner: uint64(l.owner)})
			return b.reserve(0)
		})
	}

	var count int64
	b.producers.each(producers.all(), func(p *pb.SavedProducer) bool {
		count, cut.ProducerSum = count+1, cut.ProducerSum+ProducerSum(p)
		if !cut.Whole && indexOf(p.Response) < r.Listed { // A write that changes no key has the index of the one before it.
			return true
		}
		cut.Producers = append(cut.Producers, b.keepProducer(p))
		return b.reserve(int(ProducerBytes(p)) - KeyOverhead)
	})

	version, list := b.group.revoked()
	if cut.RevocationsVersion = b.keep(version); cut.Whole || !bytes.Equal(version, r.RevocationsVersion) {
		cut.Revocations = b.keep(list)
	}
	cut.Summary, cut.Time = b.summary(count), b.timeOfRead()
	return cut
}

// timeOfRead is the same in each run of a read, since those must agree. A request in the log has none, since replicas must.
func (b *backupReader) timeOfRead() *pb.AuditLabel {
	if !b.reading || b.host.Time == nil {
		return nil
	}
	return b.audit.labelRead()
}

// indexOf returns the index in an encoded response, which begins with its header. It allocates nothing.
func indexOf(response []byte) uint64 {
	_, _, tag := protowire.ConsumeTag(response)
	encoded, _ := protowire.ConsumeBytes(response[max(tag, 0):])
	var header pb.Header
	_ = header.UnmarshalVTUnsafe(encoded) // If it is wrong, the reader's sum is, and it asks for all.
	return header.Index
}
