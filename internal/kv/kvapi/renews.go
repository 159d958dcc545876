package kvapi

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// MostChecked is how many comparisons it takes to check that a lock is still held.
const MostChecked = 2

// Renews reports whether a request goes first in an overload. It is a renewal, or the check without which a lock's holder cannot count one.
func Renews(request *pb.Request) bool {
	return request.GetLeaseRenew() != nil || checksLock(request.GetTxn())
}

// checksLock goes by the form: one key was created at a token, and perhaps none of a range before that.
func checksLock(txn *pb.TxnRequest) bool {
	compare := txn.GetCompare()
	if len(compare) == 0 || len(compare) > MostChecked || len(txn.Success)+len(txn.Failure) > 0 {
		return false
	}
	own, rivals := compare[0], compare[len(compare)-1]
	return len(own.RangeEnd) == 0 && own.Target == pb.CompareTarget_COMPARE_TARGET_CREATE && own.Relation == pb.Relation_RELATION_EQUAL && own.Number > 0 &&
		(rivals == own || rivals.Target == own.Target && rivals.Relation == pb.Relation_RELATION_GREATER && rivals.Number == own.Number-1)
}
