package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// ReadOnly reports whether a request is for ReadBatch rather than for the log.
func ReadOnly(r *pb.Request) bool {
	switch op := r.Op.(type) {
	case *pb.Request_Range, *pb.Request_History, *pb.Request_Status, *pb.Request_Hash,
		*pb.Request_Epochs, *pb.Request_LeaseTimeToLive, *pb.Request_LeaseList, *pb.Request_Backup, *pb.Request_ProducerList,
		*pb.Request_Audit, *pb.Request_AuditList:
		return true
	case *pb.Request_Txn:
		return !writes(op.Txn)
	case *pb.Request_NextManifest:
		return len(op.NextManifest.GetReplacement()) == 0
	case *pb.Request_Revocations:
		return len(op.Revocations.GetReplacement()) == 0
	}
	return false
}

func writes(r *pb.TxnRequest) bool {
	opWrites := func(op *pb.Op) bool {
		return op.GetRange() == nil && (op.GetTxn() == nil || writes(op.GetTxn()))
	}
	return slices.ContainsFunc(r.GetSuccess(), opWrites) || slices.ContainsFunc(r.GetFailure(), opWrites)
}

// Validate returns the pb.Error that a client's request would get in any state,
// or nil. The machine checks again, so this only spares the log.
func Validate(r *pb.Request) error { return validate(r, r.SizeVT()) }

const valid = pb.Error_ERROR_NONE

func validate(r *pb.Request, size int) error {
	code := valid
	switch op := r.Op.(type) {
	case nil, *pb.Request_ExpiryVotes:
		code = pb.Error_ERROR_MALFORMED
	case *pb.Request_Range:
		code = validateRange(op.Range)
	case *pb.Request_Put:
		code = validatePut(op.Put)
		if op.Put.GetOnlyIf() != 0 { // it has room for any value that a bare put has written
			size -= (&pb.Request{Session: r.Session}).SizeVT() + (&pb.PutRequest{OnlyIf: op.Put.OnlyIf}).SizeVT()
		}
	case *pb.Request_DeleteRange:
		code = validateKey(op.DeleteRange.GetKey())
	case *pb.Request_Add:
		code = validateWrittenKey(op.Add.GetKey())
	case *pb.Request_Txn:
		code = validateTxn(op.Txn)
	case *pb.Request_LeaseGrant:
		code = unless(op.LeaseGrant.GetTtl() <= maxTTL, pb.Error_ERROR_LEASE_TTL_TOO_LARGE)
	case *pb.Request_Restore:
		code = validateRestore(op.Restore)
		size -= restoreOverhead
	case *pb.Request_Audit:
		code = validateKey(op.Audit.GetKey())
	case *pb.Request_ProducerRetire:
		code = unless(isProducerName(op.ProducerRetire.GetName()), pb.Error_ERROR_INVALID_PRODUCER)
	}
	if code == valid && r.Producer != nil {
		code = validateProducer(r)
	}
	if code == valid && size > MaxRequestBytes && !ReadOnly(r) {
		code = pb.Error_ERROR_REQUEST_TOO_LARGE
	}
	if code == valid {
		return nil
	}
	return code
}

func unless(ok bool, code pb.Error) pb.Error {
	if ok {
		return valid
	}
	return code
}

func validateKey(key []byte) pb.Error { return unless(len(key) > 0, pb.Error_ERROR_EMPTY_KEY) }

func validateWrittenKey(key []byte) pb.Error {
	return cmp.Or(validateKey(key), unless(len(key) <= MaxKeyBytes, pb.Error_ERROR_REQUEST_TOO_LARGE))
}

func validateRange(r *pb.RangeRequest) pb.Error {
	known := uint32(r.GetSortOrder()) <= uint32(pb.SortOrder_SORT_ORDER_DESCEND) &&
		uint32(r.GetSortTarget()) <= uint32(pb.SortTarget_SORT_TARGET_VALUE)
	return cmp.Or(validateKey(r.GetKey()), unless(known, pb.Error_ERROR_INVALID_SORT))
}

func validatePut(r *pb.PutRequest) pb.Error {
	return cmp.Or(
		validateWrittenKey(r.GetKey()),
		unless(!r.GetIgnoreValue() || len(r.Value) == 0, pb.Error_ERROR_VALUE_PROVIDED),
		unless(!r.GetIgnoreLease() || r.Lease == 0, pb.Error_ERROR_LEASE_PROVIDED),
	)
}

// maxNestedOps bounds the operations of a transaction at all depths together,
// since the check for duplicate keys takes time in their square.
const maxNestedOps = 4096

