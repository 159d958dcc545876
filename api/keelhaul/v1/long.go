package keelhaulv1

// A list in a transaction has at most MaxTxnOps items, as in etcd, or MaxLongTxnOps if the transaction is long.
const MaxTxnOps, MaxLongTxnOps = 128, 1000

// Lengthen makes a transaction long if it has to be. Any other keeps the encoding by which the group knows a repeat.
func (r *TxnRequest) Lengthen() *TxnRequest {
	r.Long = r.length() > MaxTxnOps
	return r
}

// length counts as etcd does, which adds the longest list at each depth.
func (r *TxnRequest) length() int {
	nested := 0
	for _, ops := range [...][]*Op{r.Success, r.Failure} {
		for _, op := range ops {
			if txn := op.GetTxn(); txn != nil {
				nested = max(nested, txn.length())
			}
		}
	}
	return max(len(r.Compare), len(r.Success), len(r.Failure)) + nested
}
