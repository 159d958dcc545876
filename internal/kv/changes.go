package kv

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// appendChange appends a change to the entry's, and returns slices of the appended bytes.
func (tx *transaction) appendChange(key, before, afterHead, afterValue []byte) Change {
	start := len(tx.changes)
	tx.changes = AppendBytes(AppendBytes(tx.changes, key), before)
	tx.changes = AppendNumbers(tx.changes, int64(len(afterHead)+len(afterValue)))
	tx.changes = append(append(tx.changes, afterHead...), afterValue...)
	return ReadChange(&Reader{Rest: tx.changes[start:]})
}

// changeOverhead covers a change's encoding beyond its bytes, and its place among the pending.
const changeOverhead = 128

// changeSize is the memory that a change takes.
func changeSize(key, before, value []byte) int64 {
	return int64(changeOverhead + len(key) + len(before) + len(value))
}

// roomForChanges returns how much more the current request may change, by changeSize.
//
// A slice of an ending always has room for its first key, or a large one could hold up all the others.
func (tx *transaction) roomForChanges() int64 {
	if r := &tx.request; r.ending != nil && r.changeBytes == 0 && tx.rules >= format.Rules8 {
		return max(tx.roomByLimits(), changeOverhead+largestRecord)
	}
	return tx.roomByLimits()
}

func (tx *transaction) roomByLimits() int64 {
	if tx.inDebt {
		return allowanceBytes - tx.request.changeBytes
	}
	if tx.rationing {
		return rationWork*copiedBytesPerWork - tx.request.changeBytes
	}
	return responseWeight * tx.request.room
}

// expectChanges makes room for more changes. A request retains every buffer that its changes have
// outgrown, so a request that may make many changes first adds up their sizes, and calls
// expectChanges once.
func (tx *transaction) expectChanges(size int64) {
	if used := int64(len(tx.changes)); size > int64(cap(tx.changes))-used {
		more := max(size+size/16, min(used, tx.limits.ShareBytes))
		tx.changes = append(make([]byte, 0, used+more+int64(ChangesFooter)), tx.changes...)
	}
}

func (tx *transaction) finishChanges(first int64) []byte {
	tx.changes = Changes{Epoch: uint64(tx.meta.epoch), First: uint64(first), Last: uint64(tx.meta.index)}.AppendFooter(tx.changes)
	if reuse(tx.changes) == nil {
		return tx.changes // too large to be used again
	}
	return slices.Clone(tx.changes)
}
