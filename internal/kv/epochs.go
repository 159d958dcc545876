package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// keptEpochs bounds the records of epochs, and keptResets those of them that no roll call opened.
// Every blackout makes one of the first kind, in some 50 bytes. One of the second can have 130 KiB.
const keptEpochs, keptResets = 1024, 64

// rollCalls is the part of the meta that spares nearly all reads a look at the records. If there are gaps,
// first is the epoch of the first, and end is where the last ends.
type rollCalls struct{ first, end int64 }

// epochKeeper owns the records of epochs.
type epochKeeper struct {
	*transaction
	graces *graceKeeper
}

// gapsAbove returns the gaps, or nil if they all end at or below a revision.
func (k *epochKeeper) gapsAbove(revision int64) Gaps {
	if revision >= k.meta.rollCalls.end {
		return nil
	}
	var records []*pb.Epoch
	k.each(k.meta.rollCalls.first, func(_ []byte, record *pb.Epoch) bool {
		records = append(records, record)
		return k.spend(itemWork)
	})
	return GapsOf(records)
}

// save adds a record, and drops the oldest beyond the bounds.
//
// Invariant: every gap above the compacted revision has its record.
// Restored: a reset that finds any row missing discards all history.
func (k *epochKeeper) save(record *pb.Epoch) {
	// Any later epoch was beyond the horizon.
	k.drop(span{epochs.append(nil, k.meta.epoch), epochs.all().to})
	row, _ := record.MarshalVT()
	k.store.Put(k.key(epochs, nil, k.meta.epoch), row)
	if !record.RollCall {
		k.meta.rollCalls = rollCalls{}
	} else if k.meta.rollCalls.end = k.meta.index; k.meta.rollCalls.first == 0 {
		k.meta.rollCalls.first = k.meta.epoch
	}

	var keys [][]byte
	var records []*pb.Epoch
	k.each(0, func(key []byte, record *pb.Epoch) bool {
		keys, records = append(keys, key), append(records, record)
		return true
	})
	resets := 0
	for i, r := range slices.Backward(records) {
		if !r.RollCall {
			resets++
		}
		if resets > keptResets || len(records)-i > keptEpochs {
			k.drop(span{epochs.all().from, keys[i+1]})
			if r.RollCall {
				k.meta.compacted = max(k.meta.compacted, int64(r.Index))
			}
			return
		}
	}
}

// each visits the records from an epoch on. One that cannot be decoded is empty.
func (k *epochKeeper) each(from int64, visit func(key []byte, record *pb.Epoch) bool) {
	k.scan(span{epochs.append(nil, from), epochs.all().to}, func(key, row []byte) bool {
		record := new(pb.Epoch)
		if record.UnmarshalVT(row) != nil {
			record.Reset()
		}
		return visit(key, record)
	})
}

// lossKey is that of a row with an epoch and its last loss, which spares each step of a lock a look at the records.
func (k *epochKeeper) lossKey() []byte { return k.key(metadata, []byte("loss")) }

func (k *epochKeeper) saveLastLoss() {
	row := AppendNumbers(nil, k.meta.epoch, k.findLastLoss())
	k.store.Put(k.lossKey(), row)
}

// lastLoss returns the index at which the latest epoch opened that may have lost writes, or zero.
func (k *epochKeeper) lastLoss() int64 {
	row, found := k.store.Get(k.lossKey())
	if in := (Reader{Rest: row}); found && in.Number() == k.meta.epoch {
		return min(max(in.Number(), 0), k.meta.index)
	}
	return min(max(k.findLastLoss(), 0), k.meta.index)
}

func (k *epochKeeper) findLastLoss() int64 {
	var all pb.EpochsResponse
	k.each(0, func(_ []byte, record *pb.Epoch) bool {
		all.Epochs = append(all.Epochs, record)
		return true
	})
	return int64(all.LastLoss())
}

// hasHad reports whether an epoch is known to be this one, or one that came before it in this group.
func (k *epochKeeper) hasHad(epoch uint64) bool {
	found := epoch == uint64(k.meta.epoch)
	k.each(0, func(_ []byte, record *pb.Epoch) bool {
		found = found || epoch != 0 && (epoch == record.Epoch || epoch == record.PreviousEpoch)
		return !found
	})
	return found
}

func (k *epochKeeper) list(r *pb.EpochsRequest) *pb.EpochsResponse {
	response, after := &pb.EpochsResponse{IntactMillis: k.graces.intactMillis()}, r.After
	if len(r.Lock) > 0 {
		response.ForgottenTtl = k.graces.forgottenTTL(r.Lock)
	}
	if after < uint64(k.meta.epoch) {
		k.each(int64(after+1), func(_ []byte, record *pb.Epoch) bool {
			if record.Epoch > after {
				response.Epochs = append(response.Epochs, record)
			}
			return k.reserve(record.SizeVT())
		})
	}
	return response
}
