package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// mayPassOver reports whether a range may be answered without a visit to each key.
// Only a read may, since replicas differ in when they can, and a write's charges decide its outcome.
func (k *recordKeeper) mayPassOver(r *pb.RangeRequest) bool { return k.reading && len(r.RangeEnd) > 0 }

// startOfLast returns a key from which on a range now has more keys than its limit, or else its first.
func (k *recordKeeper) startOfLast(r *pb.RangeRequest) []byte {
	if !k.mayPassOver(r) {
		return r.Key
	}
	s := records.between(r.Key, r.RangeEnd)
	hidden, known := k.countUnswept(s, k.meta.index)
	if !known {
		return r.Key
	}
	if start := k.store.StartOfLast(max(r.Limit, r.Limit+hidden), s.from, s.to, k.withinLimit); len(start) > 0 {
		return start[1:]
	}
	return r.Key
}

// count returns how many keys a range has without visiting them, if it can.
func (k *recordKeeper) count(r *pb.RangeRequest) (keys int64, known bool) {
	if !k.mayPassOver(r) {
		return 0, false
	}
	s, revision := records.between(r.Key, r.RangeEnd), cmp.Or(max(r.Revision, 0), k.meta.index)
	hidden, known := k.countUnswept(s, revision)
	if !known {
		return 0, false
	}
	if keys, known = k.countRows(s); !known || revision == k.meta.index {
		return keys - hidden, known
	}
	growth, known := k.history.growthSince(revision, r.Key, r.RangeEnd, keys)
	return keys - hidden - growth, known
}

func (k *recordKeeper) countRows(s span) (rows int64, known bool) {
	if rows, known = k.store.Count(s.from, s.to); !known { // as after a load. To visit the keys would cost each read as much again.
		k.request.mayGetCheaper = true
		k.store.Tally(s.from, s.to, k.withinLimit)
		rows, known = k.store.Count(s.from, s.to)
	}
	return rows, known
}

// countUnswept returns how many of some records an ending had deleted by a revision. It visits those where a range is being
// swept, unless they are most. Elsewhere each is attached to a lease that is ending, so the index can count them.
func (k *recordKeeper) countUnswept(s span, revision int64) (hidden int64, known bool) {
	swept := k.endings.rangesWithin(s)
	if bytes.Compare(swept.from, swept.to) < 0 {
		k.request.mayGetCheaper = true
		some, _ := k.countRows(swept)
		if all, known := k.countRows(s); !known || some > all/2 {
			return 0, false
		}
		k.scan(swept, func(stored, encoded []byte) bool {
			if found := DecodeRecord(encoded); !k.endings.liveAt(stored[1:], &found, revision) {
				hidden++
			}
			return k.withinLimit()
		})
	}
	for _, e := range k.endings.all() {
		if e.lease == 0 || e.next.Revision > revision {
			continue
		}
		for _, part := range [...]span{{s.from, swept.from}, {swept.to, s.to}} {
			attached, known := k.countRows(span{e.attachmentAt(part.from), e.attachmentAt(part.to)})
			if hidden += attached; !known || !k.withinLimit() {
				return 0, false
			}
		}
	}
	return hidden, !k.failed()
}

// attachmentAt returns the place among a lease's attachments that a bound has among the records.
func (e *ending) attachmentAt(bound []byte) []byte {
	rows, prefix := e.rows()
	if table(bound[0]) != records {
		return rows.to
	}
	return slices.Concat(prefix, bound[1:])
}

// rangesWithin returns the narrowest part of some records that holds all that is left there of the ranges that are ending.
func (k *endingKeeper) rangesWithin(s span) span {
	hull := span{s.to, s.to}
	for _, e := range k.ranges() {
		rows, _ := e.rows()
		switch part := rows.clip(s); {
		case bytes.Compare(part.from, part.to) >= 0:
		case bytes.Equal(hull.from, hull.to):
			hull = part
		default:
			hull = span{slices.MinFunc([][]byte{hull.from, part.from}, bytes.Compare), slices.MaxFunc([][]byte{hull.to, part.to}, bytes.Compare)}
		}
	}
	return hull
}

// growthSince returns how many more keys a range has than it had at a revision. It gives up unless history has
// each revision since, or if reading those takes more than some work.
func (k *historyKeeper) growthSince(revision int64, first, end []byte, work int64) (growth int64, known bool) {
	if revision > k.meta.index || revision < k.meta.compacted || k.meta.index-revision > work/2 {
		return 0, false
	}
	work, known = work+k.work(), true
	k.eachItemFrom(Moment{Revision: revision + 1}, func(n historyItem) bool {
		known, revision = n.at.Revision <= revision+1 && k.work() <= work && k.withinLimit(), n.at.Revision
		if InRange(n.key, first, end) {
			if n.size > 0 {
				growth++
			}
			if before := DecodeRecord(n.before); before.Live() {
				growth--
			}
		}
		return known
	})
	return growth, known && revision == k.meta.index
}
