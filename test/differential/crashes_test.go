package differential

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd's check for duplicate keys overlooks a delete with no end, so a
// transaction can delete a key that way and then put it again. etcd 3.7.4 can
// then crash in two ways, and these are the only requests that are avoided.

// defuse avoids the first: the put keeps the value or lease of the deleted key.
func defuse(txn *pb.TxnRequest) {
	eachPutAfterOpenDelete(txn, nil, func(put *pb.PutRequest) { put.IgnoreValue, put.IgnoreLease = false, false })
}

// spoilsCompaction warns of the second: a compaction at exactly the transaction's
// revision discards the put, and the next read of that key is fatal.
func spoilsCompaction(txn *pb.TxnRequest) (spoils bool) {
	eachPutAfterOpenDelete(txn, nil, func(*pb.PutRequest) { spoils = true })
	return spoils
}

// eachPutAfterOpenDelete takes the starts of the open deletes that come before
// the transaction, and returns those that come before whatever follows it.
func eachPutAfterOpenDelete(txn *pb.TxnRequest, before [][]byte, visit func(*pb.PutRequest)) (after [][]byte) {
	for _, branch := range [][]*pb.RequestOp{txn.Success, txn.Failure} {
		deleted := append([][]byte(nil), before...)
		for _, operation := range branch {
			if r := operation.GetRequestDeleteRange(); r != nil && bytes.Equal(r.RangeEnd, []byte{0}) {
				deleted = append(deleted, r.Key)
			}
			if r := operation.GetRequestTxn(); r != nil {
				deleted = eachPutAfterOpenDelete(r, deleted, visit)
			}
			for _, from := range deleted {
				if r := operation.GetRequestPut(); r != nil && bytes.Compare(r.Key, from) >= 0 {
					visit(r)
				}
			}
		}
		after = append(after, deleted...)
	}
	return after
}
