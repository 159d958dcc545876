package kv

import (
	"strconv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// operations are what clients ask of keys: the writes here, range.go and conditional.go. They own no table.
type operations struct {
	*transaction
	epochs  *epochKeeper
	history *historyKeeper
	endings *endingKeeper
	leases  *leaseKeeper
	keys    *recordKeeper
}

func (o *operations) put(r *pb.PutRequest) *pb.PutResponse {
	o.leases.requireOwn(r.Lease)
	return o.putWithKnownLease(r)
}

func (o *operations) putWithKnownLease(r *pb.PutRequest) *pb.PutResponse {
	if OnlyNotes(r) {
		o.keys.noteQueued(r)
		return o.spares.put.take()
	}
	if o.salvage != nil {
		return o.salvage.put(r)
	}
	before := o.keys.latest(r.Key)
	response := o.putOver(&before, r)
	o.keys.noteQueued(r)
	return response
}

// putOver returns nil if it fails before it writes.
func (o *operations) putOver(before *Record, r *pb.PutRequest) *pb.PutResponse {
	o.keys.awaitSweep(r.Key, before)
	value, lease := r.Value, r.Lease
	if r.IgnoreValue {
		value = before.Value
	}
	if r.IgnoreLease {
		lease = before.Lease
	}
	if (r.IgnoreValue || r.IgnoreLease) && !before.Live() {
		o.fail(pb.Error_ERROR_KEY_NOT_FOUND)
	}
	if r.OnlyIf == pb.PutCondition_PUT_CONDITION_MISSING && before.Live() || r.OnlyIf == pb.PutCondition_PUT_CONDITION_UNLEASED && before.Lease != 0 {
		o.fail(pb.Error_ERROR_NOT_EMPTY)
	}
	if !o.withinLimit() {
		return nil
	}
	response := o.spares.put.take()
	if r.PrevKv {
		response.PrevKv = o.export(r.Key, before)
	}
	created := o.meta.index + 1
	if r.Anew && before.Live() {
		if r.CreateRevision != 0 {
			created = min(max(r.CreateRevision, before.Created), created)
		}
		value = o.keep(value) // which may be the store's
		o.keys.remove(r.Key, *before)
		*before = o.keys.latest(r.Key)
	}
	o.keys.set(r.Key, before, value, lease, created)
	return response
}

func (o *operations) add(r *pb.AddRequest) *pb.AddResponse {
	if o.salvage != nil {
		return o.salvage.add(r)
	}
	before := o.keys.latest(r.Key)
	o.keys.awaitSweep(r.Key, &before)
	return o.addTo(&before, r)
}

// addTo returns nil if it fails before it writes.
func (o *operations) addTo(before *Record, r *pb.AddRequest) *pb.AddResponse {
	var count int64
	if before.Live() {
		var ok bool
		if count, ok = parseCounter(before.Value); !ok {
			o.fail(pb.Error_ERROR_NOT_A_NUMBER)
		}
	}
	total := count + r.Delta
	if (total < count) != (r.Delta < 0) {
		o.fail(pb.Error_ERROR_OVERFLOW)
	}
	if o.failed() {
		return nil
	}
	var text [longestCounter]byte
	o.keys.set(r.Key, before, o.keep(strconv.AppendInt(text[:0], total, 10)), before.Lease, o.meta.index+1)
	response := o.spares.add.take()
	response.Value = total
	return response
}

const longestCounter = len("-9223372036854775808")

func parseCounter(text []byte) (count int64, ok bool) {
	if len(text) > longestCounter {
		return 0, false
	}
	count, err := strconv.ParseInt(string(text), 10, 64)
	return count, err == nil
}

func (o *operations) deleteRange(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	if o.salvage != nil {
		return o.salvage.deleteRange(r)
	}
	return o.deleteKeys(r)
}

func (o *operations) deleteKeys(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	response := new(pb.DeleteRangeResponse)
	// A first pass refuses what is too large while there is nothing to roll back.
	size, after, longestKey := int64(0), o.meta.dataBytes, len(r.RangeEnd)
	o.keys.eachCurrent(r.Key, r.RangeEnd, func(key []byte, found Record) bool {
		response.Deleted, after, longestKey = response.Deleted+1, after-found.Size(key), max(longestKey, len(key))
		if size += changeSize(key, found.Encoded, nil); size > o.roomForChanges() {
			o.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		} else if r.PrevKv {
			response.PrevKvs = append(response.PrevKvs, o.export(key, &found))
		}
		return !o.failed()
	})
	if o.failed() || response.Deleted == 0 {
		return response
	}
	if o.keys.mayEndRange(response.Deleted, size, longestKey) {
		if o.keys.endRange(r.Key, r.RangeEnd); o.rules >= format.Rules8 {
			o.request.unsweptBytes = o.meta.dataBytes - after
		}
		return response
	}
	o.expectChanges(size)
	for stored := range o.keysOf(records.between(r.Key, r.RangeEnd), nil) {
		if found := o.keys.current(stored[1:]); o.endings.liveAt(stored[1:], &found, o.meta.index) {
			o.keys.remove(stored[1:], found)
		}
		// To stop and roll back doubles the cost so far, so a deletion may go on to twice the limit.
		if o.requestWork() > 2*o.request.maxWork && !o.withinLimit() || o.lacksLabel() {
			break
		}
	}
	return response
}
