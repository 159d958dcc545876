package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// mayPassOver reports whether a range may be answered without a visit to each key.
//
// Only a read may, since replicas differ in when they can, and a write's charges decide its outcome. Nor may it while
// the range may have keys that no request sees.
func (k *recordKeeper) mayPassOver(r *pb.RangeRequest) bool {
	if !k.reading || len(r.RangeEnd) == 0 {
		return false
	}
	hides := k.endings.mayHide(r.Key, r.RangeEnd)
	k.request.mayGetCheaper = k.request.mayGetCheaper || hides
	return !hides
}

// startOfLast returns a key from which on a range now has more keys than its limit, or else its first.
func (k *recordKeeper) startOfLast(r *pb.RangeRequest) []byte {
	if !k.mayPassOver(r) {
		return r.Key
	}
	s := records.between(r.Key, r.RangeEnd)
	if start := k.store.StartOfLast(r.Limit, s.from, s.to, k.withinLimit); len(start) > 0 {
		return start[1:]
	}
	return r.Key
}

// count returns how many keys a range has without visiting them, if it can.
func (k *recordKeeper) count(r *pb.RangeRequest) (keys int64, known bool) {
	if !k.mayPassOver(r) {
		return 0, false
	}
	s := records.between(r.Key, r.RangeEnd)
	if keys, known = k.store.Count(s.from, s.to); !known { // as after a load. To visit the keys would cost each read as much again.
		k.request.mayGetCheaper = true
		k.store.Tally(s.from, s.to, k.withinLimit)
		keys, known = k.store.Count(s.from, s.to)
	}
	if !known || r.Revision <= 0 || r.Revision == k.meta.index {
		return keys, known
	}
	growth, known := k.history.growthSince(r.Revision, r.Key, r.RangeEnd, keys)
	return keys - growth, known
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