// validationWork is the charge for decoding and validating a request of a size.
func validationWork(r *pb.Request, size int) int64 {
	parts, writes := countParts(r.GetTxn())
	writes = min(writes, maxNestedOps)
	duplicates := writes*writes/2/comparisonsPerWork + writes*int64(size)/2/comparedBytesPerWork
	return int64(size/decodedBytesPerWork) + parts*itemWork + duplicates
}

// countParts returns a transaction's comparisons and operations at all depths, and how many of them write.
func countParts(r *pb.TxnRequest) (parts, writes int64) {
	parts = int64(len(r.GetCompare()) + len(r.GetSuccess()) + len(r.GetFailure()))
	for _, ops := range [...][]*pb.Op{r.GetSuccess(), r.GetFailure()} {
		for _, op := range ops {
			if nested := op.GetTxn(); nested != nil {
				nestedParts, nestedWrites := countParts(nested)
				parts, writes = parts+nestedParts, writes+nestedWrites
			} else if op.GetRange() == nil {
				writes++
			}
		}
	}
	return parts, writes
}

func validateTxn(r *pb.TxnRequest) pb.Error {
	total := 0
	if code := validateOps(r, maxTxnOps, &total); code != valid {
		return code
	}
	if total > maxNestedOps {
		return pb.Error_ERROR_TOO_MANY_OPS
	}
	for _, ops := range [...][]*pb.Op{r.GetSuccess(), r.GetFailure()} {
		if len(ops) == 1 && ops[0].GetTxn() == nil {
			continue
		}
		if _, ok := footprintOf(ops); !ok {
			return pb.Error_ERROR_DUPLICATE_KEY
		}
	}
	return valid
}

// validateOps allows a nested transaction what its parent's longest list left over.
func validateOps(r *pb.TxnRequest, allowed int, total *int) pb.Error {
	allowed -= max(len(r.GetCompare()), len(r.GetSuccess()), len(r.GetFailure()))
	*total += len(r.GetSuccess()) + len(r.GetFailure())
	code := unless(allowed >= 0, pb.Error_ERROR_TOO_MANY_OPS)
	for _, c := range r.GetCompare() {
		code = cmp.Or(code, validateKey(c.GetKey()))
	}
	for _, ops := range [...][]*pb.Op{r.GetSuccess(), r.GetFailure()} {
		for i := 0; i < len(ops) && code == valid; i++ {
			switch op := ops[i].GetOp().(type) {
			case nil:
				code = pb.Error_ERROR_KEY_NOT_FOUND
			case *pb.Op_Range:
				code = validateRange(op.Range)
			case *pb.Op_Put:
				code = validatePut(op.Put)
			case *pb.Op_DeleteRange:
				code = validateKey(op.DeleteRange.GetKey())
			case *pb.Op_Add:
				code = validateWrittenKey(op.Add.GetKey())
			case *pb.Op_Txn:
				code = validateOps(op.Txn, allowed, total)
			}
		}
	}
	return code
}

// footprint is what some operations may write.
type footprint struct {
	puts    [][]byte
	deletes []*pb.DeleteRangeRequest
}

// footprintOf reports false if the operations put a key twice, or put and
// delete it. It misses what etcd misses: a delete with no end, and one nested
// in a later transaction than the put. Those run in order, in one revision.
func footprintOf(ops []*pb.Op) (f footprint, ok bool) {
	for _, op := range ops {
		if r := op.GetDeleteRange(); r != nil {
			f.deletes = append(f.deletes, r)
		}
	}
	for _, op := range ops {
		if r := op.GetTxn(); r != nil {
			success, successOK := footprintOf(r.Success)
			failure, failureOK := footprintOf(r.Failure)
			// Only one branch runs, so the two may overlap each other.
			puts := append(success.puts, failure.puts...)
			if !successOK || !failureOK || slices.ContainsFunc(puts, f.covers) {
				return f, false
			}
			f.puts = append(f.puts, puts...)
			f.deletes = append(append(f.deletes, success.deletes...), failure.deletes...)
		}
	}
	for _, op := range ops {
		key := op.GetPut().GetKey()
		if key == nil {
			key = op.GetAdd().GetKey()
		}
		if key != nil {
			if f.covers(key) {
				return f, false
			}
			f.puts = append(f.puts, key)
		}
	}
	return f, true
}

func (f *footprint) covers(key []byte) bool {
	return slices.ContainsFunc(f.puts, func(put []byte) bool { return bytes.Equal(put, key) }) ||
		slices.ContainsFunc(f.deletes, func(r *pb.DeleteRangeRequest) bool {
			return !isOpen(r.RangeEnd) && inRange(key, r.Key, r.RangeEnd)
		})
}
