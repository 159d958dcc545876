package sim

import (
	"maps"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// ownsUpTo reports whether an epoch's record says that a put may be lost.
func ownsUpTo(record *pb.Epoch, put *operation) bool {
	return record.Lossy && (put.stamp.index > record.PreviousIndex || slices.ContainsFunc(record.LostKeys, func(r *pb.KeyRange) bool {
		return string(r.Start) <= put.key && (len(r.End) == 0 || put.key < string(r.End))
	}))
}

// judgeLosses demands that an epoch loses no put of the plain clients, unless its record owns up to that. Nobody deletes their keys.
func (m *mix) judgeLosses() {
	byEpoch := map[uint64][]*operation{}
	for _, o := range judgeable(m.clients.history, m.checker.judgeFrom) {
		if o.key < mixedPrefix || o.key >= mixedEnd {
			byEpoch[o.stamp.epoch] = append(byEpoch[o.stamp.epoch], o)
		}
	}
	held := map[uint64][]*operation{}
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		var kept []*operation
		if record := m.records[epoch]; record != nil && !record.Restore.GetComplete() {
			kept = slices.DeleteFunc(slices.Clone(held[record.PreviousEpoch]), func(put *operation) bool { return ownsUpTo(record, put) })
		}
		latest := map[string]*operation{}
		for _, put := range kept {
			if other := latest[put.key]; other == nil || other.stamp.index < put.stamp.index {
				latest[put.key] = put
			}
		}
		for _, o := range byEpoch[epoch] {
			if put := latest[o.key]; put != nil && o.saw.index < put.stamp.index {
				m.fail("an epoch loses a write in silence: %v, after %v and %v", o, put, m.records[epoch])
			}
			if o.value != "" {
				kept = append(kept, o)
			}
		}
		held[epoch] = kept
	}
}
