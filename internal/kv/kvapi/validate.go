package kvapi

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// ReadOnly reports whether a request changes nothing, and so stays out of the log.
func ReadOnly(r *pb.Request) bool {
	switch op := r.Op.(type) {
	case *pb.Request_Range, *pb.Request_History, *pb.Request_Status, *pb.Request_Hash,
		*pb.Request_Epochs, *pb.Request_LeaseTimeToLive, *pb.Request_LeaseList, *pb.Request_Backup, *pb.Request_ProducerList,
		*pb.Request_Audit, *pb.Request_AuditList, *pb.Request_Mirror, *pb.Request_Leader:
		return true
	case *pb.Request_Acquire:
		return op.Acquire.GetStep() == pb.AcquireStep_ACQUIRE_STEP_LOOK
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
func Validate(r *pb.Request) error { return ValidateAtSize(r, r.SizeVT()) }

const valid = pb.Error_ERROR_NONE

// ValidateAtSize is Validate for a request whose encoded size is known.
func ValidateAtSize(r *pb.Request, size int) error {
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
	case *pb.Request_Acquire:
		code = validateAcquire(op.Acquire)
	case *pb.Request_Release:
		code = validateKey(op.Release.GetKey())
	case *pb.Request_LeaseGrant:
		code = unless(op.LeaseGrant.GetTtl() <= MaxTTL, pb.Error_ERROR_LEASE_TTL_TOO_LARGE)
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

// MaxNestedOps bounds the operations of a transaction at all depths together,
// since the check for duplicate keys takes time in their square.
const MaxNestedOps = 4096

func validateTxn(r *pb.TxnRequest) pb.Error {
	total := 0
	if code := validateOps(r, r.GetLong(), MaxTxnOps, &total); code != valid {
		return code
	}
	if total > MaxNestedOps {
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

// validateOps allows a nested transaction what its parent's longest list left over. In a long one, that bounds only the depth.
func validateOps(r *pb.TxnRequest, long bool, allowed int, total *int) pb.Error {
	longest := max(len(r.GetCompare()), len(r.GetSuccess()), len(r.GetFailure()))
	if long && longest <= pb.MaxLongTxnOps {
		longest = min(longest, 1)
	}
	allowed -= longest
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
				code = validateOps(op.Txn, long, allowed, total)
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
			return !IsOpen(r.RangeEnd) && InRange(key, r.Key, r.RangeEnd)
		})
}

// IsOpen reports whether the end of a range stands for all later keys.
func IsOpen(end []byte) bool { return len(end) == 1 && end[0] == 0 }

// InRange reports whether a client's range from first to end holds a key.
func InRange(key, first, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(key, first)
	}
	return bytes.Compare(key, first) >= 0 && (IsOpen(end) || bytes.Compare(key, end) < 0)
}

func isProducerName(name []byte) bool { return len(name) > 0 && len(name) <= MaxProducerName }

func validateProducer(r *pb.Request) pb.Error {
	writesKeys := r.GetPut() != nil || r.GetDeleteRange() != nil || r.GetAdd() != nil || writes(r.GetTxn())
	fenceFits := len(r.Producer.Released) <= maxReleased && (!r.Producer.Fenced || r.GetTxn() != nil && len(r.GetTxn().Failure) == 0)
	return unless(writesKeys && fenceFits && isProducerName(r.Producer.Name) && r.Producer.Sequence > 0, pb.Error_ERROR_INVALID_PRODUCER)
}

// IsSoundProducer reports whether a producer is within the limits.
func IsSoundProducer(p *pb.SavedProducer) bool {
	return isProducerName(p.GetName()) && p.Sequence > 0 && len(p.RequestChecksum) == pb.ChecksumSize && len(p.Response) <= MaxProducerResponse
}

func validateRestore(r *pb.RestoreRequest) pb.Error {
	ok := r.GetId() != 0 && r.GetStep() != nil && r.GetBegin().GetIndex() < highestIndex && timeline.Era(r.GetBegin().GetEpoch()) < highestEra
	for _, kv := range r.GetPage().GetKvs() {
		ordered := kv.GetVersion() > 0 && 0 < kv.CreateRevision && kv.CreateRevision <= kv.ModRevision
		ok = ok && len(kv.GetKey()) > 0 && (kv.Version == 0 || ordered)
	}
	for _, l := range r.GetPage().GetLeases() {
		ok = ok && l.GetId() != RestoreLease && l.Ttl <= MaxTTL
	}
	for _, p := range r.GetPage().GetProducers() {
		ok = ok && IsSoundProducer(p)
	}
	return unless(ok, pb.Error_ERROR_MALFORMED)
}
