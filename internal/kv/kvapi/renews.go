package kvapi

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// MostChecked is how many comparisons it takes to check that a lock is still held.
const MostChecked = 2

// Renews reports whether a request goes first in an overload. It is a renewal, or has the form of
// the check without which a lock's holder cannot count one: a few comparisons, and no operation.
func Renews(request *pb.Request) bool {
	txn := request.GetTxn()
	return request.GetLeaseRenew() != nil || len(txn.GetCompare()) > 0 && len(txn.Compare) <= MostChecked && len(txn.Success)+len(txn.Failure) == 0
}
